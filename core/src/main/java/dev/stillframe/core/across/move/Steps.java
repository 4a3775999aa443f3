package dev.stillframe.core.across.move;

import dev.stillframe.core.group.catalog.Homes;
import dev.stillframe.core.group.ledger.DiskRoom;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import dev.stillframe.core.group.work.PageLoads;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/** A leader's way from its moves into its blocks. One step about each subject waits at a time, so repeats cannot pile up. */
public final class Steps {
    /** What a step may do to the block that it is in. */
    public interface Edit {
        WritableRows state();

        /** Replaces the group's word on where shards lie. */
        void place(Homes homes);

        /** Has the group hand out only ids beyond those of another that has counted this many. */
        void raiseIds(long ids);

        /** Keeps a group's row of idempotency keys as a shard's here, for as long as new ones would last. */
        void adoptReceipts(String shard, Entry row);

        void disownReceipts(byte[] key);

        /** Copies each of a row's idempotency keys to the one of some heirs that is named for its shard key's hash. */
        void bequeathReceipts(Entry row, List<String> heirs, LongFunction<String> ownerOf);

        /** Takes the idempotency keys out of a row whose shard keys' hashes its shard does not own, and says whether it had any. */
        boolean thinReceipts(Entry row, LongPredicate owned, boolean shardExists);
    }

    /** Runs a step in a block that is stamped after a stamp, and calls back once that block is in the log. */
    @FunctionalInterface
    public interface Runner {
        void run(long after, Consumer<Edit> step, Runnable logged);
    }

    /** Measures the idempotency keys of a shard that a resharding gives to all its heirs. Any thread may use it. */
    @FunctionalInterface
    public interface SharedKeys {
        long bytesOf(Rows state, String shard);
    }

    private final Runner runner;
    private final DiskRoom room;
    private final PageLoads loads;
    private final SharedKeys sharedKeys;
    private final Set<String> waiting = new HashSet<>();
    private final Set<String> loading = new HashSet<>();

    public Steps(Runner runner, SharedKeys sharedKeys, PageLoads loads, DiskRoom room) {
        this.room = room;
        this.loads = loads;
        this.runner = runner;
        this.sharedKeys = sharedKeys;
    }

    /** A copy stops when the group is nearly full, so that it leaves room for the group's own updates. */
    public DiskRoom room() {
        return room;
    }

    public SharedKeys sharedKeys() {
        return sharedKeys;
    }

    /** Reads rows that may lie on disk, as {@link PageLoads#attempt} does. One load about each subject is under way at a time. */
    public void read(String subject, Runnable reading, Runnable again) {
        if (loading.add(subject)) {
            loads.attempt(
                    () -> {
                        reading.run();
                        loading.remove(subject);
                    },
                    () -> {
                        loading.remove(subject);
                        again.run();
                    });
        }
    }

    /** As {@link PageLoads#search}. It does nothing while a search about the same subject is under way. */
    public <T> void search(String subject, Supplier<T> search, Consumer<T> then) {
        if (loading.add(subject)) {
            loads.search(search, found -> {
                loading.remove(subject);
                then.accept(found);
            });
        }
    }

    public void take(String subject, long after, Consumer<Edit> step) {
        if (waiting.add(subject)) {
            runner.run(after, step, () -> waiting.remove(subject));
        }
    }

    /** Takes a step unless, by the time of its block, the move's row is no longer the one that it was chosen for. */
    void from(Move expected, long after, Consumer<Edit> step) {
        take(expected.shard(), after, edit -> {
            if (expected.equals(Move.find(edit.state(), expected.shard()))) {
                step.accept(edit);
            }
        });
    }
}
