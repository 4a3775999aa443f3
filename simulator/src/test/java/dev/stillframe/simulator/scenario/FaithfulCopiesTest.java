package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.runtime.metrics.Counter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A value that is rebuilt on its way is the value that was given, or it is refused. */
class FaithfulCopiesTest {
    private static final String SOURCE = """
            record Title(String html) { Title { html = html.replace("&", "&amp;"); } }
            record Show(Optional<List<Title>> titles) { static Show of(String text) { return new Show(Optional.of(List.of(new Title(text)))); } }
            record Post(String html, List<String> tags) { Post { html = html.replace("&", "&amp;"); } }
            record Masked(byte[] bytes) { Masked { bytes[0] ^= 1; } }
            record Tidy(String name, Set<String> tags) { Tidy { name = name.toLowerCase(); tags = Set.copyOf(tags); } }
            @Application(name = "shows", services = {Office.class, Posters.class}) class Shows { static final int VERSION = 1; }
            @Service(name = "office") class Office {
                static final Table<Integer, Show> SHOWS = Table.of("shows", Integer.class, Show.class);
                static final Table<Title, Integer> SOLD = Table.of("sold", Title.class, Integer.class);
                static final Table<Integer, Tidy> TIDY = Table.of("tidy", Integer.class, Tidy.class);
                static final Table<Integer, String> HEARD = Table.of("heard", Integer.class, String.class);
                @Exposed public static void row(Update cx, String text) { cx.put(SHOWS, 1, Show.of(text)); }
                @Exposed public static void key(Update cx, String text) { cx.put(SOLD, new Title(text), 1); }
                @Exposed public static void message(Update cx, String text) { cx.send(Posters::print, Show.of(text)); }
                @Exposed public static void timer(Update cx, String text) { cx.sendAt(cx.now(), Posters::print, Show.of(text)); }
                @Exposed public static void context(Update cx, String text) { cx.send(Posters::make, "", Office::made, new Title(text)); }
                @Exposed public static void argument(Update cx, String text) { cx.call(Posters::html, new Title(text)); }
                @Exposed public static void result(Update cx, String text) { cx.call(Posters::title, text); }
                @Exposed @Atomic public static void given(Update cx, String text) { cx.update(Posters::print, Show.of(text)); }
                @Exposed @Atomic public static void returned(Update cx, String text) { cx.call(Posters::title, text); }
                @Exposed public static void outcome(Update cx, String text) { cx.send(Posters::make, text, Office::made, new Title("")); }
                public static void made(Update cx, Title title, Outcome<Title> outcome) {
                    cx.put(HEARD, 1, outcome instanceof Outcome.Failed<Title> failed ? failed.code() : "" + outcome);
                }
                @Exposed public static String heard(Read cx) { return cx.get(HEARD, 1).orElse(null); }
                @Exposed public static Title echo(Update cx, Title title) { return title; }
                @Exposed public static Title announce(Update cx, String text) { return new Title(text); }
                @Exposed public static String pass(Read cx, Title title) { return cx.call(Posters::html, title); }
                @Exposed public static Title look(Read cx, String text) { return cx.call(Posters::title, text); }
                @Exposed public static String passFar(Read cx, Title title) { return cx.call(Posters::farHtml, title); }
                @Exposed public static Title lookFar(Read cx, String text) { return cx.call(Posters::farTitle, text); }
                @Exposed public static Post post(Read cx, String text) { return new Post(text, List.of("new")); }
                @Exposed public static Masked masked(Read cx, String text) { return new Masked(text.getBytes()); }
                @Exposed public static Tidy tidy(Update cx, Tidy tidy) { cx.put(TIDY, 1, tidy); return cx.get(TIDY, 1).get(); }
            }
            @Service(name = "posters") class Posters {
                static final Table<Integer, Integer> NEXT = Table.of("next", Integer.class, Integer.class);
                public static void print(Update cx, Show show) {}
                public static Title make(Update cx, String text) { return new Title(text); }
                public static Title title(Read cx, String text) { return new Title(text); }
                public static String html(Read cx, Title title) { return title.html(); }
                public static Title farTitle(Read cx, String text) { wander(cx); return new Title(text); }
                public static String farHtml(Read cx, Title title) { wander(cx); return title.html(); }
                static void wander(Read cx) { for (int at = 0; at < 50; ) at += cx.get(NEXT, at).orElse(1); }
            }
            """;
    private static final byte[] JAR = TestJars.compile(SOURCE);

    private final Stage stage = new Stage(JAR, 2);

    @ParameterizedTest
    @ValueSource(strings = {"row", "key", "message", "timer", "context", "argument", "result", "given", "returned"})
    void anUpdateFailsRatherThanHaveAValueChanged(String use) {
        assertRefused(stage.update(0, "office." + use, "'R&B'"), "service_error", "Title");

        assertThat(stage.update(0, "office." + use, "'Jazz'").code()).isEqualTo("ok");
        stage.assertUnharmed();
    }

    @Test
    void aCallbackHearsOfTheFailureAndNotAnotherResult() {
        stage.update(0, "office.outcome", "'R&B'").result();
        stage.runFor(2000);

        assertThat(stage.read(0, "office.heard", "{}").outcome()).isEqualTo("'service_error'");
    }

    @Test
    void aClientsUpdateGetsNoOtherArgumentThanItsReadWould() {
        assertRefused(stage.update(0, "office.echo", "{'html':'R&B'}"), "bad_request", "Title");
    }

    @Test
    void aCopyWithinOneNodeIsHeldToTheSameRule() {
        assertRefused(stage.read(0, "office.post", "'R&B'"), "service_error", "Post");
        assertRefused(stage.read(0, "office.masked", "'R&B'"), "service_error", "Masked");
    }

    @Test
    void soIsACallThatMovesToAnotherNode() {
        assertRefused(stage.read(0, "office.pass_far", "{'html':'R&B'}"), "service_error", "Title");
        assertRefused(stage.read(0, "office.look_far", "'R&B'"), "service_error", "Title");
        assertThat(stage.count(Counter.CALLS_MOVED)).isPositive();
    }

    @Test
    void soIsACallIntoAnotherVersion() {
        stage.upgradeAllBut(1, TestJars.compile(SOURCE.replace("VERSION = 1", "VERSION = 2")));

        assertRefused(stage.read(0, "office.pass", "{'html':'R&B'}"), "service_error", "Title");
        assertRefused(stage.read(0, "office.look", "'R&B'"), "service_error", "Title");
    }

    @Test
    void whatIsNeverRebuiltIsNotRefused() {
        assertThat(stage.read(0, "office.pass", "{'html':'R&B'}").outcome()).isEqualTo("'R&amp;B'");
        assertThat(stage.read(0, "office.look", "'R&B'").outcome()).isEqualTo("{'html':'R&amp;B'}");
        assertThat(stage.update(0, "office.announce", "'R&B'").outcome()).isEqualTo("{'html':'R&amp;B'}");
    }

    @Test
    void aConstructorMayTidyWhatItIsGiven() {
        assertThat(stage.update(0, "office.tidy", "{'name':'Ann','tags':['b','a']}")
                        .outcome())
                .isEqualTo("{'name':'ann','tags':['b','a']}");
    }

    private static void assertRefused(Stage.Reply reply, String code, String record) {
        assertThat(reply.outcome()).isEqualTo(code);
        assertThat(reply.message()).contains("the constructor of " + record + " changes");
    }
}
