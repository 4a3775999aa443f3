package dev.stillframe.core.reads.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.codec.KeyWord;
import dev.stillframe.core.group.ledger.Changes;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Draft;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Snapshot;
import dev.stillframe.core.runtime.host.ScratchFile;
import dev.stillframe.core.runtime.metrics.Counters;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.WeakHashMap;

/** One group's history, kept plainly beside a store that follows it. */
final class StoreModel {
    private static final ThreadLocal<Map<Cursor, Map<Long, TableHandle>>> HANDLES =
            ThreadLocal.withInitial(WeakHashMap::new);

    static final long[] TABLES = {Long.MIN_VALUE + 0x11, -2, Long.MIN_VALUE + 0x1FF};

    final Store store;
    final GroupRows group;
    final SplittableRandom random;

    /** The state at each height, whose stamp is ten times that. */
    final List<Snapshot> states = new ArrayList<>(List.of(Snapshot.EMPTY, Snapshot.EMPTY));

    boolean hashing = true;
    int largeValueBytes = 2500;

    private final List<GroupRows.Block> blocks = new ArrayList<>();
    private final int keys;

    StoreModel(long bytes, int keys, long seed) {
        this(bytes, keys, seed, ScratchFile.NONE);
    }

    StoreModel(long bytes, int keys, long seed, ScratchFile file) {
        this.store = new Store(bytes, bytes, file, new Counters());
        this.group = store.group(0);
        this.random = new SplittableRandom(seed);
        this.keys = keys;
        group.startAt(1, 10);
    }

    int height() {
        return states.size() - 1;
    }

    /** Each table has keys of another shape: dense numbers, long shared starts, and keys that begin other keys. */
    static byte[] key(int table, int number) {
        Encoder key = new Encoder().i64(TABLES[table]);
        return switch (table) {
            case 0 -> key.u8(number >> 16).u8(number >> 8).u8(number).toBytes();
            case 1 -> key.u8(number % 3).raw(new byte[20]).string("k" + number).toBytes();
            default -> {
                for (int rest = number; rest > 0; rest = (rest - 1) / 3) {
                    key.u8(new int[] {0, 1, 255}[(rest - 1) % 3]);
                }
                yield key.toBytes();
            }
        };
    }

    byte[] anyKey() {
        return key(random.nextInt(TABLES.length), random.nextInt(keys));
    }

    void block(int count, int deletePercent) {
        TreeMap<byte[], byte[]> block = new TreeMap<>(Arrays::compareUnsigned);
        int run = random.nextInt(keys);
        boolean scattered = random.nextBoolean();
        for (int i = 0; i < count; i++) {
            byte[] key = scattered ? anyKey() : key(run % TABLES.length, (run + i) % keys);
            byte[] value = new byte[valueLength(key)];
            random.nextBytes(value);
            block.put(key, random.nextInt(100) < deletePercent ? null : value);
        }
        Changes.Builder changes = new Changes.Builder();
        block.forEach((key, value) -> {
            if (value == null) {
                changes.delete(key);
            } else {
                changes.put(key, value);
            }
        });
        Draft draft = states.getLast().edit();
        changes.build().applyTo(draft);
        states.add(draft.commit());
        blocks.add(new GroupRows.Block(10L * height(), changes.build()));
        group.apply(10L * height(), changes.build());
        if (hashing) {
            hashSome();
        }
    }

    /** Half of the first table has rows so small that its leaves are nearly always narrow. */
    private int valueLength(byte[] key) {
        if (random.nextInt(200) == 0) {
            return largeValueBytes << random.nextInt(2);
        }
        boolean small = Table.idOf(key, key.length) == TABLES[0] && key[key.length - 1] < 0;
        return random.nextInt(small ? 28 : random.nextBoolean() ? 18 : 150);
    }

    /** Builds hash indexes between blocks, and now and then drops one, so that some are always young or half built. */
    private void hashSome() {
        if (random.nextInt(40) == 0) {
            group.table(TABLES[random.nextInt(TABLES.length)]).dropHash();
        }
        if (random.nextInt(4) == 0) {
            group.tables().forEach(table -> table.changes = 0);
            store.hashIndexes().review();
        }
        for (int steps = random.nextInt(4); steps > 0; steps--) {
            store.hashIndexes().step();
        }
    }

    /** Fills the next few rows of a table from a state that is a few blocks old, and returns whether any are left. */
    boolean fill(int number, int rows) {
        Table table = group.table(TABLES[number]);
        byte[] from = table.unfilledFrom();
        if (from == null) {
            return false;
        }
        int height = Math.max(1, height() - random.nextInt(3));
        List<Entry> found = states.get(height).scan(from, table.end(), rows + 1, Long.MAX_VALUE, false);
        Piece piece = store.piece(table.id(), from);
        found.stream()
                .limit(rows)
                .forEach(row -> piece.row(row.key(), row.key().length, row.value(), 0, row.value().length));
        piece.finish(found.size() > rows ? found.getLast().key() : null);
        return group.fill(piece, 10L * height, blocks.subList(height - 1, blocks.size()));
    }

    void fillAll() {
        for (int table = 0; table < TABLES.length; table++) {
            for (boolean more = true; more; ) {
                more = fill(table, 500);
            }
        }
    }

    /** Checks a lookup, and returns whether the store knew the answer. */
    static boolean checkFind(Cursor cursor, byte[] key, Snapshot state, long frame) {
        Cursor.Found found = cursor.find(0, Arrays.copyOf(key, key.length + 3), key.length, frame);
        if (found != Cursor.Found.UNKNOWN) {
            byte[] value = found == Cursor.Found.ABSENT
                    ? null
                    : Arrays.copyOfRange(cursor.buffer(), cursor.offset(), cursor.offset() + cursor.length());
            assertThat(value).isEqualTo(state.get(key));
        }
        long word = wordOf(key);
        HashedRow row = word == KeyWord.NONE ? null : cursor.find(handleOf(cursor, key), word, frame);
        if (row != null) {
            assertThat(Arrays.copyOfRange(row.buffer(), row.offset(), row.offset() + row.length()))
                    .isEqualTo(state.get(key));
        }
        return found != Cursor.Found.UNKNOWN;
    }

    static long wordOf(byte[] key) {
        return KeyWord.ofHighBytes(Keys.word(key, key.length, Long.BYTES), key.length - Long.BYTES);
    }

    /** It lasts as long as the cursor, as a lane's does. */
    private static TableHandle handleOf(Cursor cursor, byte[] key) {
        return HANDLES.get()
                .computeIfAbsent(cursor, _ -> new HashMap<>())
                .computeIfAbsent(Table.idOf(key, key.length), id -> new TableHandle(0, id));
    }

    /** Checks a scan of any range, and returns whether the store knew the answer. */
    boolean checkScan(Cursor cursor, SplittableRandom draws, Snapshot state, long frame) {
        int table = draws.nextInt(TABLES.length);
        byte[] prefix = Table.prefixOf(TABLES[table]);
        Range range = new Range(
                draws.nextInt(4) == 0 ? prefix : key(table, draws.nextInt(keys)),
                draws.nextInt(4) == 0 ? StateKeys.after(prefix) : key(table, draws.nextInt(keys)),
                draws.nextInt(60),
                draws.nextBoolean());
        long maxBytes = draws.nextInt(4000);
        List<Entry> rows = cursor.scan(0, range, frame, maxBytes);
        if (rows != null) {
            assertThat(flat(rows)).isEqualTo(flat(range.scan(state, maxBytes)));
        }
        return rows != null;
    }

    private static byte[] flat(List<Entry> rows) {
        return new Encoder()
                .list(rows, (row, out) -> out.bytes(row.key()).bytes(row.value()))
                .toBytes();
    }
}
