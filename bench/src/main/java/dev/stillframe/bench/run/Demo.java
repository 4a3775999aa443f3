package dev.stillframe.bench.run;

import dev.stillframe.bench.load.Share;
import dev.stillframe.bench.report.Report;
import dev.stillframe.bench.workload.Workload;
import dev.stillframe.bench.workload.WorkloadFile;
import dev.stillframe.cluster.AdminClient;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.core.runtime.call.Consistency;
import java.io.PrintWriter;
import java.util.Map;
import java.util.OptionalInt;

/** A few seconds of the benchmark on a small marketplace, light enough for two cores. */
public final class Demo {
    private static final double RATE = 50;
    private static final Workload WORKLOAD = WorkloadFile.parse("demo", """
            seed = 1
            warmup_s = 3
            data = { products = 10_000, users = 1_000, sellers = 200, stock = 50 }

            [[phase]]
            seconds = 4
            pages = 1.0
            updates = 0.2
            page_mix = { product = 45, search = 28, cart = 7, seller = 10, home = 10 }
            update_mix = { login = 25, price = 15, restock = 10, review = 10, add_to_cart = 32, checkout = 8 }
            items = [9, 16]
            product_skew = 0.99
            user_skew = 0.5
            drift_s = 0
            hot_writes = 0.3
            anonymous = 0.3
            read_after_write = 0.5
            runaway = 0.0
            latency_ms = 1000
            stale_ms = 2000
            update_ms = 5000
            good = 0.0
            good_second = 0.0
            good_updates = 0.0
            """);

    private final ClusterRun run;

    public Demo(ClusterFolder folder, AdminClient admin, PrintWriter progress) {
        run = new ClusterRun(folder, admin, OptionalInt.empty(), false, Footprint.USUAL, progress);
    }

    /** Deploys Quillmarket, and fills it with 10,000 products and 1,000 users. */
    public void fill() {
        run.fill(WORKLOAD);
    }

    /** Loads pages while updates commit, and checks each. Go by {@link Report#wrong}: a busy machine is no fault. */
    public Report play() {
        Job job = new Job("the demo", WORKLOAD, Map.of(), RATE, 1, Consistency.FRAME, Share.WHOLE, null, 1, true);
        return Report.of(run.run(job, null));
    }
}
