package dev.stillframe.core.reads.reuse;

import dev.stillframe.core.app.Program;
import dev.stillframe.core.app.ServiceMethod;

/** How a result is kept. */
public enum Form {
    /** As its bytes, which are decoded for its caller. */
    VALUE,
    /** As JSON, for a client's own call, by the text of its argument. */
    JSON;

    /**
     * Whether a method's results can be kept so. For a value, its argument's bytes must say all about the argument, and a result that is decoded
     * must be the one that was encoded. A constructor that alters what it is given could spoil either.
     */
    public boolean suits(ServiceMethod method) {
        Program program = method.service().program();
        return this == JSON
                || ((method.argument().isPlain() || !program.mayAlter(method.argument()))
                        && !program.mayAlter(method.result()));
    }
}
