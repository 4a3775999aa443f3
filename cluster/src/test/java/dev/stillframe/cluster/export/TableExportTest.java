package dev.stillframe.cluster.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TableExportTest {
    private static final List<String> TABLES = List.of("shop.orders", "shop.stock");

    /** Tables that change between any two requests. Their history has one change for each stamp. */
    private static class ChangingTables implements TableSource {
        private static final int KEYS = 20;
        private static final int SHARDS = 2;

        /** A negative value is a deletion. Both shards have the same keys. */
        private record Write(String table, int place, int value) {
            String name() {
                return "\"shard\":\"shop-" + place / KEYS + "\",\"key\":" + place % KEYS;
            }

            String row() {
                return name() + (value < 0 ? ",\"deleted\":true}" : ",\"value\":" + value + "}");
            }
        }

        private final Random random;
        private final List<Write> history = new ArrayList<>();

        ChangingTables(long seed) {
            random = new Random(seed);
            write(80);
        }

        private void write(int count) {
            for (int i = 0; i < count; i++) {
                history.add(new Write(
                        TABLES.get(random.nextInt(2)), random.nextInt(SHARDS * KEYS), random.nextInt(-300, 1000)));
            }
        }

        List<String> rowsAt(String table, int frame, int from, int to) {
            var rows = new TreeMap<Integer, Write>();
            history.subList(0, frame).stream()
                    .filter(write -> write.table().equals(table))
                    .forEach(write -> rows.put(write.place(), write));
            return rows.subMap(from, to).values().stream()
                    .filter(write -> write.value() >= 0)
                    .map(write -> "{" + write.row())
                    .toList();
        }

        @Override
        public long generationOf(String page) {
            return page.startsWith("+") ? 1 : 0;
        }

        @Override
        public Map<String, String> get(String table, String request) throws BadToken {
            write(random.nextInt(8));
            String[] words = request.split("[=&]", -1);
            int frame = words.length > 1 ? Integer.parseInt(words[1]) : history.size();
            Map<String, String> answer = new HashMap<>();
            if (request.startsWith("rows")) {
                if (frame < history.size() - 15) {
                    throw new BadToken("the frame has left the window");
                }
                int from = words.length > 3 ? Integer.parseInt(words[3]) : 0;
                answer.put("rows", "[" + String.join(",", rowsAt(table, frame, from, from + 5)) + "]");
                answer.put("next", from + 5 < SHARDS * KEYS ? "\"" + (from + 5) + "\"" : "null");
                answer.put("columns", "[\"key\",\"value\"]");
            } else {
                List<String> changes = new ArrayList<>();
                answer.put("since", "\"" + frame + "\"");
                for (int end = Math.min(history.size(), frame + 20); frame < end; frame++) {
                    if (history.get(frame).table().equals(table)) {
                        changes.add("{\"stamp\":\"" + (frame + 1) + "\","
                                + history.get(frame).row());
                    }
                }
                answer.put("changes", "[" + String.join(",", changes) + "]");
                answer.put("more", Boolean.toString(frame < history.size()));
            }
            answer.put("frame", "\"" + frame + "\"");
            answer.put("token", "\"" + frame + "\"");
            return answer;
        }
    }

    @Test
    void allTablesAreExactAtOneFrameWhateverTheRoom(@TempDir Path folder) throws IOException {
        for (int seed = 0; seed < 30; seed++) {
            var source = new ChangingTables(seed);
            Path target = folder.resolve("export-" + seed);

            long frame = new TableExport(source, 500L * seed, _ -> {}).write(TABLES, TableExport.Format.JSONL, target);

            assertThat(target.toFile().list()).hasSize(2);
            for (String table : TABLES) {
                assertThat(Files.readAllLines(target.resolve(table + ".jsonl")))
                        .containsExactlyInAnyOrderElementsOf(source.rowsAt(table, (int) frame, 0, Integer.MAX_VALUE));
            }
        }
    }

    @Test
    void aReshardingAfterTheLastPageIsNoticedAndAFailedExportLeavesNothing(@TempDir Path folder) {
        var source = new ChangingTables(1) {
            private boolean resharded;

            @Override
            public Map<String, String> get(String table, String request) throws BadToken {
                if (resharded && request.contains("page=")) {
                    throw new BadToken("resharded");
                }
                Map<String, String> answer = super.get(table, request);
                if (table.equals(TABLES.getLast()) && request.startsWith("rows")) {
                    resharded = "null".equals(answer.get("next"));
                }
                return answer;
            }
        };
        List<String> progress = new ArrayList<>();
        var export = new TableExport(source, 1000, progress::add);

        assertThatThrownBy(() -> export.write(TABLES, TableExport.Format.CSV, folder.resolve("export")))
                .hasMessageContaining("resharded");
        assertThat(progress).hasSize(2);
        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void aReshardingThatOnlyTheFirstShardsGroupHasMadeIsNoticed(@TempDir Path folder) {
        var source = new ChangingTables(1) {
            @Override
            public Map<String, String> get(String table, String request) throws BadToken {
                Map<String, String> answer = super.get(table, request);
                if (request.matches("rows\\?token=\\d+")) {
                    answer.put("next", "\"+5\"");
                }
                return answer;
            }
        };
        var export = new TableExport(source, 1000, _ -> {});

        assertThatThrownBy(() -> export.write(TABLES.subList(0, 1), TableExport.Format.JSONL, folder.resolve("export")))
                .hasMessageContaining("resharded");
    }

    @Test
    void answersThatIgnoreTheirTokenEndTheExport(@TempDir Path folder) {
        for (String kind : List.of("changes", "rows")) {
            var source = new ChangingTables(1) {
                @Override
                public Map<String, String> get(String table, String request) throws BadToken {
                    return super.get(table, request.startsWith(kind + "?token=") ? kind : request);
                }
            };
            var export = new TableExport(source, 1000, _ -> {});

            assertThatThrownBy(() -> export.write(TABLES, TableExport.Format.JSONL, folder.resolve("export")))
                    .hasMessageContaining("ignores the token");
        }
    }

    @Test
    void aCsvHasTheFieldsThatOnlyAnotherGroupsVersionHas(@TempDir Path folder) throws IOException {
        TableSource halfDeployed = (_, request) -> {
            boolean newer = request.contains("page=");
            return Map.of(
                    "frame",
                    "\"1\"",
                    "token",
                    "\"1\"",
                    "changes",
                    "[]",
                    "more",
                    "false",
                    "next",
                    newer ? "null" : "\"AQEA\"",
                    "columns",
                    newer ? "[\"key\",\"value.credit\",\"value.age\"]" : "[\"key\",\"value.age\"]",
                    "rows",
                    newer
                            ? "[{\"shard\":\"shop-1\",\"key\":2,\"value\":{\"credit\":7,\"age\":40}}]"
                            : "[{\"shard\":\"shop-0\",\"key\":1,\"value\":{\"age\":30}}]");
        };
        new TableExport(halfDeployed, 1000, _ -> {})
                .write(List.of("shop.users"), TableExport.Format.CSV, folder.resolve("export"));
        assertThat(Files.readAllLines(folder.resolve("export/shop.users.csv")))
                .containsExactly("\uFEFFshard,key,value.age,value.credit", "\"shop-0\",1,30,", "\"shop-1\",2,40,7");
    }

    @Test
    void textStaysTextInCsv() throws IOException, Csv.HalfAPair {
        assertThat(cellOf("\"=1+1\"", true)).isEqualTo("\"'=1+1\"");
        assertThat(cellOf("\"\\t@a\"", true)).isEqualTo("\"'\t'@a\"");
        assertThat(cellOf("\"'a\"", true)).isEqualTo("\"''a\"");
        assertThat(cellOf("\"=1+1\"", false)).isEqualTo("\"=1+1\"");
        assertThat(cellOf("\"a\\\",\\n}\\\\\"", true)).isEqualTo("\"a\"\",\n}\\\"");
        assertThat(cellOf("\"\\ud83d\\ude00\"", true)).isEqualTo("\"\uD83D\uDE00\"");
        assertThat(cellOf("[\"\\ud800\"]", false)).isEqualTo("\"[\"\"\\ud800\"\"]\"");
        assertThatThrownBy(() -> cellOf("\"a\\ud800\"", true)).isInstanceOf(Csv.HalfAPair.class);
        assertThatThrownBy(() -> cellOf("\"\\ude00a\"", false)).isInstanceOf(Csv.HalfAPair.class);
        assertThat(cellOf("\"\"", true)).isEqualTo("\"\"");
        assertThat(cellOf("\"x;=1;a\\n @b\\t'\"", true)).isEqualTo("\"x;'=1;a\n' @b\t''\"");
        assertThat(cellOf("\"x;\\\"-1\"", true)).isEqualTo("\"x;'\"\"-1\"");
        assertThat(cellOf("[\";+1\"]", true)).isEqualTo("\"[\"\";'+1\"\"]\"");
        assertThat(cellOf("\"x;=1\"", false)).isEqualTo("\"x;=1\"");
        assertThat(cellOf("null", true)).isEmpty();
        assertThat(cellOf("-19.90", true)).isEqualTo("-19.90");
        assertThat(cellOf("{\"a\":[1,2]}", true)).isEqualTo("\"{\"\"a\"\":[1,2]}\"");
    }

    private static String cellOf(String json, boolean guarded) throws IOException, Csv.HalfAPair {
        var out = new StringWriter();
        new Csv(out, List.of("key", "value.note"), guarded)
                .write("{\"shard\":\"s\",\"key\":1,\"value\":{\"note\":" + json + "}}");
        String start = (guarded ? "\uFEFF" : "") + "shard,key,value.note\r\n\"s\",1,";
        assertThat(out.toString()).startsWith(start).endsWith("\r\n");
        return out.toString().substring(start.length(), out.toString().length() - 2);
    }
}
