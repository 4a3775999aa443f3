package dev.stillframe.core.reads.chain;

import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.codec.Template;
import java.lang.invoke.MethodHandles;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One read's own code for being called: a copy of {@link MethodTemplate}. */
abstract class CompiledMethod {
    private static final Template<CompiledMethod> TEMPLATE =
            new Template<>(MethodHandles.lookup(), CompiledMethod.class, MethodTemplate.class);

    final ServiceMethod method;

    /** Whether every caller may have the very object that it returns. */
    final boolean sharesResult;

    CompiledMethod(ServiceMethod method) {
        this.method = method;
        this.sharesResult = method.result().isAlwaysShareable();
    }

    /** It is compiled at its first call, so a node pays nothing for the methods that it never runs. */
    static CompiledMethod of(ServiceMethod method) {
        return method.entry().compiled instanceof CompiledMethod known ? known : compile(method);
    }

    /** A second copy would do the same, but the JIT would have to compile both, and could no longer tell which one a call reaches. */
    private static CompiledMethod compile(ServiceMethod method) {
        synchronized (TEMPLATE) {
            if (!(method.entry().compiled instanceof CompiledMethod)) {
                method.entry().compiled = TEMPLATE.copyFor(method);
            }
            return (CompiledMethod) Objects.requireNonNull(method.entry().compiled);
        }
    }

    /** Picks the shard, admits the argument, and makes the call. */
    abstract @Nullable Object ask(Callee caller, @Nullable Object argument);

    /** As {@code Callees.byKey}. */
    abstract Callee pick(Callee caller, @Nullable Object argument);

    abstract @Nullable Object admit(CompiledRun run, @Nullable Object argument);

    /** Makes a call with an admitted argument. Returns its admitted result, or its {@code Failure} if it said no. */
    abstract @Nullable Object call(Callee callee, @Nullable Object argument, boolean byNumber);

    /** Decodes a result that was kept. */
    abstract @Nullable Object readResult(byte[] bytes, int offset, int length);

    /** The part of {@link #call} that a repeat is spared: it reuses a result, or runs the method. */
    abstract @Nullable Object obtain(Callee callee, @Nullable Object argument, boolean byNumber);

    /** Runs the method. */
    abstract @Nullable Object invoke(Callee callee, @Nullable Object argument, boolean byNumber);
}
