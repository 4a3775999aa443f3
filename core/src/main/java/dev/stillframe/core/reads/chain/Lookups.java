package dev.stillframe.core.reads.chain;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.reads.prefetch.Guesser;
import dev.stillframe.core.reads.store.Cursor;
import dev.stillframe.core.reads.store.HashedRow;
import dev.stillframe.core.reads.store.TableHandle;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Heights;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.metrics.Counter;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One chain's way to its rows. Most are at hand in the {@link Source}. The rest it fetches, and keeps until it ends. */
final class Lookups implements Guesser.Rows {
    /** What has come of a scan. */
    enum Scan {
        FOUND,
        /** The rows are there in the next pass. */
        AWAITED,
        /** They are too many to bring here. */
        TOO_MANY
    }

    static final byte[] DEPLOYMENT_KEY = Deployment.key();

    private final ChainHost host;
    private final ChainState chain;
    private final Source source;
    private final @Nullable Cursor cursor;
    private final long frame;

    /** Null until the first miss. */
    private @Nullable Map<Reading, Lookup> fetched;

    /** Null unless the chain is proving. */
    private final @Nullable Set<Reading> readings;

    private int readingsOfLoans;

    /** The shard whose update made the chain's first call, if the chain may come back into it. */
    private final @Nullable String ownShard;

    private final @Nullable OwnReadings own;

    private long rowsRead;
    private long rowsExpected;

    Lookups(ChainHost host, ChainState chain) {
        this.host = host;
        this.chain = chain;
        this.source = host.source;
        this.cursor = source.cursor();
        this.frame = chain.terms.frame();
        this.readings = chain.extras.proving() ? new LinkedHashSet<>() : null;
        Trail trail = chain.terms.trail();
        boolean mayComeBack = !chain.extras.moved() && !trail.hops().isEmpty() && trail.updating() == null;
        this.ownShard = mayComeBack ? trail.hops().getFirst().shard() : null;
        this.own = mayComeBack ? new OwnReadings() : null;
    }

    /** As {@link Source#find}. After a null, the row is there in the next pass. */
    @Nullable
    Decoder row(Call call, Encoder key) {
        if (readings != null || own != null) {
            note(call, new Reading(call.group(), Range.of(key.toBytes())));
        }
        return find(call, call.group(), key.buffer(), key.size());
    }

    /** The same for one of the platform's rows, in any group. */
    @Nullable
    Decoder row(Call call, int group, byte[] key) {
        if (readings != null) {
            note(new Reading(group, Range.of(key)));
        }
        return find(call, group, key, key.length);
    }

    private @Nullable Decoder find(Call call, int group, byte[] key, int length) {
        Decoder row = source.find(group, key, length, frame);
        if (row != null) {
            return row;
        }
        Lookup lookup = await(group, Arrays.copyOf(key, length));
        if (!lookup.isFilled()) {
            return null;
        }
        noteOrigin(call, lookup);
        byte[] value = lookup.value();
        return value == null ? Source.NO_ROW : new Decoder(value);
    }

    Scan range(Call call, Range range, long maxBytes, ScannedRows into) {
        Reading reading = new Reading(call.group(), range);
        note(call, reading);
        return scan(call, reading, maxBytes, into);
    }

    /** The same for the marks of lent rows, of which a group has a bounded number. */
    Scan marks(Call call, Range range, ScannedRows into) {
        Reading reading = new Reading(call.group(), range);
        note(reading);
        return scan(call, reading, Integer.MAX_VALUE, into);
    }

    private Scan scan(Call call, Reading reading, long maxBytes, ScannedRows into) {
        Range range = reading.range();
        Lookup lookup = fetched == null ? null : fetched.get(reading);
        boolean filled = lookup != null && lookup.isFilled();
        if (lookup != null && filled && !(lookup.isCutShort() && lookup.maxBytes() < maxBytes)) {
            noteOrigin(call, lookup);
            into.set(lookup.entries());
            return Scan.FOUND;
        }
        if (range.isEmpty() || source.scan(call.group(), range, frame, maxBytes, into)) {
            return Scan.FOUND;
        }
        if (filled) {
            return Scan.TOO_MANY;
        }
        // A call that has moved has the rows of this node's group brought to it, however many they are. One that came
        // here
        // for its callees goes on to its own rows.
        boolean stays = chain.extras.moved() && call.group() == host.settings.group();
        lookup(reading, true, stays ? maxBytes : Math.min(maxBytes, Source.REMOTE_SCAN_BYTES))
                .await();
        return Scan.AWAITED;
    }

    /** The lookup of a row that is not at hand, which the next pass will find filled. */
    Lookup await(int group, byte[] key) {
        Lookup lookup = lookup(new Reading(group, Range.of(key)), false, 0);
        lookup.await();
        return lookup;
    }

    @Override
    public @Nullable Decoder peek(int group, Encoder key) {
        return source.find(group, key.buffer(), key.size(), frame);
    }

    @Override
    public void expect(int group, Encoder key, boolean scans) {
        rowsExpected++;
        if (scans) {
            source.expectScan(group, key.buffer(), key.size());
        } else {
            source.expect(group, key.buffer(), key.size());
        }
    }

    @Override
    public @Nullable Decoder peek(TableHandle table, long word) {
        HashedRow row = cursor == null ? null : cursor.find(table, word, frame);
        return row == null ? null : new Decoder(row.buffer(), row.offset(), row.length());
    }

    @Override
    public boolean expect(TableHandle table, long word) {
        boolean expected = cursor != null && cursor.expect(table, word, frame);
        rowsExpected += expected ? 1 : 0;
        return expected;
    }

    @Override
    public void expectResult(Encoder key) {
        Objects.requireNonNull(host.compiled.reuser).expect(key);
    }

    @Override
    public void expectResult(long prefix, long word, boolean endsOpen) {
        Objects.requireNonNull(host.compiled.reuser).expect(prefix, word, endsOpen);
    }

    @Override
    public void prefetch() {
        source.prefetch();
        if (host.compiled.reuser != null) {
            host.compiled.reuser.prefetch();
        }
    }

    /** The group's code is sent for too, or a call that enters it would have to wait for that. */
    @Override
    public void sendFor(int group, Encoder key) {
        Reading row = new Reading(group, Range.of(key.toBytes()));
        if (fetched == null || !fetched.containsKey(row)) {
            host.counters.increment(Counter.ROWS_FORESEEN);
            lookup(row, false, 0);
            if (source.stateOf(group, frame) == null) {
                lookup(new Reading(group, Range.of(DEPLOYMENT_KEY)), false, 0);
            }
        }
    }

    /** Counts the gets and scans of a run that has finished, and the rows that they came to. */
    void count(Call call, int lookups, int rows) {
        rowsRead += lookups;
        Span span = call.notes().span;
        if (span != null) {
            span.rows = rows;
        }
    }

    /** Adds what a moved call read. */
    void note(Conclusion elsewhere) {
        elsewhere.readings().forEach(this::note);
        Heights entered = elsewhere.heights();
        for (int group = entered.next(0); own != null && group >= 0; group = entered.next(group + 1)) {
            own.addAnyIn(group);
        }
    }

    List<Reading> readings() throws Refusal {
        if (readings == null) {
            return own == null ? List.of() : own.toList();
        }
        if (hasTooManyReadings() || readings.stream().mapToLong(Reading::bytes).sum() > Reading.MOST_BYTES) {
            throw new Refusal(
                    Code.OVER_BUDGET,
                    "the proof would cover more than " + Reading.MOST + " keys and ranges, or " + Reading.MOST_BYTES
                            + " bytes of keys: read less at a time, or ask for no proof");
        }
        return List.copyOf(readings);
    }

    void forgetReadings() {
        if (readings != null) {
            readings.clear();
            readingsOfLoans = 0;
        }
    }

    /** Lets a lookup that nobody awaited, and that has failed, be asked for again. */
    private void forget(Reading reading) {
        if (fetched != null) {
            fetched.remove(reading);
        }
    }

    void clear() {
        host.counters.add(Counter.ROWS_READ, rowsRead);
        host.counters.add(Counter.ROWS_REUSED, Math.max(0, rowsRead - (fetched == null ? 0 : fetched.size())));
        host.counters.add(Counter.ROWS_READIED, rowsExpected);
        rowsRead = 0;
        rowsExpected = 0;
        fetched = null;
        forgetReadings();
    }

    private Lookup lookup(Reading reading, boolean scans, long maxBytes) {
        if (fetched == null) {
            fetched = new HashMap<>();
        }
        Lookup lookup = fetched.get(reading);
        if (lookup == null) {
            lookup = new Lookup(chain, reading, scans, maxBytes, this::forget);
            fetched.put(reading, lookup);
            source.fetch(lookup);
        }
        return lookup;
    }

    private void note(Call call, Reading reading) {
        note(reading);
        if (own != null && call.shard.name().equals(ownShard)) {
            own.add(reading);
        }
    }

    /** One more than a proof may cover is enough to refuse it. */
    private void note(Reading reading) {
        if (readings != null && !hasTooManyReadings() && readings.add(reading) && reading.isOfLoans()) {
            readingsOfLoans++;
        }
    }

    private boolean hasTooManyReadings() {
        return readings != null
                && (readings.size() - readingsOfLoans > Reading.MOST || readingsOfLoans > Reading.MOST_OF_LOANS);
    }

    private static void noteOrigin(Call call, Lookup lookup) {
        Span span = call.notes().span;
        if (span != null) {
            span.servedBy = lookup.servedBy();
        }
    }
}
