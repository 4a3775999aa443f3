package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.LinkFault;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An update's answers count only while all that they rest on is unchanged, and nothing can keep changing that for ever. */
class ReadSetTest {
    /** {@code till} is in g0, and {@code far} in g1. */
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Till.class, Far.class, Bank.class}) class Shop {}

            @Service(name = "till") class Till {
                static final Table<Integer, Long> SUMS = Table.of("sums", Integer.class, Long.class);
                static final Table<Long, Instant> LOG = Table.of("log", Long.class, Instant.class);

                record Deposit(int key, String way) {}

                @Exposed public static long sum(Read cx, int key) { return cx.get(SUMS, key).orElse(0L); }

                public static long scanned(Read cx, int key) {
                    return cx.scan(SUMS, key, key + 1, 5).stream().mapToLong(Row::value).sum();
                }

                /** It reads more keys than are listed, or else moves. */
                public static long amongMany(Read cx, int key) {
                    for (int other = 1; other <= 3_000; other++) { cx.get(SUMS, -other); }
                    return sum(cx, key);
                }

                @Exposed @ReadsOwnService public static long deposit(Update cx, Deposit deposit) {
                    int key = deposit.key();
                    long next = 1 + switch (deposit.way()) {
                        case "get" -> cx.call(Till::sum, key);
                        case "scan" -> cx.call(Till::scanned, key);
                        case "many" -> cx.call(Till::amongMany, key);
                        case "each" -> cx.askEach(Till::sum, List.of(key, -1, -2)).get().getFirst();
                        case "back" -> cx.call(Far::back, key);
                        default -> cx.call(Far::moving, key);
                    };
                    cx.put(SUMS, key, next);
                    return next;
                }

                @Exposed public static long cash(Update cx) { return cx.newId(); }

                @Exposed public static long pay(Update cx) { long id = cx.newId(); return cx.call(Far::echo, id) - id; }

                @Exposed public static void visit(Update cx, String way) {
                    long now = switch (way) {
                        case "asks" -> { cx.call(Far::echo, cx.call(Far::echo, 1L) + 1); yield cx.now().toEpochMilli(); }
                        case "passes" -> cx.call(Far::echo, cx.call(Far::echo, cx.now().toEpochMilli() - 1) + 1);
                        default -> cx.now().toEpochMilli();
                    };
                    long number = cx.newId();
                    cx.put(LOG, number, Instant.ofEpochMilli(now));
                }

                @Exposed public static List<Long> visits(Read cx) {
                    return cx.scan(LOG, null, null, 10_000).stream().map(row -> row.value().toEpochMilli()).toList();
                }

                public static void arrived(Update cx, long box) { cx.put(SUMS, 0, cx.get(SUMS, 0).orElse(0L) + cx.call(Far::echo, box)); }

                @Exposed public static void sell(Update cx) {
                    long units = cx.get(SUMS, 0).orElse(0L);
                    for (long item = 0; item < 12; item++) { cx.call(Far::echo, item); }
                    cx.put(SUMS, 0, units - 1);
                }

                @Exposed public static int audit(Update cx) {
                    return cx.askAll(Bank::count, null).get().stream().mapToInt(count -> count).sum();
                }
            }

            @Service(name = "far") class Far {
                static final Table<Integer, String> PAGES = Table.of("pages", Integer.class, String.class);

                public static long echo(Read cx, long number) { return number; }

                public static long back(Read cx, int key) { return cx.call(Till::sum, key); }

                @Exposed public static void fill(Update cx) {
                    for (int page = 0; page < 8; page++) { cx.put(PAGES, page, "x".repeat(70_000)); }
                }

                public static long moving(Read cx, int key) {
                    cx.scan(PAGES, null, null, 8);
                    return cx.call(Till::sum, key);
                }

                @Exposed public static void ship(Update cx, int boxes) {
                    for (int box = 0; box < boxes; box++) { cx.send(Till::arrived, 1L); }
                }
            }

            @Service(name = "bank", shards = 4) class Bank {
                static final Table<Integer, Integer> ACCOUNTS = Table.of("accounts", Integer.class, Integer.class).shardedByKey();

                @Exposed public static void open(Update cx, @ShardKey int id) { cx.put(ACCOUNTS, id, 0); }

                public static int count(Read cx, Void none) { return cx.scan(ACCOUNTS, null, null, 100).size(); }
            }
            """);

    private Stage stage = new Stage(JAR, 2);

    @ParameterizedTest
    @CsvSource({"get, 3", "get, 1", "scan, 3", "many, 3", "each, 3", "back, 3", "moving, 3"})
    void whatItsCallsReadInItsShardIsUnchangedAtItsCommit(String way, int replicas) {
        stage = new Stage(JAR, new Topology(2, replicas), Limits.DEFAULTS, 256 << 20, 1);
        stage.update(0, "far.fill", "{}").result();
        List<Stage.Reply> deposits = new ArrayList<>();
        for (int i = 0; i < 24; i++) {
            deposits.add(stage.startUpdate(i % 2, "till.deposit", "{'key':0,'way':'" + way + "'}", null));
            stage.runFor(i % 3);
        }

        assertThat(deposits)
                .map(reply -> stage.await(reply).result().asInt())
                .containsExactlyInAnyOrderElementsOf(
                        IntStream.rangeClosed(1, 24).boxed().toList());
    }

    @Test
    void otherRowsOfItsShardMayChange() {
        List<Stage.Reply> deposits = new ArrayList<>();
        for (int key = 0; key < 24; key++) {
            deposits.add(stage.startUpdate(0, "till.deposit", "{'key':" + key + ",'way':'get'}", null));
            stage.runFor(key % 3);
        }

        assertThat(deposits).map(reply -> stage.await(reply).outcome()).containsOnly("1");
        assertThat(stage.count(Counter.CONFLICTS)).isZero();
    }

    @Test
    void itAsksEveryShardAgainOnceTheyHaveBeenMerged() {
        IntStream.range(0, 20).forEach(id -> stage.update(0, "bank.open", id).result());
        List<Stage.Reply> audits = new ArrayList<>();
        for (int shards : List.of(2, 4, 2)) {
            stage.administer(0, 0, new Command.ReshardService("bank", shards)).body();
            for (int round = 0; round < 50 || !stage.warnings().isEmpty(); round++) {
                audits.add(stage.startUpdate(0, "till.audit", "{}", null));
                stage.runFor(2);
            }
        }

        assertThat(audits)
                .map(reply -> stage.await(reply).outcome())
                .contains("20")
                .isSubsetOf("20", "unavailable");
    }

    @Test
    void oneThatPassesANewIdToAReadIsNotStarvedByOthersThatMakeIds() {
        List<Stage.Reply> payments = new ArrayList<>();
        List<Stage.Reply> others = new ArrayList<>();
        for (int i = 0; i < 1_500; i++) {
            others.add(stage.startUpdate(0, "till.cash", "{}", null));
            if (i % 50 == 0) {
                payments.add(stage.startUpdateWithin(500, 0, "till.pay", "{}"));
            }
            stage.runFor(1);
        }

        assertThat(payments).map(reply -> stage.await(reply).outcome()).containsOnly("0");
        assertThat(others).map(reply -> stage.await(reply).result().asLong()).doesNotHaveDuplicates();
    }

    @Test
    void handlersWaitForAnOlderUpdatesClaim() {
        stage.update(0, "far.ship", 2_000).result();
        stage.runFor(100);

        assertThat(stage.await(stage.startUpdateWithin(2_000, 0, "till.sell", "{}"))
                        .code())
                .isEqualTo("ok");
        stage.awaitOutcome(0, "till.sum", 0, "1999");
    }

    @ParameterizedTest
    @ValueSource(strings = {"asks", "passes"})
    void aShardsUpdatesAreToldTimesInTheOrderOfTheirCommits(String way) {
        var all = stage.cluster.nodes(_ -> true);
        stage.cluster.network().add(LinkFault.lag(all, all, 2_000));
        List<Stage.Reply> visits = new ArrayList<>();
        for (int i = 0; i < 600; i++) {
            visits.add(stage.startUpdateWithin(1_000, 0, "till.visit", i % 20 == 0 ? "'" + way + "'" : "'plain'"));
            stage.runFor(3);
        }

        assertThat(visits).map(reply -> stage.await(reply).code()).containsOnly("ok");
        stage.runFor(100);
        assertThat(stage.read(0, "till.visits", "{}").result().valueStream().map(time -> time.asLong()))
                .hasSize(600)
                .isSorted();
    }
}
