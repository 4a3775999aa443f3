package dev.stillframe.core.group.ledger;

import static dev.stillframe.core.group.ledger.KeyLayout.in;

import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.KeyLayout.Space;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.Snapshot;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every kind of row that the platform keeps in a group's state, and the only source of their keys. Each is named after the class
 * that reads and writes it, where there is one.
 *
 * <p>A new kind does not compile until it says its fate in five switches, none of which has a default: {@link #isResident},
 * {@link #isInternal}, {@link ShardState#in} for moves, reshardings and drops, {@code Equipment} for a new group, and {@code
 * Restoration} for a restore. Give it a {@link Space} of its own.
 */
public enum PlatformRow {
    // The applications, and their past.
    DEPLOYMENT(in(Space.DEPLOYMENT)),
    JAR_LIST(in(Space.JARS).named()),
    JAR(in(Space.JARS).named().andMore()),
    PAST_RELEASES(in(Space.PAST_RELEASES).named()),
    OFFERS(in(Space.PAST_RELEASES).named().tag(2)),
    ERASURES(in(Space.PAST_RELEASES).named().tag(4)),
    PAST_SERVICES(in(Space.PAST_RELEASES).named().tag(16)),
    CANDIDATES(in(Space.PAST_RELEASES).tag("")),
    RIVAL_RELEASES(in(Space.PAST_RELEASES).tag("").tag("")),
    PAST_TYPES(in(Space.PAST_RELEASES).tag("").andMore()),
    RESERVATION(in(Space.RESERVATION)),
    POSSIBLE_HOMES(in(Space.RESERVATION).andMore()),
    SWEEP(in(Space.SWEEP)),
    DISCARDS(in(Space.DISCARDS)),

    // The tables and services that a deployment left behind.
    LEFTOVERS(in(Space.LEFTOVERS)),
    LEFT_KEYS(in(Space.LEFTOVERS).ofTable()),
    LEFT_EXPIRY(in(Space.LEFTOVERS).ofTable().tag(0)),
    LEFT_VERSION(in(Space.LEFTOVERS).ofTable().tag(1)),
    CONDEMNED(in(Space.LEFTOVERS).tag(new byte[Long.BYTES]).andMore()),

    // Receipts. Only release 0.1.0 wrote the last three.
    KEYED_BUNDLES(in(Space.KEYED_BUNDLES).andMore()),
    ATTEMPT_BUNDLES(in(Space.ATTEMPT_BUNDLES).andMore()),
    LEAPS(in(Space.LEAPS).andMore()),
    COPIED_TOMBSTONES(in(Space.RETIRED).tag(4)),
    KEYED_RECEIPTS(in(Space.KEYED_RECEIPTS).andMore()),
    KEY_EXPIRIES(in(Space.KEY_EXPIRIES).andMore()),
    ATTEMPT_RECEIPTS(in(Space.ATTEMPT_RECEIPTS).andMore()),

    // Messages, timers and backfills.
    CHANNELS(in(Space.CHANNELS).andMore()),
    OUTGOING(in(Space.OUTGOING).andMore()),
    RECEIVED(in(Space.RECEIVED).andMore()),
    MERGED_QUEUES(in(Space.MERGED_QUEUES).andMore()),
    FAILED(in(Space.FAILED).andMore()),
    FAILED_TOTALS(in(Space.FAILED_TOTALS).andMore()),
    TIMERS(in(Space.TIMERS).andMore()),
    TIMER_IDS(in(Space.TIMER_IDS).andMore()),
    CALL_QUEUES(in(Space.CALL_QUEUES).andMore()),
    ENDPOINTS(in(Space.ENDPOINTS)),
    BACKFILLS(in(Space.BACKFILLS).andMore()),
    SKEW(in(Space.SKEW)),

    // Moves and reshardings.
    MOVES(in(Space.MOVES).andMore()),
    RESHARD(in(Space.RESHARDS)),
    TIMER_SORTING(in(Space.RESHARDS).tag(1)),
    SORTING_KEYS(in(Space.RESHARDS).tag(2).andMore()),

    // Atomic updates. Their marks and amendments lie in tables, where readers follow them.
    SHARED_LOANS(in(Space.SHARED_LOANS).andMore()),
    BORROWERS(in(Space.BORROWERS).andMore()),
    LATE_RETURNS(in(Space.SETBACK).tag("returns").andMore()),

    // The cluster's nodes and groups. Only releases 0.3.0 to 0.5.0 wrote AGREED_EPOCH.
    CHANGE(in(Space.CHANGE)),
    REPAIR_HOLD(in(Space.CHANGE).tag(1)),
    EVICTIONS(in(Space.CHANGE).tag(2)),
    RETIREMENT(in(Space.RETIRED)),
    AGREED_EPOCH(in(Space.RETIRED).tag(1)),
    WRITTEN_OFF(in(Space.RETIRED).tag(2)),
    FINAL_STOP(in(Space.RETIRED).tag(3)),

    // What a group knows of lost updates.
    HISTORY_LOSS(in(Space.SETBACK)),
    LOST_RELEASES(in(Space.SETBACK).tag(1)),
    OWN_LOSSES(in(Space.SETBACK).tag("times")),
    RETURNED_ROWS(in(Space.SETBACK).tag("tables")),
    POSSIBLE_KEEPERS(in(Space.SETBACK).tag("keepers").andMore()),
    LINEAGE(in(Space.SETBACK).tag("names").andMore()),
    STAMP_GAPS(in(Space.SETBACK).tag("gaps")),
    OUTAGES(in(Space.OUTAGES)),
    LOST_MESSAGES(in(Space.SETBACK).tag("messages")),
    WITNESSED_SEALS(in(Space.WITNESSED_SEALS));

    @SuppressWarnings("ImmutableEnumChecker") // It is a record of immutable values.
    private final KeyLayout layout;

    PlatformRow(KeyLayout layout) {
        this.layout = layout;
    }

    /** Whether its rows stay in memory, so that any thread may read them. A start reads them all, so none may grow with the traffic. */
    boolean isResident() {
        return switch (this) {
            case KEYED_RECEIPTS,
                    KEY_EXPIRIES,
                    ATTEMPT_RECEIPTS,
                    KEYED_BUNDLES,
                    ATTEMPT_BUNDLES,
                    CHANNELS,
                    OUTGOING,
                    RECEIVED,
                    MERGED_QUEUES,
                    FAILED,
                    TIMERS,
                    CALL_QUEUES,
                    TIMER_IDS -> false;
            case DEPLOYMENT,
                    JAR_LIST,
                    JAR,
                    ENDPOINTS,
                    PAST_RELEASES,
                    OFFERS,
                    ERASURES,
                    PAST_SERVICES,
                    CANDIDATES,
                    RIVAL_RELEASES,
                    PAST_TYPES,
                    LEAPS,
                    LEFTOVERS,
                    LEFT_KEYS,
                    LEFT_EXPIRY,
                    LEFT_VERSION,
                    CONDEMNED,
                    FAILED_TOTALS,
                    MOVES,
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
                    SORTING_KEYS,
                    SKEW,
                    RESERVATION,
                    POSSIBLE_HOMES,
                    HISTORY_LOSS,
                    LOST_RELEASES,
                    OWN_LOSSES,
                    RETURNED_ROWS,
                    POSSIBLE_KEEPERS,
                    LATE_RETURNS,
                    LINEAGE,
                    STAMP_GAPS,
                    OUTAGES,
                    LOST_MESSAGES,
                    SWEEP,
                    DISCARDS,
                    SHARED_LOANS,
                    BORROWERS,
                    WITNESSED_SEALS,
                    BACKFILLS -> true;
        };
    }

    /** Whether no read uses its rows, so that a block keeps them apart from the changes that readers follow. */
    boolean isInternal() {
        return switch (this) {
            case KEYED_RECEIPTS,
                    KEY_EXPIRIES,
                    ATTEMPT_RECEIPTS,
                    KEYED_BUNDLES,
                    ATTEMPT_BUNDLES,
                    OUTGOING,
                    FAILED,
                    TIMERS,
                    TIMER_IDS,
                    CALL_QUEUES,
                    ENDPOINTS,
                    CHANNELS,
                    RECEIVED,
                    LEAPS,
                    FAILED_TOTALS,
                    MERGED_QUEUES,
                    SHARED_LOANS,
                    WITNESSED_SEALS,
                    BACKFILLS -> true;
            case DEPLOYMENT,
                    JAR_LIST,
                    JAR,
                    PAST_RELEASES,
                    OFFERS,
                    ERASURES,
                    PAST_SERVICES,
                    CANDIDATES,
                    RIVAL_RELEASES,
                    PAST_TYPES,
                    LEFTOVERS,
                    LEFT_KEYS,
                    LEFT_EXPIRY,
                    LEFT_VERSION,
                    CONDEMNED,
                    MOVES,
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
                    SORTING_KEYS,
                    SKEW,
                    RESERVATION,
                    POSSIBLE_HOMES,
                    HISTORY_LOSS,
                    LOST_RELEASES,
                    OWN_LOSSES,
                    RETURNED_ROWS,
                    POSSIBLE_KEEPERS,
                    LATE_RETURNS,
                    LINEAGE,
                    STAMP_GAPS,
                    OUTAGES,
                    LOST_MESSAGES,
                    SWEEP,
                    DISCARDS,
                    BORROWERS -> false;
        };
    }

    /** The key of its row, or the start of the keys of its rows. */
    public Encoder key() {
        return layout.key();
    }

    /** The same, for a kind that each application has. */
    public Encoder key(String application) {
        return layout.key(application);
    }

    /** The same, for a kind that each table has. */
    public Encoder key(long tablePrefix) {
        return layout.key(tablePrefix);
    }

    KeyLayout layout() {
        return layout;
    }

    /** The second byte of its keys. */
    public int spaceNumber() {
        return layout.space().ordinal();
    }

    /** The first key after its space. */
    public byte[] endOfSpace() {
        return StateKeys.after(layout.space().key().toBytes());
    }

    /** The kind of a row, or null if it is a table's or no kind has such a key. */
    public static @Nullable PlatformRow of(byte[] key) {
        PlatformRow found = null;
        for (PlatformRow kind : values()) {
            // A whole key outranks a start that it shares with other keys.
            if (kind.layout.fits(key) && (found == null || !kind.layout.goesOn())) {
                found = kind;
            }
        }
        return found;
    }

    /** All its rows, so this is for a kind that has few. */
    public List<Entry> rowsIn(Rows state) {
        return StateKeys.under(state, layout.commonStart(), Integer.MAX_VALUE).stream()
                .filter(row -> of(row.key()) == this)
                .toList();
    }

    /** About what its rows take, for a kind that has its space to itself. */
    public long bytesIn(Snapshot state) {
        return state.estimateBytes(key().toBytes(), endOfSpace());
    }

    /** A bit for each space whose kinds have a property. Only the second byte of a key is looked at, so they must agree. */
    static long spacesWhere(Predicate<PlatformRow> property) {
        long with = spacesOf(property);
        if ((with & spacesOf(property.negate())) != 0) {
            throw new IllegalStateException("two kinds of row in one space differ in how they are stored");
        }
        return with;
    }

    private static long spacesOf(Predicate<PlatformRow> kinds) {
        return Stream.of(values())
                .filter(kinds)
                .mapToLong(kind -> 1L << kind.spaceNumber())
                .reduce(0, (a, b) -> a | b);
    }
}
