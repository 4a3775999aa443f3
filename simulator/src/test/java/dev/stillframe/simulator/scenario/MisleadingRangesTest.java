package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A scan whose bounds were written for another order of UUIDs or texts is refused with advice, and no other is. */
class MisleadingRangesTest {
    private static final String SOURCE = """
            record Owned(int owner, UUID id) {}
            record Child(UUID parent, long number) {}
            record Dated(UUID parent, java.time.Instant at) {}
            @Application(name = "files", services = Files.class) class App {}
            @Service(name = "files") class Files {
                static final Table<UUID, Integer> IDS = Table.of("ids", UUID.class, Integer.class);
                static final Table<Owned, UUID> OWNED = Table.of("owned", Owned.class, UUID.class);
                static final Index<UUID, Owned, UUID> BY_ID = OWNED.index("by_id", UUID.class, (key, id) -> id);
                static final Table<Child, Integer> CHILDREN = Table.of("children", Child.class, Integer.class);
                static final Table<String, Integer> NAMES = Table.of("names", String.class, Integer.class);
                static final UUID NIL = new UUID(0, 0), MAX = new UUID(-1, -1), LEAST = new UUID(Long.MIN_VALUE, Long.MIN_VALUE);
                static final UUID GREATEST = new UUID(Long.MAX_VALUE, Long.MAX_VALUE);
                static final Table<Dated, Integer> DATED = Table.of("dated", Dated.class, Integer.class);
                static Dated dated(long second) { return new Dated(NIL, java.time.Instant.ofEpochSecond(second)); }
                static UUID id(long digit) { return new UUID(digit << 60 | 0x4e5f0a7d1b4c52L, 0x9a3651e8b2d7f940L); }
                static UUID edge(long digit) { return new UUID(digit << 60, 0); }
                static String text(int codePoint) { return "a" + Character.toString(codePoint); }
                @Exposed public static void fill(Update cx) {
                    for (int digit = 0; digit < 16; digit++) {
                        cx.put(IDS, id(digit), 0);
                        cx.put(OWNED, new Owned(1, id(digit)), id(digit));
                        cx.put(DATED, dated(digit), 0);
                        cx.put(CHILDREN, new Child(NIL, digit), 0);
                    }
                    for (int codePoint : List.of(0x62, 0xFF21, 0x1F600)) { cx.put(NAMES, text(codePoint), 0); }
                }
                @Exposed public static int read(Read cx, int scan) { return scan(cx, scan).size(); }
                @Exposed public static int update(Update cx, int scan) { return scan(cx, scan).size(); }
                static List<?> scan(Context cx, int scan) {
                    try {
                        return switch (scan) { CASES default -> List.of(); };
                    } catch (RuntimeException e) {
                        return List.of();
                    }
                }
            }
            """;

    /** Each line is a scan, and how many rows it finds, or a word of its refusal. */
    private static final String SCANS = """
            cx.scan(IDS, NIL, MAX, 99)                                        | UUID.compareTo
            cx.scan(IDS, NIL, null, 99)                                       | UUID.compareTo
            cx.scanBackward(IDS, null, MAX, 99)                               | UUID.compareTo
            cx.scan(IDS, id(4), id(12), 99)                                   | UUID.compareTo
            cx.scan(IDS, edge(15), null, 99)                                  | UUID.compareTo
            cx.scan(IDS, null, edge(8), 99)                                   | UUID.compareTo
            cx.scan(OWNED, new Owned(1, NIL), new Owned(1, MAX), 99)          | UUID.compareTo
            cx.scan(OWNED, new Owned(1, NIL), new Owned(2, NIL), 99)          | UUID.compareTo
            cx.scan(CHILDREN, new Child(NIL, 0), null, 99)                    | UUID.compareTo
            cx.scan(IDS, NIL, GREATEST, 99)                                   | UUID.compareTo
            cx.scan(IDS, LEAST, MAX, 99)                                      | UUID.compareTo
            cx.scan(OWNED, new Owned(1, NIL), new Owned(1, GREATEST), 99)     | UUID.compareTo
            cx.scan(CHILDREN, new Child(NIL, 0), new Child(GREATEST, 0), 99)  | UUID.compareTo
            cx.scan(DATED, dated(0), null, 99)                                | UUID.compareTo
            cx.scan(BY_ID.between(NIL, GREATEST), 99).rows()                  | UUID.compareTo
            cx.scan(BY_ID.between(NIL, MAX), 99).rows()                       | UUID.compareTo
            cx.scan(BY_ID.between(NIL, null).backward(), 99).rows()           | UUID.compareTo
            cx.scan(NAMES, "a", text(0x10FFFF), 99)                           | String.compareTo
            cx.scan(NAMES, text(0xFF21), text(0x1F601), 99)                   | String.compareTo
            cx.scan(IDS, null, null, 99)                                      | 16
            cx.scan(IDS, LEAST, null, 99)                                     | 16
            cx.scan(IDS, id(12), null, 99)                                    | 12
            cx.scan(IDS, id(12), id(4), 99)                                   | 8
            cx.scan(IDS, id(6), id(4), 99)                                    | 0
            cx.scan(IDS, NIL, edge(4), 99)                                    | 4
            cx.scan(IDS, edge(12), MAX, 99)                                   | 4
            cx.scan(OWNED, new Owned(1, LEAST), new Owned(2, LEAST), 99)      | 16
            cx.scanPrefix(OWNED, 99, 1)                                       | 16
            cx.scan(CHILDREN, new Child(NIL, 0), new Child(NIL, 9), 99)       | 9
            cx.scan(CHILDREN, new Child(NIL, 6), null, 99)                    | 10
            cx.scan(CHILDREN, new Child(NIL, 6), new Child(GREATEST, 0), 99)  | 10
            cx.scan(DATED, dated(6), null, 99)                                | 10
            cx.scan(IDS, LEAST, GREATEST, 99)                                 | 16
            cx.scan(IDS, new UUID(0, 1), null, 99)                            | 8
            cx.scan(BY_ID.all(), 99).rows()                                   | 16
            cx.scan(NAMES, "a", text(0xFFFF), 99)                             | 3
            cx.scan(NAMES, "b", "a", 99)                                      | 0
            """;

    @Test
    void inReadsAndUpdatesOfTablesAndIndexes() {
        List<String[]> scans =
                SCANS.lines().map(line -> line.split("\\s*\\|\\s*", -1)).toList();
        String cases = IntStream.range(0, scans.size())
                .mapToObj(i -> "case " + i + " -> " + scans.get(i)[0] + ";")
                .collect(Collectors.joining("\n"));
        var stage = new Stage(TestJars.compile(SOURCE.replace("CASES", cases)), 1);
        stage.update(0, "files.fill", "{}").result();
        stage.runFor(2000);

        for (int i = 0; i < scans.size(); i++) {
            String expected = scans.get(i)[1];
            for (Stage.Reply reply :
                    List.of(stage.read(0, "files.read", "" + i), stage.update(0, "files.update", "" + i))) {
                if (expected.contains("compareTo")) {
                    assertThat(reply.message()).as(scans.get(i)[0]).contains("misleading range", expected);
                } else {
                    assertThat(reply.result()).as(scans.get(i)[0]).hasToString(expected);
                }
            }
        }
        stage.assertUnharmed();
    }
}
