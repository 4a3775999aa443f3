package dev.stillframe.bench;

import dev.stillframe.bench.load.Plan;
import dev.stillframe.bench.load.Share;
import dev.stillframe.bench.market.Layout;
import dev.stillframe.bench.market.Market;
import dev.stillframe.bench.workload.Workload;
import dev.stillframe.bench.workload.WorkloadFile;
import dev.stillframe.core.runtime.call.Consistency;
import java.time.Instant;

/** A small workload for tests to vary. */
public final class Workloads {
    public static final String SMALL = """
            seed = 1
            warmup_s = 0

            [data]
            products = 1000
            users = 100
            sellers = 10
            stock = 1

            [[phase]]
            seconds = 2
            pages = 1.0
            updates = 0.25
            page_mix = { product = 1, search = 1, cart = 1, seller = 1, home = 1 }
            update_mix = { login = 1, price = 1, restock = 1, review = 1, add_to_cart = 1, checkout = 1 }
            items = [9, 16]
            product_skew = 0.5
            user_skew = 0.5
            drift_s = 10
            hot_writes = 0.5
            anonymous = 0.5
            read_after_write = 0.5
            runaway = 0.05
            latency_ms = 250
            stale_ms = 500
            update_ms = 2000
            good = 0.9
            good_second = 0.9
            good_updates = 0.9
            """;

    private Workloads() {}

    public static Workload parse(String text) {
        return WorkloadFile.parse("test.toml", text);
    }

    /** On two groups. */
    public static Plan plan(Workload workload, double rate, Share generator, Instant start) {
        Market market = new Market(workload.seed(), workload.data(), new Layout(2, 1));
        return new Plan(workload, market, rate, Consistency.FRAME, generator, start);
    }
}
