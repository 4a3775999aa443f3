package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** P6: names such as CET are each JDK's own, so no update may parse one, once no node of 0.6.0 is left to disagree. */
class NamesOfZonesTest {
    private static final byte[] JAR = TestJars.service("""
            static final java.time.format.DateTimeFormatter NAMED = java.time.format.DateTimeFormatter.ofPattern("HH:mm z");

            @Exposed public static String parse(Update cx, String text) {
                try { return LocalTime.parse(text, NAMED).toString(); } catch (IllegalArgumentException e) { return e.getMessage(); }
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
}
