package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.simulator.Machine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A deployment takes no more heap than its node has left. */
class LargeConstantsTest {
    @Test
    void aJarWhoseConstantsDoNotFitBesideTheRunningOnesIsRefused() {
        Stage stage = new Stage(jarWith(1_500, '€'), 1, Limits.DEFAULTS, 48 << 20, 1);
        assertThat(stage.cluster.tryDeploy(0, jarWith(1_501, '€'), 1))
                .isInstanceOfSatisfying(
                        Failure.class, refusal -> assertThat(refusal.message()).contains("for a jar's constants"));
        stage.cluster.deploy(jarWith(10, '€'), 1);
        stage.awaitOutcome(0, "shop.count", "{}", "10");
    }

    @Test
    void soIsOneThatFitsOnlyTheNodeThatTakesItAlsoInARollback() {
        Stage stage = new Stage(jarWith(1_500, '€'), 1, Limits.DEFAULTS, 512 << 20, 1);
        stage.cluster.deploy(jarWith(10, '€'), 1);
        stage.cluster.deploy(jarWith(1_501, '€'), 1);
        Machine small = stage.cluster.machine(2);
        small.kill();
        small.setHeap(48 << 20);
        small.start();
        stage.runFor(3_000);

        for (int node : List.of(0, 2)) {
            for (int texts : List.of(1_502, 1_500)) {
                assertThat(stage.cluster.tryDeploy(node, jarWith(texts, '€'), 1))
                        .isInstanceOfSatisfying(
                                Failure.class,
                                refusal -> assertThat(refusal.message()).contains("g0-r2 has only"));
            }
        }
    }

    @Test
    void whileANodeIsDownConstantsMayStayLargeButNotGrow() {
        Stage stage = new Stage(jarWith(1_500, '€'), 1, Limits.DEFAULTS, 512 << 20, 1);
        stage.cluster.machine(2).kill();
        stage.runFor(3_000);

        assertThat(stage.cluster.tryDeploy(0, jarWith(1_501, '€'), 1)).isNotInstanceOf(Failure.class);
        assertThat(stage.cluster.tryDeploy(0, jarWith(2_900, '€'), 1))
                .isInstanceOfSatisfying(
                        Failure.class, refusal -> assertThat(refusal.message()).contains("g0-r2 does not answer"));

        stage.cluster.machine(2).start();
        stage.cluster.awaitReady();
        stage.cluster.deploy(jarWith(2_900, '€'), 1);
    }

    @Test
    void smallStepsDoNotAddUpWhileANodeIsDown() {
        Stage stage = new Stage(jarWith(750, '€'), 1, Limits.DEFAULTS, 512 << 20, 1);
        stage.cluster.machine(2).kill();
        stage.runFor(3_000);

        assertThat(stage.cluster.tryDeploy(0, otherJar("tiny", 1), 1)).isNotInstanceOf(Failure.class);
        for (byte[] jar : List.of(jarWith(1_500, '€'), otherJar("second", 750))) {
            assertThat(stage.cluster.tryDeploy(0, jar, 1))
                    .isInstanceOfSatisfying(
                            Failure.class,
                            refusal -> assertThat(refusal.message()).contains("g0-r2 does not answer"));
        }
    }

    @Test
    void allApplicationsTogetherMustFitTheSmallestReplica() {
        Stage stage = new Stage(jarWith(750, '€'), 1, Limits.DEFAULTS, 512 << 20, 1);
        Machine small = stage.cluster.machine(2);
        small.kill();
        small.setHeap(80 << 20);
        small.start();
        stage.runFor(3_000);

        assertThat(stage.cluster.tryDeploy(0, otherJar("second", 750), 1))
                .isInstanceOfSatisfying(
                        Failure.class, refusal -> assertThat(refusal.message()).contains("g0-r2 has room for 26 MiB"));
        stage.cluster.deploy(otherJar("second", 300), 1);
    }

    @Test
    void jarsThatANodeDeploysAtOnceCountTogether() {
        Stage stage = new Stage(jarWith(1, '€'), 1, Limits.DEFAULTS, 512 << 20, 1);
        Machine small = stage.cluster.machine(2);
        small.kill();
        small.setHeap(80 << 20);
        small.start();
        stage.runFor(3_000);

        List<Response> replies = new ArrayList<>();
        List<byte[]> jars = List.of(otherJar("second", 750), otherJar("third", 750));
        jars.forEach(jar -> stage.cluster.machine(0).replica().deploy(jar, 1, replies::add));
        stage.runFor(10_000);

        assertThat(replies)
                .hasSize(2)
                .filteredOn(Failure.class::isInstance)
                .singleElement()
                .asString()
                .contains("g0-r2 has room for");
    }

    @Test
    void soDoJarsThatDifferentNodesDeployAtOnce() {
        Stage stage = new Stage(jarWith(1, '€'), 1, Limits.DEFAULTS, 512 << 20, 1);
        Machine small = stage.cluster.machine(2);
        small.kill();
        small.setHeap(80 << 20);
        small.start();
        stage.runFor(3_000);

        List<Response> replies = new ArrayList<>();
        stage.cluster.machine(0).replica().deploy(otherJar("second", 750), 1, replies::add);
        stage.cluster.machine(1).replica().deploy(otherJar("third", 750), 1, replies::add);
        stage.runFor(10_000);

        assertThat(replies)
                .hasSize(2)
                .filteredOn(Failure.class::isInstance)
                .isNotEmpty()
                .allMatch(refusal -> refusal.toString().contains("g0-r2 has room for"));
    }

    @Test
    void plainTextCountsForTheOneByteThatEachCharacterTakes() {
        Stage stage = new Stage(jarWith(1_500, 'x'), 1, Limits.DEFAULTS, 48 << 20, 1);

        stage.cluster.deploy(jarWith(1_501, 'x'), 1);

        stage.awaitOutcome(0, "shop.count", "{}", "1501");
    }

    @Test
    void shardsMustFitTheSmallestReplicaButThoseThatRunMayStay() {
        Stage stage = new Stage(wideJar("first", 4_096, 1), 1, Limits.DEFAULTS, 512 << 20, 1);
        Machine small = stage.cluster.machine(2);
        small.kill();
        small.setHeap(40 << 20);
        small.start();
        stage.runFor(3_000);

        assertThat(stage.cluster.tryDeploy(0, wideJar("second", 100, 1), 1))
                .isInstanceOfSatisfying(
                        Failure.class,
                        refusal ->
                                assertThat(refusal.message()).contains("g0-r2 has room for 6 MiB; use fewer shards"));
        assertThat(stage.cluster.tryDeploy(0, wideJar("first", 4_096, 2), 1)).isNotInstanceOf(Failure.class);
    }

    private static byte[] wideJar(String name, int shards, int version) {
        return TestJars.compile("""
                @Application(name = "%1$s", services = Wide.class) @Service(name = "%1$s", shards = %2$d) class Wide {
                    @Exposed public static int version(Read cx, @ShardKey Long key) { return %3$d; }
                }
                """.formatted(name, shards, version));
    }

    private static byte[] jarWith(int texts, int character) {
        return TestJars.service(members(texts, character));
    }

    private static byte[] otherJar(String name, int texts) {
        return TestJars.compile("""
                @Application(name = "%1$s", services = App.Other.class)
                class App { @Service(name = "%1$s") public static final class Other { %2$s } }
                """.formatted(name, members(texts, '€')));
    }

    private static String members(int texts, int character) {
        return """
                static final List<String> TEXTS = texts();
                static List<String> texts() {
                    var all = new ArrayList<String>();
                    for (int i = 0; i < %d; i++) { all.add(String.valueOf((char) %d).repeat(10_000)); }
                    return List.copyOf(all);
                }
                @Exposed public static int count(Read cx) { return TEXTS.size(); }
                """.formatted(texts, character);
    }
}
