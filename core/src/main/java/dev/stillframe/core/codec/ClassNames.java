package dev.stillframe.core.codec;

import dev.stillframe.api.Pending;
import dev.stillframe.api.Read;
import java.util.function.Function;

/** The names of classes as service code may see them, which are the same on every node and in either engine of reads. */
public final class ClassNames {
    private static final String ENGINES = "dev.stillframe.core.reads.";

    private ClassNames() {}

    /** A lambda's class is named after its address, and each engine has classes of its own for what it gives a read. */
    public static String of(Class<?> type, Function<Class<?>, String> name) {
        Class<?> declared = Read.class.isAssignableFrom(type) ? Read.class : Pending.class;
        if (declared.isAssignableFrom(type) && type.getName().startsWith(ENGINES)) {
            return name.apply(declared);
        }
        return type.isHidden() ? "lambda" : name.apply(type);
    }
}
