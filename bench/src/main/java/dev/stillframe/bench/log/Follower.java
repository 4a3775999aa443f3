package dev.stillframe.bench.log;

import dev.stillframe.cluster.AdminClient;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.Member;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** Copies one group's log from one replica, and turns to the next when that one fails or has nothing new. */
final class Follower {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    private static final long SILENCE_NANOS = 1_500_000_000L;
    private static final int BACKLOG_BYTES = 256 << 10;

    private final AdminClient admin;
    private final List<Member> replicas;
    private final LogFile file;
    private final List<String> gaps = new CopyOnWriteArrayList<>();
    private int source;
    private long heardAt = System.nanoTime();
    private volatile Position position;

    /** The last block that has been copied, and the stamp of the last that was not empty. */
    record Position(long height, long stamp, long busyStamp) {}

    Follower(AdminClient admin, List<Member> replicas, LogFile file, int firstSource) {
        this.admin = admin;
        this.replicas = replicas;
        this.file = file;
        this.source = firstSource % replicas.size();
        this.position = new Position(file.recover(), 0, 0);
    }

    Position position() {
        return position;
    }

    /** The stretches that no replica still had, and that may have held updates. */
    List<String> gaps() {
        return gaps;
    }

    /** Copies what is new, and returns whether more is likely to be waiting. */
    boolean step() {
        Blocks blocks = fetch(replicas.get(source));
        if (blocks == null) {
            if (System.nanoTime() - heardAt > SILENCE_NANOS) {
                source = (source + 1) % replicas.size();
            }
            return false;
        }
        if (leavesGap(blocks)) {
            blocks = bridge(blocks);
        }
        file.append(blocks.lines());
        heardAt = System.nanoTime();
        position = new Position(
                blocks.lastHeight(), blocks.lastStamp(), Math.max(position.busyStamp(), blocks.busyStamp()));
        return blocks.lines().length > BACKLOG_BYTES;
    }

    private boolean leavesGap(Blocks blocks) {
        return position.height() > 0 && blocks.firstHeight() > position.height() + 1;
    }

    /** A replica that has restarted keeps less than the others, so all are asked before heights are given up. */
    private Blocks bridge(Blocks late) {
        Blocks oldest = late;
        int first = source;
        for (int step = 1; step < replicas.size() && leavesGap(oldest); step++) {
            int other = (first + step) % replicas.size();
            Blocks blocks = fetch(replicas.get(other));
            if (blocks != null && blocks.firstHeight() < oldest.firstHeight()) {
                oldest = blocks;
                source = other;
            }
        }
        if (leavesGap(oldest) && !isIdleSince(position.height())) {
            gaps.add("heights %d to %d of %s are no longer kept, and may have held updates"
                    .formatted(
                            position.height() + 1,
                            oldest.firstHeight() - 1,
                            file.path().getFileName()));
        }
        return oldest;
    }

    private boolean isIdleSince(long height) {
        return admin.status(replicas).stream()
                .filter(status -> status.isReady() && status.height() > height)
                .anyMatch(
                        status -> status.json().at("/gauges/last_update_height").asLong(Long.MAX_VALUE) <= height);
    }

    private @Nullable Blocks fetch(Member replica) {
        try {
            var request = admin.request(replica.node(), "/v1/admin/log?from=" + (position.height() + 1));
            HttpResponse<byte[]> response = admin.send(replica.node(), request, TIMEOUT);
            return response.statusCode() == 200 && response.body().length > 0 ? Blocks.of(response.body()) : null;
        } catch (ClusterException _) {
            return null;
        }
    }
}
