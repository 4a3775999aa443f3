package dev.stillframe.core.codec;

import org.jspecify.annotations.Nullable;

/** A value or a JSON text that its type does not admit. The message names the field and the cause. */
public final class BadValueException extends RuntimeException {
    private static final int MAX_QUOTED_CHARS = 60;

    private final String problem;
    private final boolean tooLarge;
    private String path = "";

    BadValueException(String problem) {
        this(problem, false);
    }

    private BadValueException(String problem, boolean tooLarge) {
        this.problem = problem;
        this.tooLarge = tooLarge;
    }

    static BadValueException tooDeep() {
        return new BadValueException("too deep: values nest " + Walk.MAX_DEPTH + " levels at most");
    }

    static BadValueException tooLarge() {
        return new BadValueException("too large to encode", true);
    }

    /** For a value that came out otherwise when it was rebuilt. {@code records} names those that may be to blame. */
    public static BadValueException changedBy(String records) {
        return new BadValueException(
                "the constructor of " + records + " changes a value that it has itself made, so a copy"
                        + " would differ from its original. Make that change in a static factory method instead");
    }

    static BadValueException notA(Class<?> expected, @Nullable Object found) {
        String actual = found == null ? "null" : ClassNames.of(found.getClass(), Class::getName);
        return new BadValueException("expected " + expected.getSimpleName() + ", found " + actual);
    }

    /** A caller's text, cut short enough to repeat in a message. */
    static String quote(String text) {
        return '"' + (text.length() > MAX_QUOTED_CHARS ? text.substring(0, MAX_QUOTED_CHARS) + "..." : text) + '"';
    }

    /** Whether the value is refused for its size alone. */
    public boolean isTooLarge() {
        return tooLarge;
    }

    /** Paths are built on the way out, so that good values pay nothing for them. */
    BadValueException inField(String name) {
        path = "." + name + path;
        return this;
    }

    BadValueException inItem(Object index) {
        path = "[" + index + "]" + path;
        return this;
    }

    @Override
    public String getMessage() {
        return path.isEmpty() ? problem : (path.startsWith(".") ? path.substring(1) : path) + ": " + problem;
    }
}
