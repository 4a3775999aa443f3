package dev.stillframe.core.group.ledger;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.HeapBytes;
import dev.stillframe.core.base.wire.Sha256;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.PageMiss;
import dev.stillframe.core.group.state.ResidentKeys;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.Snapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Where things lie in a group's state. A table's rows start with an eight-byte hash whose first bit is set, and the
 * platform's with a zero. {@link PlatformRow} lists those.
 */
public final class StateKeys {
    public static final int MAX_BYTES = 1024;
    public static final long NO_TABLE = 0;

    /** The rows that any thread may read without a {@link PageMiss}. */
    public static final ResidentKeys RESIDENT = new ResidentKeys(PlatformRow.spacesWhere(PlatformRow::isResident));

    /** Those, and the counts of messages, by which the groups of a backup are compared. */
    public static final ResidentKeys AUDITED = new ResidentKeys(PlatformRow.spacesWhere(kind -> kind.isResident()
            || kind == PlatformRow.CHANNELS
            || kind == PlatformRow.RECEIVED
            || kind == PlatformRow.MERGED_QUEUES));

    private static final int PAGE_ROWS = 1_000;

    private static final long INTERNAL_SPACES = PlatformRow.spacesWhere(PlatformRow::isInternal);
    private static final int LEAF_ROWS = 16;

    private StateKeys() {}

    /** Whether a key is of a kind that {@linkplain PlatformRow#isInternal no read uses}. */
    public static boolean isInternal(byte[] key) {
        return key.length > 1
                && key[0] == 0
                && key[1] >= 0
                && key[1] < Long.SIZE
                && (INTERNAL_SPACES >>> key[1] & 1) != 0;
    }

    public static long tablePrefix(String shard, String table) {
        return new Decoder(Sha256.of(new Encoder().string(shard).string(table).toBytes())).i64() | Long.MIN_VALUE;
    }

    /** The prefix of the table that a key lies in, or {@link #NO_TABLE} for one of the platform's. */
    public static long tableOf(byte[] key) {
        return key.length < Long.BYTES || key[0] >= 0 ? NO_TABLE : new Decoder(key).i64();
    }

    /** The first key after all of those that start with a prefix. */
    public static byte[] after(byte[] prefix) {
        int last = prefix.length - 1;
        while (prefix[last] == (byte) 0xFF) {
            last--;
        }
        byte[] bound = Arrays.copyOf(prefix, last + 1);
        bound[last]++;
        return bound;
    }

    /** The first rows whose keys start with a prefix. */
    public static List<Entry> under(Rows rows, byte[] prefix, int limit) {
        return rows.scan(prefix, after(prefix), limit, Long.MAX_VALUE, false);
    }

    /** All the rows whose keys start with a prefix, a page at a time. */
    public static Stream<Entry> allUnder(Rows rows, byte[] prefix) {
        Function<byte[], List<Entry>> page = from -> rows.scan(from, after(prefix), PAGE_ROWS, Long.MAX_VALUE, false);
        return Stream.iterate(
                        page.apply(prefix),
                        found -> !found.isEmpty(),
                        found -> page.apply(Range.of(found.getLast().key()).to()))
                .flatMap(List::stream);
    }

    /**
     * About what the rows with a prefix take. Those at each end are counted, since an estimate would include a share of their
     * neighbours, which may be huge.
     */
    public static long bytesUnder(Snapshot state, byte[] prefix) {
        byte[] end = after(prefix);
        var first = new EndOfRange();
        state.lend(prefix, end, LEAF_ROWS, Long.MAX_VALUE, false, first::add);
        if (first.rows < LEAF_ROWS) {
            return first.bytes;
        }
        byte[] middle = Range.of(first.innermost).to();
        var last = new EndOfRange();
        state.lend(middle, end, LEAF_ROWS, Long.MAX_VALUE, true, last::add);
        return first.bytes + (last.rows < LEAF_ROWS ? 0 : state.estimateBytes(middle, last.innermost)) + last.bytes;
    }

    private static final class EndOfRange {
        int rows;
        long bytes;
        byte[] innermost = {};

        void add(byte[] key, byte[] value) {
            rows++;
            bytes += key.length + HeapBytes.of(value.length);
            innermost = key;
        }
    }

    /** The different names with which the keys of a kind go on. It costs one search for each. */
    public static List<String> firstNames(Rows rows, PlatformRow kind) {
        byte[] prefix = kind.key().toBytes();
        byte[] end = after(prefix);
        List<String> names = new ArrayList<>();
        for (byte[] key = rows.firstKey(prefix, end); key != null; ) {
            names.add(new Decoder(key, prefix.length, key.length - prefix.length).string());
            key = rows.firstKey(after(kind.key().string(names.getLast()).toBytes()), end);
        }
        return names;
    }

    /** The first rows of the table with a prefix, and about a mebibyte of them at most. The log relies on that bound. */
    public static List<Entry> ofTable(Rows rows, long prefix, int limit) {
        byte[] from = new Encoder(Long.BYTES).i64(prefix).toBytes();
        return rows.scan(from, after(from), limit, 1 << 20, false);
    }
}
