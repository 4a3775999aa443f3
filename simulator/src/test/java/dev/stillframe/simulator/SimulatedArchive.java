package dev.stillframe.simulator;

import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.updates.archive.BlockBatch;
import dev.stillframe.core.updates.archive.BlockCursor;
import dev.stillframe.core.updates.archive.BlockReplay;
import dev.stillframe.core.updates.archive.BlockSource;
import dev.stillframe.core.updates.archive.FrameOffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Follows a cluster's blocks as {@code stillframe backup --continuous} does, from replicas that it picks at random. */
public final class SimulatedArchive {
    private record Piece(int group, long frame, byte[] blocks) {}

    private interface Query {
        void ask(BlockSource source, Consumer<byte[]> done, Consumer<Failure> refused);
    }

    private final SimulatedCluster cluster;
    private final SplittableRandom random;
    private final Map<Integer, Header> headers = new TreeMap<>();
    private final List<Piece> pieces = new ArrayList<>();
    private final SimulatedBackup base;
    private long frame;

    public SimulatedArchive(SimulatedCluster cluster, long seed) {
        this.cluster = cluster;
        this.random = new SplittableRandom(seed);
        List<Integer> groups = cluster.topology().groupNumbers();
        groups.forEach(
                group -> headers.put(group, batch(group, BlockSource.NEWEST).certified()));
        this.base = new SimulatedBackup(
                cluster, groups.stream().map(cluster::awaitLeader).toList());
        cluster.await("the base", base::isFinished);
        this.frame = base.frame();
    }

    /** Saves a moment, and returns its frame. */
    public long save() {
        FrameOffer offer = offer(BlockSource.NEWEST);
        for (int polls = 1; offer.frame() <= frame || !offer.isInOrder(); polls++) {
            offer = offer(offer.isUndecided() && polls % 40 != 0 ? offer.frame() : BlockSource.NEWEST);
        }
        frame = offer.frame();
        headers.replaceAll(this::pull);
        return frame;
    }

    public SimulatedCluster restore(long moment) {
        return base.advancedTo(moment, (group, state) -> {
                    var replay = new BlockReplay(state);
                    pieces.stream()
                            .filter(piece -> piece.group() == group && piece.frame() <= moment)
                            .forEach(piece -> replay.apply(piece.blocks()));
                    return replay.finish();
                })
                .restore(1, moment);
    }

    private Header pull(int group, Header last) {
        var cursor = new BlockCursor(last, frame);
        var kept = new Encoder();
        while (true) {
            BlockCursor.Reach reach = cursor.take(batch(group, cursor.last().height()), kept);
            if (reach == BlockCursor.Reach.SEALED) {
                pieces.add(new Piece(group, frame, kept.toBytes()));
                return cursor.last();
            }
            if (reach == BlockCursor.Reach.DROPPED || reach == BlockCursor.Reach.FORKED) {
                throw new IllegalStateException("the backup has a gap: " + reach);
            }
        }
    }

    private FrameOffer offer(long wanted) {
        return FrameOffer.of(ask(0, (source, done, refused) -> source.offer(wanted, done, refused)));
    }

    private BlockBatch batch(int group, long after) {
        return BlockBatch.of(ask(group, (source, done, refused) -> source.blocksAfter(after, done, refused)));
    }

    private byte[] ask(int group, Query query) {
        for (int tries = 0; tries < 1_000; tries++) {
            var _ = cluster.timeline().runUntil(() -> false, 10_000);
            List<Machine> replicas = cluster.group(group);
            List<Response> responses = new ArrayList<>();
            replicas.get(random.nextInt(replicas.size()))
                    .connect(
                            (replica, reply) -> query.ask(
                                    replica.blockSource(), bytes -> reply.accept(new Answer(bytes)), reply::accept),
                            responses::add);
            if (cluster.timeline().runUntil(() -> !responses.isEmpty(), 3_000_000)
                    && responses.getFirst() instanceof Answer answer) {
                return answer.json();
            }
        }
        throw new IllegalStateException("no replica of group " + group + " answers");
    }
}
