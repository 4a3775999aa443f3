package dev.stillframe.core.app;

import dev.stillframe.core.codec.Codec;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds what one run stores or sends, as its readers will. A record's constructor need not accept its own output. Each
 * value has the whole allowance, as it may be read alone, and takes nothing from the run's. The limit on a run's time bounds
 * their sum.
 */
public final class ReadBack {
    private final Program program;

    private final long steps;
    private final long bytes;

    /** That of the last reading. */
    private @Nullable Allowance allowance;

    public ReadBack(Program program, long steps, long bytes) {
        this.program = program;
        this.steps = steps;
        this.bytes = bytes;
    }

    /** What the last reading had too little of, if that is why it failed. */
    public Allowance.@Nullable Exceeded exceeded() {
        return allowance == null ? null : allowance.exceeded();
    }

    /** Why a reading of this type fails, or null. It is left out if the type has no constructor that could refuse. */
    public @Nullable String whyNot(Codec type, Supplier<@Nullable Object> reading) {
        if (!program.evolution().runsConstructors(type)) {
            return null;
        }
        allowance = new Allowance(steps, bytes);
        Throwable failure = program.failureOf(allowance, reading);
        return failure == null ? null : ServiceMethod.describe(failure);
    }
}
