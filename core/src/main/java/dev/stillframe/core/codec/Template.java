package dev.stillframe.core.codec;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.util.Objects;

/**
 * A class that is loaded anew for each thing that it serves, which it keeps in static final fields. The JIT takes those for
 * constants and profiles each copy by itself, so it compiles the copy as if it had been written for that one thing.
 *
 * <p>A copy is a hidden class of the platform's. It is unloaded with what it serves, and no application can name it. A template
 * must have no lambdas and no nested classes, since those would refer to the original.
 */
public final class Template<T> {
    private final MethodHandles.Lookup lookup;
    private final Class<T> parent;
    private final byte[] classFile;

    /** {@code lookup} is of a class in the template's package. */
    public Template(MethodHandles.Lookup lookup, Class<T> parent, Class<? extends T> template) {
        this.lookup = lookup;
        this.parent = parent;
        try (InputStream file = template.getResourceAsStream(template.getSimpleName() + ".class")) {
            this.classFile = Objects.requireNonNull(file).readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** For a copy's static initializer, with its own lookup: the thing that it serves. */
    public static <S> S subject(MethodHandles.Lookup copy, Class<S> type) {
        try {
            return Objects.requireNonNull(MethodHandles.classData(copy, "_", type), "only a template's copies can run");
        } catch (IllegalAccessException e) {
            throw new LinkageError("a template must pass its own lookup", e);
        }
    }

    /** Loads a copy, and makes its one instance. */
    public T copyFor(Object subject) {
        try {
            Constructor<?> constructor = lookup.defineHiddenClassWithClassData(classFile, subject, true)
                    .lookupClass()
                    .getDeclaredConstructor();
            constructor.setAccessible(true);
            return parent.cast(constructor.newInstance());
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("the code that was compiled for " + subject + " is broken", e);
        }
    }
}
