package dev.stillframe.core.group.catalog;

import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.state.Draft;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.Snapshot;
import dev.stillframe.core.group.state.WritableRows;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Json;
import dev.stillframe.core.runtime.call.Refusal;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The rows that all groups have alike, which a new group copies from an older one. Its first state has them as they were when
 * {@code group add} began. It takes no deployment, drop or shard until it has copied them again as a member of the cluster.
 */
public final class Equipment {
    /** A longer row of the jars is a jar, whose key names its contents. It travels alone. */
    private static final int LEAST_JAR_BYTES = 4 << 10;

    private enum Fate {
        /** The new group gets the older one's rows. */
        COPIED,
        /** They concern what lies in the older group, and the new one ends up without any. */
        CLEARED,
        /** Each group has its own. */
        OWN
    }

    private Equipment() {}

    private static Fate fateOf(PlatformRow kind) {
        return switch (kind) {
            case DEPLOYMENT,
                    ENDPOINTS,
                    JAR_LIST,
                    JAR,
                    PAST_RELEASES,
                    OFFERS,
                    ERASURES,
                    PAST_SERVICES,
                    RIVAL_RELEASES,
                    PAST_TYPES,
                    POSSIBLE_HOMES,
                    SORTING_KEYS,
                    POSSIBLE_KEEPERS -> Fate.COPIED;
            case CANDIDATES, LEFTOVERS, LEFT_KEYS, LEFT_EXPIRY, LEFT_VERSION, CONDEMNED -> Fate.CLEARED;
            case KEYED_RECEIPTS,
                    KEY_EXPIRIES,
                    ATTEMPT_RECEIPTS,
                    CHANNELS,
                    OUTGOING,
                    RECEIVED,
                    LEAPS,
                    FAILED,
                    FAILED_TOTALS,
                    TIMERS,
                    TIMER_IDS,
                    CALL_QUEUES,
                    MOVES,
                    KEYED_BUNDLES,
                    ATTEMPT_BUNDLES,
                    RETIREMENT,
                    CHANGE,
                    REPAIR_HOLD,
                    EVICTIONS,
                    AGREED_EPOCH,
                    WRITTEN_OFF,
                    FINAL_STOP,
                    COPIED_TOMBSTONES,
                    RESHARD,
                    TIMER_SORTING,
                    MERGED_QUEUES,
                    SKEW,
                    RESERVATION,
                    HISTORY_LOSS,
                    LOST_RELEASES,
                    OWN_LOSSES,
                    RETURNED_ROWS,
                    LATE_RETURNS,
                    LINEAGE,
                    STAMP_GAPS,
                    OUTAGES,
                    LOST_MESSAGES,
                    WITNESSED_SEALS,
                    SWEEP,
                    DISCARDS,
                    SHARED_LOANS,
                    BORROWERS,
                    BACKFILLS -> Fate.OWN;
        };
    }

    /** Leaves out what concerns only the rows that lie in this state. */
    public static List<Entry> sharedRows(Rows state) {
        Draft shared = Snapshot.EMPTY.edit();
        rowsOf(state, fate -> fate == Fate.COPIED).forEach(row -> shared.put(row.key(), row.value()));
        new Leftovers(List.of(), Leftovers.of(state).services()).store(shared);
        Deployment deployment = Deployment.of(state.get(Deployment.key()));
        if (!deployment.lost().isEmpty()) {
            shared.put(
                    Deployment.key(),
                    deployment
                            .quarantined(false)
                            .lost(lostTimesOfNewGroup(state))
                            .toBytes());
        }
        return rowsOf(shared);
    }

    /** The frames whose tokens a new group must refuse or doubt from its first block on. */
    public static List<LostTime> lostTimesOfNewGroup(Rows state) {
        return LostTime.ofNewGroup(Deployment.of(state.get(Deployment.key())).lost());
    }

    public static boolean isJar(Entry row) {
        return row.key()[1] == PlatformRow.JAR.spaceNumber() && row.value().length >= LEAST_JAR_BYTES;
    }

    /** For the last message, in which an empty value stands for a jar that the group must have. */
    public static List<Entry> withoutJars(List<Entry> rows) {
        return rows.stream()
                .map(row -> isJar(row) ? new Entry(row.key(), new byte[0]) : row)
                .toList();
    }

    /**
     * A group that has been equipped takes only the removed services that it has never known, as when release 0.2.0 added it.
     *
     * @param place takes the group's new word on where shards lie, and ends its block
     * @throws Refusal with {@link Code#CONFLICT} if it lacks a jar
     */
    public static Answer take(
            WritableRows state, Catalog catalog, List<Entry> rows, boolean last, Consumer<Homes> place) throws Refusal {
        // A new group on empty volumes has no first state, and so no mark.
        boolean awaited = Deployment.isUnconfirmed(state)
                || (Deployment.of(state.get(Deployment.key())).releases().isEmpty()
                        && rows.stream().anyMatch(row -> !last || Arrays.equals(row.key(), Deployment.key())));
        if (awaited && last) {
            replace(state, rows, place);
        } else if (awaited) {
            rows.forEach(row -> state.put(row.key(), row.value()));
        } else if (last) {
            learnRemoved(state, catalog, rows);
        }
        return new Answer(Json.object(out -> out.writeBooleanField("result", true)));
    }

    /** Whether they place a shard in a group. A new one takes none until it is equipped, so that group has run before. */
    public static boolean placeShardIn(List<Entry> rows, int group) {
        return rows.stream()
                .filter(row -> Arrays.equals(row.key(), Deployment.key()))
                .flatMap(row -> Deployment.of(row.value()).homes().moved().values().stream())
                .anyMatch(home -> home.group() == group);
    }

    /** The rows may be from before a deployment that brought a service back. */
    private static void learnRemoved(WritableRows state, Catalog catalog, List<Entry> rows) {
        Draft told = Snapshot.EMPTY.edit();
        rows.forEach(row -> told.put(row.key(), row.value()));
        Leftovers before = Leftovers.of(state);
        Leftovers after = before.knowing(Leftovers.of(told).services().stream()
                .filter(removed -> catalog.service(removed.name()) == null)
                .toList());
        if (!after.equals(before)) {
            after.store(state);
        }
    }

    private static void replace(WritableRows state, List<Entry> rows, Consumer<Homes> place) throws Refusal {
        if (rows.stream().anyMatch(row -> row.value().length == 0 && state.get(row.key()) == null)) {
            throw new Refusal(Code.CONFLICT, "the new group lacks a jar that the others have");
        }
        Deployment before = Deployment.of(state.get(Deployment.key()));
        rowsOf(state).stream()
                .filter(old -> rows.stream().noneMatch(row -> Arrays.equals(row.key(), old.key())))
                .forEach(old -> state.delete(old.key()));
        rows.stream().filter(row -> row.value().length > 0).forEach(row -> state.put(row.key(), row.value()));
        if (!before.lost().isEmpty()) {
            Deployment copied = Deployment.of(state.get(Deployment.key()));
            state.put(
                    Deployment.key(),
                    copied.quarantined(before.quarantined())
                            .lost(LostTime.union(before.lost(), copied.lost()))
                            .toBytes());
        }
        place.accept(Homes.of(state).withLaterOf(before.homes(), (_, _) -> true));
    }

    private static List<Entry> rowsOf(Rows state) {
        return rowsOf(state, fate -> fate != Fate.OWN);
    }

    private static List<Entry> rowsOf(Rows state, Predicate<Fate> wanted) {
        return Stream.of(PlatformRow.values())
                .filter(kind -> wanted.test(fateOf(kind)))
                .flatMap(kind -> kind.rowsIn(state).stream())
                .toList();
    }
}
