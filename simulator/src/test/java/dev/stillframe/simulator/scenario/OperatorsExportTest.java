package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.updates.archive.Moment;
import dev.stillframe.core.updates.archive.Selection;
import dev.stillframe.simulator.SimulatedArchive;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What an operator asks for in order to undo damage is all there, or is refused. */
class OperatorsExportTest {
    private static final String NIL = "00000000-0000-0000-0000-000000000000";
    private static final String MAX = "ffffffff-ffff-ffff-ffff-ffffffffffff";

    private final Stage stage = new Stage(jarWith(""), new Topology(1, 1), Limits.DEFAULTS, 256 << 20, 1);
    private final SimulatedArchive archive =
            new SimulatedArchive(stage.cluster, 1, Duration.ofDays(1), Duration.ofDays(1));

    private static byte[] jarWith(String constructor) {
        return TestJars.compile("""
                @Application(name = "demo", services = Issues.class) class Demo {}
                record Text(String body) { %s }
                record Issue(int version, List<Text> texts) {}
                record Place(String team, java.util.UUID id, int part) {}
                @Service(name = "issues") class Issues {
                    static final Table<Integer, Issue> ISSUES = Table.of("issues", Integer.class, Issue.class);
                    static final Table<java.util.UUID, Integer> FILES = Table.of("files", java.util.UUID.class, Integer.class);
                    static final Table<Place, Integer> PARTS = Table.of("parts", Place.class, Integer.class);
                    static final Table<String, Integer> NAMES = Table.of("names", String.class, Integer.class);
                    @Exposed public static void open(Update cx, int id) { cx.put(ISSUES, id, new Issue(0, List.of(new Text("precious")))); }
                    @Exposed public static void touch(Update cx, int id) { cx.put(ISSUES, id, new Issue(id, cx.get(ISSUES, id).orElseThrow().texts())); }
                }
                """.formatted(constructor));
    }

    @BeforeEach
    void keepAnArchive() {
        archive.start();
    }

    private Moment moment() {
        stage.runFor(Moment.REACH_MS + 1_000);
        return archive.read().latest();
    }

    @Test
    void changesShowWhatABadConstructorHasCut() {
        stage.update(0, "issues.open", 0).body();
        stage.update(0, "issues.open", 1).body();
        Moment before = moment();
        stage.cluster.deploy(jarWith("Text { body = body.substring(0, 3); }"), 1);
        stage.update(0, "issues.touch", 0).body();
        stage.update(0, "issues.touch", 1).body();

        assertThat(archive.changesBetween(before, moment(), Selection.allOf("issues", "issues")))
                .hasSize(2)
                .allMatch(line -> line.matches(".*\"old\":.*\"precious\".*\"new\":.*\"pre\".*"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            files | 'NIL'          |
            files |                | 'MAX'
            files | 'NIL'          | 'MAX'
            files | '1c4e5f0a-7d1b-4c52-9a36-51e8b2d7f940' | '9c4e5f0a-7d1b-4c52-9a36-51e8b2d7f940'
            parts | ['a','NIL']    |
            parts | ['a']          | ['a','MAX']
            parts | ['a','NIL',0]  | ['b']
            names | 'a'            | 'a\\udbff\\udfff'
            """)
    void aRangeThatWasWrittenForAnotherOrderIsRefused(String table, String start, String end) {
        String members = (start == null ? "" : ",'start':" + start) + (end == null ? "" : ",'end':" + end);
        var selection = new Selection("issues", table, null, jsonOf(start), jsonOf(end));

        assertThat(stage.read(0, "issues." + table + "#rows", withIds("{'limit':5" + members + "}"))
                        .message())
                .contains("would miss rows");
        assertThatThrownBy(() -> archive.rowsAt(moment(), selection)).hasMessageContaining("would miss rows");
    }

    private static String withIds(String text) {
        return text.replace("NIL", NIL).replace("MAX", MAX);
    }

    private static String jsonOf(String text) {
        return text == null ? null : withIds(text).replace('\'', '"');
    }
}
