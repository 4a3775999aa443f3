package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.simulator.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An upgrade is atomic in each group, so some frames have two releases in them. */
class MixedReleasesTest {
    private static final String SOURCE = """
            @Application(name = "shop", services = {Front.class, Back.class}) class Shop {}

            record Item(String name /*2 , String colour 2*/) {}

            @Service(name = "front") class Front {
                static final Table<String, String> NOTES = Table.of("notes", String.class, String.class);

                @Exposed public static String page(Read cx, boolean chase) {
                    return "front VERSION: " + cx.call(Back::item, chase);
                }

                @Exposed public static String keep(Update cx, boolean chase) {
                    String page = "front VERSION: " + cx.call(Back::item, chase);
                    cx.put(NOTES, "page", page);
                    return page;
                }

                @Exposed public static String note(Read cx, String key) { return cx.get(NOTES, key).orElse(null); }

                /*2
                @Exposed public static int count(Read cx) { return cx.call(Back::count, 0); }

                @Exposed public static int keepCount(Update cx) { return cx.call(Back::count, 0); }

                @Exposed public static void poke(Update cx) { cx.send(Back::poked, 0, Front::heard, 0); }

                public static void heard(Update cx, int unused, Outcome<Integer> outcome) { cx.put(NOTES, "heard", outcome.toString()); }
                2*/
            }

            @Service(name = "back") class Back {
                static final Table<Integer, Integer> ROWS = Table.of("rows", Integer.class, Integer.class);

                public static Item item(Read cx, boolean chase) {
                    for (int i = 0; chase && i < 5; i++) { cx.scan(ROWS, i, null, 1); }
                    return new Item("back VERSION" /*2 , "red" 2*/);
                }

                /*2
                public static int count(Read cx, int unused) { return 2; }

                public static int poked(Update cx, int unused) { return 2; }
                2*/
            }
            """;

    private static final byte[] FIRST = TestJars.compile(SOURCE.replace("VERSION", "1"));
    private static final byte[] SECOND =
            TestJars.compile(SOURCE.replace("VERSION", "2").replace("/*2", "").replace("2*/", ""));

    /** The third group has no service. It only takes the deployment. */
    private final Stage stage = new Stage(FIRST, 3);

    /** An old update could store what it is given, and so lose the colour. */
    @Test
    void anOldCallerMeetsANewCalleeOnEveryNode() {
        stage.upgradeAllBut(0, SECOND);

        assertEveryRouteGives("'front 1: Item[name=back 2]'", "unavailable");
    }

    @Test
    void aNewCallerMeetsAnOldCalleeOnEveryNode() {
        stage.upgradeAllBut(1, SECOND);

        assertEveryRouteGives("'front 2: Item[name=back 1, colour=null]'");
    }

    @Test
    void aMethodThatTheOtherGroupLacksIsAPassingRefusalAndAMessageWaitsForIt() {
        stage.upgradeAllBut(1, SECOND);

        assertThat(stage.read(0, "front.count", "{}").code()).isEqualTo("unavailable");
        assertThat(stage.update(0, "front.keep_count", "{}").code()).isEqualTo("unavailable");
        stage.update(0, "front.poke", "{}").result();
        stage.runFor(90_000);
        assertThat(stage.warnings())
                .satisfiesExactly(
                        sender -> assertThat(sender)
                                .matches("the queue from front to back holds 1 message, and poked has waited \\d+ s: "
                                        + "back has no update named poked: deploy again"),
                        receiver -> assertThat(receiver)
                                .isEqualTo(
                                        "messages from front wait, since back has no update named poked: deploy again"));
        assertThat(stage.read(0, "front.note", "'heard'").outcome()).isEqualTo("null");

        stage.cluster.deploy(SECOND, 1);

        stage.awaitOutcome(0, "front.note", "'heard'", "'Done[value=2]'");
        assertThat(stage.warnings()).isEmpty();
        assertThat(stage.update(0, "front.keep_count", "{}").outcome()).isEqualTo("2");
        assertEveryRouteGives("'front 2: Item[name=back 2, colour=red]'");
    }

    @Test
    void aNodeWhoseOwnGroupIsOldRunsTheNewCodeOfOthers() {
        stage.upgradeAllBut(2, SECOND);

        Machine laggard = stage.cluster.machine(6);
        assertThat(laggard.replica().status().applications()).containsValue(Release.versionOf(FIRST));
        assertThat(stage.read(laggard.node(), "front.page", false).outcome())
                .isEqualTo("'front 2: Item[name=back 2, colour=red]'");
    }

    private void assertEveryRouteGives(String page) {
        assertEveryRouteGives(page, page);
    }

    private void assertEveryRouteGives(String page, String kept) {
        for (boolean chase : List.of(false, true)) {
            for (Machine machine : stage.cluster.machines()) {
                assertThat(stage.read(machine.node(), "front.page", chase).outcome())
                        .as(machine.name())
                        .isEqualTo(page);
            }
            assertThat(stage.update(4, "front.keep", chase).outcome()).isEqualTo(kept);
        }
        stage.assertUnharmed();
    }
}
