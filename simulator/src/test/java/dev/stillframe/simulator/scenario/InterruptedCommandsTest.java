package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.group.catalog.Reservation;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.LinkFault;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Other commands go by between the two rounds of a deployment or a drop. */
class InterruptedCommandsTest {
    private static final String SOURCE = """
            @Application(name = "shop", services = {Till.class %s}) class Shop {}
            @Service(name = "till") class Till { @Exposed public static int one(Read cx) { return 1; } }
            @Service(name = "points") class Points {
                static final Table<Integer, Integer> SUM = Table.of("sum", Integer.class, Integer.class);
                @Exposed public static void set(Update cx, int points) { cx.put(SUM, 0, points); }
                @Exposed public static int total(Read cx) { return cx.get(SUM, 0).orElse(0); }
            }
            """;
    private static final byte[] PLAIN = TestJars.compile(SOURCE.formatted(""));
    private static final byte[] WITH_POINTS = TestJars.compile(SOURCE.formatted(", Points.class"));

    private final Stage stage = new Stage(PLAIN, new Topology(3, 1), Limits.DEFAULTS, 64 << 20, 1);

    @Test
    void aDropThatADeploymentHasOvertakenNeitherPassesForDoneNorDeletesLaterRows() {
        stage.cluster.deploy(WITH_POINTS, 1);
        stage.cluster.deploy(PLAIN, 1);
        stage.administer(0, 1, new Command.Reserve(Reservation.holderOfDrop("points")));
        stage.cluster.deploy(WITH_POINTS, 1);
        stage.update(1, "points.set", 5).result();

        assertThat(stage.administer(0, 1, new Command.Drop("points")).code()).isEqualTo("unavailable");
        stage.cluster.deploy(PLAIN, 1);
        assertThat(stage.administer(0, 1, new Command.Drop("points")).code()).isEqualTo("unavailable");

        stage.cluster.deploy(WITH_POINTS, 1);
        stage.awaitOutcome(1, "points.total", "{}", "5");
    }

    @Test
    void nobodyWritesOffAGroupToWhichAHalfDeployedShardHasMoved() {
        moveHalfDeployedShard();

        assertThat(writeOff(2).message()).contains("may have put points in g2");
    }

    @Test
    void theGroupThatItLeftCanBeWrittenOffOnceTheDeploymentIsFinished() {
        moveHalfDeployedShard();
        stage.cluster.deploy(WITH_POINTS, 1);

        assertThat(writeOff(1).body().get("waiting")).isEmpty();
        assertThat(writeOff(2).message()).contains("g2 holds points");
    }

    @Test
    void twoTriesThatOverlapAndBothFailKeepNoGroupFromBeingWrittenOff() {
        stage.cluster.machine(1).kill();
        List<Response> replies = new ArrayList<>();
        stage.cluster.submitDeployment(0, WITH_POINTS, 1, replies::add);
        stage.runFor(10_000);
        stage.cluster.submitDeployment(2, WITH_POINTS, 1, replies::add);
        stage.runFor(45_000);
        assertThat(replies).hasSize(2).noneMatch(Answer.class::isInstance);

        assertThat(writeOff(1).body().get("waiting")).isEmpty();
    }

    @Test
    void aTryThatFailsDoesNotSpeakForOneThatMayHaveReachedItsSecondRound() {
        var release = new Release("shop", Release.versionOf(WITH_POINTS), 1);
        stage.cluster.network().add(LinkFault.cut(Set.of(0, 2), Set.of(1)));
        stage.cluster.submitDeployment(0, WITH_POINTS, 1, _ -> {});
        stage.runFor(10_000);
        stage.administer(0, 0, new Command.Install(release, WITH_POINTS));
        stage.runFor(30_000);

        assertThat(writeOff(1).message()).contains("may have put points in g1");
    }

    @Test
    void theFenceOfADeadDeploymentEndsWithTheNextOne() {
        stage.cluster.deploy(WITH_POINTS, 1);
        byte[] dead = TestJars.compile(SOURCE.formatted(", Points.class")
                .replace("class Points {", "class Points { public static void pay(Update cx, Integer cents) {}"));
        stage.administer(0, 1, new Command.Install(new Release("shop", Release.versionOf(dead), 1), dead));
        stage.runFor(5_000);

        stage.cluster.deploy(TestJars.compile(SOURCE.formatted(", Points.class").replace("class Points {", """
                class Points {
                    @Exposed public static void plan(Update cx) { cx.sendAt(cx.now().plusSeconds(60), Points::pay, 5.0); }
                    public static void pay(Update cx, Double cents) {}
                """)), 1);

        assertThat(stage.update(1, "points.plan", "{}").code()).isEqualTo("ok");
    }

    /** g0 misses the second round. */
    private void moveHalfDeployedShard() {
        var release = new Release("shop", Release.versionOf(WITH_POINTS), 1);
        for (int group = 0; group < 3; group++) {
            stage.administer(0, group, new Command.Install(release, WITH_POINTS));
        }
        stage.administer(0, 1, new Command.Activate(release));
        stage.administer(0, 2, new Command.Activate(release));
        stage.runFor(5_000);
        stage.administer(0, 1, new Command.MoveShard("points", 2)).body();
        stage.runFor(3_000);
    }

    private Stage.Reply writeOff(int group) {
        return stage.administer(
                0, 0, new Command.WriteOff(group, stage.cluster.topology().epoch()));
    }
}
