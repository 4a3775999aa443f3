package dev.stillframe.core.reads.export;

import dev.stillframe.core.app.TableType;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Catalogs;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.catalog.Placement;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Changes;
import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.lent.Amendment;
import dev.stillframe.core.group.lent.Borrowers;
import dev.stillframe.core.group.lent.Loan;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Sorts the changes of this group's certified blocks into a {@link TableLog} for each table, by the layout that each block
 * ran under. They share a part of the heap, and the largest gives way, so a busy table never costs a quiet one its past.
 */
final class ChangeLog {
    /** A table that a client has asked for within this time may take so many times the room of another. */
    private static final long FOLLOWED_MICROS = 3_600_000_000L;

    private static final int FOLLOWED_WEIGHT = 32;

    private record Owner(TableLog log, int shard) {}

    private final Ledger ledger;
    private final Catalogs catalogs;
    private final int group;
    private final LongSupplier mostBytes;
    private final KeptLoans loans;
    private final byte[] deploymentKey = Deployment.key();
    private final Map<TableLog, Encoder> sorted = new LinkedHashMap<>();
    private Map<String, TableLog> tables = Map.of();

    /** By prefix, the tables of the shards that this group holds. What it copies in before, or clears away after, is no change. */
    private Map<Long, Owner> owners = Map.of();

    /** The same for all shards of the services that lend rows, in any group. */
    private Map<Long, Owner> lendable = Map.of();

    /** Those of the last block. A table's log may begin anew while they last. */
    private final Set<Borrowers.Borrowing> borrowings = new HashSet<>();

    /** Null if the jars of the last block's code are gone. */
    private @Nullable Catalog code;

    private @Nullable Header last;
    private long bytes;

    ChangeLog(Ledger ledger, Catalogs catalogs, Settings settings, KeptLoans loans) {
        this.ledger = ledger;
        this.catalogs = catalogs;
        this.group = settings.group();
        this.mostBytes = () -> settings.heapBytes() / 100 * Settings.CHANGES_HEAP_PERCENT;
        this.loans = loans;
    }

    /** Takes in the heights that have been certified since the last time, as far as their code is loaded. */
    void catchUp() {
        if ((last == null || last.height() < ledger.oldest().height()) && !startAt(ledger.oldest())) {
            return;
        }
        for (Header reached = Objects.requireNonNull(last);
                reached.height() < ledger.certified().height(); ) {
            AppliedBlock next = Objects.requireNonNull(ledger.atHeight(reached.height() + 1));
            // A block of format 1 does not say what it changed.
            boolean untold = next.header().format() < Header.FORMAT
                    && !Arrays.equals(next.header().root(), reached.root());
            if (!(untold ? startAt(next) : add(next))) {
                return;
            }
            reached = next.header();
            last = reached;
        }
    }

    /** The stamp of the last block that it has taken in. */
    long reached() {
        return last == null ? Long.MIN_VALUE : last.stamp();
    }

    long reachedHeight() {
        return last == null ? -1 : last.height();
    }

    /** The code at that stamp, if it is known. */
    @Nullable
    Catalog code() {
        return code;
    }

    /** Null if that code has no such table. */
    @Nullable
    TableLog askFor(String service, String table) {
        TableLog log = tables.get(service + "/" + table);
        if (log != null) {
            log.askedAt = reached();
        }
        return log;
    }

    LoanHistory loans() {
        return loans.history();
    }

    /** An application with no atomic updates can have none torn. */
    void saveLoans() {
        if (!lendable.isEmpty()) {
            loans.save();
        }
    }

    long bytes() {
        return bytes;
    }

    /** The code that a deployment's row names, or null until it is loaded. */
    @Nullable
    Catalog codeOf(byte @Nullable [] row) {
        Catalog loaded = catalogs.ifLoaded(row);
        return loaded != null || catalogs.lacksJarOf(row) ? loaded : catalogs.of(row);
    }

    private boolean startAt(AppliedBlock base) {
        if (!loans.reach(base)) {
            return false;
        }
        tables = Map.of();
        owners = Map.of();
        bytes = 0;
        borrowings.clear();
        borrowings.addAll(Borrowers.all(base.state()));
        last = layOut(base.state().get(deploymentKey), base.stamp()) ? base.header() : null;
        return last != null;
    }

    private boolean add(AppliedBlock block) {
        Map<Long, Owner> before = owners;
        long prefix = 0;
        Owner owner = null;
        boolean hasLoans = false;
        boolean hasDeployment = false;
        for (Changes.Cursor row = block.changes().cursor(); row.next(); ) {
            if (row.keyLength() == deploymentKey.length && Arrays.equals(row.key(), deploymentKey)) {
                // It is the first of all rows.
                if (!layOut(row.isDelete() ? null : row.value(), block.stamp())) {
                    return false;
                }
                hasDeployment = true;
            } else if (Borrowers.isKeyAt(row.buffer(), row.keyOffset())) {
                note(Borrowers.Borrowing.of(row.key()), row.isDelete(), block.stamp());
            } else if (row.keyLength() >= Long.BYTES) {
                long next = new Decoder(row.buffer(), row.keyOffset(), Long.BYTES).i64();
                if (next != prefix) {
                    prefix = next;
                    owner = ownerOf(prefix, before);
                    hasLoans |= prefix == Loan.MARKS || prefix == Amendment.TABLE;
                }
                if (owner != null) {
                    write(row, owner.shard(), sorted.computeIfAbsent(owner.log(), _ -> new Encoder()));
                } else if (prefix == Amendment.TABLE && !row.isDelete()) {
                    write(Amendment.of(row.key(), new Decoder(row.buffer(), row.valueOffset(), row.valueLength())));
                }
            }
        }
        loans.take(block, hasLoans, hasDeployment);
        sorted.forEach((log, rows) -> keep(log, block.stamp(), rows));
        sorted.clear();
        makeRoom(block.stamp());
        return true;
    }

    /** A shard that the block gave up was this group's for a part of it. */
    private @Nullable Owner ownerOf(long prefix, Map<Long, Owner> before) {
        Owner now = owners.get(prefix);
        Owner earlier = now == null ? before.get(prefix) : null;
        return earlier != null && tables.containsValue(earlier.log()) ? earlier : now;
    }

    private void write(Changes.Cursor row, int shard, Encoder out) {
        if (out.size() > mostBytes.getAsLong()) {
            // It will be forgotten as soon as it is added.
            return;
        }
        int keyLength = row.keyLength() - Long.BYTES;
        out.varint(shard).varint(keyLength).raw(row.buffer(), row.keyOffset() + Long.BYTES, keyLength);
        out.bool(!row.isDelete());
        if (!row.isDelete()) {
            out.varint(row.valueLength()).raw(row.buffer(), row.valueOffset(), row.valueLength());
        }
    }

    /** A row of another group changes in the block of the atomic update that writes it. */
    private void write(Amendment change) {
        Owner owner = lendable.get(StateKeys.tableOf(change.row()));
        if (owner != null) {
            Encoder out = sorted.computeIfAbsent(owner.log(), _ -> new Encoder());
            out.varint(owner.shard())
                    .bytes(Arrays.copyOfRange(change.row(), Long.BYTES, change.row().length))
                    .bool(change.value() != null);
            if (change.value() != null) {
                out.bytes(change.value());
            }
        }
    }

    private void note(Borrowers.Borrowing borrowing, boolean ended, long stamp) {
        if (ended) {
            borrowings.remove(borrowing);
            logOf(borrowing).ifPresent(log -> log.takeBack(borrowing, stamp));
        } else {
            borrowings.add(borrowing);
            lend(borrowing, stamp);
        }
    }

    private void lend(Borrowers.Borrowing borrowing, long stamp) {
        logOf(borrowing).ifPresent(log -> log.lend(borrowing, stamp));
    }

    private Optional<TableLog> logOf(Borrowers.Borrowing borrowing) {
        return Optional.ofNullable(lendable.get(borrowing.table())).map(Owner::log);
    }

    private void keep(TableLog log, long stamp, Encoder rows) {
        bytes -= log.bytes();
        log.add(stamp, rows.toBytes());
        bytes += log.bytes();
    }

    /** Goes on under another deployment's row, or returns false if its code has yet to load. */
    private boolean layOut(byte @Nullable [] row, long stamp) {
        Catalog next = codeOf(row);
        if (next == null && !catalogs.lacksJarOf(row)) {
            return false;
        }
        if (code != null && code.isQuarantined()) {
            // Followers may hold changes that the group has lost.
            tables = Map.of();
        }
        Map<String, TableLog> kept = new LinkedHashMap<>();
        owners = new HashMap<>();
        lendable = new HashMap<>();
        for (Placement release : next == null ? List.<Placement>of() : next.placements()) {
            release.program()
                    .services()
                    .forEach(service -> service.declaredTables()
                            .forEach(
                                    table -> kept.put(nameOf(table), layOut(table, release.shardsOf(service), stamp))));
        }
        borrowings.forEach(borrowing -> lend(borrowing, Long.MIN_VALUE));
        code = next;
        tables = kept;
        bytes = kept.values().stream().mapToLong(TableLog::bytes).sum();
        return true;
    }

    /** A table that was not there just before, or had another shape, has no past. */
    private TableLog layOut(TableType table, List<Shard> shards, long stamp) {
        List<Shard> own =
                shards.stream().filter(shard -> shard.group() == group).toList();
        var held = new TableLog.Held(own.stream().map(Shard::index).toList(), shards.size());
        byte[] shape = TableLog.shapeOf(table, shards.getFirst().placement().release());
        TableLog known = tables.get(nameOf(table));
        TableLog log = known != null && Arrays.equals(known.shape(), shape) ? known : new TableLog(shape, stamp, held);
        log.hold(stamp, held);
        if (table.service().lendsRows()) {
            shards.forEach(shard -> lendable.put(shard.prefixOf(table), new Owner(log, shard.index())));
        }
        own.forEach(shard -> owners.put(shard.prefixOf(table), new Owner(log, shard.index())));
        return log;
    }

    private static String nameOf(TableType table) {
        return table.service().name() + "/" + table.name();
    }

    /** It takes a sixteenth at a time, so that most blocks need no search. */
    private void makeRoom(long stamp) {
        while (bytes > mostBytes.getAsLong()) {
            TableLog largest = Collections.max(
                    tables.values(),
                    Comparator.comparingLong(
                            log -> log.bytes() * (log.askedAt > stamp - FOLLOWED_MICROS ? 1 : FOLLOWED_WEIGHT)));
            bytes -= largest.bytes();
            largest.trimTo(largest.bytes() * 15 / 16);
            bytes += largest.bytes();
        }
    }
}
