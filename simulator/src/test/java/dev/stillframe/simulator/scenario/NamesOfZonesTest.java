package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** P2 and P6: names such as CET are each JDK's own, so nothing may parse one. An update may, while a node of 0.6.0 could disagree. */
class NamesOfZonesTest {
    private static final String NAMED =
            "static final java.time.format.DateTimeFormatter NAMED = java.time.format.DateTimeFormatter.ofPattern(\"HH:mm z\");";
    private static final byte[] JAR = TestJars.service(NAMED + """
            @Exposed public static String parse(Update cx, String text) {
                try { return LocalTime.parse(text, NAMED).toString(); } catch (IllegalArgumentException e) { return e.getMessage(); }
            }

            @Exposed public static String look(Read cx, String text) {
                try { return text.isEmpty() ? "none" : LocalTime.parse(text, NAMED).toString(); } catch (Throwable e) { return "caught"; }
            }
            """);

    @ParameterizedTest
    @CsvSource({"6, 10:30", "7, differ between JDKs"})
    void anUpdateParsesNoNameOfAZone(int version, String result) {
        var cluster = new SimulatedCluster(new Topology(1, 3), Limits.DEFAULTS, 256 << 20, 1);
        cluster.machines().forEach(machine -> machine.beginAt(version));
        cluster.machines().forEach(Machine::start);
        cluster.awaitReady();
        cluster.deploy(JAR, 1);

        assertThat(new Stage(cluster).update(0, "shop.parse", "'10:30 CET'").outcome())
                .contains(result);
    }

    /** Node 3 is a reader, which compiles the read once it has run often. */
    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void norDoesARead(int node) {
        var stage = new Stage(JAR, new Topology(1, 3).withReadersApart(1), Limits.DEFAULTS, 256 << 20, 1);
        for (int round = 0; round < 300; round++) {
            assertThat(stage.read(node, "shop.look", "''").outcome()).contains("none");
            stage.runFor(10);
        }
        assertThat(node == 0 || stage.count(Counter.READS_COMPILED) > 0).isTrue();

        Stage.Reply reply = stage.read(node, "shop.look", "'10:30 CET'");

        assertThat(reply.code()).isEqualTo("service_error");
        assertThat(reply.message()).contains("differ between JDKs");
    }

    @Test
    void norAStaticInitializer() {
        byte[] jar = TestJars.service(NAMED + """
                static final LocalTime OPENS = LocalTime.parse("10:30 CET", NAMED);

                @Exposed public static String opens(Read cx) { return OPENS.toString(); }
                """);
        var cluster = SimulatedCluster.start(new Topology(1, 3), Limits.DEFAULTS, 1);

        assertThatThrownBy(() -> cluster.deploy(jar, 1)).hasMessageContaining("differ between JDKs");
    }
}
