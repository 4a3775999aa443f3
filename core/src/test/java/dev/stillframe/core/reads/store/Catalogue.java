package dev.stillframe.core.reads.store;

import dev.stillframe.core.base.wire.Encoder;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Rows of the shapes that Quillmarket's products have, in the same shards and groups, for benchmarks. */
final class Catalogue {
    static final int GROUPS = 12;
    static final int PRODUCTS_PER_TERM = 200;

    /** A table of a sharded service. */
    enum Kind {
        ITEMS(10, 200),
        PRICES(5, 3),
        STOCK(5, 6),
        RATINGS(3, 12),
        BY_TERM(10, 2);

        final int shards;
        final int valueBytes;

        Kind(int shards, int valueBytes) {
            this.shards = shards;
            this.valueBytes = valueBytes;
        }

        long table(int shard) {
            return mix(100L * ordinal() + shard + 1) | Long.MIN_VALUE;
        }

        int group(int shard) {
            return (5 * ordinal() + shard) % GROUPS;
        }

        int shardOf(int product) {
            return (int) ((mix(product + ((long) shards << 32) + (this == STOCK ? 1L << 40 : 0)) >>> 33) % shards);
        }
    }

    /** The tables that a listing reads by product. */
    static final Kind[] LISTING = {Kind.ITEMS, Kind.PRICES, Kind.STOCK, Kind.RATINGS};

    final int products;

    Catalogue(int products) {
        this.products = products;
    }

    static long mix(long number) {
        long hash = (number ^ (number >>> 31)) * 0x9E3779B97F4A7C15L;
        hash = (hash ^ (hash >>> 29)) * 0xBF58476D1CE4E5B9L;
        return hash ^ (hash >>> 32);
    }

    int terms() {
        return products / PRODUCTS_PER_TERM;
    }

    static Encoder key(Kind kind, int shard, int number, Encoder out) {
        return number(number, out.truncate(0).i64(kind.table(shard)));
    }

    /** As the key of an integer is written. */
    static Encoder number(int number, Encoder out) {
        if (number < 240) {
            return out.u8(8 + number);
        }
        int length = Integer.BYTES - Integer.numberOfLeadingZeros(number) / 8;
        out.u8(247 + length);
        for (int shift = 8 * (length - 1); shift >= 0; shift -= 8) {
            out.u8(number >> shift);
        }
        return out;
    }

    /** Gives a shard's keys in order. */
    void keys(Kind kind, int shard, Consumer<byte[]> taker) {
        Encoder out = new Encoder();
        for (int i = 0; i < products; i++) {
            int term = i / PRODUCTS_PER_TERM;
            int product = kind == Kind.BY_TERM ? term + i % PRODUCTS_PER_TERM * terms() : i;
            if (kind.shardOf(product) == shard) {
                taker.accept((kind == Kind.BY_TERM
                                ? number(product, key(kind, shard, term, out))
                                : key(kind, shard, product, out))
                        .toBytes());
            }
        }
    }

    /** A product, by about Zipf's law if {@code skewed}. The popular ones are scattered. */
    int draw(RandomGenerator random, boolean skewed) {
        return skewed
                ? (int) ((mix((long) Math.pow(products, random.nextDouble())) >>> 1) % products)
                : random.nextInt(products);
    }
}
