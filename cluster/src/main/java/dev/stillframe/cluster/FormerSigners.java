package dev.stillframe.cluster;

import dev.stillframe.core.base.cluster.Limit;
import java.time.Duration;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;

/** Notes from which stamp on a key that has left, or a group's former size, no longer counts toward a proof. */
final class FormerSigners {
    private FormerSigners() {}

    /**
     * Notes the frames for which only the present majority will ever be enough. A read that is still under way may be proven
     * by the smaller one, so they end before the oldest frame that it could have.
     */
    static Changes beforeShrinking(Changes notes, ClusterConfig config, AdminClient admin) {
        long after = notes.formerSizes().stream()
                .filter(size -> size.majority() < config.topology().majority())
                .mapToLong(Changes.FormerSize::untilStamp)
                .reduce(0, Math::max);
        long until = clocks(config, admin).min().orElse(0)
                - config.limits().micros(Limit.STALENESS_MS)
                - config.limits().micros(Limit.MAX_DEADLINE_MS)
                - NodeStatus.FRAME_MARGIN_MICROS;
        return after < until
                ? notes.with(new Changes.FormerSize(config.topology().voting(), after, until))
                : notes;
    }

    /**
     * For a command whose change is in effect. It returns once the stamp has passed. If no node can tell the time, the
     * ends are left to the next command.
     */
    static Changes ended(ClusterConfig config, AdminClient admin) {
        Changes notes = config.changes();
        List<String> keys = config.everyMember().stream()
                .flatMap(member -> (config.topology().hasNode(member.node())
                                ? member.retiredKeys()
                                : member.publicKeys())
                        .stream())
                .map(HexFormat.of()::formatHex)
                .filter(key -> !notes.keyEnds().containsKey(key))
                .toList();
        boolean openSize = notes.formerSizes().stream().anyMatch(size -> size.untilStamp() == Long.MAX_VALUE);
        if (keys.isEmpty() && !openSize) {
            return notes;
        }
        OptionalLong clock = clocks(config, admin).max();
        if (clock.isEmpty()) {
            return notes;
        }
        long end = clock.getAsLong() + NodeStatus.FRAME_MARGIN_MICROS;
        var ends = new HashMap<>(notes.keyEnds());
        keys.forEach(key -> ends.put(key, end));
        try {
            Thread.sleep(Duration.ofNanos(NodeStatus.FRAME_MARGIN_MICROS * 1000));
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        return notes.endedBy(end).withKeyEnds(ends);
    }

    private static LongStream clocks(ClusterConfig config, AdminClient admin) {
        return admin.survey(config.members()).stream()
                .filter(node -> node.isReady() || node.isLeader())
                .mapToLong(NodeStatus::clockMicros);
    }
}
