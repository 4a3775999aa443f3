package dev.stillframe.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.host.StepCost;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads that take time on the only reader. They come from its own clients, or through a voter. */
@ParameterizedClass
@ValueSource(ints = {StalledReadsTest.READER, StalledReadsTest.VOTER})
class StalledReadsTest {
    private static final String SOURCE = """
            @Application(name = "shop", services = {Front.class, Back.class}) class Shop {}
            @Service(name = "front") class Front {
                @Exposed public static int both(Update cx, int second) {
                    var first = cx.ask(Back::echo, 1);
                    return cx.call(Back::echo, second) + first.get();
                }
            }
            @Service(name = "back") class Back {
                @Exposed public static int echo(Read cx, int n) { return n; }
                @Exposed public static int hang(Read cx, int n) { return n; }
                @Exposed public static int count(Read cx, int n) {
                    int sum = 0;
                    for (int i = 0; i < n; i++) { sum += i & 1; }
                    return sum;
                }
            }
            """;

    private static final byte[] JAR = TestJars.compile(SOURCE);
    static final int VOTER = 0;
    static final int READER = 6;
    private static final StepCost ENDLESS = new StepCost(20_000_000, 20_000_000);

    private final Stage stage = new Stage(JAR, new Topology(2, 3).withReadersApart(1), Limits.DEFAULTS, 256 << 20, 1);
    private final Machine reader = stage.cluster.machine(READER);

    /** The arguments of the steps that were not free. */
    private final List<String> priced = new ArrayList<>();

    @Parameter
    int door = VOTER;

    StalledReadsTest() {
        stage.runFor(1_000);
    }

    @Test
    void aCallThatHangsIsRefusedForGoodAndCostsOneThreadHoweverOftenItComes() {
        price("hang", _ -> ENDLESS);

        assertThat(codes(start(5, _ -> stage.startRead(door, "back.hang", 1)))).containsOnly("over_budget");
        stage.runFor(200);
        Stage.Reply again = stage.read(READER + VOTER - door, "back.hang", 1);

        assertThat(again.code()).isEqualTo("over_budget");
        assertThat(again.tookMicros()).isLessThan(50_000);
        assertThat(priced).hasSize(1);
    }

    @Test
    void oneMethodCannotTakeEveryThread() {
        price("hang", _ -> ENDLESS);

        // Only the reader's steps are endless, so any other node that ran one would answer it.
        assertThat(codes(start(20, i -> stage.startRead(door, "back.hang", i)))).doesNotContain("ok");
        stage.runFor(1_000);
        assertThat(stage.read(door, "back.hang", 20).message()).contains("3 other calls of back.hang are stuck");

        assertThat(priced).hasSize(3);
        assertThat(reader.replica().status().gauges()).containsEntry("slow_reads", 3L);
        assertThat(stage.read(door, "back.echo", 7).outcome()).isEqualTo("7");
    }

    @Test
    void otherArgumentsOfAMethodThatIsStuckAreNotBlamed() {
        price("hang", _ -> ENDLESS);
        start(3, i -> stage.startRead(door, "back.hang", i));
        stage.runFor(500);

        assertThat(stage.readWithin(200, door, "back.hang", 7).code()).isEqualTo("deadline");
        stage.runFor(1_000);
        Stage.Reply later = stage.read(door, "back.hang", 7);
        assertThat(later.code()).isEqualTo("overloaded");
        assertThat(later.tookMicros()).isLessThan(50_000);
    }

    @Test
    void readsBehindOneThatHangsAreAnswered() {
        price("hang", _ -> ENDLESS);
        stage.startRead(door, "back.hang", 1);
        stage.runFor(10);

        List<Stage.Reply> others = start(100, i -> stage.startRead(door, "back.echo", i));

        assertThat(codes(others)).containsOnly("ok");
        assertThat(others).allMatch(reply -> reply.tookMicros() < 250_000);
    }

    @Test
    void aReadThatWasWaitingOnTheStalledLaneBeginsAgain() {
        price("hang", _ -> ENDLESS);
        stage.cluster.network().add(LinkFault.lag(Set.of(READER), stage.cluster.nodes(node -> node < READER), 20_000));
        stage.cluster.timeline().after(5_000, () -> stage.startRead(door, "back.hang", 1));

        Stage.Reply fresh = stage.read(READER, "back.echo", 7, Consistency.FRESH, false);

        assertThat(fresh.outcome()).isEqualTo("7");
        assertThat(fresh.tookMicros()).isGreaterThan(100_000);
    }

    @Test
    void aFirstReadOnABusyCoreIsLateButNotBlamed() {
        price("echo", step -> step == 0 ? new StepCost(400_000, 1_600_000) : StepCost.FREE);

        assertThat(codes(start(3, _ -> stage.startRead(door, "back.echo", 7)))).containsOnly("deadline");
        assertThat(stage.readWithin(50, door, "back.echo", 7).code()).isEqualTo("deadline");
        assertThat(stage.read(door, "back.echo", 7).outcome()).isEqualTo("7");
    }

    @Test
    void aReadThatWasOnlySlowIsAnsweredByTheThreadThatItKept() {
        price("echo", _ -> new StepCost(300_000, 300_000));

        assertThat(stage.read(READER, "back.echo", 7).outcome()).isEqualTo("7");

        assertThat(priced).hasSize(1);
        stage.runFor(100);
        assertThat(reader.replica().status().gauges())
                .containsEntry("slow_reads", 0L)
                .containsEntry("open_reads", 0L);
    }

    @Test
    void aLongReadThatFirstStalledItsLaneDoesNotWaitForItself() {
        price("count", step -> step == 0 ? new StepCost(200_000, 200_000) : StepCost.FREE);

        assertThat(stage.read(door, "back.count", 400_000).outcome()).isEqualTo("200000");
    }

    @Test
    void aLongReadBehindOneThatHangsOnTheSlowLaneIsAnswered() {
        price("count", step -> step == 1 ? ENDLESS : StepCost.FREE);
        Stage.Reply hung = stage.startRead(door, "back.count", 400_002);
        stage.runFor(20);

        assertThat(stage.read(door, "back.count", 400_000).outcome()).isEqualTo("200000");
        assertThat(stage.await(hung).code()).isEqualTo("over_budget");
    }

    @Test
    void anUpdateIsNotBlamedForAnotherThatBeganWithTheSameRead() {
        price("echo", step -> step == 0 ? ENDLESS : StepCost.FREE);
        assertThat(stage.update(door, "front.both", 2).code()).isIn("over_budget", "deadline");
        stage.runFor(200);

        assertThat(stage.update(door, "front.both", 2).code()).isEqualTo("over_budget");
        assertThat(stage.update(door, "front.both", 3).outcome()).isEqualTo("4");
    }

    @Test
    void newCodeGetsAnotherChance() {
        price("hang", step -> step == 0 ? ENDLESS : StepCost.FREE);
        assertThat(stage.read(door, "back.hang", 1).code()).isEqualTo("over_budget");

        stage.cluster.deploy(
                TestJars.compile(SOURCE.replace("hang(Read cx, int n) { return n", "hang(Read cx, int n) { return -n")),
                1);
        stage.runFor(200);

        assertThat(stage.read(door, "back.hang", 1).outcome()).isEqualTo("-1");
    }

    @Test
    void repeatsOfACallThatHangsLeaveRoomForOtherReads() {
        price("hang", _ -> ENDLESS);
        for (int burst = 0; burst < 100; burst++) {
            start(50, _ -> stage.startRead(door, "back.hang", 1));
            stage.runFor(5);
        }

        assertThat(stage.read(READER, "back.echo", 7).outcome()).isEqualTo("7");
    }

    /** The reader can run a thousand a second, and is offered three. */
    @Test
    void theExcessIsRefusedAtOnceAndTheRestIsServed() {
        price("echo", _ -> new StepCost(1_000, 1_000));
        List<Stage.Reply> replies = new ArrayList<>();
        for (int millis = 0; millis < 3_000; millis++) {
            replies.addAll(start(3, i -> stage.startRead(door, "back.echo", i)));
            stage.runFor(1);
        }

        assertThat(codes(replies)).containsOnly("ok", "overloaded");
        assertThat(replies).allMatch(reply -> reply.tookMicros() < (reply.code().equals("ok") ? 250_000 : 20_000));
        assertThat(replies).filteredOn(reply -> reply.code().equals("ok")).hasSizeGreaterThan(2_700);
        assertThat(stage.read(door, "back.echo", 7).tookMicros()).isLessThan(20_000);
    }

    @Test
    void p11WhatIsLetInDuringASurgeIsPromptFromItsFirstSecond() {
        price("echo", _ -> new StepCost(500, 500));
        List<Stage.Reply> replies = new ArrayList<>();

        for (int ms = 0; ms < 1_000; ms++) {
            replies.addAll(start(10, i -> stage.startRead(door, "back.echo", i)));
            stage.runFor(1);
        }

        assertThat(codes(replies)).containsOnly("ok", "overloaded");
        assertThat(replies)
                .filteredOn(reply -> reply.code().equals("ok") && reply.tookMicros() < 50_000)
                .hasSizeGreaterThan(1_500);
    }

    /** Sets the cost of each step of one method on the reader, by the number of that step. */
    private void price(String method, IntFunction<StepCost> costs) {
        reader.processor().priceSteps(call -> call.method().equals(method) ? note(call, costs) : StepCost.FREE);
    }

    private StepCost note(Request call, IntFunction<StepCost> costs) {
        priced.add(new String(call.argument(), UTF_8));
        return costs.apply(priced.size() - 1);
    }

    private static List<Stage.Reply> start(int count, IntFunction<Stage.Reply> call) {
        return IntStream.range(0, count).mapToObj(call).toList();
    }

    private List<String> codes(List<Stage.Reply> replies) {
        return replies.stream().map(reply -> stage.await(reply).code()).toList();
    }
}
