package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.host.StepCost;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Five groups and a reader with no vote. A page reads twenty rows in each of four. */
class FallbackBudgetTest {
    private static final int GROUPS = 5;
    private static final int READER = 3 * GROUPS;
    private static final int VOTER = 2;
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Front.class, A.class, B.class, C.class, D.class}) class Shop {}
            @Service(name = "front") class Front {
                static final Table<Integer, Integer> ROWS = Table.of("rows", Integer.class, Integer.class);
                @Exposed public static int own(Read cx, int key) { return cx.get(ROWS, key).orElse(0); }
                @Exposed public static int near(Read cx, int key) {
                    return cx.call(A::get, key) + cx.call(B::get, key) + cx.call(C::get, key);
                }
                @Exposed public static int page(Read cx, int key) {
                    for (int row = 20 * key; row < 20 * key + 20; row++) {
                        cx.ask(A::get, row);
                        cx.ask(B::get, row);
                        cx.ask(C::get, row);
                        cx.ask(D::get, row);
                    }
                    return key;
                }
            }
            """ + part("A") + part("B") + part("C") + part("D"));

    private final Stage stage =
            new Stage(JAR, new Topology(GROUPS, 3).withReadersApart(1), Limits.DEFAULTS, 256 << 20, 1);
    private final Machine reader = stage.cluster.machine(READER);
    private int key;

    FallbackBudgetTest() {
        stage.runFor(2_000);
    }

    @Test
    void p11AReaderThatTrailsSaysSoAndRefusesAtOnceWhatItWouldHaveToFetch() {
        Set<Integer> unheard = stage.cluster.nodes(node -> node >= 3 && node < READER);
        stage.cluster.network().add(LinkFault.cutOneWay(unheard, Set.of(READER)));
        stage.runFor(1_500);
        assertThat(reader.replica().isReady()).isFalse();
        assertThat(gauge(reader, "feed_lag_ms")).isGreaterThan(1_000);

        List<Stage.Reply> pages = flood(READER, "front.page", 500);

        assertThat(pages.stream().filter(page -> page.code().equals("overloaded") && page.tookMicros() < 5_000))
                .hasSizeGreaterThan(pages.size() * 9 / 10);
        assertThat(stage.count(Counter.FALLBACKS_REFUSED)).isGreaterThan(pages.size() * 9L / 10);

        stage.cluster.network().heal();
        stage.runFor(1_000);
        assertThat(reader.replica().isReady()).isTrue();
        assertThat(flood(READER, "front.page", 200))
                .extracting(Stage.Reply::code)
                .containsOnly("ok");
    }

    @Test
    void p11AVoterStandsInForReadersWithinABudgetAndFollowsFewGroups() {
        reader.kill();
        // The simulator reports a closed link only by chance, and a reader that is merely silent is waited for 120 ms.
        stage.cluster.machine(VOTER).replica().linkDown(READER);

        List<Stage.Reply> pages = flood(VOTER, "front.page", 2_000);

        assertThat(pages).extracting(Stage.Reply::code).containsOnly("ok", "overloaded");
        assertThat(pages.stream().filter(page -> page.code().equals("ok"))).hasSizeBetween(400, 5_000);
        assertThat(pages).allMatch(page -> page.tookMicros() < 100_000);
        assertThat(gauge(stage.cluster.machine(VOTER), "feed_groups")).isLessThanOrEqualTo(2);

        reader.start();
        flood(VOTER, "front.page", 2_000);
        assertThat(flood(VOTER, "front.page", 200))
                .extracting(Stage.Reply::code)
                .containsOnly("ok");
    }

    @Test
    void onceTheReadersStayAwayAVoterServesAllFromItsOwnStoreUntilTheyAreBack() {
        Machine voter = stage.cluster.machine(VOTER);
        reader.kill();
        assertThat(flood(VOTER, "front.page", 5_000, 1))
                .extracting(Stage.Reply::code)
                .contains("overloaded");
        long fetched = stage.count(Counter.ROWS_FETCHED);

        assertThat(flood(VOTER, "front.page", 500, 1))
                .extracting(Stage.Reply::code)
                .containsOnly("ok");
        assertThat(stage.count(Counter.ROWS_FETCHED)).isEqualTo(fetched);
        assertThat(gauge(voter, "acting_reader")).isOne();

        reader.start();
        stage.runFor(12_000);
        assertThat(gauge(voter, "acting_reader")).isZero();
        assertThat(gauge(voter, "feed_groups")).isLessThanOrEqualTo(2);
    }

    @Test
    void aSharedNodeKeepsSendingPagesToTheReader() {
        Topology topology = new Topology(GROUPS, 3).onSharedNodes(3).withReadersApart(1);
        var shared = new Stage(JAR, topology, Limits.DEFAULTS, 256 << 20, 1);
        shared.runFor(2_000);

        for (int i = 0; i < 30; i++) {
            assertThat(shared.read(topology.holderOf(VOTER), "front.page", i).code())
                    .isEqualTo("ok");
        }

        assertThat(shared.count(Counter.READS_RELAYED)).isEqualTo(30);
    }

    @Test
    void aVoterThatCanFetchForAllItsReadsCopiesNothing() {
        reader.kill();

        for (int i = 0; i < 50; i++) {
            assertThat(stage.read(VOTER, "front.page", key++).code()).isEqualTo("ok");
            stage.runFor(100);
        }

        assertThat(gauge(stage.cluster.machine(VOTER), "acting_reader")).isZero();
    }

    @Test
    void p11AVoterStandsInForFewReadsWhileTheGroupsAreSlowToAnswer() {
        reader.kill();
        slowTheOtherGroups();

        List<Stage.Reply> pages = flood(VOTER, "front.page", 2_000);

        assertThat(pages.stream().filter(page -> !page.code().equals("overloaded")))
                .hasSizeBetween(20, 200);
    }

    @Test
    void p8AFewReadsAreNotRefusedHoweverDearAColdVoterFindsThem() {
        reader.kill();
        stage.cluster.machine(VOTER).processor().priceSteps(_ -> new StepCost(10_000, 10_000));
        slowTheOtherGroups();
        List<Stage.Reply> pages = new ArrayList<>();

        for (int i = 0; i < 60; i++) {
            pages.add(stage.startRead(VOTER, "front.page", key++));
            stage.runFor(50);
        }

        assertThat(pages).map(page -> stage.await(page).code()).containsOnly("ok");
    }

    @Test
    void p8DepositsThatASlowGroupHasCostDoNotShutOutQuickReadsOfOthers() {
        reader.kill();
        stage.cluster.machine(VOTER).replica().linkDown(READER);
        stage.cluster.network().add(LinkFault.lag(Set.of(12, 13, 14), Set.of(VOTER), 60_000));
        List<Stage.Reply> quick = new ArrayList<>();

        for (int ms = 0; ms < 2_000; ms += 5) {
            if (ms % 50 == 0) {
                stage.startRead(VOTER, "front.page", key++);
            }
            quick.add(stage.startRead(VOTER, "front.near", -ms));
            stage.runFor(5);
        }

        assertThat(quick).map(read -> stage.await(read).code()).containsOnly("ok");
    }

    @Test
    void p8AReaderThatHandsBackALateGroupsReadsStillGetsThoseOfOthers() {
        stage.cluster.group(GROUPS - 1).forEach(Machine::pause);
        stage.runFor(1_000);
        List<Stage.Reply> quick = new ArrayList<>();

        for (int ms = 0; ms < 600; ms += 20) {
            for (int i = 0; i < 5; i++) {
                stage.startRead(VOTER, "front.page", key++);
            }
            quick.addAll(flood(VOTER, "front.near", 20, 1));
        }

        assertThat(quick).extracting(Stage.Reply::code).containsOnly("ok");
        assertThat(stage.count(Counter.READS_RELAYED)).isGreaterThanOrEqualTo(key);
    }

    @Test
    void p8AVoterWhoseBudgetIsSpentStillAnswersReadsOfItsOwnGroup() {
        reader.kill();
        slowTheOtherGroups();
        List<Stage.Reply> own = new ArrayList<>();

        for (int ms = 0; ms < 500; ms++) {
            for (int i = 0; i < 4; i++) {
                stage.startRead(VOTER, "front.page", key++);
                own.add(stage.startRead(VOTER, "front.own", key++));
            }
            stage.runFor(1);
        }

        own.forEach(stage::await);
        assertThat(stage.count(Counter.FALLBACKS_REFUSED)).isGreaterThan(1_000);
        assertThat(own).extracting(Stage.Reply::code).containsOnly("ok");
    }

    @Test
    void p11ReadsThatWaitForAFrameAreFewEnoughToLookAtInEveryTurn() {
        stage.cluster.isolate(node -> node == READER);
        stage.runFor(3_000);
        long most = 0;

        for (int ms = 0; ms < 400; ms++) {
            for (int i = 0; i < 10; i++) {
                stage.startRead(READER, "front.page", key++);
            }
            stage.runFor(1);
            most = Math.max(most, gauge(reader, "reads_awaiting_frames"));
        }

        assertThat(most).isBetween(1L, 1_024L);
        assertThat(stage.read(VOTER, "front.page", 0, Consistency.FRESH, false).code())
                .isEqualTo("ok");
    }

    @Test
    void aReaderWithMoreLanesAtWorkLetsMoreReadsWaitForAFrame() {
        stage.cluster.isolate(node -> node == READER);
        stage.runFor(3_000);
        List<DrivenLane> lanes = Stream.generate(
                        () -> new DrivenLane(threads -> reader.replica().openIntake(false, threads, () -> {})))
                .limit(6)
                .toList();

        fillAndExpect(lanes.subList(0, 2), 2_048);
        fillAndExpect(lanes, 4_096);
    }

    private void fillAndExpect(List<DrivenLane> lanes, int waiting) {
        for (int ms = 0; ms < 15; ms++) {
            for (DrivenLane lane : lanes) {
                for (int i = 0; i < 100; i++) {
                    lane.read("front", "own", key++, _ -> {});
                }
                lane.turn();
            }
            stage.runFor(10);
        }
        assertThat(gauge(reader, "reads_awaiting_frames")).isEqualTo(waiting);
    }

    private void slowTheOtherGroups() {
        stage.cluster.network().add(LinkFault.lag(stage.cluster.nodes(node -> node >= 3), Set.of(VOTER), 60_000));
    }

    /** Sends five reads a millisecond, and waits for their answers. */
    private List<Stage.Reply> flood(int node, String call, int millis) {
        return flood(node, call, millis, 5);
    }

    private List<Stage.Reply> flood(int node, String call, int millis, int perMilli) {
        List<Stage.Reply> replies = new ArrayList<>();
        for (int ms = 0; ms < millis; ms++) {
            for (int i = 0; i < perMilli; i++) {
                replies.add(stage.startRead(node, call, key++));
            }
            stage.runFor(1);
        }
        replies.forEach(stage::await);
        return replies;
    }

    private static long gauge(Machine machine, String name) {
        return machine.replica().status().gauges().get(name);
    }

    private static String part(String name) {
        return "@Service(name = \"part" + name.toLowerCase(Locale.ROOT) + "\") class " + name + """
                 {
                    static final Table<Integer, Integer> ROWS = Table.of("rows", Integer.class, Integer.class);
                    public static int get(Read cx, int key) { return cx.get(ROWS, key).orElse(1); }
                }
                """;
    }
}
