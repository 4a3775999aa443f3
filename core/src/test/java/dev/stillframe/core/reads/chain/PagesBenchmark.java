package dev.stillframe.core.reads.chain;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.ThreadMXBean;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.run.Arguments;
import dev.stillframe.core.group.run.Budget;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.frame.Tokens;
import dev.stillframe.core.runtime.host.ServiceLog;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.metrics.Counters;
import dev.stillframe.core.sandbox.ServiceThread;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The engine's time for a page of {@code peak.toml}'s mix, over the real store: from the argument's JSON to the answer's,
 * with no HTTP, frames or updates. Its arguments are Quillmarket's jar, the number of products, of threads and of seconds,
 * and {@code zipf} or {@code flat}. Give it the JVM options of {@code node.options}.
 */
final class PagesBenchmark {
    private static final int PAGES = 1 << 18;

    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private PagesBenchmark() {}

    public static void main(String[] arguments) throws Exception {
        FilledMarket market =
                new FilledMarket(Files.readAllBytes(Path.of(arguments[0])), Integer.parseInt(arguments[1]));
        System.gc();
        System.out.printf("the store holds %,d MB%n", market.store.usedBytes() >> 20);
        int seconds = Integer.parseInt(arguments[3]);
        for (int lane = 0; lane < Integer.parseInt(arguments[2]); lane++) {
            List<Request> pages = pages(market, new SplittableRandom(lane), arguments[4].equals("zipf"));
            Thread thread = new ServiceThread("lane-" + lane, () -> serve(market, pages, seconds));
            thread.setDaemon(false);
            thread.start();
        }
    }

    private static void serve(FilledMarket market, List<Request> pages, int seconds) {
        Settings settings = new Settings(
                new Topology(FilledMarket.GROUPS, 1), 0, Limits.DEFAULTS, new byte[32], new byte[32], 1L << 30);
        Counters counters = new Counters();
        Source source = new StoreSource(market.store.cursor(), new GroupState(1, market.catalog));
        Chains chains = new Chains(settings, source, new Footprint(1L << 30), counters, () -> 0, ServiceLog.STANDARD);
        Tokens tokens = new Tokens(settings.tokenSecret());
        int next = 0;
        for (int second = 1; second <= seconds; second++) {
            long began = System.nanoTime();
            long rows = counters.get(Counter.ROWS_READ);
            long readied = counters.get(Counter.ROWS_READIED);
            long allocated = THREADS.getCurrentThreadAllocatedBytes();
            long bytes = 0;
            int count = 0;
            for (; System.nanoTime() - began < 1_000_000_000; count++) {
                bytes += page(chains, tokens, pages.get(next++ % pages.size()));
            }
            System.out.printf(
                    "%s, second %d: %.1f us a page, with %d rows (%d sought ahead),  %d bytes of JSON and %d allocated%n",
                    Thread.currentThread().getName(),
                    second,
                    (System.nanoTime() - began) / 1e3 / count,
                    (counters.get(Counter.ROWS_READ) - rows) / count,
                    (counters.get(Counter.ROWS_READIED) - readied) / count,
                    bytes / count,
                    (THREADS.getCurrentThreadAllocatedBytes() - allocated) / count);
        }
    }

    private static int page(Chains chains, Tokens tokens, Request request) {
        Terms terms = new Terms(FilledMarket.FRAME, Long.MAX_VALUE, Trail.outside(""), Budget.of(Limits.DEFAULTS));
        Chain chain = chains.start(
                terms, Extras.NONE, catalog -> Arguments.bind(request, catalog, Limits.DEFAULTS, 0), () -> {});
        if (chain.advance() != Chain.Progress.ENDED || chain.failure() != null) {
            throw new IllegalStateException("a page has no result: " + chain.failure());
        }
        try {
            return chain.toJson(out -> tokens.writeJson(chain.heights(), FilledMarket.FRAME, out)).length;
        } catch (Refusal e) {
            throw new IllegalStateException(e);
        } finally {
            chain.close();
        }
    }

    private static List<Request> pages(FilledMarket market, SplittableRandom random, boolean skewed) {
        List<Request> pages = new ArrayList<>();
        while (pages.size() < PAGES) {
            String visit =
                    random.nextInt(10) < 3 ? "'user':null" : "'user':" + random.nextInt(market.users) + ",'session':1";
            String items = ",'items':" + random.nextInt(9, 17);
            int kind = random.nextInt(100);
            if (kind < 45) {
                pages.add(request("product", visit + ",'product':" + draw(random, market.products, skewed)));
            } else if (kind < 73) {
                pages.add(request("search", visit + ",'term':" + draw(random, market.products / 200, skewed) + items));
            } else if (kind < 83) {
                pages.add(request("seller", visit + ",'seller':" + draw(random, market.sellers, skewed) + items));
            } else {
                pages.add(request(kind < 90 ? "cart" : "home", visit));
            }
        }
        return pages;
    }

    /** Skewed, it follows Zipf's law with an exponent of 1, and the popular ids are scattered. */
    private static long draw(SplittableRandom random, int count, boolean skewed) {
        return skewed
                ? Math.round(Math.pow(count, random.nextDouble())) * 2_654_435_761L % count
                : random.nextInt(count);
    }

    private static Request request(String page, String fields) {
        return Request.read(
                "storefront", page, ("{" + fields + "}").replace('\'', '"').getBytes(UTF_8), null);
    }
}
