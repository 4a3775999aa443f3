package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Messages between services in different groups. */
class MessagesTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Sender.class, Receiver.class}) class Shop {}

            @Service(name = "sender") class Sender {
                static final Table<String, Integer> COUNTS = Table.of("counts", String.class, Integer.class);

                static int next(Update cx, String counter) {
                    int next = cx.get(COUNTS, counter).orElse(0) + 1;
                    cx.put(COUNTS, counter, next);
                    return next;
                }

                @Exposed public static int count(Read cx, String counter) { return cx.get(COUNTS, counter).orElse(0); }

                @Exposed public static void send(Update cx, int messages) {
                    for (int i = 0; i < messages; i++) {
                        int number = next(cx, "sent");
                        cx.send(Receiver::take, number, Sender::heard, number);
                    }
                }

                public static void heard(Update cx, int number, Outcome<Integer> outcome) {
                    var expected = number % 10 == 0
                            ? new Outcome.Failed<Integer>("rejected", "round")
                            : new Outcome.Done<>(-number);
                    if (next(cx, "heard") != number || !outcome.equals(expected)) { next(cx, "wrong"); }
                }
            }

            @Service(name = "receiver") class Receiver {
                static final Table<Long, Integer> TAKEN = Table.of("taken", Long.class, Integer.class);

                public static int take(Update cx, int number) {
                    cx.put(TAKEN, cx.newId(), number);
                    if (number % 10 == 0) { throw new Rejected("round"); }
                    if (number % 7 == 0 && cx.call(Sender::count, "sent") < number) { return 0; }
                    return -number;
                }

                @Exposed public static List<Integer> taken(Read cx) {
                    return cx.scan(TAKEN, null, null, 100_000).stream().map(Row::value).toList();
                }
            }
            """);

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3})
    void eachArrivesOnceAndInOrderAndIsAnsweredWhileBothSidesCrash(long seed) {
        Stage stage = new Stage(JAR, 2, Limits.DEFAULTS.with(Limit.CHECKPOINT_BYTES, 20_000), 256 << 20, seed);
        SimulatedCluster cluster = stage.cluster;
        SplittableRandom random = new SplittableRandom(seed);
        Set<Integer> all = cluster.nodes(_ -> true);
        cluster.network().add(new LinkFault(all, all, false, 0.02, 0.05, 0, 2_000));
        for (int round = 0; round < 12; round++) {
            int group = round % 2;
            Machine leader = cluster.awaitLeader(group);
            for (int i = random.nextInt(10, 40); i > 0; i--) {
                stage.startUpdate(random.nextInt(6), "sender.send", 1 + random.nextInt(3), null);
                stage.runFor(1);
            }
            (round % 3 == 2 ? cluster.group(group) : List.of(leader)).forEach(Machine::cutPower);
            stage.runFor(random.nextInt(800));
            cluster.machines().forEach(Machine::start);
            cluster.awaitReady();
        }
        cluster.network().heal();
        stage.runFor(6_000);

        int sent = stage.read(0, "sender.count", "'sent'").result().asInt();
        assertThat(sent).isGreaterThan(300);
        assertAllArrived(stage, sent);
    }

    @Test
    void aGroupThatIsDownFillsTheQueueAndThenItsSendersAreToldWhy() {
        Stage stage = new Stage(JAR, 2, Limits.DEFAULTS.with(Limit.QUEUED_MESSAGES, 30));
        stage.cluster.group(1).forEach(Machine::kill);
        for (int i = 0; i < 3; i++) {
            stage.update(0, "sender.send", 10).result();
        }

        Stage.Reply refused = stage.update(0, "sender.send", 1);
        assertThat(refused.code()).isEqualTo("overloaded");
        assertThat(refused.message())
                .isEqualTo(
                        "the queue from sender to receiver is full (queued_messages = 30): its receiver is down or slow");
        assertThat(stage.update(0, "sender.send", 31).code())
                .as("could never fit")
                .isEqualTo("over_budget");
        assertThat(stage.update(0, "sender.send", 0).code()).as("sends nothing").isEqualTo("ok");

        stage.cluster.group(1).forEach(Machine::start);
        assertAllArrived(stage, 30);
        stage.runFor(500);
        stage.update(0, "sender.send", 30).result();
        assertAllArrived(stage, 60);
    }

    private static void assertAllArrived(Stage stage, int sent) {
        stage.awaitOutcome(0, "sender.count", "'heard'", "" + sent);
        assertThat(stage.read(0, "sender.count", "'wrong'").outcome()).isEqualTo("0");
        assertThat(stage.read(0, "receiver.taken", "{}").result())
                .map(JsonNode::asInt)
                .isEqualTo(IntStream.rangeClosed(1, sent)
                        .filter(number -> number % 10 != 0)
                        .boxed()
                        .toList());
    }
}
