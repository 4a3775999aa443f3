package dev.stillframe.bench.market;

import dev.stillframe.bench.draw.Mixer;
import dev.stillframe.bench.workload.Data;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/** The marketplace as it is filled. Every value is computed from the seed when it is asked for. */
public record Market(long seed, Data data, Layout layout) {
    public static final int REGIONS = 8;
    public static final int RELATED = 6;
    public static final int FEATURED = 12;
    public static final int SEARCHED_SHARDS = 10;

    private static final int MATCHES_PER_SHARD = 10;
    private static final List<String> ADJECTIVES =
            List.of("Amber", "Brass", "Cedar", "Indigo", "Ivory", "Marbled", "Slate", "Walnut");
    private static final List<String> NOUNS =
            List.of("quill", "inkwell", "journal", "blotter", "nib", "seal", "folio", "easel");

    /** A row before any update. */
    public long[] firstRow(Table table, int id) {
        return switch (table) {
            case VISITOR -> new long[] {1, draw(16, id, 3), draw(17, id, REGIONS)};
            case CART -> new long[] {cartLine(id, 0), cartLine(id, 1), cartLine(id, 2)};
            case PRICE -> new long[] {100L + draw(7, id, 19_900)};
            case STOCK -> new long[] {data.stock(), 0};
            case RATING -> rating(draw(8, id, 200), 10 + draw(9, id, 41));
            case OFFER -> new long[] {firstOffer(id, 0), firstOffer(id, 1), firstOffer(id, 2)};
            case FOUND -> new long[] {1};
        };
    }

    public int terms() {
        return Math.max(1, data.products() / 200 / layout.spread()) * layout.spread();
    }

    public int seller(int product) {
        return deal(0, product, data.sellers());
    }

    public int term(int product) {
        int dealt = deal(1, product, terms());
        return dealt - dealt % layout.spread() + catalogShard(product) / SEARCHED_SHARDS;
    }

    public void title(StringBuilder out, int product) {
        out.append(ADJECTIVES.get(draw(2, product, 8))).append(' ');
        out.append(NOUNS.get(draw(3, product, 8))).append(" no. ").append(product);
    }

    public void description(StringBuilder out, int product) {
        out.append("Made by hand in a batch of ").append(10 + draw(4, product, 90));
        out.append(" and checked piece by piece. Ships within ").append(2 + draw(5, product, 8));
        out.append(" days in a box of recycled card, with a cloth and a leaflet on its care.");
    }

    public int related(int product, int index) {
        return draw(6, (long) product * RELATED + index, data.products());
    }

    public void sellerName(StringBuilder out, int seller) {
        out.append(ADJECTIVES.get(draw(10, seller, 8))).append(" Works ").append(seller);
    }

    public int since(int seller) {
        return 1990 + draw(11, seller, 35);
    }

    public long[] sellerRating(int seller) {
        return rating(draw(12, seller, 5000), 30 + draw(13, seller, 21));
    }

    public boolean isVerified(int seller) {
        return draw(14, seller, 4) > 0;
    }

    /** What is added to a seller's offers, in percent. */
    public int bonus(int seller) {
        long[] rating = sellerRating(seller);
        boolean trusted = isVerified(seller) && rating[1] >= 4 * rating[0];
        return trusted ? 2 : 0;
    }

    public int tax(int region) {
        return 500 + draw(19, region, 2000);
    }

    public int featured(int region, int index) {
        return draw(20, (long) region * FEATURED + index, data.products());
    }

    /** A seller's lowest ids, ascending. */
    public int[] productsOf(int seller, int limit) {
        int[] found = new int[limit];
        int count = 0;
        for (long run = 0; count < limit; run++) {
            long product = dealtIn(0, run, seller, data.sellers());
            if (product >= data.products()) {
                break;
            }
            found[count++] = (int) product;
        }
        return Arrays.copyOf(found, count);
    }

    public int firstSearchedShard(int term) {
        return SEARCHED_SHARDS * (term % layout.spread());
    }

    /** For each shard that a search asks, its lowest ids with the term, ascending. */
    public int[][] matches(int term, IntPredicate isFound) {
        int[][] found = new int[SEARCHED_SHARDS][MATCHES_PER_SHARD];
        int[] counts = new int[SEARCHED_SHARDS];
        int missing = SEARCHED_SHARDS * MATCHES_PER_SHARD;
        int terms = terms();
        long[] candidates = new long[layout.spread()];
        for (long run = 0; run * terms < data.products() && missing > 0; run++) {
            for (int i = 0; i < candidates.length; i++) {
                candidates[i] = dealtIn(1, run, term - term % layout.spread() + i, terms);
            }
            Arrays.sort(candidates);
            for (long product : candidates) {
                int list = product < data.products() ? catalogShard((int) product) - firstSearchedShard(term) : -1;
                if (list >= 0
                        && list < SEARCHED_SHARDS
                        && counts[list] < MATCHES_PER_SHARD
                        && isFound.test((int) product)) {
                    found[list][counts[list]++] = (int) product;
                    missing--;
                }
            }
        }
        Arrays.setAll(found, list -> Arrays.copyOf(found[list], counts[list]));
        return found;
    }

    private int firstOffer(int seller, int tier) {
        return 5 * tier + draw(15, seller * 3L + tier, 5);
    }

    private int catalogShard(int product) {
        return layout.shardOf(Service.CATALOG, product).number();
    }

    private long cartLine(int user, int line) {
        return draw(18, user * 3L + line, data.products());
    }

    private static long[] rating(long reviews, int tenthsOfStars) {
        return new long[] {reviews, reviews * tenthsOfStars / 10};
    }

    private int deal(int field, int product, int owners) {
        return (int) (((long) product + draw(field, product / owners, owners)) % owners);
    }

    private long dealtIn(int field, long run, int owner, int owners) {
        return run * owners + Math.floorMod(owner - draw(field, run, owners), owners);
    }

    private int draw(int field, long id, int bound) {
        return (int) ((Mixer.mix(seed + (id * 32 + field) * Mixer.GOLDEN) >>> 1) % bound);
    }
}
