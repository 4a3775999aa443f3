package dev.stillframe.drill;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stillframe.cluster.AdminClient;
import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.Member;
import dev.stillframe.cluster.NodeStatus;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Sha256;
import dev.stillframe.history.Block;
import dev.stillframe.history.Entry;
import dev.stillframe.history.check.Rule;
import dev.stillframe.history.check.Violation;
import java.time.Duration;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;

/** Follows every replica's log and digest, and holds all that they ever show for one height to be the same. */
final class LogWatch implements AutoCloseable {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final int POLLS_PER_STATUS = 5;

    private record Place(String group, long height) {}

    private record Sighting(String node, String hash) {}

    private final AdminClient admin;
    private final Predicate<Entry> ofThisRun;
    private final List<Thread> followers;
    private final Map<Place, Sighting> lines = new ConcurrentHashMap<>();
    private final Map<Place, Sighting> digests = new ConcurrentHashMap<>();
    private final Map<Place, Block> blocks = new ConcurrentHashMap<>();
    private final Map<String, Long> newestStamps = new ConcurrentHashMap<>();
    private final Map<String, Violation> violations = new ConcurrentHashMap<>();

    LogWatch(ClusterConfig config, AdminClient admin, Predicate<Entry> ofThisRun) {
        this.admin = admin;
        this.ofThisRun = ofThisRun;
        followers = config.voters().stream()
                .map(member -> Thread.ofVirtual()
                        .unstarted(() -> follow(
                                member, Topology.groupName(config.topology().groupOf(member.node())))))
                .toList();
        followers.forEach(Thread::start);
    }

    /** Whether this node's log has been read up to a stamp. */
    boolean hasPassed(Member member, long stamp) {
        return newestStamps.getOrDefault(member.id(), 0L) >= stamp;
    }

    /**
     * Logs are read at different moments, so a late block may handle a message whose sending has not been seen yet. Such
     * blocks only seal, unless an answer depends on them.
     */
    List<Block> blocks(long newestAnsweredStamp) {
        long reachedEverywhere =
                newestStamps.values().stream().min(Comparator.naturalOrder()).orElse(0L);
        long cut = Math.max(reachedEverywhere, newestAnsweredStamp);
        return blocks.values().stream()
                .map(block -> block.stamp() <= cut
                        ? block
                        : new Block(block.group(), block.height(), block.stamp(), List.of()))
                .toList();
    }

    /** The first disagreement of each replica. */
    List<Violation> violations() {
        return List.copyOf(violations.values());
    }

    private void follow(Member member, String group) {
        long nextHeight = 0;
        for (int poll = 0; !Thread.currentThread().isInterrupted(); poll++) {
            try {
                for (String line : admin.log(member.node(), nextHeight)) {
                    nextHeight = take(member, group, line) + 1;
                }
                if (poll % POLLS_PER_STATUS == 0) {
                    inspect(admin.status(member.node()), group);
                }
            } catch (ClusterException _) {
                // It may have restarted, and what it has replayed must equal what it showed before.
                nextHeight = 0;
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }

    private long take(Member member, String group, String line) {
        byte[] bytes = line.getBytes(UTF_8);
        Block block = Block.parse(group, bytes);
        Place place = new Place(group, block.height());
        compare(lines, place, new Sighting(member.id(), HexFormat.of().formatHex(Sha256.of(bytes))), line);
        blocks.computeIfAbsent(
                place,
                _ -> new Block(
                        group,
                        block.height(),
                        block.stamp(),
                        block.entries().stream().filter(ofThisRun).toList()));
        newestStamps.merge(member.id(), block.stamp(), Math::max);
        return block.height();
    }

    private void inspect(NodeStatus status, String group) {
        String node = status.member().id();
        if (status.height() > 0) {
            String digest = status.json().path("digest").asText();
            compare(digests, new Place(group, status.height()), new Sighting(node, digest), "the digest " + digest);
        }
        if (status.json().at("/counters/rebuilds").asLong() > 0) {
            disagrees(node, "has disagreed with a certificate");
        }
    }

    private void compare(Map<Place, Sighting> seen, Place place, Sighting sighting, String shown) {
        Sighting first = seen.putIfAbsent(place, sighting);
        if (first != null && !first.hash().equals(sighting.hash())) {
            disagrees(
                    sighting.node(),
                    "differs from %s at height %d with %s".formatted(first.node(), place.height(), shown));
        }
    }

    private void disagrees(String node, String evidence) {
        violations.putIfAbsent(node, new Violation(Rule.REPLICAS_AGREE, node + " " + evidence));
    }

    @Override
    public void close() {
        followers.forEach(Thread::interrupt);
    }
}
