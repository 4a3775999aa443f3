package dev.stillframe.bench.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stillframe.bench.Workloads;
import dev.stillframe.bench.load.Heights;
import dev.stillframe.bench.load.Ledger;
import dev.stillframe.bench.load.Plan;
import dev.stillframe.bench.load.Recording;
import dev.stillframe.bench.load.Reply;
import dev.stillframe.bench.load.Share;
import dev.stillframe.bench.load.Visit;
import dev.stillframe.bench.market.Call;
import dev.stillframe.bench.market.Market;
import dev.stillframe.bench.market.Service;
import dev.stillframe.bench.market.Shard;
import dev.stillframe.bench.model.PageWriter;
import dev.stillframe.bench.model.Rows;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A made-up run on two groups, for the check to judge. Both cut a block every 100 ms, so height {@code h} is stamped
 * {@code stamp(h)} in each, and whatever happens at that height happens {@code h} tenths of a second into the run.
 */
final class Story implements Evidence {
    private static final int HEIGHTS = 20;
    private static final long BLOCK_MICROS = 100_000;

    final Plan plan = Workloads.plan(Workloads.parse(Workloads.SMALL), 1, new Share(0, 2), Instant.EPOCH);
    final Market market = plan.market();
    final Map<List<Integer>, String> storedOrders = new HashMap<>();
    final Map<Long, Long> reportedStamps = new HashMap<>();

    private final Ledger reads = new Ledger();
    private final Ledger updates = new Ledger();
    private final Map<List<?>, List<String>> entries = new HashMap<>();
    private final Map<List<?>, String> placements = new HashMap<>();
    private int serials;
    private int indexes;

    static long stamp(long height) {
        return 7_000_000_000L + height * BLOCK_MICROS;
    }

    static Heights both(long height) {
        return new Heights(0, height, 1, height);
    }

    /** Returns its key. */
    String sent(long height, Call.Update update, Reply reply) {
        updates.add(new Visit(update, 0, serials, false, height * BLOCK_MICROS, 0, 5_000, 0, reply));
        return plan.keyPrefix() + "0." + serials++;
    }

    /** A checkout has read the height before its own. */
    Reply.Answer answer(long height, Call.Update update, String result) {
        Heights own = new Heights(market.layout().groupOf(shardOf(update)), height);
        return new Reply.Answer(
                hash(result), stamp(height), own, 0, readsPrices(update) ? both(height - 1) : Heights.NONE, null);
    }

    void logged(long height, Call.Update update, String key, String result) {
        String read = ",\"read_frame\":\"%d\",\"read_heights\":{\"g1\":%d,\"g0\":%d}"
                .formatted(stamp(height - 1), height - 1, height - 1);
        String rest = ",\"key\":\"" + key + "\"" + (readsPrices(update) ? read : "");
        log("updates", height, shardOf(update), update.kind().label(), update.argument(), result, rest);
    }

    void committed(long height, Call.Update update, String result) {
        logged(height, update, sent(height, update, answer(height, update, result)), result);
    }

    void reserve(long height, int user, int product, int line, boolean reserved) {
        Shard shard = market.layout().shardOf(Service.INVENTORY, product);
        log("messages", height, shard, "reserve", claim(user, product, line), String.valueOf(reserved), "");
    }

    void release(long height, int user, int product, int line) {
        log(
                "messages",
                height,
                market.layout().shardOf(Service.INVENTORY, product),
                "release",
                claim(user, product, line),
                "null",
                "");
    }

    void settle(long height, int user, int product, int line, boolean reserved) {
        Shard shard = market.layout().shardOf(Service.STOREFRONT, user);
        log(
                "messages",
                height,
                shard,
                "settle",
                claim(user, product, line),
                "null",
                ",\"reply\":{\"value\":" + reserved + "}");
    }

    /** A page that was asked for at one height, and shows these rows under the frame of another. */
    void page(long askedAt, long tokenHeight, Call.Page page, long frameHeight, Heights heights, Rows shown) {
        PageWriter.Expected written = PageWriter.write(market, shown, page);
        var answer = new Reply.Answer(
                hash(written.result()), stamp(frameHeight) + 1, heights, written.subReads(), Heights.NONE, null);
        read(askedAt, tokenHeight, page, answer);
    }

    void read(long askedAt, long tokenHeight, Call call, Reply reply) {
        reads.add(new Visit(call, 0, 0, false, askedAt * BLOCK_MICROS, 0, 3_000, stamp(tokenHeight), reply));
    }

    /** One group's word that a shard lies in another, or in itself. */
    void placed(long height, int sayer, Shard shard, int group) {
        placements.put(List.of(sayer, (int) height), ",\"placement\":{\"" + shard.name() + "\":\"g" + group + "\"}");
    }

    Checked check() {
        return ClusterCheck.run(plan, new Recording(List.of(reads), List.of(updates)), this);
    }

    @Override
    public int groups() {
        return market.layout().groups();
    }

    @Override
    public Stream<String> log(int group) {
        return IntStream.rangeClosed(1, HEIGHTS)
                .mapToObj(height -> "{\"height\":%d,\"stamp\":\"%d\",\"updates\":%s,\"messages\":%s%s}"
                        .formatted(
                                height,
                                stamp(height),
                                listed("updates", group, height),
                                listed("messages", group, height),
                                placements.getOrDefault(List.of(group, height), "")));
    }

    @Override
    public long startHeight(int group) {
        return 1;
    }

    @Override
    public Map<Long, Long> reportedStamps(int group) {
        return reportedStamps;
    }

    @Override
    public Optional<String> order(int user, int number) {
        return Optional.of(storedOrders.getOrDefault(List.of(user, number), "none"));
    }

    private void log(
            String list, long height, Shard shard, String method, String argument, String result, String rest) {
        listed(list, market.layout().groupOf(shard), height)
                .add(
                        "{\"index\":%d,\"service\":\"%s\",\"method\":\"%s\",\"argument\":%s,\"outcome\":\"ok\",\"result\":%s%s}"
                                .formatted(indexes++, shard.name(), method, argument, result, rest));
    }

    private synchronized List<String> listed(String list, int group, long height) {
        return entries.computeIfAbsent(List.of(list, group, height), _ -> new ArrayList<>());
    }

    private Shard shardOf(Call.Update update) {
        boolean byUser = update.service() == Service.STOREFRONT;
        return market.layout().shardOf(update.service(), byUser ? update.user() : update.product());
    }

    private static boolean readsPrices(Call.Update update) {
        return update.kind().label().equals("checkout");
    }

    private static String claim(int user, int product, int line) {
        return "{\"product\":%d,\"user\":%d,\"order\":1,\"line\":%d}".formatted(product, user, line);
    }

    private static long hash(String result) {
        byte[] bytes = result.getBytes(UTF_8);
        return Reply.Answer.hash(bytes, 0, bytes.length);
    }
}
