package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.group.catalog.Consent;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.updates.submit.Command;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No jar with an undeclared table is deployed, and one that is stored already loses and misplaces nothing. */
class UndeclaredTablesTest {
    private static final String SOURCE = """
            @Application(name = "shop", services = {Front.class, Bills.class}) class Shop {}
            record Line(@ShardKey String owner, String text) {}
            @Service(name = "front") class Front {
                static final Table<String, String> SENT = Table.of("sent", String.class, String.class);
                @Exposed public static void send(Update cx, Line line) { cx.put(SENT, line.owner(), line.text()); cx.send(Bills::append, line); }
            }
            @Service(name = "bills", shards = 2) class Bills {
                static final Table<String, String> LINES = Table.of("lines", String.class, String.class)%s;
                @Exposed public static void append(Update cx, Line line) {
                    try { cx.put(LINES, line.owner(), cx.get(LINES, line.owner()).orElse("") + line.text()); } catch (Throwable e) {}
                }
                @Exposed public static void clear(Update cx, @ShardKey String owner) { cx.delete(LINES, owner); }
                @Exposed public static String lines(Read cx, @ShardKey String owner) { return cx.get(LINES, owner).orElse(""); }
            }
            """;
    private static final byte[] UNDECLARED = TestJars.compile(SOURCE.formatted(""));
    private static final byte[] DECLARED = TestJars.compile(SOURCE.formatted(".shardedByKey()"));

    private final Stage stage = new Stage(TestJars.compile(SOURCE.formatted(".perShard()")), 1);

    @Test
    void aDeploymentIsRefusedForTheTablesOfShardedServicesOnly() {
        assertThatThrownBy(() -> stage.cluster.deploy(UNDECLARED, 1))
                .hasMessageContainingAll("rows of bills.lines belong", ".shardedByKey()", ".perShard()")
                .hasMessageNotContaining("front.sent");
    }

    @Test
    void aStoredJarReadsAndDeletesButPutsNothingUntilItIsReplaced() {
        stage.update(0, "bills.append", "{'owner':'ann','text':'a'}").result();
        stage.update(0, "bills.append", "{'owner':'bob','text':'b'}").result();
        runUndeclared();

        assertThat(stage.warnings()).anyMatch(warning -> warning.contains("bills.lines"));
        assertThat(stage.read(0, "bills.lines", "'ann'").outcome()).isEqualTo("'a'");
        assertThat(stage.update(0, "bills.append", "{'owner':'ann','text':'x'}").message())
                .contains("bills.lines", ".shardedByKey()");
        assertThat(stage.update(0, "bills.clear", "'bob'").code()).isEqualTo("ok");
        assertThat(stage.update(0, "bills.clear", "'bob'").code()).isEqualTo("bad_request");
        assertThat(RowOwnerTest.split(stage)).contains("bills.lines", ".shardedByKey()");

        stage.cluster.deploy(DECLARED, 1);
        stage.update(0, "bills.append", "{'owner':'ann','text':'b'}").result();
        assertThat(stage.read(0, "bills.lines", "'ann'").outcome()).isEqualTo("'ab'");
        assertThat(stage.warnings()).isEmpty();
        assertThatThrownBy(() -> stage.cluster.deploy(UNDECLARED, 1)).hasMessageContaining("bills.lines");
    }

    @Test
    void itsMessagesWaitInOrder() {
        runUndeclared();
        for (String text : List.of("a", "b", "c")) {
            stage.update(0, "front.send", "{'owner':'ann','text':'" + text + "'}")
                    .result();
        }
        stage.runFor(5_000);
        assertThat(stage.read(0, "bills.lines", "'ann'").outcome()).isEqualTo("''");

        stage.cluster.deploy(DECLARED, 1);
        stage.awaitOutcome(0, "bills.lines", "'ann'", "'abc'");
        stage.assertUnharmed();
    }

    /** It is the deploying node that refuses such a jar, so this speaks to the group itself. */
    private void runUndeclared() {
        var release = new Release("shop", Release.versionOf(UNDECLARED), 1);
        assertThat(stage.administer(0, 0, new Command.Install(release, UNDECLARED))
                        .code())
                .isEqualTo("ok");
        assertThat(stage.administer(0, 0, new Command.Activate(release, true, Consent.NONE))
                        .code())
                .isEqualTo("ok");
        stage.runFor(500);
    }
}
