package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.link.Tag;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A feed is most often late because its group is busy, so a reader must not answer that with more work for the group. */
class LateFeedTest {
    private static final int READER = 9;

    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Front.class, Back.class}) class Shop {}

            @Service(name = "front") class Front {
                @Exposed public static int page(Read cx, int key) { return cx.call(Back::get, key); }
                @Exposed public static void touch(Update cx, int key) {}
                @Exposed public static int order(Update cx, int key) { return cx.call(Back::get, key); }
            }

            @Service(name = "back") class Back {
                static final Table<Integer, Integer> ROWS = Table.of("rows", Integer.class, Integer.class);

                @Exposed public static void put(Update cx, int key) { cx.put(ROWS, key, key); }

                public static int get(Read cx, int key) { return cx.get(ROWS, key).orElse(0); }
            }
            """);

    @Test
    void aCrowdOfNewTokensWaitsForTheFeedAndFetchesLittle() {
        var stage = new Stage(JAR, new Topology(3, 3).withReadersApart(1), Limits.DEFAULTS, 256 << 20, 1);
        stage.update(3, "back.put", -1);
        stage.read(READER, "front.page", -1);
        stage.runFor(3_000);
        stage.cluster.network().add(LinkFault.lag(Set.of(3, 4, 5), Set.of(READER), 300_000));
        var reader = stage.cluster.machine(READER).replica().counters();
        long fetched = reader.get(Counter.ROWS_FETCHED);
        long relayed = stage.count(Counter.READS_RELAYED);

        long beganAt = stage.cluster.timeline().nowMicros();
        List<Stage.Reply> pages = new ArrayList<>();
        for (int step = 0; step < 40; step++) {
            String token = stage.update(3, "back.put", pages.size())
                    .body()
                    .get("token")
                    .asText();
            for (int i = 0; i < 100; i++) {
                pages.add(stage.startRead(READER, "front.page", pages.size(), token));
                stage.runFor(i % 5 == 0 ? 1 : 0);
            }
        }

        for (int key = 0; key < pages.size(); key++) {
            assertThat(stage.await(pages.get(key)).outcome()).isEqualTo("" + (key % 100 == 0 ? key : 0));
        }
        long ration = 400 + (stage.cluster.timeline().nowMicros() - beganAt) / 5_000;
        assertThat(ration).isLessThan(pages.size() / 2);
        assertThat(reader.get(Counter.ROWS_FETCHED) - fetched).isLessThan(ration);
        assertThat(stage.count(Counter.READS_RELAYED) - relayed).isLessThan(ration);
    }

    @Test
    void aCrowdThatWaitsForOneFrameGetsItWithNoWaitForAReview() {
        // Its lane takes about 5 ms for so many, and a review would come only every 11.
        for (int lagMs = 14; lagMs < 20; lagMs += 2) {
            assertThat(slowestMicrosAfterWrite(900, lagMs))
                    .isGreaterThan(5_000)
                    .isLessThan(slowestMicrosAfterWrite(1, lagMs) + 6_000);
        }
    }

    private static long slowestMicrosAfterWrite(int count, int lagMs) {
        var stage = new Stage(JAR, new Topology(3, 3).withReadersApart(1), Limits.DEFAULTS, 256 << 20, 1);
        stage.cluster
                .network()
                .add(LinkFault.lag(stage.cluster.nodes(node -> node < READER), Set.of(READER), 1_000L * lagMs));
        stage.runFor(3_000);
        stage.read(READER, "front.page", -1);
        stage.runFor(5);
        String token = stage.await(stage.startUpdate(0, "back.put", 1, null))
                .body()
                .get("token")
                .asText();
        List<Stage.Reply> pages = Stream.generate(() -> stage.startRead(READER, "front.page", 1, token))
                .limit(count)
                .toList();
        pages.forEach(page -> assertThat(stage.await(page).outcome()).isEqualTo("1"));
        return pages.stream().mapToLong(Stage.Reply::tookMicros).max().orElseThrow();
    }

    @Test
    void anUpdateWithLittleTimeLeftDoesNotSpendItOnASecondSilentReader() {
        var stage = new Stage(JAR, new Topology(3, 3).withReadersApart(2), Limits.DEFAULTS, 256 << 20, 1);
        stage.runFor(3_000);
        stage.update(0, "front.order", 1);
        stage.cluster.machine(READER).pause();
        stage.cluster.machine(READER + 1).pause();

        Stage.Reply order =
                stage.startUpdateWithin(220, stage.cluster.awaitLeader(0).node(), "front.order", 2);

        assertThat(stage.await(order).outcome()).isEqualTo("0");
    }

    @Test
    void aReadThatWaitsForTheFeedRunsAgainAsCompiledCode() {
        Stage stage = warmShop();
        stage.cluster.network().add(LinkFault.lag(Set.of(0, 1, 2, 3, 4, 5), Set.of(READER), 25_000));
        long compiled = stage.count(Counter.READS_COMPILED);
        long general = stage.count(Counter.GENERAL_READS_MISSING_ROWS);

        for (int key = 1; key <= 20; key++) {
            Stage.Reply put = stage.await(stage.startUpdate(3, "back.put", key, null));
            Stage.Reply page = stage.readAfter(put.body().get("token").asText(), READER, "front.page", key);
            assertThat(page.outcome()).isEqualTo("" + key);
            assertThat(stage.update(0, "front.order", key).outcome()).isEqualTo("" + key);
        }

        assertThat(stage.count(Counter.GENERAL_READS_MISSING_ROWS)).isEqualTo(general);
        assertThat(stage.count(Counter.READS_COMPILED)).isGreaterThanOrEqualTo(compiled + 40);
    }

    @Test
    void soDoesACrowdOfThemThoughAReplicaAnswersSoonerThanTheFeed() {
        Stage stage = warmShop();
        long general = stage.count(Counter.GENERAL_READS_MISSING_ROWS);
        long fetched = stage.count(Counter.ROWS_FETCHED);

        stage.cluster.network().loseEvery(Tag.BLOCKS);
        List<Stage.Reply> orders = order(stage, 150);
        stage.cluster.network().loseEvery(null);

        assertThat(orders).map(order -> stage.await(order).outcome()).containsOnly("0");
        assertThat(stage.count(Counter.ROWS_FETCHED)).isGreaterThan(fetched);
        assertThat(stage.count(Counter.GENERAL_READS_MISSING_ROWS)).isEqualTo(general);
    }

    @Test
    void aPageThatNeedsAGroupOverASecondLateWaitsAsCompiledCodeToo() {
        Stage stage = warmShop();
        var reader = stage.cluster.machine(READER).replica().counters();
        long general = reader.get(Counter.GENERAL_READS_MISSING_ROWS);

        stage.cluster.group(1).forEach(Machine::pause);
        stage.runFor(1_100);
        String token = stage.update(0, "front.touch", 0).body().get("token").asText();
        Stage.Reply page = stage.startRead(READER, "front.page", 0, token);
        stage.runFor(100);
        stage.cluster.group(1).forEach(Machine::resume);

        assertThat(stage.await(page).outcome()).isEqualTo("0");
        assertThat(reader.get(Counter.GENERAL_READS_MISSING_ROWS)).isEqualTo(general);
    }

    @Test
    void aLeaderWhoseReaderFaltersRunsNoneOfItsUpdatesReads() {
        Stage stage = warmShop();
        long fetched = stage.count(Counter.ROWS_FETCHED);

        stage.cluster.machine(READER).pause();
        List<Stage.Reply> orders = order(stage, 400);
        long fetchedMeanwhile = stage.count(Counter.ROWS_FETCHED) - fetched;
        stage.cluster.machine(READER).resume();

        assertThat(orders).map(order -> stage.await(order).outcome()).containsOnly("0");
        assertThat(fetchedMeanwhile).isZero();
    }

    @Test
    void aLeaderWhoseReaderStaysAwayRunsThemAllPromptly() {
        Stage stage = warmShop();

        stage.cluster.machine(READER).pause();
        List<Stage.Reply> first = order(stage, 1_000);
        List<Stage.Reply> later = order(stage, 300);

        assertThat(first).map(order -> stage.await(order).outcome()).containsOnly("0");
        assertThat(later).map(order -> stage.await(order).outcome()).containsOnly("0");
        assertThat(later).map(Stage.Reply::tookMicros).allMatch(micros -> micros < 100_000);
    }

    @Test
    void aLeaderWhoseReadersHaveDiedRunsThemAtOnce() {
        Stage stage = warmShop();
        stage.cluster.machine(READER).kill();
        stage.cluster.group(0).forEach(machine -> machine.replica().linkDown(READER));

        assertThat(order(stage, 300))
                .map(order -> stage.await(order).tookMicros())
                .allMatch(micros -> micros < 100_000);
    }

    @Test
    void aReaderThatAnswersLateKeepsThemAll() {
        Stage stage = warmShop();
        stage.cluster.network().add(LinkFault.lag(Set.of(READER), Set.of(0, 1, 2), 600_000));
        List<Stage.Reply> orders = new ArrayList<>();

        for (int key = 0; key < 300; key++) {
            orders.add(stage.startUpdate(0, "front.order", key, null));
            stage.runFor(10);
        }

        assertThat(orders).map(order -> stage.await(order).outcome()).containsOnly("0");
        assertThat(stage.count(Counter.UPDATE_READS_TAKEN_BACK)).isZero();
    }

    @Test
    void soDoesOneWhoseFeedsTrailSoFarThatItTakesNoPages() {
        Stage stage = warmShop();
        stage.cluster.network().add(LinkFault.lag(Set.of(3, 4, 5), Set.of(READER), 1_000_000));
        stage.runFor(2_000);
        List<Stage.Reply> orders = new ArrayList<>();

        for (int key = 0; key < 200; key++) {
            orders.add(stage.startUpdate(0, "front.order", key, null));
            stage.runFor(10);
        }

        assertThat(stage.cluster.machine(READER).replica().isReady()).isFalse();
        assertThat(orders).map(order -> stage.await(order).outcome()).containsOnly("0");
        assertThat(stage.count(Counter.UPDATE_READS_TAKEN_BACK)).isZero();
    }

    @Test
    void aReaderKeepsUpdatesReadsWhileAGroupIsLate() {
        Stage stage = warmShop();
        stage.cluster.group(1).forEach(Machine::pause);
        List<Stage.Reply> orders = order(stage, 700);
        stage.cluster.group(1).forEach(Machine::resume);

        assertThat(orders).map(order -> stage.await(order).outcome()).containsOnly("0");
        assertThat(stage.count(Counter.UPDATE_READS_TAKEN_BACK)).isZero();
    }

    @Test
    void norDoesItFetchTheirRowsWhileItsFeedIsOverASecondLate() {
        assertFetchesLittleWhileAGroupIsLateBy(1_200_000);
    }

    @Test
    void norWhileItIsLaterThanAPageWouldWaitFor() {
        assertFetchesLittleWhileAGroupIsLateBy(1_700_000);
    }

    private static void assertFetchesLittleWhileAGroupIsLateBy(long micros) {
        Stage stage = warmShop();
        stage.cluster.network().add(LinkFault.lag(Set.of(3, 4, 5), stage.cluster.nodes(node -> node / 3 != 1), micros));
        stage.runFor(3_000);
        long fetched = stage.count(Counter.ROWS_FETCHED);
        List<Stage.Reply> orders = order(stage, 2_000);

        orders.forEach(stage::await);
        assertThat(stage.count(Counter.ROWS_FETCHED) - fetched).isLessThan(1_500);
    }

    @Test
    void updatesThatReadADeadGroupFailAtOnceAndCostTheirLeaderNoRun() {
        Stage stage = warmShop();
        stage.cluster.group(1).forEach(Machine::cutPower);
        List<Stage.Reply> first = order(stage, 2_000);
        List<Stage.Reply> later = order(stage, 1_000);

        assertThat(first).map(order -> stage.await(order).code()).doesNotContain("ok");
        assertThat(later).map(order -> stage.await(order).message()).allMatch(why -> why.contains("no replica of g1"));
        assertThat(later).map(Stage.Reply::tookMicros).allMatch(micros -> micros < 200_000);
        assertThat(stage.count(Counter.UPDATE_READS_TAKEN_BACK)).isZero();
    }

    @Test
    void p8AGroupThatOnlyTheReaderCannotHearFailsNoUpdate() {
        Stage stage = warmShop();
        stage.cluster.network().add(LinkFault.cut(Set.of(3, 4, 5), Set.of(READER)));

        assertThat(order(stage, 3_000))
                .map(order -> stage.await(order).outcome())
                .containsOnly("0");
        assertThat(stage.count(Counter.UPDATE_READS_TAKEN_BACK)).isPositive();
    }

    private static Stage warmShop() {
        var stage = new Stage(JAR, new Topology(3, 3).withReadersApart(1), Limits.DEFAULTS, 256 << 20, 1);
        stage.update(0, "front.order", -1);
        stage.read(READER, "front.page", -1);
        stage.runFor(3_000);
        return stage;
    }

    /** One each millisecond. */
    private static List<Stage.Reply> order(Stage stage, int count) {
        List<Stage.Reply> orders = new ArrayList<>();
        for (int key = 0; key < count; key++) {
            orders.add(stage.startUpdate(0, "front.order", key, null));
            stage.runFor(1);
        }
        return orders;
    }
}
