package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.catalog.Consent;
import dev.stillframe.simulator.LinkFault;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A refusal that no retry would change is an answer, so it must rest on a committed state. */
class FinalRefusalsTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = Kv.class) @Service(name = "kv") class Kv {
                static final Table<Integer, Integer> T = Table.of("t", Integer.class, Integer.class);
                @Exposed public static void mark(Update cx, int id) { cx.put(T, id, 1); }
                @Exposed public static void spin(Update cx, int id) { for (boolean marked = cx.get(T, id).isPresent(); marked; ) {} }
            }
            """);

    private static final byte[] WITHOUT_METHODS =
            TestJars.compile("@Application(name = \"shop\", services = Kv.class) @Service(name = \"kv\") class Kv {}");

    private final Stage stage = new Stage(JAR, new Topology(1, 5), Limits.DEFAULTS, 1 << 30, 1);

    @Test
    void aCommittedRowGivesOne() {
        stage.update(0, "kv.mark", 1).result();

        assertThat(stage.update(0, "kv.spin", 1).code()).isEqualTo("over_budget");
    }

    @Test
    void aRowThatOnlyAMinorityHasLoggedGivesNone() {
        stage.update(0, "kv.spin", 1).result();
        int leader = stage.cluster.awaitLeader(0).node();
        cutOffWithOneFollower(leader);

        stage.startUpdateWithin(200, leader, "kv.mark", 1);
        stage.runFor(30);
        Stage.Reply spin = stage.await(stage.startUpdateWithin(1_000, leader, "kv.spin", 1));

        assertThat(spin.code()).isIn("outcome_unknown", "unavailable", "deadline");
        assertThat(stage.update((leader + 2) % 5, "kv.spin", 1).code()).isEqualTo("ok");
    }

    static IntStream moments() {
        return IntStream.range(0, 40);
    }

    /** The cut falls at each step of the deployment in turn. */
    @ParameterizedTest
    @MethodSource("moments")
    void norDoesADeploymentThatOnlyAMinorityHasLogged(int millis) {
        stage.update(0, "kv.spin", 1).result();
        int leader = stage.cluster.awaitLeader(0).node();
        stage.cluster.submitDeployment(leader, WITHOUT_METHODS, 1, Consent.toErase(), _ -> {});
        stage.runFor(millis);
        cutOffWithOneFollower(leader);
        stage.runFor(30);

        String there = stage.await(stage.startUpdateWithin(1_000, leader, "kv.spin", 1))
                .code();
        stage.runFor(2_000);

        if (there.equals("not_found")) {
            assertThat(stage.update((leader + 2) % 5, "kv.spin", 1).code()).isEqualTo("not_found");
        }
    }

    private void cutOffWithOneFollower(int leader) {
        Set<Integer> minority = Set.of(leader, (leader + 1) % 5);
        stage.cluster.network().add(LinkFault.cut(minority, stage.cluster.nodes(node -> !minority.contains(node))));
    }
}
