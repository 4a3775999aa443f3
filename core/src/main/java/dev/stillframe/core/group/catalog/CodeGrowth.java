package dev.stillframe.core.group.catalog;

import dev.stillframe.core.app.Program;
import dev.stillframe.core.base.cluster.Memory;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;

/**
 * What a jar would do to the heap that all applications take. It holds no code.
 *
 * @param code of classes and constants together
 */
public record CodeGrowth(Sizes code, Sizes constants) {
    /** {@code replacedBytes} is 0 for a new application. */
    public record Sizes(long ownBytes, long replacedBytes, long othersBytes) {}

    public static CodeGrowth of(Program next, List<Placement> running) {
        return new CodeGrowth(sizes(next, running, Program::bytes), sizes(next, running, Program::constantBytes));
    }

    private static Sizes sizes(Program next, List<Placement> running, ToLongFunction<Program> bytes) {
        long replacedBytes = 0;
        long othersBytes = 0;
        for (Placement each : running) {
            if (each.release().application().equals(next.name())) {
                replacedBytes += bytes.applyAsLong(each.program());
            } else {
                othersBytes += bytes.applyAsLong(each.program());
            }
        }
        return new Sizes(bytes.applyAsLong(next), replacedBytes, othersBytes);
    }

    /**
     * Whether all constants together pass another multiple of what every node has room for. However many jars do not, they add less
     * than that room.
     */
    public boolean takesAStep() {
        return (constants.othersBytes() + constants.ownBytes()) / Memory.LEAST_CODE_BYTES
                > (constants.othersBytes() + constants.replacedBytes()) / Memory.LEAST_CODE_BYTES;
    }

    /** One application is bounded by its initializers' budget, and several by this. An upgrade of about the same size always passes. */
    public Optional<String> excessOn(String node, long mostBytes) {
        if (code.othersBytes() == 0
                || code.othersBytes() + code.ownBytes() <= mostBytes
                || code.ownBytes() <= 2 * code.replacedBytes()) {
            return Optional.empty();
        }
        return Optional.of("its classes and constants may take " + (code.ownBytes() >> 20)
                + " MiB beside the other applications' " + (code.othersBytes() >> 20) + " MiB, and " + node
                + " has room for " + (mostBytes >> 20)
                + " MiB; keep large data in a Table, or give the nodes more heap");
    }
}
