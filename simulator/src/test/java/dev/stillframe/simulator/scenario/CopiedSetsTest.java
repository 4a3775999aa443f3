package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A set or a map that was stored or passed finds what its original finds, and has its order. */
class CopiedSetsTest {
    private static final byte[] JAR = TestJars.compile("""
            record Email(String text) {
                @Override public boolean equals(Object other) { return other instanceof Email that && that.text.equalsIgnoreCase(text); }
                @Override public int hashCode() { return text.toLowerCase().hashCode(); }
            }
            record Seat(int row, Email guest) {}
            record Show(Set<Seat> seats, Map<Email, Long> credit) {}
            record Line(Set<Integer> set, Map<Integer, Integer> map) {}
            @Application(name = "shows", services = {Office.class, Door.class}) class Shows {}
            @Service(name = "office") class Office {
                static final Table<Integer, Show> SHOWS = Table.of("shows", Integer.class, Show.class);
                static final Table<Integer, Line> LINES = Table.of("lines", Integer.class, Line.class);
                static Show first() { return new Show(Set.of(new Seat(1, new Email("ann"))), Map.of(new Email("ann"), 100L)); }
                static String seek(Show show, String name) {
                    var guest = new Email(name);
                    return show.seats().contains(new Seat(1, guest)) + " " + show.credit().get(guest) + " "
                            + show.seats().equals(Set.of(new Seat(1, guest))) + " " + Map.of(guest, 100L).equals(show.credit());
                }
                @Exposed public static void open(Update cx) { cx.put(SHOWS, 1, first()); }
                @Exposed public static String stored(Read cx, String name) { return seek(cx.get(SHOWS, 1).get(), name); }
                @Exposed public static String passed(Read cx, String name) { return seek(cx.call(Door::show, first()), name); }
                @Exposed public static String sent(Read cx, Show show) { return seek(show, "ANN"); }
                @Exposed public static String add(Update cx, String name) {
                    Show show = cx.get(SHOWS, 1).get();
                    var credit = new HashMap<>(show.credit());
                    credit.put(new Email(name), show.credit().getOrDefault(new Email(name), 0L) + 5);
                    cx.put(SHOWS, 1, new Show(show.seats(), credit));
                    return "" + credit.values();
                }
                @Exposed public static long crowd(Update cx, int guests) {
                    var credit = new HashMap<Email, Long>();
                    for (int i = 0; i < guests; i++) credit.put(new Email("guest" + i), 1L);
                    cx.put(SHOWS, 2, new Show(Set.of(), credit));
                    Map<Email, Long> stored = cx.get(SHOWS, 2).get().credit();
                    long sum = 0;
                    for (int i = 0; i < 2 * guests; i++) sum += stored.getOrDefault(new Email("GUEST" + i), 0L);
                    return sum;
                }
                static Line backward(String how) {
                    var set = new LinkedHashSet<>(List.of(1, 2, 3));
                    var map = new LinkedHashMap<>(Map.of(1, 10, 2, 20, 3, 30));
                    var sorted = Collections.unmodifiableSortedMap(new TreeMap<>(map));
                    return switch (how) {
                        case "linked" -> new Line(set.reversed(), map.reversed());
                        case "wrapped" -> new Line(Collections.unmodifiableSet(set.reversed()), Collections.unmodifiableMap(map.reversed()));
                        case "tree" -> new Line(new TreeSet<>(set).descendingSet(), new TreeMap<>(map).descendingMap());
                        case "sorted" -> new Line(map.reversed().keySet(), sorted.reversed());
                        default -> new Line(sorted.reversed().keySet(), Collections.unmodifiableMap(sorted.reversed()));
                    };
                }
                @Exposed public static Line storeLine(Update cx, String how) { cx.put(LINES, 1, backward(how)); return cx.get(LINES, 1).get(); }
                @Exposed public static Line passLine(Read cx, String how) { return cx.call(Door::line, backward(how)); }
                @Exposed public static Line returnLine(Update cx, String how) { return backward(how); }
            }
            @Service(name = "door") class Door {
                public static Show show(Read cx, Show show) { return show; }
                public static Line line(Read cx, Line line) { return line; }
            }
            """);

    private final Stage stage = new Stage(JAR, 1);

    @ParameterizedTest
    @ValueSource(strings = {"office.stored", "office.passed"})
    void aCopyFindsMembersByTheirOwnEquals(String read) {
        stage.update(0, "office.open", "{}").result();
        stage.runFor(1000);

        stage.repeat(0, read, "'ANN'", "'true 100 true true'");
        assertThat(stage.read(0, read, "'bob'").outcome()).isEqualTo("'false null false false'");
    }

    @Test
    void addingToACreditKeepsWhatItHad() {
        stage.update(0, "office.open", "{}").result();

        assertThat(stage.update(0, "office.add", "'Ann'").outcome()).isEqualTo("'[105]'");
        stage.assertUnharmed();
    }

    @Test
    void aLookupDoesNotPayForEveryMember() {
        assertThat(stage.update(0, "office.crowd", 10_000).outcome()).isEqualTo("10000");
        stage.assertUnharmed();
    }

    @Test
    void aClientCannotSendTwoMembersThatAreEqual() {
        String seat = "{'row':1,'guest':{'text':'ann'}}";
        String credit = "{'key':{'text':'ann'},'value':100}";

        assertThat(send(seat, credit)).isEqualTo("'true 100 true true'");
        assertThat(send(seat + "," + seat.replace("ann", "Ann"), credit)).isEqualTo("bad_request");
        assertThat(send(seat, credit + "," + credit.replace("ann", "Ann"))).isEqualTo("bad_request");
    }

    @ParameterizedTest
    @ValueSource(strings = {"'linked'", "'wrapped'", "'tree'", "'sorted'", "'view of sorted'"})
    void aReversedViewKeepsItsOrder(String how) {
        String backward = "{'set':[3,2,1],'map':{'3':30,'2':20,'1':10}}";

        assertThat(stage.update(0, "office.store_line", how).outcome()).isEqualTo(backward);
        assertThat(stage.update(0, "office.return_line", how).outcome()).isEqualTo(backward);
        assertThat(stage.read(0, "office.pass_line", how).outcome()).isEqualTo(backward);
    }

    private String send(String seats, String credit) {
        return stage.read(0, "office.sent", "{'seats':[" + seats + "],'credit':[" + credit + "]}")
                .outcome();
    }
}
