package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.link.Tag;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.Observer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One counter in the first of four groups, which the other groups' clients flood. */
class HotLeaderTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "tally", services = Tally.class) class App {}

            @Service(name = "tally") class Tally {
                static final Table<Integer, Integer> COUNT = Table.of("count", Integer.class, Integer.class);

                @Exposed public static void add(Update cx, int more) { cx.put(COUNT, 0, cx.get(COUNT, 0).orElse(0) + more); }

                @Exposed public static int total(Read cx, int key) { return cx.get(COUNT, key).orElse(0); }
            }
            """);

    private final Stage stage = new Stage(JAR, 4);
    private final Machine leader = stage.cluster.awaitLeader(0);
    private final List<Stage.Reply> updates = new ArrayList<>();
    private int forwarding;

    @Test
    void aCrowdMakesEveryGroupCutFewerBlocksAndEachNodeSendOneBatchForEach() {
        int door = 3 + (leader.node() + 1) % 3;
        flood(door, 2_000);
        countRoutesFrom(door);
        List<Long> before = heights();

        flood(door, 1_000);

        List<Long> after = heights();
        IntStream.range(0, 4)
                .forEach(group ->
                        assertThat(after.get(group) - before.get(group)).isBetween(98L, 103L));
        assertThat(forwarding).as("batches for 1,000 updates").isLessThanOrEqualTo(4 * 102);
        assertThat(outcomes()).containsOnly("null");
        assertThat(total()).isEqualTo(updates.size());
    }

    @Test
    void clientsThatWaitForEachAnswerAreNotSlowed() {
        long before = leader.replica().status().height();
        long until = stage.cluster.timeline().nowMicros() + 6_000_000;
        int rounds = 0;
        for (; stage.cluster.timeline().nowMicros() < until; rounds++) {
            List<Stage.Reply> round = IntStream.range(0, 8)
                    .mapToObj(door -> stage.startUpdate(door, "tally.add", 1, null))
                    .toList();
            round.forEach(stage::await);
        }

        assertThat(rounds)
                .as("rounds, of which a crowd's interval would allow 300")
                .isGreaterThan(450);
        assertThat(leader.replica().status().height() - before).isGreaterThanOrEqualTo(rounds);
    }

    @Test
    void aCrowdsUpdatesGoOnWhicheverFollowerStops() {
        flood(3, 2_000);
        for (int follower = 1; follower < 3; follower++) {
            Machine victim = stage.cluster.machine((leader.node() + follower) % 3);
            victim.pause();
            flood(3, 200);
            long height = leader.replica().status().height();
            flood(3, 200);
            assertThat(leader.replica().status().height() - height).isGreaterThanOrEqualTo(9);
            assertThat(leader.replica().status().lagMs()).isLessThan(30);
            victim.resume();
            flood(3, 500);
        }
        assertThat(outcomes()).containsOnly("null");
    }

    @Test
    void aCrowdsFrozenLeaderIsReplacedBeforeAnIdleOneWouldBeMissed() {
        flood(3, 2_000);
        leader.pause();
        flood(3, 260);

        assertThat(updates.get(2_000 + 50).hasCome()).isTrue();
        assertThat(outcomes()).containsOnly("null");
    }

    @Test
    void saturatedItRefusesWhatItCannotReachAndARefusedUpdateHasNoEffect() {
        leader.processor().slowTo(8_000, 0);
        flood(3, 600);

        for (int wave = 0; wave < 8; wave++) {
            for (int door = 3; door < 12; door++) {
                for (int i = 0; i < (wave == 0 ? 600 : 40); i++) {
                    updates.add(stage.startUpdate(door, "tally.add", 1, null));
                }
            }
            stage.runFor(6);
        }

        List<String> outcomes = outcomes();
        assertThat(outcomes).containsOnly("null", "overloaded");
        assertThat(total()).isEqualTo(outcomes.stream().filter("null"::equals).count());
    }

    @Test
    void followersThatNeedLongerThanATickForEachBlockGetFewerAndFullerOnes() {
        flood(3, 1_500);
        for (int follower = 1; follower < 3; follower++) {
            stage.cluster.machine((leader.node() + follower) % 3).processor().slowTo(15_000, 0);
        }
        flood(3, 2_500);

        assertThat(outcomes()).containsOnly("null");
        assertThat(updates.subList(3_000, 4_000)).allMatch(reply -> reply.tookMicros() < 300_000);
    }

    /** An update each millisecond, beside enough reads to make the door a busy node. */
    private void flood(int door, int millis) {
        for (int passed = 0; passed < millis; passed++) {
            for (int i = 0; i < 8; i++) {
                stage.startRead(door, "tally.total", 1 + 8 * updates.size() + i);
            }
            updates.add(stage.startUpdate(door, "tally.add", 1, null));
            stage.runFor(1);
        }
        stage.runFor(5);
    }

    private void countRoutesFrom(int door) {
        stage.cluster.observe(new Observer() {
            @Override
            public void sent(Machine machine, int to, byte[] batch) {
                Decoder in = new Decoder(batch, Long.BYTES, batch.length - Long.BYTES);
                boolean forwards = false;
                while (machine.node() == door && in.remaining() > 0) {
                    forwards |= in.oneOf(Tag.values()) == Tag.FORWARD;
                    in.bytes();
                }
                forwarding += forwards ? 1 : 0;
            }
        });
    }

    private List<Long> heights() {
        return IntStream.range(0, 4)
                .mapToObj(group ->
                        stage.cluster.awaitLeader(group).replica().status().height())
                .toList();
    }

    private List<String> outcomes() {
        return updates.stream().map(stage::await).map(Stage.Reply::outcome).toList();
    }

    private long total() {
        return stage.read(0, "tally.total", 0, Consistency.FRESH, false)
                .result()
                .asLong();
    }
}
