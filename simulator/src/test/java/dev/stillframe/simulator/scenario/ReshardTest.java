package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A service gets more shards, or fewer, while it serves. */
class ReshardTest {
    private static final String SOURCE = """
            @Application(name = "shop", services = {Prices.class, Stock.class, Front.class}) class Shop {}
            record Note(int product, long number) {}
            record Tag(String text, int product) {}
            record Take(@ShardKey int product, long number) {}
            @Service(name = "prices", shards = 2, reshardable = true) class Prices {
                static final Table<Integer, Integer> CENTS = Table.of("cents", Integer.class, Integer.class).shardedByKey();
                static final Table<Note, String> NOTES = Table.of("notes", Note.class, String.class).shardedBy("product");
                static final Table<String, Integer> ODD = Table.of("odd", String.class, Integer.class).perShard();
                @Exposed public static void fill(Update cx) {
                    for (int product = 0; product < 1000; product++) {
                        if (cx.shardOf(Prices.class, product) == cx.shard()) {
                            cx.put(CENTS, product, 0);
                            cx.put(NOTES, new Note(product, 0), "%s".repeat(100));
                        }
                    }
                }
                @Exposed public static int raise(Update cx, @ShardKey int product) {
                    int cents = cx.get(CENTS, product).orElseThrow() + 1;
                    cx.put(CENTS, product, cents);
                    cx.delete(NOTES, new Note(product, cents - 1));
                    cx.put(NOTES, new Note(product, cents), "");
                    return cents;
                }
                @Exposed public static void odd(Update cx) { cx.put(ODD, "total", 1); }
                public static int cents(Read cx, @ShardKey int product) { return cx.get(CENTS, product).orElseThrow(); }
                public static List<Integer> totals(Read cx, Void none) {
                    var rows = cx.scan(CENTS, null, null, 10_000);
                    return List.of(rows.size(), cx.scan(NOTES, null, null, 10_000).size(), rows.stream().mapToInt(Row::value).sum());
                }
            }
            @Service(name = "stock", shards = 2, reshardable = true) class Stock {
                static final Table<Integer, Long> LAST = Table.of("last", Integer.class, Long.class).shardedByKey();
                static final Table<Tag, Boolean> TAGS = Table.of("tags", Tag.class, Boolean.class).shardedBy("product");
                public static boolean take(Update cx, Take take) {
                    boolean inOrder = cx.get(LAST, take.product()).orElse(0L) + 1 == take.number();
                    cx.put(LAST, take.product(), take.number());
                    cx.put(TAGS, new Tag("t", take.product()), true);
                    return inOrder && cx.shardOf(Stock.class, take.product()) == cx.shard();
                }
                @Exposed public static void tick(Update cx, Take take) { cx.sendAt(cx.now().plusSeconds(600), Stock::take, take); }
                @Exposed public static long last(Read cx, @ShardKey int product) {
                    return cx.get(TAGS, new Tag("t", product)).isPresent() ? cx.get(LAST, product).orElseThrow() : 0;
                }
            }
            @Service(name = "front") class Front {
                static final Table<Integer, Long> SENT = Table.of("sent", Integer.class, Long.class);
                static final Table<Boolean, Integer> HEARD = Table.of("heard", Boolean.class, Integer.class);
                @Exposed public static int cents(Read cx, int product) { return cx.call(Prices::cents, product); }
                @Exposed public static List<Integer> totals(Read cx) {
                    var each = cx.askAll(Prices::totals, null).get();
                    return List.of(each.size(), sum(each, 0), sum(each, 1), sum(each, 2));
                }
                static int sum(List<List<Integer>> each, int column) { return each.stream().mapToInt(row -> row.get(column)).sum(); }
                @Exposed public static long buy(Update cx, int product) {
                    long number = cx.get(SENT, product).orElse(0L) + 1;
                    cx.put(SENT, product, number);
                    cx.send(Stock::take, new Take(product, number), Front::taken, product);
                    return number;
                }
                public static void taken(Update cx, int product, Outcome<Boolean> outcome) {
                    boolean right = outcome.equals(new Outcome.Done<>(true));
                    cx.put(HEARD, right, cx.get(HEARD, right).orElse(0) + 1);
                }
                @Exposed public static void later(Update cx, int product) {
                    cx.sendAt(cx.now().plusSeconds(20), Stock::take, new Take(product, 1));
                }
                @Exposed public static int heard(Read cx, boolean right) { return cx.get(HEARD, right).orElse(0); }
            }
            """;
    private static final byte[] JAR = TestJars.compile(SOURCE.formatted("x"));

    /** The first shards of both services are in g0, and the second in g1. */
    private final Stage stage = new Stage(JAR, 2, Limits.DEFAULTS.with(Limit.CHECKPOINT_BYTES, 64 << 10));

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Stage.Reply> updates = new ArrayList<>();
    private final List<Integer> products = new ArrayList<>();

    ReshardTest() {
        stage.update(0, "prices-0.fill", "{}").result();
        stage.update(0, "prices-1.fill", "{}").result();
    }

    @Test
    void aSplitAndAMergeFailNoKeyedCallAndEveryFrameSeesEachRowOnce() {
        List<Stage.Reply> keyed = new ArrayList<>();
        List<Stage.Reply> totals = new ArrayList<>();
        for (int shards : List.of(6, 2)) {
            reshard("prices", shards, () -> {
                send("prices.raise", 1000);
                keyed.add(stage.startRead(random.nextInt(6), "front.cents", random.nextInt(1000)));
                totals.add(stage.startRead(random.nextInt(6), "front.totals", "{}"));
            });
            assertPricesAreWhole(shards);
        }

        assertThat(updates).allSatisfy(reply -> assertThat(reply.tookMicros()).isLessThan(250_000));
        assertThat(keyed).extracting(Stage.Reply::code).containsOnly("ok");
        assertThat(totals).allMatch(reply -> reply.outcome().matches("unavailable|\\[[26],1000,1000,\\d+]"));
        assertThat(totals).filteredOn(reply -> !reply.code().equals("ok")).hasSizeLessThan(totals.size() / 10);
    }

    @Test
    void whileGroupsDisagreeAKeyFindsItsShardAndACallWithNoKeyTakesALaterFrame() {
        stage.cluster.network().add(LinkFault.lag(Set.of(0, 1, 2), Set.of(3, 4, 5), 60_000));
        List<Stage.Reply> keyed = new ArrayList<>();
        List<Stage.Reply> totals = new ArrayList<>();
        for (int shards : List.of(4, 2)) {
            reshard("prices", shards, () -> {
                // Other updates keep both groups cutting blocks, or frames would jump over that moment.
                stage.startUpdate(3, "stock.tick", "{'product':" + random.nextInt(100) + ",'number':1}", null);
                send("prices.raise", 1000);
                keyed.add(stage.startRead(random.nextInt(6), "front.cents", random.nextInt(1000)));
                totals.add(stage.startRead(random.nextInt(6), "front.totals", "{}"));
            });
        }

        assertPricesAreWhole(2);
        assertThat(Stream.concat(keyed.stream(), updates.stream()))
                .extracting(Stage.Reply::code)
                .containsOnly("ok");
        assertThat(totals)
                .extracting(Stage.Reply::outcome)
                .allMatch(outcome -> outcome.matches("\\[[24],1000,1000,\\d+]"));
    }

    @Test
    void messagesStayInOrderForEachKeyAndTimersFindTheirShard() {
        IntStream.range(100, 110)
                .forEach(product -> stage.update(0, "front.later", product).result());
        IntStream.range(0, 100).forEach(_ -> send("front.buy", 20));
        for (int shards : List.of(4, 8, 2, 4)) {
            reshard("stock", shards, () -> send("front.buy", 20));
        }
        stage.runFor(21_000);

        assertThat(updates).extracting(Stage.Reply::code).containsOnly("ok");
        assertThat(stage.read(0, "front.heard", true).result().asInt()).isEqualTo(updates.size());
        assertThat(IntStream.range(0, 20).map(this::last).sum()).isEqualTo(updates.size());
        assertThat(IntStream.range(100, 110).map(this::last)).containsOnly(1);
    }

    @Test
    void aSplitWaitsForMessagesThatAreSlowToArrive() {
        Stage apart = new Stage(JAR, 3);
        Map<String, Integer> homes = apart.cluster.machine(0).replica().status().services();
        apart.cluster
                .network()
                .add(LinkFault.lag(
                        apart.cluster.nodes(node -> node / 3 == homes.get("front")),
                        apart.cluster.nodes(node -> node / 3 == homes.get("stock-1")),
                        400_000));
        int front = apart.cluster.awaitLeader(homes.get("front")).node();
        IntStream.range(0, 20).forEach(product -> apart.startUpdate(front, "front.buy", product, null));
        apart.runFor(20);

        apart.cluster.await(
                "the split",
                () -> apart.administer(front, homes.get("stock-0"), new Command.ReshardService("stock", 8))
                        .body()
                        .get("stage")
                        .asText()
                        .equals("done"));

        apart.awaitOutcome(front, "front.heard", true, "20");
    }

    @Test
    void aKillAtAnyMomentFinishesItOrUndoesIt() {
        int shards = 2;
        int finished = 0;
        for (int round = 0; round < 12; round++) {
            request("prices", shards == 2 ? 4 : 2);
            String step = List.of("is going from", "takes no updates", "being deleted")
                    .get(round % 3);
            for (int waited = 0; stage.warnings().stream().noneMatch(warning -> warning.contains(step)); waited++) {
                assertThat(waited).as(step).isLessThan(10_000);
                if (waited % 5 == 0) {
                    send("prices.raise", 1000);
                }
                stage.runFor(2);
            }
            stage.runFor(random.nextInt(20));
            // In the first rounds the group that does not decide is down for longer than the other waits.
            boolean lasting = round < 3;
            int struck = lasting ? 1 : random.nextInt(2);
            (lasting || random.nextBoolean() ? stage.cluster.group(struck) : List.of(stage.cluster.awaitLeader(struck)))
                    .forEach(Machine::cutPower);
            stage.runFor(lasting ? 11_000 : random.nextInt(3_000));
            stage.cluster.machines().forEach(Machine::start);
            stage.cluster.awaitReady();
            stage.runFor(2_500);
            stage.cluster.await("it to end", () -> stage.warnings().isEmpty());
            int now = stage.cluster
                    .machine(0)
                    .replica()
                    .catalog()
                    .service("prices")
                    .size();
            finished += now == shards ? 0 : 1;
            shards = now;
            assertPricesAreWhole(shards);
        }
        assertThat(finished).isBetween(4, 11);
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Integer.getInteger("reshardings", 2));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void splitsAndMovesAtRandomLoseNothingOnBadLinksAndFailingMachines(long seed) {
        var dice = new SplittableRandom(seed);
        Set<Integer> all = stage.cluster.nodes(_ -> true);
        stage.cluster.network().add(new LinkFault(all, all, false, 0.02, 0.1, 0, 1_000 + dice.nextInt(30_000)));
        List<Stage.Reply> totals = new ArrayList<>();
        List<Integer> bought = new ArrayList<>();
        for (int step = 0; step < 1_000; step++) {
            if (step % 4 == 0) {
                send("prices.raise", 1000);
                bought.add(dice.nextInt(20));
                stage.startUpdate(dice.nextInt(6), "front.buy", bought.getLast(), "buy " + bought.size());
                totals.add(stage.startRead(dice.nextInt(6), "front.totals", "{}"));
            }
            if (dice.nextInt(30) == 0) {
                String service = dice.nextBoolean() ? "prices" : "stock";
                Command command = dice.nextBoolean()
                        ? new Command.ReshardService(service, 2 << dice.nextInt(3))
                        : new Command.MoveShard(
                                dice.nextInt(4) == 0 ? "front" : service + "-" + dice.nextInt(4), dice.nextInt(2));
                List.of(0, 1).forEach(group -> stage.cluster.administer(3 * group, group, command, _ -> {}));
            }
            if (dice.nextInt(150) == 0) {
                stage.cluster.machines().forEach(Machine::start);
                stage.cluster.leader(dice.nextInt(2)).ifPresent(Machine::cutPower);
            }
            stage.runFor(10);
        }
        stage.cluster.network().heal();
        stage.cluster.machines().forEach(Machine::start);
        stage.runFor(3_000);
        stage.cluster.await("all to end", () -> stage.warnings().isEmpty());

        assertPricesAreWhole(
                stage.cluster.machine(0).replica().catalog().service("prices").size());
        assertThat(totals)
                .filteredOn(reply -> reply.code().equals("ok"))
                .allMatch(reply -> reply.outcome().matches("\\[[248],1000,1000,\\d+]"));
        for (int i = 0; i < bought.size(); i++) {
            stage.await(stage.startUpdate(0, "front.buy", bought.get(i), "buy " + (i + 1)))
                    .body();
        }
        stage.awaitOutcome(0, "front.heard", true, "" + bought.size());
        assertThat(IntStream.range(0, 20).map(this::last).sum()).isEqualTo(bought.size());
    }

    @Test
    void aGroupThatStillWaitsForMessagesGivesUpOnASilentCoordinator() {
        List<Machine> deciding = stage.cluster.group(0);
        stage.cluster.network().add(LinkFault.lag(Set.of(0, 1, 2), Set.of(3, 4, 5), 200_000));
        request("stock", 4).body();
        for (int round = 0;
                !stage.cluster
                        .awaitLeader(1)
                        .replica()
                        .status()
                        .warnings()
                        .toString()
                        .contains("takes no updates");
                round++) {
            assertThat(round).isLessThan(1_000);
            products.add(round % 20);
            updates.add(stage.startUpdate(0, "front.buy", products.getLast(), "key " + round));
            stage.runFor(10);
        }
        deciding.forEach(Machine::kill);
        stage.runFor(6_000);

        assertThat(IntStream.range(100, 110)
                        .mapToObj(product -> stage.update(3, "stock.tick", "{'product':" + product + ",'number':1}")
                                .code()))
                .contains("ok");

        stage.cluster.network().heal();
        deciding.forEach(Machine::start);
        stage.cluster.awaitReady();
        stage.cluster.await("all to end", () -> stage.warnings().isEmpty());
        assertThat(stage.cluster.machines())
                .allMatch(each -> each.replica().catalog().service("stock").size() == 2);
        for (int i = 0; i < updates.size(); i++) {
            stage.await(stage.startUpdate(0, "front.buy", products.get(i), "key " + i))
                    .body();
        }
        stage.runFor(10_000);
        reshard("stock", 4, () -> {});
        assertThat(IntStream.range(0, 20).map(this::last).sum()).isEqualTo(updates.size());
    }

    @Test
    void aGroupThatCannotSealGivesUpOnADeadCoordinator() {
        stage.cluster.network().add(LinkFault.lag(Set.of(0, 1, 2), Set.of(3, 4, 5), 200_000));
        freezeWithAnObstacle(stage);
        stage.cluster.group(0).forEach(Machine::kill);
        stage.runFor(6_000);

        assertThat(stage.update(3, "prices-1.odd", "{}").code()).isEqualTo("ok");

        stage.cluster.network().heal();
        stage.cluster.group(0).forEach(Machine::start);
        stage.cluster.awaitReady();
        stage.cluster.await("all to end", () -> stage.warnings().isEmpty());
        assertPricesAreWhole(2);
    }

    @Test
    void anUnsealedGroupGivesUpOnACoordinatorWhoseDiskHangs() {
        Stage lone = distantGroupsOfOne();
        lone.administer(0, 0, new Command.ReshardService("stock", 4)).body();
        // Messages that are under way keep it from being sealed.
        awaitWarning(
                lone,
                lone.cluster.machine(1),
                "takes no updates",
                round -> lone.startUpdate(0, "front.buy", round % 20, "key " + round));
        lone.cluster.machine(0).drive().slowBy(60_000_000);
        lone.runFor(8_000);

        List<Stage.Reply> ticks = IntStream.range(100, 110)
                .mapToObj(product ->
                        lone.startUpdate(1, "stock.tick", "{'product':" + product + ",'number':1}", "tick " + product))
                .toList();
        assertThat(ticks).extracting(tick -> lone.await(tick).code()).contains("ok");
    }

    /** With no obstacle and no messages, a group is sealed a block after it holds updates. */
    @Test
    void bug137StillShowsBehindACoordinatorWhoseDiskHangs() {
        Stage lone = distantGroupsOfOne();
        lone.administer(0, 0, new Command.ReshardService("prices", 4)).body();
        awaitWarning(lone, lone.cluster.machine(1), "takes no updates");
        lone.cluster.machine(0).drive().slowBy(60_000_000);
        lone.runFor(8_000);

        assertThat(lone.update(1, "prices-1.odd", "{}").code()).isNotEqualTo("ok");
    }

    @Test
    void aServiceWithMoreShardsThanAReshardingCanNameKeepsThem() {
        byte[] jar = TestJars.compile("""
                @Application(name = "demo", services = Users.class) class Demo {}
                @Service(name = "users", shards = 1024) class Users {
                    @Exposed public static void join(Update cx, @ShardKey int user) { long id = cx.sendAt(cx.now().plusSeconds(999), Users::join, user); }
                }
                """);
        var wide = new Stage(jar, new Topology(1, 1), Limits.DEFAULTS, 256 << 20, 1);
        wide.update(0, "users.join", 7).body();

        assertThat(wide.administer(0, 0, new Command.ReshardService("users", 512))
                        .message())
                .contains("neither number may pass 1000");
        assertThat(wide.update(0, "users.join", 8).code()).isEqualTo("ok");
    }

    @Test
    void aGroupThatLacksTheFirstShardNamesTheOneThatHasIt() {
        Stage lone = distantGroupsOfOne();
        int holder = lone.cluster.machine(0).replica().status().services().get("stock-0");

        assertThat(lone.administer(0, 1 - holder, new Command.ReshardService("stock", 4))
                        .body()
                        .path("group")
                        .asInt(-1))
                .isEqualTo(holder);
    }

    private static Stage distantGroupsOfOne() {
        Stage lone = new Stage(JAR, new Topology(2, 1), Limits.DEFAULTS, 256 << 20, 1);
        lone.cluster.network().add(LinkFault.lag(Set.of(0), Set.of(1), 200_000));
        return lone;
    }

    private static void freezeWithAnObstacle(Stage on) {
        Machine second = on.cluster.awaitLeader(1);
        on.administer(0, 0, new Command.ReshardService("prices", 4)).body();
        awaitWarning(on, second, "is going from");
        on.runFor(250);
        on.update(second.node(), "prices-1.odd", "{}").body();
        awaitWarning(on, second, "takes no updates");
    }

    private static void awaitWarning(Stage on, Machine machine, String words) {
        awaitWarning(on, machine, words, _ -> {});
    }

    private static void awaitWarning(Stage on, Machine machine, String words, IntConsumer eachRound) {
        for (int round = 0; !machine.replica().status().warnings().toString().contains(words); round++) {
            assertThat(round).as(words).isLessThan(1_000);
            eachRound.accept(round);
            on.runFor(10);
        }
    }

    @Test
    void whatCannotBeReshardedIsRefused() {
        stage.update(0, "prices-1.odd", "{}").result();
        assertThat(refusalOf("prices", 4)).contains("prices.odd is each shard's own and has rows");

        assertThat(request("front", 2).message()).contains("deployed without shards");
        assertThat(request("prices", 3).message()).contains("a divisor or a multiple");
        assertThat(stage.read(0, "front.totals", "{}").outcome()).isEqualTo("[2,1000,1000,0]");
    }

    @Test
    void whereShardNumbersAreUsedOnlyAServiceThatSaysSoIsResharded() {
        String silent = SOURCE.formatted("x").replaceFirst(", reshardable = true", "");
        stage.cluster.deploy(TestJars.compile(silent), 1);

        assertThat(request("prices", 4).message()).contains("shardOf at", "Prices.fill", "reshardable = true");
        reshard("stock", 4, () -> {});
    }

    @Test
    void newShardsCanMoveAndBeUpgraded() {
        byte[] next = TestJars.compile(SOURCE.formatted("y"));
        request("prices", 4).body();
        assertThatThrownBy(() -> stage.cluster.deploy(next, 1)).hasMessageContaining("is going from 2 to 4 shards");
        reshard("prices", 4, () -> send("prices.raise", 1000));
        stage.administer(0, 0, new Command.MoveShard("prices-2", 1)).body();
        stage.cluster.await(
                "the move",
                () -> stage.cluster.machine(3).replica().status().services().get("prices-2") == 1
                        && stage.warnings().isEmpty());
        stage.cluster.deploy(next, 1);

        assertPricesAreWhole(4);
        assertThat(request("prices", 2).message()).contains("must first be moved into one group");
    }

    private void send(String call, int bound) {
        products.add(random.nextInt(bound));
        updates.add(stage.startUpdate(random.nextInt(6), call, products.getLast(), "key " + updates.size()));
    }

    /** Sends each update again with its key, which must run it only if it has not run. */
    private void assertPricesAreWhole(int shards) {
        for (int i = 0; i < updates.size(); i++) {
            Stage.Reply first = stage.await(updates.get(i));
            JsonNode again = stage.await(stage.startUpdate(i % 6, "prices.raise", products.get(i), "key " + i))
                    .body();
            assertThat(first.code().equals("ok") ? first.body() : again).isEqualTo(again);
        }
        stage.assertUnharmed();
        assertThat(stage.read(4, "front.totals", "{}").outcome())
                .isEqualTo("[" + shards + ",1000,1000," + updates.size() + "]");
    }

    private void reshard(String service, int shards, Runnable load) {
        request(service, shards).body();
        for (int round = 0; round % 10 != 0 || !stage.warnings().isEmpty(); round++) {
            assertThat(round).isLessThan(10_000);
            load.run();
            stage.runFor(3);
        }
        assertThat(request(service, shards).body().get("stage").asText()).isEqualTo("done");
    }

    private String refusalOf(String service, int shards) {
        stage.cluster.await(
                "the refusal", () -> !request(service, shards).code().equals("ok"));
        String reason = request(service, shards).message();
        stage.cluster.await("every group to finish", () -> stage.warnings().isEmpty());
        return reason;
    }

    private Stage.Reply request(String service, int shards) {
        return stage.administer(0, 0, new Command.ReshardService(service, shards));
    }

    private int last(int product) {
        return stage.read(1, "stock.last", product).result().asInt();
    }
}
