package dev.stillframe.core.reads.store;

import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.ledger.StateKeys;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Counts the fetches of product and search pages when a store has room for a quarter of the rows, under several choices of
 * what to keep. The arguments are the number of products, and how many pages pass before other products become popular.
 */
public final class ShareBenchmark {
    private static final int BYTES_PER_PRODUCT = 280;
    private static final int RELATED = 6;
    private static final int SEARCH_PERCENT = 38;
    private static final int SEARCH_ITEMS = 12;
    private static final int PAGES = 400_000;

    private final RandomGenerator random = new SplittableRandom(1);
    private final Catalogue catalogue;
    private final Store store;
    private final Cursor cursor;
    private final Encoder out = new Encoder();

    private long fetches;

    private ShareBenchmark(int products, List<Catalogue.Kind> whole) {
        this.catalogue = new Catalogue(products);
        this.store = new Store((long) products * BYTES_PER_PRODUCT / 4, 1L << 30);
        this.cursor = store.cursor();

        IntStream.range(0, Catalogue.GROUPS).forEach(group -> store.group(group).startAt(0, 0));
        whole.forEach(kind -> IntStream.range(0, kind.shards).forEach(shard -> fill(kind, shard)));
    }

    public static void main(String[] args) {
        List<Catalogue.Kind> scanned = List.of(Catalogue.Kind.BY_TERM);
        List<Catalogue.Kind> small =
                List.of(Catalogue.Kind.BY_TERM, Catalogue.Kind.PRICES, Catalogue.Kind.STOCK, Catalogue.Kind.RATINGS);
        for (List<Catalogue.Kind> whole : List.of(List.<Catalogue.Kind>of(), scanned, small)) {
            System.out.printf(Locale.ROOT, "whole: %-34s", whole);
            new ShareBenchmark(Integer.parseInt(args[0]), whole).run(Integer.parseInt(args[1]));
        }
    }

    private void fill(Catalogue.Kind kind, int shard) {
        GroupRows group = store.group(kind.group(shard));
        Table table = group.table(kind.table(shard));
        Piece piece = store.piece(table.id(), table.prefix());
        byte[] value = new byte[kind.valueBytes];
        catalogue.keys(kind, shard, key -> piece.row(key, key.length, value, 0, value.length));
        group.fill(piece.finish(null), 0, List.of());
    }

    /** The first half of the pages only warms the store. */
    private void run(int driftPages) {
        long waited = 0;
        for (int page = 0; page < 2 * PAGES; page++) {
            fetches = page == PAGES ? 0 : fetches;
            long before = fetches;
            int product = (int)
                    ((catalogue.draw(random, true) + (Catalogue.mix(page / driftPages) >>> 1)) % catalogue.products);
            if (random.nextInt(100) < SEARCH_PERCENT) {
                search(product % catalogue.terms());
            } else {
                listing(product);
                for (long i = 0; i < RELATED; i++) {
                    listing((int) ((Catalogue.mix(i << 32 | product) >>> 1) % catalogue.products));
                }
            }
            waited += page >= PAGES && fetches > before ? 1 : 0;
        }
        System.out.printf(
                Locale.ROOT,
                " %5.2f fetches a page, %3.0f%% of pages wait%n",
                (double) fetches / PAGES,
                100.0 * waited / PAGES);
    }

    private void search(int term) {
        Catalogue.Kind kind = Catalogue.Kind.BY_TERM;
        for (int shard = 0; shard < kind.shards; shard++) {
            byte[] from = Catalogue.key(kind, shard, term, out).toBytes();
            fetches += cursor.scan(kind.group(shard), new Range(from, StateKeys.after(from), 10, false), 0, 1 << 20)
                            == null
                    ? 1
                    : 0;
        }
        IntStream.range(0, SEARCH_ITEMS).forEach(item -> listing(term + item * catalogue.terms()));
    }

    private void listing(int product) {
        for (Catalogue.Kind kind : Catalogue.LISTING) {
            int shard = kind.shardOf(product);
            byte[] key = Catalogue.key(kind, shard, product, out).toBytes();
            if (cursor.find(kind.group(shard), key, key.length, 0) == Cursor.Found.UNKNOWN) {
                fetches++;
                store.offer(kind.group(shard), key, new byte[kind.valueBytes], 0);
            }
        }
    }
}
