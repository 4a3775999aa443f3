package dev.stillframe.core.app;

import dev.stillframe.core.codec.Codec;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds what one run stores or sends, as its readers will. A record's constructor need not accept its own output. This
 * has an allowance of its own, so that it takes nothing from the run's.
 */
public final class ReadBack {
    private final Program program;
    private final Allowance allowance;

    public ReadBack(Program program, Allowance allowance) {
        this.program = program;
        this.allowance = allowance;
    }

    /** Why a reading of this type fails, or null. It is left out if the type has no constructor that could refuse. */
    public @Nullable String whyNot(Codec type, Supplier<@Nullable Object> reading) {
        if (!program.evolution().runsConstructors(type)) {
            return null;
        }
        try {
            program.metered(allowance, reading);
            return null;
        } catch (RuntimeException | AssertionError e) {
            return ServiceMethod.describe(e);
        }
    }
}
