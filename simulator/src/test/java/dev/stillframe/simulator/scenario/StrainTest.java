package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.runtime.link.Tag;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.Observer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A node that is short of time is given less to do, and never more. */
class StrainTest {
    private static final byte[] JAR = TestJars.service("""
            static final Table<Integer, Integer> MARKS = Table.of("marks", Integer.class, Integer.class);
            @Exposed public static void mark(Update cx, int key) { cx.put(MARKS, key, 0); }
            """);

    private final List<Stage.Reply> updates = new ArrayList<>();
    private int forwards;
    private long underWay;

    @Test
    void theIntervalFollowsTheLeadersNode() {
        expectTheIntervalToFollow(0);
    }

    @Test
    void theIntervalFollowsTheReproducersNode() {
        expectTheIntervalToFollow(1);
    }

    private void expectTheIntervalToFollow(int busy) {
        Stage stage = stageOf(new Topology(2, 3).onSharedNodes(3));
        play(stage, 4, 2_000);
        assertThat(blocksInASecond(stage)).isBetween(190L, 210L);

        stage.cluster.machine(busy).holder().processor().slowTo(6_000, 0);
        play(stage, 4, 6_000);
        assertThat(blocksInASecond(stage)).isBetween(20L, 27L);

        stage.cluster.machine(busy).holder().processor().slowTo(0, 0);
        play(stage, 4, 2_000);
        assertThat(blocksInASecond(stage)).isGreaterThanOrEqualTo(47L);
        assertThat(updates).map(reply -> stage.await(reply).code()).containsOnly("ok");
    }

    @Test
    void aNodeThatReturnsGetsItsLeadsBackOnlyOnceTheLoadHasEased() {
        Stage stage = stageOf(new Topology(2, 3).onSharedNodes(3));
        play(stage, 4, 1_000);
        var usual = stage.cluster.machine(0).holder();
        usual.pause();
        play(stage, 4, 2_000);
        var heir = stage.cluster.awaitLeader(0).holder();
        heir.processor().slowTo(6_000, 0);
        play(stage, 4, 6_000);

        usual.resume();
        play(stage, 4, 40_000);
        assertThat(stage.cluster.awaitLeader(0).holder()).isEqualTo(heir);

        heir.processor().slowTo(0, 0);
        stage.runFor(30_000);
        assertThat(stage.cluster.awaitLeader(0).holder()).isEqualTo(usual);
    }

    @Test
    void aNodeThatNoBlockWaitsForSlowsNobody() {
        Stage stage = stageOf(new Topology(2, 3).onSharedNodes(3));
        play(stage, 4, 1_000);

        stage.cluster.machine(2).holder().processor().slowTo(60_000, 0);
        play(stage, 4, 3_000);

        assertThat(blocksInASecond(stage)).isGreaterThan(180);
    }

    @Test
    void aSlowFollowerAppliesWhatASampleNeedsOnlyOnce() {
        Stage stage = stageOf(new Topology(1, 3));
        play(stage, 4, 3_000);
        Machine sampled = stage.cluster.machine((stage.cluster.awaitLeader(0).node() + 2) % 3);
        long before = sampled.replica().counters().get(Counter.BLOCKS_REPRODUCED);

        sampled.processor().slowJobsBy(300_000);
        play(stage, 4, 10_000);

        assertThat(sampled.replica().counters().get(Counter.BLOCKS_REPRODUCED) - before)
                .as("samples, of which it gets one every 2 s")
                .isGreaterThanOrEqualTo(4);
    }

    @Test
    void aLeaderThatStallsGetsFewSecondCopiesOfWhatWaitsForIt() {
        Stage stage = stageOf(new Topology(1, 3));
        countForwards(stage);
        play(stage, 1, 1_500);

        stage.cluster.group(0).forEach(replica -> replica.drive().slowBy(450_000));
        burst(stage);
        play(stage, 1, 500);
        stage.cluster.group(0).forEach(replica -> replica.drive().repair());

        assertThat(updates).map(reply -> stage.await(reply).code()).containsOnly("ok");
        assertThat(forwards - updates.size()).isLessThan(500);
    }

    @Test
    void whatALinkHasLostIsSentAgainOnceLaterUpdatesAreSettled() {
        Stage stage = stageOf(new Topology(1, 3));
        play(stage, 1, 1_500);

        stage.cluster.network().add(LinkFault.cutOneWay(Set.of(door(stage)), Set.of(0, 1, 2)));
        burst(stage);
        play(stage, 1, 20);
        stage.cluster.network().heal();
        play(stage, 1, 600);

        assertThat(updates).map(reply -> stage.await(reply).code()).containsOnly("ok");
        assertThat(updates).allMatch(reply -> reply.tookMicros() < 500_000);
    }

    @Test
    void aStarvedClusterIsKeptShortOfUpdatesAndThenTakesThemAllAgain() {
        Stage stage = starvable();
        playStarved(stage, 5_000);
        int before = updates.size();

        playStarved(stage, 2_000);
        List<Stage.Reply> starved = List.copyOf(updates.subList(before, updates.size()));
        stage.cluster.machines().forEach(machine -> machine.holder().processor().slowTo(0, 0));
        play(stage, 1, 2_500);
        updates.clear();
        burst(stage);

        assertThat(starved).map(reply -> stage.await(reply).code()).containsOnly("ok", "overloaded");
        assertThat(starved.stream()
                        .filter(reply -> reply.code().equals("ok"))
                        .mapToLong(Stage.Reply::tookMicros)
                        .average()
                        .orElseThrow())
                .isLessThan(1_000_000);
        assertThat(starved.stream().filter(reply -> !reply.code().equals("ok")))
                .isNotEmpty()
                .allMatch(reply -> reply.tookMicros() < 10_000);
        assertThat(updates).map(reply -> stage.await(reply).code()).containsOnly("ok");
    }

    @Test
    void slowLinksAloneCostNoUpdate() {
        Stage stage = starvable();
        Set<Integer> all = Set.copyOf(stage.cluster.nodes(_ -> true));
        stage.cluster.network().add(LinkFault.lag(all, Set.of(door(stage)), 700_000));

        for (int passed = 0; passed < 3_000; passed++) {
            send(stage, 2);
        }

        assertThat(updates).map(reply -> stage.await(reply).code()).containsOnly("ok");
    }

    private Stage starvable() {
        Stage stage =
                new Stage(JAR, new Topology(2, 3).onSharedNodes(3).withReadersApart(1), Limits.DEFAULTS, 2L << 30, 1);
        play(stage, 1, 1_000);
        return stage;
    }

    /** The voters' turns take the longer, the more updates are under way. */
    private void playStarved(Stage stage, int forMillis) {
        for (int passed = 0; passed < forMillis; passed++) {
            for (int voter = 0; passed % 50 == 0 && voter < 3; voter++) {
                stage.cluster.machine(voter).holder().processor().slowTo(20_000 + 15L * underWay, 0);
            }
            underWay = passed % 50 == 49
                    ? updates.stream().filter(reply -> !reply.hasCome()).count()
                    : underWay;
            send(stage, 3);
        }
    }

    private void send(Stage stage, int count) {
        for (int key = 0; key < count; key++) {
            updates.add(stage.startUpdate(door(stage), "shop.mark", key, null));
        }
        stage.runFor(1);
    }

    private static Stage stageOf(Topology voters) {
        return new Stage(JAR, voters.withReadersApart(1), Limits.DEFAULTS, 256 << 20, 1);
    }

    private static int door(Stage stage) {
        return stage.cluster.topology().readers().getFirst();
    }

    private long blocksInASecond(Stage stage) {
        long before = stage.cluster.awaitLeader(0).replica().status().height();
        play(stage, 4, 1_000);
        return stage.cluster.awaitLeader(0).replica().status().height() - before;
    }

    private void play(Stage stage, int everyMillis, int forMillis) {
        for (int passed = 0; passed < forMillis; passed += everyMillis) {
            updates.add(stage.startUpdate(door(stage), "shop.mark", passed, null));
            stage.runFor(everyMillis);
        }
    }

    private void burst(Stage stage) {
        for (int key = 0; key < 1_500; key++) {
            updates.add(stage.startUpdate(door(stage), "shop.mark", key, null));
        }
    }

    private void countForwards(Stage stage) {
        stage.cluster.observe(new Observer() {
            @Override
            public void sent(Machine machine, int to, byte[] batch) {
                Decoder in = new Decoder(batch, Long.BYTES, batch.length - Long.BYTES);
                while (machine.node() == door(stage) && in.remaining() > 0) {
                    Tag tag = in.oneOf(Tag.values());
                    forwards += tag == Tag.FORWARD || tag == Tag.VIA ? 1 : 0;
                    in.bytes();
                }
            }
        });
    }
}
