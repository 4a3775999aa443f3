package dev.stillframe.core.reads.read;

import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.catalog.LoadedCatalogs;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.PageMiss;
import dev.stillframe.core.group.state.Snapshot;
import dev.stillframe.core.reads.chain.Conclusion;
import dev.stillframe.core.reads.chain.Extras;
import dev.stillframe.core.reads.chain.GroupState;
import dev.stillframe.core.reads.chain.Lookup;
import dev.stillframe.core.reads.chain.Question;
import dev.stillframe.core.reads.chain.ScannedRows;
import dev.stillframe.core.reads.chain.Source;
import dev.stillframe.core.reads.chain.Terms;
import dev.stillframe.core.reads.fetch.Fetch;
import dev.stillframe.core.reads.fetch.FetchBatch;
import dev.stillframe.core.reads.fetch.Fetched;
import dev.stillframe.core.reads.reuse.Reuse;
import dev.stillframe.core.reads.store.Cursor;
import dev.stillframe.core.reads.store.PageSet;
import dev.stillframe.core.reads.store.RowSink;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.frame.Seals;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A lane's rows: those in the node's store, those of its own group's state, and those that it has the replica's thread fetch. */
final class LaneSource implements Source {
    /** What it remembers keeps old state and old code in memory, and so is dropped this often. */
    private static final long MEMORY_MICROS = 50_000;

    private static final int MOST_LOANS = 4;

    /** A feed that has been quiet for longer than this is not about to bring a frame. */
    private static final long LIVE_FEED_MICROS = 4 * Seals.IDLE_MICROS;

    /** The same if the group itself is late, so that no replica would do better. To replace a lossy leader can take over a second. */
    private static final long LATE_GROUP_MICROS = 6 * Seals.IDLE_MICROS;

    private static final byte[] DEPLOYMENT_KEY = Deployment.key();

    /** This node's own group at a frame. */
    private record Loan(long frame, long height, Snapshot state, long epoch) {}

    private record Known(long frame, GroupState state) {}

    /** When a group's feed was first seen at a stamp. */
    private record Standstill(long sealed, long seenAt) {}

    private final Lane lane;
    private final Reads reads;
    private final LaneContext context;
    private final Settings settings;
    private final Cursor cursor;
    private final DiskReads disk;

    /** By group, what was last found of it. Reads that follow one another mostly share a frame. */
    private final @Nullable Known[] known;

    private final @Nullable Standstill[] standstills;
    private final ArrayDeque<Loan> loans = new ArrayDeque<>();
    private @Nullable Catalog lastCatalog;
    private long forgetAt = Long.MAX_VALUE;
    private final List<FetchBatch> gathering = new ArrayList<>();
    private long remoteLookups;
    private long lentLookups;

    /** In one turn of a rehearsal, the group whose rows it claims not to have yet. */
    private int feignedLate = Topology.NO_GROUP;

    LaneSource(Lane lane, Cursor cursor) {
        this.lane = lane;
        this.reads = lane.reads;
        this.context = lane.intake.context;
        this.settings = reads.node.settings();
        this.cursor = cursor;
        this.disk = new DiskReads(lane);
        this.known = new Known[settings.groupRoom()];
        this.standstills = new Standstill[known.length];
    }

    @Override
    public @Nullable GroupState stateOf(int group, long frame) {
        Known last = known[group];
        if (last != null && last.frame() == frame) {
            return last.state();
        }
        Loan loan = loanOf(group, frame);
        long height = loan != null ? loan.height() : cursor.heightAt(group, frame);
        Decoder row = find(group, DEPLOYMENT_KEY, DEPLOYMENT_KEY.length, frame);
        Catalog catalog = height < 0 || row == null
                ? null
                : catalogIn(context.codeOf(group), row == NO_ROW ? null : row.raw(row.remaining()));
        if (catalog == null) {
            return null;
        }
        GroupState state = new GroupState(height, catalog);
        known[group] = new Known(frame, state);
        return state;
    }

    @Override
    public @Nullable Decoder find(int group, byte[] key, int length, long frame) {
        if (group == feignedLate) {
            return null;
        }
        return switch (cursor.find(group, key, length, frame)) {
            case FOUND -> new Decoder(cursor.buffer(), cursor.offset(), cursor.length());
            case ABSENT -> NO_ROW;
            case UNKNOWN -> findOnLoan(group, key, length, frame);
        };
    }

    @Override
    public boolean scan(int group, Range range, long frame, long maxBytes, ScannedRows into) {
        if (group == feignedLate) {
            return false;
        }
        if (cursor.scan(group, range, frame, maxBytes, into)) {
            return true;
        }
        Loan loan = loanOf(group, frame);
        if (loan == null) {
            return false;
        }
        lentLookups++;
        into.clear();
        return scanLent(loan.state(), range, maxBytes, into);
    }

    @Override
    public Cursor cursor() {
        return cursor;
    }

    @Override
    public Reuse reuse() {
        return context.reuse();
    }

    @Override
    public long lentLookups() {
        return lentLookups;
    }

    @Override
    public void expect(int group, byte[] key, int length) {
        cursor.expect(group, key, length);
    }

    @Override
    public void expectScan(int group, byte[] key, int length) {
        cursor.expectScan(group, key, length);
    }

    @Override
    public void prefetch() {
        cursor.prefetch();
    }

    @Override
    public boolean readDisk(PageSet pages, Consumer<Boolean> done) {
        return disk.begin(pages, DiskReads.Claim.COMPILED_READ, done);
    }

    @Override
    public void fetch(Lookup lookup) {
        if (settings.isReader() && awaitsDisk(lookup, null, () -> lookWithoutTaking(lookup))) {
            return;
        }
        boolean awaitsFeed = awaitsFeed(lookup.group(), lookup.terms());
        remoteLookups += awaitsFeed || lookup.group() == settings.group() ? 0 : 1;
        gather(lookup, awaitsFeed);
    }

    /** An update's reads have longer, and no budget would limit their fetches. */
    @Override
    public boolean awaitsFeed(int group, Terms terms) {
        long lagMicros = terms.frame() - cursor.sealed(group);
        long mostMicros = terms.trail().forUpdate() ? reads.node.limits().longestDeadlineMicros() : LIVE_FEED_MICROS;
        boolean soon = lagMicros < mostMicros
                || (lagMicros < LATE_GROUP_MICROS && reads.frames.whyLate(IntStream.of(group)) != null);
        return group == feignedLate
                || (lagMicros > 0 && soon && (settings.isReader() || reads.acting.isActive(lane.now())));
    }

    /**
     * For at most this turn, reads stop in a group as if its feed were late, and go on once the replica's thread has found that it is not.
     *
     * @param stateToo whether they stop as they enter it, and not only at a row
     */
    void feignLateFeed(int group, boolean stateToo) {
        feignedLate = group;
        known[group] = stateToo ? null : known[group];
    }

    /** Whether a group's feed has stood short of a frame for so long, and its replicas have answered no fetch. */
    boolean isUnheard(int group, long frame, long micros) {
        long sealed = cursor.sealed(group);
        Standstill since = standstills[group];
        if (since == null || since.sealed() != sealed) {
            standstills[group] = new Standstill(sealed, lane.now());
            return false;
        }
        return sealed < frame
                && lane.now() - since.seenAt() >= micros
                && reads.fetches.isUnheard(group, micros, lane.now());
    }

    /** How many lookups it has had that only another group could answer. */
    long remoteLookups() {
        return remoteLookups;
    }

    @Override
    public Catalog likelyCatalog() {
        return lastCatalog != null ? lastCatalog : context.code().latest();
    }

    @Override
    public @Nullable Catalog catalog(byte @Nullable [] deployment) {
        return catalogIn(context.code(), deployment);
    }

    private @Nullable Catalog catalogIn(LoadedCatalogs code, byte @Nullable [] deployment) {
        Catalog catalog = code.ifLoaded(deployment);
        if (catalog != null) {
            lastCatalog = catalog;
            remember();
        }
        return catalog;
    }

    @Override
    public void load(byte @Nullable [] deployment, long deadlineAt, Runnable lacking, Runnable loaded) {
        lane.toReplica(() -> reads.load(deployment, deadlineAt, () -> lane.post(lacking), () -> lane.post(loaded)));
    }

    @Override
    public void move(int group, Question question, Terms terms, Extras extras, Consumer<Conclusion> done) {
        Inquiry inquiry =
                Inquiry.of(List.of(question), terms.frame(), terms.trail(), terms.budget(), Inquiry.Origin.of(extras));
        lane.toReplica(() -> reads.toGroup(
                group,
                inquiry,
                terms.deadlineAt(),
                outcome -> lane.post(
                        () -> done.accept(Inquiry.conclusionsOf(outcome, 1).getFirst()))));
    }

    @Override
    public @Nullable String trouble(int group) {
        return reads.relays.isUnheard(group)
                ? "no replica of " + Topology.groupName(group) + " that could run the call answers"
                : reads.fetches.trouble(group);
    }

    /** Ends a turn: sends the misses of all its chains, one batch for each group. Returns when it needs another. */
    long flush(long now) {
        feignedLate = Topology.NO_GROUP;
        long diskAt = disk.flush(now);
        gathering.removeIf(FetchBatch::prune);
        gathering.forEach(reads::fetch);
        gathering.clear();
        if (now >= forgetAt) {
            if (lastCatalog != null && lastCatalog != context.code().latest()) {
                lane.chains.forgetCode();
            }
            forget();
        }
        return Math.min(forgetAt, diskAt);
    }

    void forget() {
        Arrays.fill(known, null);
        loans.clear();
        lastCatalog = null;
        forgetAt = Long.MAX_VALUE;
    }

    boolean remembersCode() {
        return lastCatalog != null;
    }

    private void gather(Lookup lookup, boolean awaitsFeed) {
        batchFor(lookup, awaitsFeed).add(lookup);
    }

    private FetchBatch batchFor(Lookup lookup, boolean awaitsFeed) {
        for (int i = gathering.size() - 1; i >= 0; i--) {
            if (gathering.get(i).takes(lookup)) {
                return gathering.get(i);
            }
        }
        FetchBatch errand = new FetchBatch(
                lookup.group(), lookup.frame(), awaitsFeed, (ended, how) -> lane.post(() -> fetched(ended, how)));
        gathering.add(errand);
        return errand;
    }

    private void fetched(FetchBatch errand, Fetched how) {
        feignedLate = Topology.NO_GROUP;
        switch (how) {
            case Fetched.Served served -> fill(errand, served);
            case Fetched.Lent lent -> borrow(errand, lent);
            case Fetched.CaughtUp _ -> forEachWanted(errand, lookup -> lookAgain(lookup, null));
            case Fetched.Failed failed -> forEachWanted(errand, lookup -> lookup.fail(failed.failure()));
        }
    }

    /** What the answer had no room for is asked for again. */
    private void fill(FetchBatch errand, Fetched.Served served) {
        for (int i = 0; i < served.values().size(); i++) {
            errand.rows().get(i).fill(served.values().get(i), served.height(), served.node());
        }
        for (int i = 0; i < served.scans().size(); i++) {
            Lookup lookup = errand.ranges().get(i);
            List<Entry> rows = served.scans().get(i);
            if (lookup.maxBytes() > Fetch.MOST_SCAN_BYTES && Range.bytesOf(rows) > Fetch.MOST_SCAN_BYTES) {
                String why =
                        "this replica lacks the frame of a scan that returns over " + Fetch.MOST_SCAN_BYTES + " bytes";
                lookup.fail(new Failure(Code.UNAVAILABLE, why));
            } else {
                lookup.fill(rows, served.height(), served.node());
            }
        }
        forEachWanted(errand, lookup -> gather(lookup, false));
    }

    /** The state is kept for a moment, so that the rows which follow from these need no second trip. */
    private void borrow(FetchBatch errand, Fetched.Lent lent) {
        if (loanOf(errand.group(), errand.frame()) == null) {
            if (loans.size() == MOST_LOANS) {
                loans.removeLast();
            }
            loans.addFirst(new Loan(errand.frame(), lent.height(), lent.state(), lent.epoch()));
            remember();
        }
        forEachWanted(errand, lookup -> {
            if (lookup.scans()) {
                copyLent(lookup, lent.state(), lent.height(), settings.self());
            } else {
                Decoder row = findLent(lent.state(), lookup.key());
                if (row != null) {
                    lookup.fill(row == NO_ROW ? null : row.buffer(), lent.height(), settings.self());
                }
            }
            if (lookup.isWanted()) {
                FetchBatch cold = batchFor(lookup, false);
                cold.add(lookup);
                cold.needDisk();
            }
        });
    }

    private void lookAgain(Lookup lookup, @Nullable PageSet had) {
        if (!awaitsDisk(lookup, had, () -> fillFromHere(lookup)) && lookup.isWanted()) {
            gather(lookup, false);
        }
    }

    /** Looks in the store with the pages that a lookup has had, and returns whether the disk is now bringing more. */
    private boolean awaitsDisk(Lookup lookup, @Nullable PageSet had, Runnable look) {
        PageSet pages;
        cursor.openPages(had, lookup.frame());
        try {
            look.run();
        } finally {
            pages = cursor.closePages();
        }
        return pages != null
                && pages.lacking() > 0
                && lookup.isWanted()
                && disk.begin(pages, DiskReads.Claim.SINGLE_LOOKUP, inTime -> {
                    if (!inTime) {
                        gather(lookup, false);
                    } else if (lookup.isWanted()) {
                        lookAgain(lookup, pages);
                    }
                });
    }

    private void lookWithoutTaking(Lookup lookup) {
        if (lookup.scans()) {
            var _ = cursor.scan(
                    lookup.group(), lookup.range(), lookup.frame(), lookup.maxBytes(), (_, _, _, _, _) -> {});
        } else {
            var _ = cursor.find(lookup.group(), lookup.key(), lookup.key().length, lookup.frame());
        }
    }

    private void fillFromHere(Lookup lookup) {
        long height = cursor.heightAt(lookup.group(), lookup.frame());
        if (height >= 0 && lookup.scans()) {
            boolean held = lookup.copy(
                    sink -> cursor.scan(lookup.group(), lookup.range(), lookup.frame(), lookup.maxBytes(), sink),
                    height,
                    Topology.NO_NODE);
            Loan loan = held ? null : loanOf(lookup.group(), lookup.frame());
            if (loan != null) {
                copyLent(lookup, loan.state(), height, Topology.NO_NODE);
            }
        } else if (height >= 0) {
            Decoder row = find(lookup.group(), lookup.key(), lookup.key().length, lookup.frame());
            if (row != null) {
                lookup.fill(row == NO_ROW ? null : row.raw(row.remaining()), height, Topology.NO_NODE);
            }
        }
    }

    private static void forEachWanted(FetchBatch errand, Consumer<Lookup> action) {
        for (List<Lookup> lookups : List.of(errand.rows(), errand.ranges())) {
            for (Lookup lookup : lookups) {
                if (lookup.isWanted()) {
                    action.accept(lookup);
                }
            }
        }
    }

    private static void copyLent(Lookup lookup, Snapshot state, long height, int node) {
        lookup.copy(sink -> scanLent(state, lookup.range(), lookup.maxBytes(), sink), height, node);
    }

    /** The sink has each row counted before it copies it. Returns false if some lie on disk. */
    private static boolean scanLent(Snapshot state, Range range, long maxBytes, RowSink sink) {
        try {
            state.lend(
                    range.from(),
                    range.to(),
                    range.limit(),
                    maxBytes,
                    range.backward(),
                    (key, value) -> sink.row(key, key.length, value, 0, value.length));
            return true;
        } catch (PageMiss _) {
            return false;
        }
    }

    private @Nullable Decoder findOnLoan(int group, byte[] key, int length, long frame) {
        Loan loan = loanOf(group, frame);
        lentLookups += loan == null ? 0 : 1;
        return loan == null ? null : findLent(loan.state(), Arrays.copyOf(key, length));
    }

    /** Null if the row lies on disk. */
    private static @Nullable Decoder findLent(Snapshot state, byte[] key) {
        try {
            byte[] value = state.get(key);
            return value == null ? NO_ROW : new Decoder(value);
        } catch (PageMiss _) {
            return null;
        }
    }

    private @Nullable Loan loanOf(int group, long frame) {
        if (!loans.isEmpty() && group == settings.group()) {
            for (Loan loan : loans) {
                if (loan.frame() == frame && loan.epoch() == reads.fetches.loanEpoch()) {
                    return loan;
                }
            }
        }
        return null;
    }

    private void remember() {
        forgetAt = Math.min(forgetAt, lane.now() + MEMORY_MICROS);
    }
}
