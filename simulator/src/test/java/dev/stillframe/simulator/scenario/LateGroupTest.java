package dev.stillframe.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pages touch g0, which takes updates all the time, and g1, which is late for longer than replies are held. */
class LateGroupTest {
    private static final int READER = 9;
    private static final Set<Integer> LATE = Set.of(3, 4, 5);

    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Front.class, Back.class}) class Shop {}

            @Service(name = "front") class Front {
                static final Table<Integer, Integer> LAST = Table.of("last", Integer.class, Integer.class);

                @Exposed public static void set(Update cx, int value) { cx.put(LAST, 0, value); }

                @Exposed public static int last(Read cx, int key) { return cx.get(LAST, key).orElse(0); }

                @Exposed public static int page(Read cx, int key) { return last(cx, key) + cx.call(Back::get, key); }
            }

            @Service(name = "back") class Back {
                static final Table<Integer, Integer> ROWS = Table.of("rows", Integer.class, Integer.class);

                public static int get(Read cx, int key) { return cx.get(ROWS, key).orElse(0); }
            }
            """);

    private final Stage stage = new Stage(JAR, new Topology(3, 3).withReadersApart(1), Limits.DEFAULTS, 256 << 20, 1);
    private int step;

    LateGroupTest() {
        play(3_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"freezes", "is heard late"})
    void aSecondOfItCostsNoPageAndNoFetch(String fault) {
        long fetched = stage.count(Counter.ROWS_FETCHED);
        switch (fault) {
            case "freezes" -> stage.cluster.group(1).forEach(Machine::pause);
            case "is heard late" ->
                stage.cluster
                        .network()
                        .add(LinkFault.lag(LATE, stage.cluster.nodes(node -> !LATE.contains(node)), 600_000));
            default -> stage.cluster.network().add(LinkFault.cut(LATE, Set.of(READER)));
        }
        List<Stage.Reply> pages = play(1_000);
        stage.cluster.network().heal();
        stage.cluster.group(1).stream().filter(Machine::isPaused).forEach(Machine::resume);
        pages.addAll(play(1_500));

        assertThat(pages).map(page -> stage.await(page).code()).containsOnly("ok");
        assertThat(pages).map(Stage.Reply::tookMicros).allMatch(micros -> micros < 10_000);
        assertThat(stage.count(Counter.ROWS_FETCHED)).isEqualTo(fetched);
        assertThat(pages.getLast().result().asInt()).isGreaterThan(step - 10);
    }

    @Test
    void norDoesAFeedThatStopsWhileItsGroupsWordsGoOn() {
        aSecondOfItCostsNoPageAndNoFetch("does not reach the reader");
    }

    @Test
    void norDoesItOnceAnotherGroupHasBeenRemoved() {
        stage.cluster.await(
                "g2 to retire",
                () -> stage.administer(
                                0,
                                2,
                                new Command.RetireGroup(stage.cluster.topology().epoch()))
                        .body()
                        .get("waiting")
                        .isEmpty());
        List<Machine> leaving = stage.cluster.group(2);
        stage.cluster.begin(NextEpoch.removeGroup(stage.cluster.topology(), 2));
        stage.cluster.machines().forEach(machine -> machine.hear(stage.cluster.topology()));
        leaving.forEach(Machine::kill);
        play(3_000);

        stage.cluster.group(1).forEach(Machine::pause);
        List<Stage.Reply> pages = play(1_300);

        assertThat(pages).map(page -> stage.await(page).code()).containsOnly("ok");
    }

    @Test
    void readsKeepToTheLastWholeFrameButNotAgainstATokenOrForLong() {
        int before = step;
        stage.cluster.group(1).forEach(Machine::pause);
        play(1_000);
        assertThat(stage.read(READER, "front.page", 0).outcome())
                .isIn("" + before, "" + (before - 1), "" + (before - 2));

        String token = stage.update(0, "front.set", ++step).body().get("token").asText();
        Response seen = stage.cluster.call(READER, Request.read("front", "last", "0".getBytes(UTF_8), token));
        assertThat(new String(((Answer) seen).json(), UTF_8)).contains("\"result\":" + step + ",");
        play(500);

        assertThat(stage.read(READER, "front.last", 0).result().asInt()).isGreaterThan(step - 20);
        assertThat(stage.read(READER, "front.page", 0).code()).isNotEqualTo("ok");
    }

    @Test
    void aFloodOfPagesThatNeedALostGroupIsToldSo() {
        stage.cluster.group(1).forEach(Machine::pause);
        stage.cluster.machine(READER).kill();
        stage.runFor(2_000);
        List<Stage.Reply> pages = new ArrayList<>();

        for (int key = 0; key < 1_000; key++) {
            pages.add(stage.startRead(0, "front.page", key));
            stage.cluster.timeline().runFor(100);
        }

        assertThat(pages).map(page -> stage.await(page).code()).containsOnly("unavailable");
        assertThat(pages).map(Stage.Reply::message).allMatch(message -> message.contains("g1"));
        assertThat(pages).map(Stage.Reply::message).anyMatch(message -> message.contains("late or down"));
    }

    @Test
    void noOtherReplicaIsTriedWhileTheWholeGroupIsSlow() {
        stage.cluster.network().add(LinkFault.lag(LATE, LATE, 40_000));
        play(5_000);
        int doubled = 0;
        for (int look = 0; look < 100; look++) {
            play(10);
            long subscriptions = stage.cluster.group(1).stream()
                    .mapToLong(machine -> machine.replica().status().gauges().get("feed_subscribers"))
                    .sum();
            doubled += subscriptions > 1 ? 1 : 0;
        }

        assertThat(doubled).as("looks at which the reader took two feeds").isLessThan(10);
    }

    @Test
    void aLeaderWhoseFollowersHaveBecomeAsSlowKeepsItsPlace() {
        assertSlowLinksMoveNoLeader(250, 3_000);
    }

    @Test
    void soDoesOneWhoseSurveysRestJustAsTheLinksSlowDown() {
        assertSlowLinksMoveNoLeader(700, 8_000);
    }

    /** The hiccup has the followers measure their links while those are still quick. */
    private void assertSlowLinksMoveNoLeader(int hiccupMillis, int slowMillis) {
        int leader = stage.cluster.awaitLeader(1).node();
        stage.cluster.network().add(LinkFault.lag(LATE, LATE, 30_000));
        play(hiccupMillis);
        stage.cluster.network().heal();
        play(1_000);
        long term = stage.cluster.machine(leader).replica().status().term();

        stage.cluster.network().add(LinkFault.lag(LATE, LATE, 150_000));
        List<Stage.Reply> pages = play(slowMillis);

        assertThat(stage.cluster.machine(leader).replica().status().term()).isEqualTo(term);
        assertThat(pages).map(page -> stage.await(page).code()).containsOnly("ok");
    }

    /** An update and a page every 10 ms. */
    private List<Stage.Reply> play(int millis) {
        List<Stage.Reply> pages = new ArrayList<>();
        for (int passed = 0; passed < millis; passed += 10) {
            stage.startUpdate(0, "front.set", ++step, null);
            pages.add(stage.startRead(READER, "front.page", 0));
            stage.runFor(10);
        }
        return pages;
    }
}
