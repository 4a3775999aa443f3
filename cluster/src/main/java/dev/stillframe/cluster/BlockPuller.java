package dev.stillframe.cluster;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.updates.archive.BlockBatch;
import dev.stillframe.core.updates.archive.BlockCursor;
import dev.stillframe.core.updates.archive.BlockSource;
import dev.stillframe.core.updates.archive.FrameOffer;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** Asks a cluster's replicas for frames and blocks. It stays with one replica of each group until that fails it. */
final class BlockPuller implements AutoCloseable {
    private static final long POLL_NANOS = 50_000_000;
    private static final int POLLS = 20;

    /** The blocks that follow the saved ones cannot be had, so only a new base will do. */
    static final class Gap extends RuntimeException {
        Gap(String why) {
            super(why);
        }
    }

    private final ClusterConfig config;
    private final AdminClient admin;
    private final Map<Integer, Integer> failures = new ConcurrentHashMap<>();

    BlockPuller(ClusterFolder cluster) {
        this.config = cluster.config();
        this.admin = new AdminClient(cluster.requireUpgraded());
    }

    /** Each group's newest certified header. */
    Map<Integer, Header> newest() {
        return ofEach(
                config.topology().groupNumbers(),
                group -> fromAny(
                        group, node -> batch(node, BlockSource.NEWEST, 0).certified()));
    }

    /** A recent frame after another, at which all groups' updates are in order. */
    long frameAfter(long after, Set<Integer> groups) {
        requireSame(groups, config.topology().groupNumbers());
        return fromAny(config.topology().groupNumbers().getFirst(), node -> {
            long wanted = BlockSource.NEWEST;
            for (int poll = 0; poll < 2 * POLLS; poll++) {
                FrameOffer offer = FrameOffer.of(admin.promptly(node, "/v1/admin/moment?frame=" + wanted));
                requireKnown(offer.groups());
                if (offer.frame() > after && offer.isInOrder()) {
                    return offer.frame();
                }
                wanted = offer.frame() > after && offer.isUndecided() ? offer.frame() : BlockSource.NEWEST;
                LockSupport.parkNanos(POLL_NANOS);
            }
            throw new ClusterException(
                    "a group is down, or the groups do not hear each other. `stillframe status` says more");
        });
    }

    /** Writes each group's blocks up to a frame, and returns the last headers. */
    Map<Integer, Header> pull(Map<Integer, Header> from, long frame, long savedFrame, MomentFile file) {
        return ofEach(from.keySet(), group -> {
            var cursor = new BlockCursor(Objects.requireNonNull(from.get(group)), frame);
            return fromAny(group, node -> pull(node, cursor, savedFrame, piece -> file.add(group, piece)));
        });
    }

    private Header pull(int node, BlockCursor cursor, long savedFrame, Consumer<Encoder> pieces) {
        String name = config.member(node).id();
        for (int polls = 0; polls < POLLS; ) {
            var piece = new Encoder();
            BlockCursor.Reach reach = cursor.take(batch(node, cursor.last().height(), savedFrame), piece);
            pieces.accept(piece);
            switch (reach) {
                case SEALED -> {
                    return cursor.last();
                }
                case MORE -> {}
                case EARLY -> {
                    polls++;
                    LockSupport.parkNanos(POLL_NANOS);
                }
                case DROPPED ->
                    throw new Gap("the log of " + name + " no longer reaches back to height "
                            + cursor.last().height());
                case FORKED -> throw new Gap(name + " has another history than the one that was saved");
            }
        }
        throw new ClusterException(name + " is behind. `stillframe status` says more");
    }

    private BlockBatch batch(int node, long after, long savedFrame) {
        BlockBatch batch =
                BlockBatch.of(admin.promptly(node, "/v1/admin/blocks?after=" + after + "&saved=" + savedFrame));
        requireKnown(batch.groups());
        return batch;
    }

    /** A group that the file lacks may hold a shard at the frame. */
    private void requireKnown(List<Integer> groups) {
        if (!groups.equals(config.topology().groupNumbers())) {
            throw new ClusterException(
                    "this copy of cluster.toml has other groups than the cluster. Replace it with the one that was last changed");
        }
    }

    private static void requireSame(Set<Integer> followed, List<Integer> groups) {
        if (!followed.equals(Set.copyOf(groups))) {
            throw new Gap("a group was added or removed");
        }
    }

    /** It begins with the last replica, which seldom leads. It is a gap if none will do, and one of them has shown a gap. */
    private <T> T fromAny(int group, Function<Integer, T> ask) {
        List<Member> members = config.membersOf(group).reversed();
        RuntimeException failure = new ClusterException(Topology.groupName(group) + " has no replica");
        for (int tries = 0; tries < members.size(); tries++) {
            try {
                return ask.apply(members.get(failures.getOrDefault(group, 0) % members.size())
                        .node());
            } catch (ClusterException | Gap e) {
                failure = failure instanceof Gap ? failure : e;
                failures.merge(group, 1, Integer::sum);
            }
        }
        throw failure;
    }

    private static Map<Integer, Header> ofEach(Collection<Integer> groups, Function<Integer, Header> ask) {
        Map<Integer, Header> headers = new TreeMap<>();
        groups.stream()
                .gather(Gatherers.mapConcurrent(groups.size(), (Integer group) -> Map.entry(group, ask.apply(group))))
                .forEach(each -> headers.put(each.getKey(), each.getValue()));
        return headers;
    }

    @Override
    public void close() {
        admin.close();
    }
}
