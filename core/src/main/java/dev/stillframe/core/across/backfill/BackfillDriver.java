package dev.stillframe.core.across.backfill;

import dev.stillframe.core.app.BackfillStep;
import dev.stillframe.core.app.BackfillStep.Progress;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends a backfill's steps until every shard has finished. It looks at each shard first, after each resharding, and once more at the end,
 * since a forced election can lose the steps of one that had finished. It yields to
 * users: a group gets one step at a time, and then rests for as long as that took. It belongs to one thread, on which its {@link Port} calls back.
 */
public final class BackfillDriver {
    private static final int FIRST_ROWS = 16;
    private static final long RETRY_MICROS = 200_000;
    private static final long MICROS_PER_SECOND = 1_000_000;

    /** A rate is kept over a tenth of a second or so. */
    private static final int STEPS_PER_SECOND = 10;

    /** A real or a simulated cluster. */
    public interface Port {
        long nowMicros();

        void after(long micros, Runnable action);

        /** Sends an update with the admin key, and later calls one of the two. */
        void send(
                String shard, String method, BackfillStep step, Consumer<Progress> answered, Consumer<Failure> failed);
    }

    /**
     * @param restart whether to visit again the rows that have been visited
     * @param patienceMicros for how long to go on while no step succeeds
     */
    public record Options(boolean restart, long rowsPerSecond, long patienceMicros) {}

    /** The steps of one group, or the looks at any. */
    private static final class Turn {
        boolean taken;
        int rows = FIRST_ROWS;

        /** After a step has failed for good, they only shrink, until the row that fails is alone or is passed. */
        int suspects;
    }

    private final Port port;
    private final String service;
    private final String method;
    private final Options options;
    private final Map<Integer, Progress> shards = new TreeMap<>();
    private final Map<Integer, Turn> turns = new HashMap<>();
    private final Turn looks = new Turn();
    private boolean numbered;
    private long generation;
    private int shardCount = 1;

    /** 0 until it has looked at every shard. */
    private long pass;

    /** Whether the cluster is known to refuse a step of no rows, as below version 7. */
    private boolean needsRows;

    private long visited;
    private boolean stepped;
    private boolean steppedSinceLooks;
    private long advancedAt;
    private long pacedUntil;
    private boolean over;
    private @Nullable Failure failure;

    public BackfillDriver(Port port, String service, String method, Options options) {
        this.port = port;
        this.service = service;
        this.method = method;
        this.options = options;
    }

    public void start() {
        advancedAt = port.nowMicros();
        pacedUntil = advancedAt;
        proceed();
    }

    /** Sends no more steps. Another driver can go on from there. */
    public void stop() {
        over = true;
    }

    public boolean isOver() {
        return over;
    }

    /** Why it has given up, or before that, what it is waiting out. */
    public @Nullable Failure failure() {
        return failure;
    }

    /** The rows of this pass, whichever drivers have sent their steps. */
    public long visited() {
        return visited;
    }

    /** False if it has found nothing to do. */
    public boolean hasStepped() {
        return stepped;
    }

    public Optional<String> table() {
        return shards.values().stream().map(Progress::table).findFirst();
    }

    public int shards() {
        return shardCount;
    }

    public long finishedShards() {
        return shards.values().stream().filter(this::isFinished).count();
    }

    private boolean isFinished(Progress shard) {
        return shard.finished() && shard.pass() == pass;
    }

    private void proceed() {
        if (over) {
            return;
        }
        if (shards.size() < shardCount) {
            int unseen = IntStream.range(0, shardCount)
                    .filter(index -> !shards.containsKey(index))
                    .findFirst()
                    .orElseThrow();
            send(unseen, looks, new BackfillStep(1, 1, true));
            return;
        }
        long latest = shards.values().stream().mapToLong(Progress::pass).max().orElseThrow();
        pass = pass == 0 && (options.restart() || latest == 0) ? latest + 1 : Math.max(pass, latest);
        visited = shards.values().stream().mapToLong(this::countOf).sum();
        if (finishedShards() == shardCount) {
            if (steppedSinceLooks) {
                steppedSinceLooks = false;
                shards.clear();
                proceed();
                return;
            }
            failure = null;
            over = true;
        }
        shards.forEach((index, shard) -> {
            if (!isFinished(shard)) {
                Turn turn = turns.computeIfAbsent(shard.group(), _ -> new Turn());
                int rows = Math.clamp(options.rowsPerSecond() / STEPS_PER_SECOND, 1, turn.rows);
                // A step that fails stores nothing, and the next driver would then go on with the earlier pass.
                boolean begins = pass > 1 && shard.pass() < pass && !needsRows;
                send(index, turn, new BackfillStep(pass, begins ? 0 : rows, false));
            }
        });
    }

    private void send(int index, Turn turn, BackfillStep step) {
        if (!turn.taken) {
            turn.taken = true;
            var sent = new Sent(index, turn, step);
            port.send(sent.shard, method, step, sent::answered, sent::failed);
        }
    }

    private long countOf(@Nullable Progress shard) {
        return shard != null && shard.pass() == pass ? shard.visited() : 0;
    }

    /** One step on its way. */
    private final class Sent {
        private final int index;
        private final Turn turn;
        private final BackfillStep step;
        private final String shard;
        private final long sentAt = port.nowMicros();

        Sent(int index, Turn turn, BackfillStep step) {
            if (index > 0 && !numbered) {
                throw new IllegalStateException("a step for one of several shards must name it");
            }
            this.index = index;
            this.turn = turn;
            this.step = step;
            this.shard = numbered ? Shard.nameOf(service, index) : service;
        }

        void answered(Progress progress) {
            if (over) {
                return;
            }
            if (progress.generation() != generation || progress.shards() != shardCount) {
                // Only the shards of one generation have each row once between them.
                shards.clear();
                generation = progress.generation();
                shardCount = progress.shards();
                // A node that has yet to hear of a split gives the first shard whatever names only the service.
                numbered |= shardCount > 1;
            }
            Progress before = shards.put(index, progress);
            if (step.onlyLook() || step.rows() == 0) {
                advancedAt = step.onlyLook() ? advancedAt : port.nowMicros();
                rest(0);
                return;
            }
            long now = port.nowMicros();
            long rows = Math.clamp(countOf(progress) - countOf(before), 0, step.rows());
            stepped = true;
            steppedSinceLooks = true;
            advancedAt = now;
            failure = null;
            turn.suspects = Math.max(0, turn.suspects - step.rows());
            turn.rows = turn.suspects > 0 ? turn.rows : Math.min(2 * turn.rows, BackfillStep.MOST_ROWS);
            pacedUntil = Math.max(pacedUntil, sentAt) + rows * MICROS_PER_SECOND / options.rowsPerSecond();
            rest(Math.max(Math.min(now - sentAt, MICROS_PER_SECOND), pacedUntil - now));
        }

        void failed(Failure cause) {
            if (over) {
                return;
            }
            turn.rows = Math.max(1, step.rows() / 2);
            Code code = cause.code();
            if (code == Code.BAD_REQUEST && !numbered && cause.message().endsWith(Shard.nameOf(service, 0))) {
                // The service has several shards, and the refusal says to name one.
                numbered = true;
                rest(0);
            } else if (code == Code.NOT_FOUND && index > 0) {
                // The first shard outlives every merge, and tells whether there was one.
                shards.remove(0);
                waitOut(cause);
            } else if (code.isPassing() || code == Code.OUTCOME_UNKNOWN) {
                waitOut(cause);
            } else if (step.rows() == 0 && code == Code.BAD_REQUEST) {
                needsRows = true;
                rest(0);
            } else if (step.rows() > 1) {
                turn.suspects = step.rows();
                rest(0);
            } else {
                giveUp(code, explanationOf(cause));
            }
        }

        private String explanationOf(Failure cause) {
            if (step.onlyLook() && (cause.code() == Code.BAD_REQUEST || cause.code() == Code.NOT_FOUND)) {
                return "is not a deployed method that is marked @Backfill (" + cause.message() + ")";
            }
            if (!cause.wasThrown() && cause.code() != Code.OVER_BUDGET) {
                return "cannot go on in " + shard + ": " + cause.message();
            }
            Progress last = shards.get(index);
            String row = last == null || last.next() == null ? "a row" : "the row " + last.next();
            boolean begun = pass == 1 || shards.values().stream().anyMatch(each -> each.pass() == pass);
            return "has stopped at " + (pass > 1 && last != null && last.pass() < pass ? "the first row" : row) + " in "
                    + shard
                    + ". Mend the row or deploy a fix, and run it again "
                    + (begun ? "to go on from there: " : "with --restart, since this pass has not begun: ")
                    + cause.message();
        }

        private void waitOut(Failure cause) {
            failure = cause;
            if (port.nowMicros() - advancedAt > options.patienceMicros()) {
                giveUp(cause.code(), "makes no progress in " + shard + ". Run it again to go on: " + cause.message());
            } else {
                rest(RETRY_MICROS);
            }
        }

        private void giveUp(Code code, String why) {
            failure = new Failure(code, service + "." + method + " " + why);
            over = true;
        }

        private void rest(long micros) {
            port.after(micros, () -> {
                turn.taken = false;
                proceed();
            });
            proceed();
        }
    }
}
