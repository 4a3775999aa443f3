package dev.stillframe.bench.stages;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.stillframe.bench.draw.Zipf;
import dev.stillframe.bench.load.Shoppers;
import dev.stillframe.bench.market.Call;
import dev.stillframe.bench.market.Market;
import dev.stillframe.bench.workload.Phase;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.core.app.ServiceType;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.Changes;
import dev.stillframe.core.group.run.Tables;
import dev.stillframe.core.reads.chain.Source;
import dev.stillframe.core.reads.store.Cursor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A phase's calls, a frame at a time. Every page is drawn anew, since a list that came round again would flatter reuse. Each update
 * writes its rows again as they are, so results become outdated as they would in a cluster, and answers stay known.
 */
final class PageTraffic {
    /** What the peak brings in the 20 ms of a frame. */
    private static final int CALLS_PER_FRAME = 1320;

    private static final int FRAMES_AT_ONCE = 32;
    private static final int TIERS = 3;

    private final FilledMarket filled;
    private final Market market;
    private final Cursor rows;
    private final Shoppers shoppers;
    private final Zipf users;
    private final SplittableRandom random;
    private final ArrayDeque<Frame> drawn = new ArrayDeque<>();
    private long stamp = FilledMarket.FRAME;

    private record Frame(List<Call.Update> updates, List<CheckedPage> pages) {}

    PageTraffic(FilledMarket filled, Market market, Phase phase) {
        if (phase.pages() == 0 || phase.traffic().runaway() == 1) {
            throw new ClusterException("the workload's first phase has no pages");
        }
        this.filled = filled;
        this.market = market;
        this.rows = filled.store.cursor();
        this.shoppers = new Shoppers(market.seed(), market, phase);
        this.users = new Zipf(market.data().users(), phase.traffic().userSkew());
        this.random = new SplittableRandom(market.seed());
    }

    /** That of the last pages. */
    long frame() {
        return stamp;
    }

    /** Applies the next frame's updates, and returns its pages. */
    List<CheckedPage> next() {
        if (drawn.isEmpty()) {
            // Other threads draw, which keeps that out of the caller's profile.
            drawn.addAll(CompletableFuture.supplyAsync(this::drawFrames, work -> new Thread(work).start())
                    .join());
        }
        Frame frame = drawn.removeFirst();
        List<Map<byte[], byte @Nullable []>> blocks = Stream.<Map<byte[], byte @Nullable []>>generate(
                        () -> new TreeMap<>(Arrays::compareUnsigned))
                .limit(market.layout().groups())
                .toList();
        frame.updates().forEach(update -> rewrite(update, blocks));
        stamp++;
        for (int group = 0; group < blocks.size(); group++) {
            var changes = new Changes.Builder();
            blocks.get(group).forEach((key, value) -> {
                var _ = value == null ? changes.delete(key) : changes.put(key, value);
            });
            filled.store.group(group).apply(stamp, changes.build());
            filled.store.group(group).forgetBefore(stamp);
        }
        return frame.pages();
    }

    private List<Frame> drawFrames() {
        return Stream.generate(this::drawCalls).limit(FRAMES_AT_ONCE).toList().parallelStream()
                .map(this::frameOf)
                .toList();
    }

    private List<Call> drawCalls() {
        return Stream.generate(() -> shoppers.draw(random, 0, users.draw(random), 1))
                .limit(CALLS_PER_FRAME)
                .toList();
    }

    private Frame frameOf(List<Call> calls) {
        var frame = new Frame(new ArrayList<>(), new ArrayList<>());
        for (Call call : calls) {
            switch (call) {
                case Call.Update update -> frame.updates().add(update);
                case Call.Page page -> frame.pages().add(CheckedPage.of(market, page));
                case Call.Runaway _ -> {}
            }
        }
        return frame;
    }

    private void rewrite(Call.Update update, List<Map<byte[], byte @Nullable []>> blocks) {
        List<Shard> shards =
                requireNonNull(filled.catalog.service(update.service().label()));
        ServiceType service = shards.getFirst().service();
        Shard shard = shards.get(service.shardOf(update.shardKey(), shards.size()));
        TableType table = service.tables().stream()
                .filter(each -> each.name().equals(tableOf(update)))
                .findAny()
                .orElseThrow();
        keysOf(update).forEach(json -> {
            byte[] key = Tables.keyOf(
                    shard, table, requireNonNull(table.key().asValue().fromJson(json.getBytes(UTF_8))));
            Decoder row = requireNonNull(Source.rowOf(rows, rows.find(shard.group(), key, key.length, stamp)));
            blocks.get(shard.group()).put(key, row.remaining() == 0 ? null : row.raw(row.remaining()));
        });
    }

    private static String tableOf(Call.Update update) {
        return switch (update.kind()) {
            case LOGIN -> "visitors";
            case PRICE -> "prices";
            case RESTOCK -> "stock";
            case REVIEW -> "products";
            case ADD_TO_CART, CHECKOUT -> "carts";
            case OFFER -> "percents";
            case INDEX -> "by_term";
        };
    }

    /** As JSON. */
    private Stream<String> keysOf(Call.Update update) {
        return switch (update.kind()) {
            case OFFER ->
                IntStream.range(0, TIERS)
                        .mapToObj(tier -> "{\"seller\":" + update.product() + ",\"tier\":" + tier + "}");
            case INDEX ->
                Stream.of("{\"term\":" + market.term(update.product()) + ",\"product\":" + update.product() + "}");
            default -> Stream.of(Integer.toString(update.shardKey()));
        };
    }
}
