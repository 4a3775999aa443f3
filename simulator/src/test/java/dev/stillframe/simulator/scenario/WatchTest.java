package dev.stillframe.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.reads.watch.WatchEvent;
import dev.stillframe.core.reads.watch.WatchRequest;
import dev.stillframe.core.reads.watch.Watcher;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Overload;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.history.Json;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedWatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** P13, for the kinds of read that {@code probe} lacks, and what watches may cost. */
class WatchTest {
    private static final int READER = 6;

    private static final String SHOP = """
            @Application(name = "shop", services = {Front.class, Stock.class}) class Shop {}
            record Line(int quantityThatWasOrderedByCustomersWhoCameFromASearchEngineAndThenPlacedTheirFirstOrderWithinTheSameHour) {}
            @Service(name = "front") class Front {
                @Exposed public static List<Line> lines(Read cx, int item) { return Collections.nCopies(page(cx, item) == 1 ? 170_000 : 0, new Line(0)); }
                @Exposed public static int page(Read cx, int item) { return cx.call(Stock::left, item) + %d; }
                @Exposed public static String text(Read cx, int item) { return "x".repeat(50_000) + page(cx, item); }
                @Exposed public static long seconds(Read cx) { return cx.now().getEpochSecond(); }
                @Exposed public static int mine(Read cx, int item) { return cx.caller() == null ? -1 : page(cx, item); }
                @Exposed public static int logged(Read cx, int item) { cx.log("read"); return page(cx, item); }
                static final Table<Integer, Integer> BOUGHT = Table.of("bought", Integer.class, Integer.class);
                @Exposed public static int bought(Read cx, int item) { return cx.get(BOUGHT, item).orElse(0); }
                @Exposed @Atomic public static void buy(Update cx, int item) {
                    cx.put(BOUGHT, item, cx.get(BOUGHT, item).orElse(0) + 1);
                    cx.update(Stock::add, item);
                }
            }
            @Service(name = "stock") class Stock {
                static final Table<Integer, Integer> LEFT = Table.of("left", Integer.class, Integer.class);
                @Exposed public static void add(Update cx, int item) { cx.put(LEFT, item, cx.get(LEFT, item).orElse(0) + 1); }
                @Exposed public static int left(Read cx, int item) { return cx.get(LEFT, item).orElse(0); }
                @Exposed public static int known(Read cx, int item) { return cx.get(LEFT, item).orElseThrow(() -> new Rejected("no")); }
                @Exposed public static int kinds(Read cx) { return cx.scan(LEFT, null, null, 100).size(); }
            }
            """;

    private static final byte[] JAR = TestJars.compile(SHOP.formatted(0));

    private final Stage stage = new Stage(JAR, new Topology(2, 3).withReadersApart(1), Limits.DEFAULTS, 80 << 20, 1);

    private final class Client implements Watcher {
        final List<WatchEvent> events = new ArrayList<>();
        final String[] answers;
        final SimulatedWatch connection;
        boolean ready = true;
        long freshUntil;
        long staleMicros;
        Failure end;

        /** Each call is such as {@code front.page 1}. */
        Client(int node, String... calls) {
            List<Request> reads = Arrays.stream(calls)
                    .map(call -> call.split("[. ]", 3))
                    .map(parts -> Request.read(parts[0], parts[1], parts[2].getBytes(UTF_8), null))
                    .toList();
            answers = new String[calls.length];
            connection = SimulatedWatch.open(stage.cluster, node, new WatchRequest(reads, null, false), this);
        }

        @Override
        public boolean isReady() {
            return ready;
        }

        @Override
        public void show(WatchEvent event) {
            staleMicros += events.isEmpty() ? 0 : Math.max(0, now() - freshUntil);
            freshUntil = now() + event.freshMicros();
            events.add(event);
            event.changes()
                    .forEach(change -> answers[change.index()] = switch (change.response()) {
                        case Answer answer ->
                            Json.parse(answer.json()).path("result").toString();
                        case Failure failure -> failure.code().label();
                    });
        }

        @Override
        public void end(Failure why) {
            end = why;
        }

        long pushes() {
            return events.stream().filter(event -> !event.changes().isEmpty()).count();
        }
    }

    @Test
    void aWatchRunsOnlyWhenWhatItReadChanges() {
        Client client = settled(READER, "front.page 1", "front.mine 1", "stock.known 1");
        long runs = stage.count(Counter.WATCH_RUNS);
        add(2);
        stage.runFor(5_000);
        assertThat(stage.count(Counter.WATCH_RUNS)).isEqualTo(runs);
        assertThat(client.answers).containsExactly("0", "0", "rejected");

        add(1);
        assertThat(client.answers).containsExactly("1", "1", "1");
        assertThat(client.pushes()).as("they move together").isEqualTo(2);
        assertThat(client.staleMicros).isZero();
    }

    @Test
    void aResultThatOutgrowsTheNodesRoomFailsAloneAndOnlyWhileItDoes() {
        Client client = settled(READER, "front.page 1", "front.lines 1");

        add(1);
        stage.runFor(1_000);
        assertThat(client.end).isNull();
        assertThat(client.answers).containsExactly("1", "over_budget");

        add(1);
        stage.runFor(1_000);
        assertThat(client.answers).containsExactly("2", "[]");
    }

    @Test
    void aScanSeesANewRow() {
        Client client = settled(READER, "stock.kinds {}");
        add(5);
        assertThat(client.answers).containsExactly("1");
    }

    @Test
    void aReadWithNoRecordIsRunAgain() {
        Client clock = settled(READER, "front.seconds {}");
        Client logged = settled(READER, "front.logged 1");
        Client atVoter = settled(0, "front.page 1");
        long before = Long.parseLong(clock.answers[0]);
        add(1);
        stage.runFor(300);
        assertThat(logged.answers).containsExactly("1");
        assertThat(atVoter.answers).containsExactly("1");
        stage.runFor(5_000);
        assertThat(Long.parseLong(clock.answers[0]) - before).isBetween(4L, 7L);
    }

    @Test
    void equalWatchesShareTheirRuns() {
        List<Client> clients = IntStream.range(0, 200)
                .mapToObj(_ -> new Client(READER, "front.page 1"))
                .toList();
        stage.runFor(3_000);
        long runs = stage.count(Counter.WATCH_RUNS);
        add(1);
        assertThat(clients).allSatisfy(client -> assertThat(client.answers).containsExactly("1"));
        assertThat(stage.count(Counter.WATCH_RUNS) - runs).isBetween(1L, 3L);
    }

    @Test
    void aSlowClientSkipsToTheLatest() {
        Client client = settled(READER, "front.page 1");
        client.ready = false;
        int events = client.events.size();
        IntStream.range(0, 20).forEach(_ -> add(1));
        assertThat(client.events).hasSize(events);

        client.ready = true;
        stage.runFor(100);
        assertThat(client.answers).containsExactly("20");
        assertThat(client.pushes()).isEqualTo(2);
    }

    @Test
    void aDeploymentChangesAnAnswerWhoseRowsAreTheSame() {
        Client client = settled(READER, "front.page 1");
        stage.cluster.deploy(TestJars.compile(SHOP.formatted(100)), 1);
        stage.runFor(1_000);
        assertThat(client.answers).containsExactly("100");
        assertThat(client.end).isNull();
    }

    @Test
    void anAtomicUpdateShowsWhileItsRowIsStillLent() {
        Client client = settled(READER, "front.bought 1", "stock.left 1");
        // It makes each loan last for several frames.
        stage.cluster.network().add(LinkFault.lag(Set.of(0, 1, 2), Set.of(3, 4, 5), 60_000));
        stage.cluster.network().add(LinkFault.lag(Set.of(3, 4, 5), Set.of(0, 1, 2), 60_000));
        for (int count = 1; count <= 6; count++) {
            stage.startUpdate(0, "front.buy", 1, null);
            boolean halfShown =
                    stage.cluster.timeline().runUntil(() -> !client.answers[0].equals(client.answers[1]), 1_500_000);
            assertThat(halfShown).isFalse();
            assertThat(client.answers).containsOnly(String.valueOf(count));
        }
        assertThat(stage.cluster.machine(READER).replica().counters().get(Counter.GENERAL_READS_LENT_ROWS))
                .isPositive();
    }

    @Test
    void aChangeThatTheFeedMissedIsNotMissedByAWatch() {
        stage.shortenLogs();
        assertThat(restartsOfAFeedThatMissesAChange()).isPositive();
    }

    @Test
    void norIsOneThatTheFeedGetsFromTheLog() {
        assertThat(restartsOfAFeedThatMissesAChange()).isZero();
    }

    private long restartsOfAFeedThatMissesAChange() {
        Client client = settled(READER, "front.page 1");
        client.ready = false;
        long restarts = stage.count(Counter.FEED_RESTARTS);
        stage.cluster.isolate(node -> node == READER);
        add(1);
        stage.runFor(120_000);
        stage.cluster.network().heal();
        stage.runFor(10_000);
        restarts = stage.count(Counter.FEED_RESTARTS) - restarts;

        client.ready = true;
        stage.runFor(1_000);
        assertThat(client.answers).containsExactly("1");
        return restarts;
    }

    @Test
    void onlyTheWatchesOfASilentGroupGoStaleAndEnd() {
        Client both = settled(READER, "front.page 1");
        Client inside = settled(READER, "stock.left 1");
        stage.cluster
                .group(stage.cluster.machine(0).replica().status().services().get("front"))
                .forEach(Machine::kill);
        long killedAt = now();
        stage.runFor(8_000);
        assertThat(both.freshUntil).isLessThan(killedAt + 2_500_000);
        assertThat(both.end.code()).isEqualTo(Code.UNAVAILABLE);

        stage.update(READER, "stock.add", 1).body();
        stage.runFor(1_100);
        assertThat(inside.answers).containsExactly("1");
        assertThat(inside.end).isNull();
    }

    @Test
    void watchesPastTheirMemoryAreRefusedAndGiveItAllBack() {
        List<Client> clients = openUntilRefused();

        add(1);
        assertThat(clients).allMatch(client -> client.end == null);
        assertThat(clients.getFirst().answers[1]).isEqualTo("1");
        assertThat(stage.read(READER, "front.page", 1).outcome()).isEqualTo("1");

        clients.forEach(client -> client.connection.close());
        stage.runFor(100);
        assertThat(stage.cluster.machine(READER).replica().status().gauges())
                .containsEntry("open_watches", 0L)
                .containsEntry("watch_bytes", 0L);
    }

    @Test
    void copiesOfSharedAnswersGiveWayToNewStreams() {
        List<Client> alone = openUntilRefused();
        alone.forEach(client -> client.connection.close());
        stage.runFor(100);
        List<Client> tabs = new ArrayList<>();
        for (int item = 0; item < 200; item++) {
            tabs.add(new Client(READER, "front.text " + item));
            tabs.add(new Client(READER, "front.text " + item));
            stage.runFor(20);
        }

        // The tabs themselves take as much as three of these streams.
        assertThat(openUntilRefused().size()).isGreaterThanOrEqualTo(alone.size() - 3);
        add(1);
        assertThat(tabs).allMatch(tab -> tab.end == null);
        assertThat(tabs.subList(2, 4)).allMatch(tab -> tab.answers[0].endsWith("x1\""));
    }

    @Test
    void aFrameChosenBeforeASuspensionIsNotCalledFreshAfterIt() {
        Machine reader = stage.cluster.machine(READER);
        stage.runFor(3_000);
        for (int micros = 1; micros < 4_000; micros += 1 + micros / 8) {
            stage.read(READER, "front.page", micros).body();
            Client client = new Client(READER, "front.page " + micros);
            stage.cluster.timeline().runFor(micros);
            reader.suspend(false, () -> {});
            add(micros);
            long added = stage.cluster.awaitLeader(1).replica().status().stamp();
            stage.runFor(3_000);
            client.events.clear();
            reader.resume();
            stage.runFor(1_500);

            assertThat(client.events)
                    .isNotEmpty()
                    .allMatch(event -> event.frame() >= added || event.freshMicros() == 0);
            client.connection.close();
        }
    }

    @Test
    void aWrongCallEndsItsStream() {
        assertThat(settled(READER, "front.page 1", "front.nothing 1").end.code())
                .isEqualTo(Code.NOT_FOUND);
        assertThat(settled(READER, "front.page \"one\"").end.code()).isEqualTo(Code.BAD_REQUEST);
    }

    @Test
    void aRemovedMethodEndsEveryStreamThatSharesItsWatch() {
        List<Client> clients = IntStream.range(0, 200)
                .mapToObj(_ -> new Client(READER, "front.mine 1"))
                .toList();
        stage.runFor(3_000);
        stage.cluster.deploy(TestJars.compile(SHOP.formatted(0).replace("int mine(", "int ours(")), 1);
        stage.runFor(3_000);
        assertThat(clients).extracting(client -> client.answers[0]).containsOnly("0");
        assertThat(clients).extracting(client -> client.end.code()).containsOnly(Code.NOT_FOUND);
    }

    private Client settled(int node, String... calls) {
        Client client = new Client(node, calls);
        stage.runFor(3_000);
        return client;
    }

    private List<Client> openUntilRefused() {
        List<Client> clients = new ArrayList<>();
        stage.runFor(2_000);
        do {
            int first = clients.size() * 200;
            clients.add(new Client(
                    READER,
                    IntStream.range(first, first + 200)
                            .mapToObj(item -> "front.page " + item)
                            .toArray(String[]::new)));
            stage.runFor(50);
        } while (clients.getLast().end == null && clients.size() < 500);
        assertThat(clients.removeLast().end.overload()).isEqualTo(Overload.WATCHES);
        return clients;
    }

    private void add(int item) {
        stage.update(0, "stock.add", item).body();
        stage.runFor(50);
    }

    private long now() {
        return stage.cluster.timeline().nowMicros();
    }
}
