package dev.stillframe.bench.fill;

import dev.stillframe.bench.market.Market;
import dev.stillframe.bench.market.Shard;
import dev.stillframe.bench.workload.Data;
import dev.stillframe.cluster.AdminClient;
import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.Member;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.stream.Gatherers;

/** Loads the seeded data: all shards side by side, each in ascending order with a few calls under way. */
final class Filler {
    private static final int CALLS_PER_SHARD = 2;
    private static final long PROGRESS_NANOS = 5_000_000_000L;
    private static final int USUAL_PRODUCTS_PER_SELLER = 50;

    private final AdminClient admin;
    private final ClusterConfig config;
    private final Market market;
    private final PrintWriter progress;
    private final String keyPrefix = "fill." + UUID.randomUUID() + ".";
    private final long startNanos = System.nanoTime();
    private final long total;
    private long done;
    private long reportedNanos = startNanos;

    /** The ids of one sort from {@code from} up to but excluding {@code to}. */
    record Step(String ids, int from, int to) {}

    Filler(AdminClient admin, ClusterConfig config, Market market, PrintWriter progress) {
        this.admin = admin;
        this.config = config;
        this.market = market;
        this.progress = progress;
        this.total = market.layout().shards().stream()
                .mapToLong(shard -> steps(market, shard).size())
                .sum();
    }

    void fill() {
        List<Shard> shards = market.layout().shards();
        shards.stream()
                .gather(Gatherers.mapConcurrent(shards.size(), this::fill))
                .forEach(_ -> {});
        progress.printf("filled in %.1f s%n", (double) (System.nanoTime() - startNanos) / 1e9);
    }

    private Shard fill(Shard shard) {
        int group = market.layout().groupOf(shard);
        List<Member> replicas = new ArrayList<>(config.membersOf(group));
        admin.leader(group)
                .ifPresent(leader ->
                        Collections.swap(replicas, 0, config.topology().replicaOf(leader.node())));
        Caller caller = new Caller(admin, replicas);
        steps(market, shard).stream()
                .gather(Gatherers.mapConcurrent(CALLS_PER_SHARD, (Step step) -> {
                    caller.update(shard.name() + "/fill", argument(step), keyPrefix + step.ids() + "." + step.from());
                    return step;
                }))
                .forEach(_ -> stepDone());
        return shard;
    }

    private synchronized void stepDone() {
        done++;
        if (System.nanoTime() - reportedNanos > PROGRESS_NANOS) {
            reportedNanos = System.nanoTime();
            progress.printf("filling: %d%% of %,d calls%n", 100 * done / total, total);
        }
    }

    private String argument(Step step) {
        Data data = market.data();
        return "{\"data\":{\"seed\":" + market.seed() + ",\"products\":" + data.products() + ",\"users\":"
                + data.users()
                + ",\"sellers\":" + data.sellers() + ",\"stock\":" + data.stock() + "},\"ids\":\"" + step.ids()
                + "\",\"from\":" + step.from() + ",\"to\":" + step.to() + "}";
    }

    /** The table under "Loading" in {@code examples/quillmarket/CONTRACT.md}. */
    static List<Step> steps(Market market, Shard shard) {
        Data data = market.data();
        int perSeller = Math.max(USUAL_PRODUCTS_PER_SELLER, Math.ceilDiv(data.products(), data.sellers()));
        int shops = Math.max(1, 1_000 * USUAL_PRODUCTS_PER_SELLER / perSeller);
        Steps steps = new Steps(
                shard.service().shards(1) == 1 ? 1 : Math.min(market.layout().spread(), 10));
        switch (shard.service()) {
            case STOREFRONT -> steps.add("USERS", data.users(), 40_000);
            case CATALOG ->
                steps.add("PRODUCTS", data.products(), 20_000)
                        .addNarrow("TERMS", market.terms(), 200)
                        .addNarrow("SELLERS", data.sellers(), shops);
            case PRICING, INVENTORY -> steps.add("PRODUCTS", data.products(), 25_000);
            case REPUTATION -> steps.add("PRODUCTS", data.products(), 15_000).add("SELLERS", data.sellers(), 15_000);
            case SELLERS -> steps.add("SELLERS", data.sellers(), shops);
            case AUTH -> steps.add("USERS", data.users(), 5_000).add("SELLERS", data.sellers(), 5_000);
            case PROMOTIONS ->
                steps.add("SELLERS", data.sellers(), 1_500).add("REGIONS", Market.REGIONS, Market.REGIONS);
            case TAX -> steps.add("REGIONS", Market.REGIONS, Market.REGIONS);
        }
        return steps.list();
    }

    private record Steps(int widening, List<Step> list) {
        Steps(int widening) {
            this(widening, new ArrayList<>());
        }

        Steps add(String ids, int count, int size) {
            return addNarrow(ids, count, size * widening);
        }

        /** For ids whose products every shard must look through, so that a spread makes a call no cheaper. */
        Steps addNarrow(String ids, int count, int size) {
            for (int from = 0; from < count; from += size) {
                list.add(new Step(ids, from, Math.min(count, from + size)));
            }
            return this;
        }
    }
}
