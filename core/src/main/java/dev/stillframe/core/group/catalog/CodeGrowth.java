package dev.stillframe.core.group.catalog;

import dev.stillframe.core.app.Program;
import dev.stillframe.core.base.cluster.Memory;
import dev.stillframe.core.runtime.survey.JarSize;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a jar would do to the heap that all applications take. It holds no code.
 *
 * @param code of classes and constants together
 * @param shards as {@link ShardRoom} counts them
 */
public record CodeGrowth(Sizes code, Sizes constants, Sizes shards, long runningConstantBytes) {
    /** {@code replacedBytes} is 0 for a new application. */
    public record Sizes(long ownBytes, long replacedBytes, long othersBytes) {
        long allBytes() {
            return ownBytes + othersBytes;
        }
    }

    public static JarSize sizeOf(Program program, Homes homes) {
        return new JarSize(program.name(), program.bytes(), program.constantBytes(), ShardRoom.bytesOf(program, homes));
    }

    /** The jars that are {@code underWay} may run before this one does, so another application counts for its largest. */
    public static CodeGrowth of(JarSize next, List<Placement> running, Homes homes, List<JarSize> underWay) {
        List<JarSize> all = Stream.concat(
                        running.stream().map(each -> sizeOf(each.program(), homes)),
                        underWay.stream().filter(each -> !each.application().equals(next.application())))
                .toList();
        return new CodeGrowth(
                sizes(next, all, JarSize::bytes),
                sizes(next, all, JarSize::constantBytes),
                sizes(next, all, JarSize::shardBytes),
                running.stream()
                        .mapToLong(each -> each.program().constantBytes())
                        .sum());
    }

    private static Sizes sizes(JarSize next, List<JarSize> all, ToLongFunction<JarSize> bytes) {
        Map<String, Long> largest =
                all.stream().collect(Collectors.toMap(JarSize::application, bytes::applyAsLong, Math::max));
        long replacedBytes = largest.getOrDefault(next.application(), 0L);
        long allBytes = largest.values().stream().mapToLong(Long::longValue).sum();
        return new Sizes(bytes.applyAsLong(next), replacedBytes, allBytes - replacedBytes);
    }

    /**
     * Whether all constants together pass another multiple of what every node has room for. However many jars do not, they add less
     * than that room.
     */
    public boolean takesAStep() {
        return constants.allBytes() / Memory.LEAST_CODE_BYTES > runningConstantBytes / Memory.LEAST_CODE_BYTES;
    }

    /** Whether no node's own room matters. */
    public boolean fitsEveryNode() {
        return constants.ownBytes() <= Memory.LEAST_CODE_BYTES && !takesAStep() && !addsManyShards();
    }

    /** The constants that a node may have to load beside those that run: its own, and those of the jars that are under way. */
    public long arrivingConstantBytes() {
        return constants.ownBytes()
                + Math.max(0, constants.othersBytes() + constants.replacedBytes() - runningConstantBytes);
    }

    /** Whether it brings more shards than every node has room for. An upgrade with about as many as before never does. */
    private boolean addsManyShards() {
        return shards.allBytes() > ShardRoom.LEAST_BYTES && shards.ownBytes() > shards.replacedBytes() / 10 * 11;
    }

    public Optional<String> excessOfShardsOn(String node, long mostBytes) {
        return addsManyShards() ? ShardRoom.excessOn(node, shards.allBytes(), mostBytes) : Optional.empty();
    }

    /** One application is bounded by its initializers' budget, and several by this. An upgrade of about the same size always passes. */
    public Optional<String> excessOn(String node, long mostBytes) {
        if (code.othersBytes() == 0 || code.allBytes() <= mostBytes || code.ownBytes() <= 2 * code.replacedBytes()) {
            return Optional.empty();
        }
        return Optional.of("its classes and constants may take " + (code.ownBytes() >> 20)
                + " MiB beside the other applications' " + (code.othersBytes() >> 20) + " MiB, and " + node
                + " has room for " + (mostBytes >> 20)
                + " MiB; keep large data in a Table, or give the nodes more heap");
    }
}
