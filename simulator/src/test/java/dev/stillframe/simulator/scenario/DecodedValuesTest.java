package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the platform copies or decodes for a call takes room on the heap, however few bytes it is stored in. */
class DecodedValuesTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Front.class, Back.class}) class Shop {}
            record Wide(long a, long b, long c, long d, long e, long f, long g, long h, long i, long j) {}
            record User(Set<Long> followers) {}
            record Day(List<Integer> minutes) {}
            record Sheet(List<Wide> lines) {}
            @Service(name = "front") class Front {
                static final Table<Integer, User> USERS = Table.of("users", Integer.class, User.class);
                static final Table<Integer, Sheet> SHEETS = Table.of("sheets", Integer.class, Sheet.class);

                @Exposed public static void fill(Update cx, int key) {
                    Set<Long> ids = new LinkedHashSet<>();
                    for (long id = 0; id < 10_000; id++) { ids.add(id); }
                    cx.put(USERS, key, new User(ids));
                    cx.put(SHEETS, key, new Sheet(Collections.nCopies(20_000, new Wide(0, 0, 0, 0, 0, 0, 0, 0, 0, 0))));
                }
                static final Table<Integer, Day> DAYS = Table.of("days", Integer.class, Day.class);
                @Exposed public static void open(Update cx, int value) { cx.put(DAYS, value, new Day(Collections.nCopies(10_000, value))); }
                @Exposed public static int gather(Read cx, int value) {
                    List<Day> days = new ArrayList<>();
                    for (int i = 0; i < 120; i++) { days.add(cx.get(DAYS, value).get()); }
                    return days.size();
                }
                @Exposed public static int share(Read cx, int times) {
                    return cx.askEach(Back::length, Collections.nCopies(times, new byte[1_000_000])).get().size();
                }
                @Exposed public static int spread(Read cx, int times) {
                    return cx.askEach(Back::size, Collections.nCopies(times, Collections.nCopies(100_000, 1))).get().size();
                }
                @Exposed public static int retake(Read cx, int times) {
                    Pending<byte[]> photo = cx.ask(Back::photo, 0);
                    List<byte[]> copies = new ArrayList<>();
                    for (int i = 0; i < times; i++) { copies.add(photo.get()); }
                    return copies.size();
                }
                @Exposed public static int seek(Read cx, int rows) {
                    return (int) cx.scan(USERS, null, null, rows).stream().filter(row -> row.value().followers().contains(7L)).count();
                }
                @Exposed public static int sheets(Read cx, int rows) { return cx.scan(SHEETS, null, null, rows).size(); }
                @Exposed public static int recount(Update cx, int rows) { return cx.scan(SHEETS, null, null, rows).size(); }
            }
            @Service(name = "back") class Back {
                public static int length(Read cx, byte[] photo) { return photo.length; }
                public static int size(Read cx, List<Integer> numbers) { return numbers.size(); }
                public static byte[] photo(Read cx, int unused) { return new byte[1_000_000]; }
            }
            """);

    private final Stage stage = new Stage(JAR, 1, Limits.DEFAULTS, 128 << 20, 1);

    @ParameterizedTest
    @CsvSource({"share", "spread", "retake"})
    void copiesOfOneValueCount(String read) {
        assertThat(stage.readWithin(5_000, 0, "front." + read, 2).outcome()).isEqualTo("2");
        assertThat(stage.readWithin(5_000, 0, "front." + read, 40).message()).contains("alone needs more than");
        stage.assertUnharmed();
    }

    @Test
    void numbersCountOnlyIfTheyTakeAnObjectOfTheirOwn() {
        stage.update(0, "front.open", 1).result();
        stage.update(0, "front.open", 1000).result();

        assertThat(stage.readWithin(5_000, 0, "front.gather", 1).outcome()).isEqualTo("120");
        assertThat(stage.readWithin(5_000, 0, "front.gather", 1000).message()).contains("reads may hold");
    }

    @Test
    void rowsCountAsTheyAreDecodedAndSetsOnceTheyAreSearched() {
        for (int key = 0; key < 40; key++) {
            stage.update(0, "front.fill", key).result();
        }

        for (String read : new String[] {"front.seek", "front.sheets"}) {
            assertThat(stage.readWithin(5_000, 0, read, 2).outcome()).isEqualTo("2");
            assertThat(stage.readWithin(5_000, 0, read, 40).message()).contains("reads may hold");
        }
        assertThat(stage.update(0, "front.recount", 2).outcome()).isEqualTo("2");
        assertThat(stage.update(0, "front.recount", 40).message()).contains("decodes more than fits");
        stage.assertUnharmed();
    }
}
