package dev.stillframe.core.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stillframe.core.base.wire.Encoder;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/**
 * The codec work of one page with Quillmarket's types: an argument parsed, 108 keys written and rows decoded, 171 values
 * admitted, and the JSON. It is a plain program, not JMH, because what the first pages cost a cold JVM matters too.
 */
final class PageBenchmark {
    record Visit(Integer user, Integer session, int product) {}

    record Visitor(int session, int tier, int region) {}

    record Account(String handle, boolean verified) {}

    record Item(String title, String description, int seller, int term, List<Integer> related) {}

    record Stock(long available, long reserved) {}

    record Rating(int reviews, int stars) {}

    record Seller(String name, int since) {}

    record Offer(int seller, int tier) {}

    record Session(int user, int number) {}

    record Look(int product, Session session) {}

    record Standing(Rating rating, Account account) {}

    record Profile(String name, int since, Standing standing) {}

    record Discount(int percent, Profile seller) {}

    record Quote(int base, long total, int tax, Discount discount) {}

    record Listing(int product, Item item, Visitor visitor, Stock stock, Rating rating, Quote quote) {}

    record Page(Visitor visitor, List<Listing> listings) {}

    private static final int LISTINGS = 9;
    private static final int KINDS_OF_PAGE = 512;
    private static final long VALUE_BYTES = 1 << 20;
    private static final byte[] ARGUMENT = "{\"user\":812345,\"session\":7,\"product\":912345}".getBytes(UTF_8);
    private static final List<String> PHASES = List.of("parse", "keys", "decode", "admit", "json");

    private final Codecs all = new Codecs();
    private final ClassValue<Codec> codecs = new ClassValue<>() {
        @Override
        protected Codec computeValue(Class<?> type) {
            try {
                return all.of(type);
            } catch (UnsupportedTypeException e) {
                throw new IllegalStateException(e);
            }
        }
    };
    private final KeyCodec numberKey = all.keyOf(Integer.class);
    private final KeyCodec offerKey = all.keyOf(Offer.class);
    private final Encoder key = new Encoder();
    private final Codec[] rowCodecs;
    private final byte[][][] rowBytes = new byte[KINDS_OF_PAGE][][];
    private final long[] phaseNanos = new long[PHASES.size()];
    private long sink;
    private int jsonBytes;
    private int next;

    private PageBenchmark() throws UnsupportedTypeException {
        var random = new Random(1);
        rowCodecs = rows(random).stream().map(row -> codecs.get(row.getClass())).toArray(Codec[]::new);
        Arrays.setAll(
                rowBytes,
                _ -> rows(random).stream()
                        .map(row -> codecs.get(row.getClass()).toBytes(row))
                        .toArray(byte[][]::new));
    }

    private static List<Object> rows(Random random) {
        List<Integer> related = random.ints(8, 0, 1_000_000).boxed().toList();
        String description = "Hand finished. ".repeat(random.nextInt(8, 16));
        return List.of(
                new Item("Walnut writing slope", description, random.nextInt(50_000), random.nextInt(999), related),
                new Visitor(random.nextInt(9), random.nextInt(3), random.nextInt(8)),
                new Stock(random.nextInt(1_000_000), random.nextInt(9)),
                new Rating(random.nextInt(500), random.nextInt(2_000)),
                new Seller("Slopes and Sons", 1998),
                new Account("user" + random.nextInt(1_000_000), random.nextBoolean()),
                new Rating(random.nextInt(500), random.nextInt(2_000)),
                new Visitor(1, 2, 3),
                new Account("slopes", true),
                random.nextInt(20_000),
                random.nextInt(2_000),
                random.nextInt(30));
    }

    private void page() {
        long at = System.nanoTime();
        Visit visit = (Visit) codecs.get(Visit.class).fromJson(ARGUMENT);
        at = lap(0, at);
        for (int i = 0; i < LISTINGS * rowCodecs.length; i++) {
            KeyCodec codec = i % rowCodecs.length == 0 ? offerKey : numberKey;
            Object value = codec == offerKey ? new Offer(visit.product() + i, 2) : visit.product() + i;
            codec.write(value, key.truncate(0).i64(-1));
            sink += numberKey.shardHash(visit.product() + i) + key.size();
        }
        at = lap(1, at);
        Object[][] rows = new Object[LISTINGS][rowCodecs.length];
        for (Object[] row : rows) {
            byte[][] stored = rowBytes[next++ % KINDS_OF_PAGE];
            for (int i = 0; i < row.length; i++) {
                row[i] = rowCodecs[i].fromBytes(stored[i]);
            }
        }
        at = lap(2, at);
        List<Listing> listings = new ArrayList<>();
        for (Object[] row : rows) {
            listings.add(listing(visit.product(), row));
        }
        Page page = pass(new Page((Visitor) rows[0][1], listings));
        at = lap(3, at);
        jsonBytes = codecs.get(Page.class).toJson(page).length;
        lap(4, at);
    }

    private long lap(int phase, long since) {
        long now = System.nanoTime();
        phaseNanos[phase] += now - since;
        return now;
    }

    private Listing listing(int product, Object[] row) {
        pass(new Look(product, pass(new Session(812_345, 7))));
        pass(new Offer(product, 2));
        for (int i = 0; i < 5; i++) {
            pass(product + i);
        }
        Seller seller = (Seller) row[4];
        Standing standing = pass(new Standing((Rating) row[6], (Account) pass(row[5])));
        Profile profile = pass(new Profile(seller.name(), seller.since(), standing));
        Discount discount = pass(new Discount((int) row[11], profile));
        Quote quote = pass(new Quote((int) row[9], 13_368, (int) pass(row[10]), discount));
        pass(row[8]);
        return pass(new Listing(
                product, (Item) row[0], (Visitor) pass(row[1]), (Stock) pass(row[2]), (Rating) pass(row[3]), quote));
    }

    @SuppressWarnings("unchecked")
    private <T> T pass(T value) {
        return (T) codecs.get(value.getClass()).admit(value, VALUE_BYTES);
    }

    private void run(int pages) {
        Arrays.fill(phaseNanos, 0);
        for (int i = 0; i < pages; i++) {
            page();
        }
    }

    private static long cpuMs() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis();
    }

    public static void main(String[] args) throws Exception {
        long atStart = cpuMs();
        PageBenchmark benchmark = new PageBenchmark();
        benchmark.run(1);
        long loaded = cpuMs();
        benchmark.run(40_000);
        long warm = cpuMs();
        long jitMs = ManagementFactory.getCompilationMXBean().getTotalCompilationTime();
        int pages = 100_000;
        benchmark.run(pages);
        System.out.printf("load_cpu_ms %d first_40k_cpu_ms %d jit_ms %d", loaded - atStart, warm - loaded, jitMs);
        for (int i = 0; i < PHASES.size(); i++) {
            System.out.printf(" %s_us %.2f", PHASES.get(i), benchmark.phaseNanos[i] / 1e3 / pages);
        }
        System.out.printf(" json_bytes %d sink %d%n", benchmark.jsonBytes, benchmark.sink);
    }
}
