package dev.stillframe.core.reads.store;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.Changes;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Draft;
import dev.stillframe.core.group.state.RangeProof;
import dev.stillframe.core.group.state.Snapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Times the store on one thread. The argument is a number of products, each of which has five rows. */
public final class StoreBenchmark {
    private static final int LISTINGS_PER_PAGE = 12;
    private static final int PAGE_ROWS = LISTINGS_PER_PAGE * Catalogue.LISTING.length;
    private static final int PAGES = 300;
    private static final int ROUNDS = 200;
    private static final int LOAD_BLOCK_ROWS = 2_000;
    private static final int ROWS_PER_BLOCK = 8;

    private final RandomGenerator random = new SplittableRandom(1);
    private final Catalogue catalogue;
    private final Store store = new Store(16L << 30, 1L << 30);

    private final Cursor cursor = store.cursor();
    private final long[] stamps = new long[Catalogue.GROUPS];
    private final Encoder out = new Encoder();
    private long frame = 1L << 40;
    private long loadNanos;
    private long sink;

    private StoreBenchmark(int products) {
        this.catalogue = new Catalogue(products);
    }

    public static void main(String[] args) {
        new StoreBenchmark(Integer.parseInt(args[0])).run();
    }

    private void run() {
        load();
        print("bulk load through the feed, ns a row", loadNanos / (5.0 * catalogue.products));
        print("off the heap, MB", store.usedBytes() / 1e6);
        print("on the heap, MB", store.heapBytes() / 1e6);

        lookUpAndChange("by branches");
        long start = System.nanoTime();
        store.hashIndexes().buildAll();
        print("hashing, ns a row", (System.nanoTime() - start) / (4.0 * catalogue.products));
        print("hash indexes, MB", store.hashIndexes().sizeBytes() / 1e6);
        lookUpAndChange("by hash");
        print("scan of 10 rows, ns", undisturbed(() -> scans(false)));
        print("scan of 10 rows, prefetched, ns", undisturbed(() -> scans(true)));
        print("off the heap after those changes, MB", store.usedBytes() / 1e6);
        fill(Catalogue.Kind.ITEMS);
        fill(Catalogue.Kind.PRICES);
        print("bytes found, millions", sink / 1e6);
    }

    private void lookUpAndChange(String way) {
        for (boolean skewed : new boolean[] {false, true}) {
            for (boolean prefetching : new boolean[] {false, true}) {
                String how = (skewed ? "Zipf" : "flat") + (prefetching ? ", prefetched" : "") + ", ns a row";
                print("find " + way + ", " + how, undisturbed(() -> pages(skewed, prefetching)));
            }
        }
        print("changed row " + way + ", ns", undisturbed(this::changes));
        frame = Math.max(frame, Arrays.stream(stamps).max().orElseThrow()) + 1;
        seal();
    }

    private void load() {
        IntStream.range(0, Catalogue.GROUPS).forEach(group -> store.group(group).startAt(0, 0));
        for (Catalogue.Kind kind : Catalogue.Kind.values()) {
            for (int shard = 0; shard < kind.shards; shard++) {
                int group = kind.group(shard);
                Table table = store.group(group).table(kind.table(shard));
                store.group(group).fill(store.piece(table.id(), table.prefix()).finish(null), stamps[group], List.of());
                List<byte[]> keys = new ArrayList<>();
                catalogue.keys(kind, shard, keys::add);
                byte[] value = new byte[kind.valueBytes];
                for (int first = 0; first < keys.size(); first += LOAD_BLOCK_ROWS) {
                    Changes.Builder block = new Changes.Builder();
                    keys.subList(first, Math.min(keys.size(), first + LOAD_BLOCK_ROWS))
                            .forEach(key -> block.put(key, value));
                    loadNanos += apply(group, ++stamps[group], block.build());
                }
            }
        }
        seal();
    }

    private void seal() {
        Arrays.fill(stamps, frame);
        IntStream.range(0, Catalogue.GROUPS).forEach(group -> apply(group, frame, Changes.NONE));
    }

    /** Keeps the versions of the last 2,000 blocks, as ten seconds under load would. */
    private long apply(int group, long stamp, Changes changes) {
        long start = System.nanoTime();
        store.group(group).apply(stamp, changes);
        store.group(group).forgetBefore(stamp - 2_000);
        return System.nanoTime() - start;
    }

    private double pages(boolean skewed, boolean prefetching) {
        byte[][] keys = new byte[PAGE_ROWS][];
        int[] groups = new int[PAGE_ROWS];
        long nanos = 0;
        for (int page = 0; page < PAGES; page++) {
            for (int row = 0; row < PAGE_ROWS; ) {
                int product = catalogue.draw(random, skewed);
                for (Catalogue.Kind kind : Catalogue.LISTING) {
                    groups[row] = kind.group(kind.shardOf(product));
                    keys[row++] = Catalogue.key(kind, kind.shardOf(product), product, out)
                            .toBytes();
                }
            }
            long start = System.nanoTime();
            sink += read(groups, keys, prefetching);
            nanos += System.nanoTime() - start;
        }
        return (double) nanos / PAGES / PAGE_ROWS;
    }

    private long read(int[] groups, byte[][] keys, boolean prefetching) {
        for (int row = 0; prefetching && row < keys.length; row++) {
            cursor.expect(groups[row], keys[row], keys[row].length);
        }
        cursor.prefetch();
        long bytes = 0;
        for (int row = 0; row < keys.length; row++) {
            if (cursor.find(groups[row], keys[row], keys[row].length, frame) != Cursor.Found.FOUND) {
                throw new IllegalStateException("a row is missing");
            }
            bytes += cursor.length();
        }
        return bytes;
    }

    private double scans(boolean prefetching) {
        Catalogue.Kind kind = Catalogue.Kind.BY_TERM;
        Range[] ranges = new Range[kind.shards];
        long nanos = 0;
        for (int page = 0; page < PAGES; page++) {
            int term = random.nextInt(catalogue.terms());
            Arrays.setAll(ranges, shard -> {
                byte[] from = Catalogue.key(kind, shard, term, out).toBytes();
                return new Range(from, StateKeys.after(from), 10, false);
            });
            long start = System.nanoTime();
            for (int shard = 0; prefetching && shard < kind.shards; shard++) {
                cursor.expectScan(kind.group(shard), ranges[shard].from(), ranges[shard].from().length);
            }
            cursor.prefetch();
            for (int shard = 0; shard < kind.shards; shard++) {
                if (!cursor.scan(kind.group(shard), ranges[shard], frame, 1 << 20, (_, _, _, _, n) -> sink += n)) {
                    throw new IllegalStateException("a range is missing");
                }
            }
            nanos += System.nanoTime() - start;
        }
        return (double) nanos / PAGES / kind.shards;
    }

    private double changes() {
        long nanos = 0;
        long rows = 0;
        for (int block = 0; block < PAGES; block++) {
            Catalogue.Kind kind = Catalogue.LISTING[1 + block % 3];
            int shard = random.nextInt(kind.shards);
            Changes.Builder changes = new Changes.Builder();
            int[] products = IntStream.generate(() -> random.nextInt(catalogue.products))
                    .filter(product -> kind.shardOf(product) == shard)
                    .limit(ROWS_PER_BLOCK)
                    .sorted()
                    .distinct()
                    .toArray();
            for (int product : products) {
                changes.put(Catalogue.key(kind, shard, product, out).toBytes(), new byte[kind.valueBytes]);
            }
            rows += products.length;
            frame += block % Catalogue.GROUPS == 0 ? 1 : 0;
            stamps[kind.group(shard)] = Math.max(frame, stamps[kind.group(shard)] + 1);
            nanos += apply(kind.group(shard), stamps[kind.group(shard)], changes.build());
        }
        return (double) nanos / rows;
    }

    /** Copies one shard's table into a new store, and times the three steps. */
    private void fill(Catalogue.Kind kind) {
        Draft draft = Snapshot.EMPTY.edit();
        long[] rows = {0};
        catalogue.keys(kind, 0, key -> {
            draft.put(key, new byte[kind.valueBytes]);
            rows[0]++;
        });
        Snapshot state = draft.commit();
        long[] nanos = new long[3];
        for (int round = 0; round < 3; round++) {
            Arrays.fill(nanos, 0);
            Store empty = new Store(1L << 30, 1L << 30);
            empty.group(0).startAt(0, 0);
            Table table = empty.group(0).table(kind.table(0));
            for (byte[] from = table.unfilledFrom(); from != null; from = table.unfilledFrom()) {
                long start = System.nanoTime();
                RangeProof.write(state, from, table.end(), 256 << 10, empty.mostValueBytes(), out.truncate(0));
                long cut = System.nanoTime();
                Piece piece = empty.piece(table.id(), from);
                byte[] end = RangeProof.read(new Decoder(out.toBytes()), state.rootHash(), from, table.end(), piece);
                piece.finish(Arrays.equals(end, table.end()) ? null : end);
                long checked = System.nanoTime();
                empty.group(0).fill(piece, 0, List.of());
                nanos[0] += cut - start;
                nanos[1] += checked - cut;
                nanos[2] += System.nanoTime() - checked;
            }
        }
        print("fill of " + kind + ", source's worker, ns a row", (double) nanos[0] / rows[0]);
        print("fill of " + kind + ", reader's worker, ns a row", (double) nanos[1] / rows[0]);
        print("fill of " + kind + ", reader's thread, ns a row", (double) nanos[2] / rows[0]);
    }

    /** A tenth of its short rounds are quicker than this, so the machine's other work hardly shows. */
    private static double undisturbed(Supplier<Double> run) {
        return IntStream.range(0, ROUNDS).mapToDouble(_ -> run.get()).sorted().toArray()[ROUNDS / 10];
    }

    private static void print(String what, double value) {
        System.out.printf(Locale.ROOT, "%-56s %10.1f%n", what, value);
    }
}
