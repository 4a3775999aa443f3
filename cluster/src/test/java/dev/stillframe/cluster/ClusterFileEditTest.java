package dev.stillframe.cluster;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ClusterFileEditTest {
    private static final Pattern TABLE = Pattern.compile("\n\\[\\[(\\w+)]].*\n((?:.+\n)+)");

    @TempDir
    Path dir;

    /** Ways in which people save the same values. */
    enum Style {
        AS_WRITTEN,
        WINDOWS,
        NO_LAST_NEWLINE,
        FORMER_TABLES_AS_COMMENTS,
        QUOTED_AND_INDENTED,
        LONG_STRINGS_AND_ARRAYS,
        INLINE_ON_ONE_LINE,
        INLINE_ON_MANY_LINES;

        String of(String text) {
            return switch (this) {
                case AS_WRITTEN -> text;
                case WINDOWS -> "\uFEFF" + text.replace("\n", "\r\n");
                case NO_LAST_NEWLINE -> text.strip();
                case FORMER_TABLES_AS_COMMENTS ->
                    TABLE.matcher(text).replaceAll(table -> table.group().replaceAll("(?m)^", "# ") + table.group());
                case QUOTED_AND_INDENTED ->
                    text.replace('"', '\'')
                            .replaceAll("(?m)^(\\w+) = ", "\t\"$1\"=")
                            .replaceAll("\\[\\[(\\w+)]]", "  [[ '$1' ]] # it's [here]");
                case LONG_STRINGS_AND_ARRAYS ->
                    Pattern.compile("\"(\\p{XDigit}{32})(\\p{XDigit}{32})\"")
                            .matcher(text.replace("services = []", "services = [ # ]\n#[[nodes]]\n]"))
                            .replaceAll(hex -> "\"\"\"\n" + hex.group(1).toUpperCase(Locale.ROOT) + "\\\\\n  $2\"\"\"");
                case INLINE_ON_ONE_LINE -> inline(text, "", ", ", "");
                case INLINE_ON_MANY_LINES -> inline(text, "\n  ", ",\n  # the next, {\n  ", ",\n");
            };
        }

        private static String inline(String text, String first, String between, String last) {
            var arrays = new StringBuilder();
            for (String name : List.of("client_keys", "nodes")) {
                arrays.append(TABLE.matcher(text)
                        .results()
                        .filter(table -> table.group(1).equals(name))
                        .map(table ->
                                table.group(2).replaceAll(" #.*", "").lines().collect(joining(", ", "{ ", " }")))
                        .collect(joining(between, name + " = [" + first, last + "]\n")));
            }
            return TABLE.matcher(text).replaceAll("").replace("\n[limits]", arrays + "\n[limits]");
        }
    }

    @Test
    void anEarlierReleasesFileGetsNothingThatItCouldNotRead() throws IOException {
        ClusterFolder folder = create(text -> text.replace("version = 7", "version = 4"));
        var _ = ClientKeys.add(folder, "auditor", false, false, true, List.of());
        String before = text();

        assertThatThrownBy(() -> ClientKeys.revoke(folder, "auditor"))
                .hasMessageContaining("use that release's command");

        assertThat(text()).isEqualTo(before).contains("auditor");
    }

    @Test
    void noRotationRunsBesideACommandThatMakesNodes() throws IOException {
        ClusterFolder folder = create(text -> text);
        var rotation = new Rotation(folder, new Watch(Duration.ZERO, _ -> {}));
        try (var _ = ChangeLock.ofWish(folder)) {
            assertThatThrownBy(rotation::clusterKey).hasMessageContaining("another command is changing this cluster");
        }
    }

    @ParameterizedTest
    @EnumSource
    void eachKeyCommandChangesItsOwnKeyAndNothingElse(Style style) throws IOException {
        ClusterFolder folder = create(style::of);
        String before = text();
        var secrets = new ArrayList<String>();

        secrets.add(ClientKeys.add(folder, "shop", false, false, true, List.of("cart")));
        ClientKeys.rotate(folder, "client", secrets::add);
        assertThat(keys()).map(ClientKey::name).containsExactly("admin", "client", "client", "shop");
        ClientKeys.finishRotation(folder, "client");
        assertThat(keys())
                .map(ClientKey::sha256)
                .containsExactly(
                        ClientKey.hash(folder.adminKey()),
                        ClientKey.hash(secrets.getLast()),
                        ClientKey.hash(secrets.getFirst()));
        assertThat(folder.clientKey()).isEqualTo(secrets.getLast());
        ClientKeys.revoke(folder, "client");

        assertThat(keys()).map(ClientKey::name).containsExactly("admin", "shop");
        assertThat(ClusterFolder.open(folder.path()).config().revocations().keys())
                .hasSize(2)
                .allMatch(entry -> entry.startsWith("client:"));
        assertSameBut(List.of("client_keys", "revoked_keys", "granted_keys", "replaced_grants"), before, style);
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "INLINE_ON_ONE_LINE")
    void addingAKeyAndRevokingItLeavesEveryByteButItsNotes(Style style) throws IOException {
        ClusterFolder folder = create(style::of);
        String before = text();

        ClientKeys.add(folder, "shop", false, false, true, List.of("cart"));
        ClientKeys.revoke(folder, "shop");

        String notes = ".*(revoked_keys|replaced_grants|granted_keys).*\\R";
        assertThat(text().replaceAll(notes, "")).isEqualTo(before.replaceAll(notes, ""));
        assertThat(text()).containsPattern("revoked_keys = \\[\"shop:\\w+\"]");
        assertThat(TomlEdit.tree(text()).get("granted_keys"))
                .isEqualTo(TomlEdit.tree(before).get("granted_keys"));
    }

    @ParameterizedTest
    @EnumSource
    void aChangeOfOneNodeLeavesTheRest(Style style) throws IOException {
        ClusterFolder folder = create(style::of);
        String before = text();
        var members = new ArrayList<>(folder.config().everyMember());
        Member old = members.get(1);
        members.set(
                1, new Member(1, old.id(), "localhost", 7100, 7101, "east", Keys.newKey(), List.of(old.publicKey())));
        ClusterConfig changed = folder.config().with(new Roster(folder.config().topology(), members));

        assertThat(ClusterFileText.update(folder, _ -> changed).config())
                .usingRecursiveComparison()
                .isEqualTo(changed);
        assertSameBut(List.of("nodes"), before, style);
    }

    @Test
    void entriesAtTheTopComeAndGoHoweverTheyAreWritten() {
        String text = "a = 1 # mine\nb = [\n 1,\n]\n\n# ends\n[ends]\nx = 1\n\n[limits]\nb = 7\n";

        String changed = TomlEdit.apply(
                text, TomlEdit.tree("a = 1\nb = [1]\nends.x = 1\n"), "a = 2\nc = \"new\"\nends.x = 1\nends.y = 2\n");

        assertThat(changed)
                .isEqualTo("a = 2 # mine\nc = \"new\"\nends.x = 1\nends.y = 2\n\n# ends\n\n[limits]\nb = 7\n");
    }

    private void assertSameBut(List<String> keys, String before, Style style) throws IOException {
        Map<String, Object> others = TomlEdit.tree(before);
        keys.forEach(others::remove);
        assertThat(TomlEdit.tree(text())).containsAllEntriesOf(others).hasSize(others.size() + keys.size());
        assertThat(text().lines())
                .containsSubsequence(before.lines()
                        .filter(line -> line.strip().startsWith("# "))
                        .toList());
        if (style == Style.WINDOWS) {
            assertThat(text()).startsWith("\uFEFF").doesNotContainPattern("(?<!\r)\n");
        }
    }

    private ClusterFolder create(UnaryOperator<String> style) throws IOException {
        ClusterPlan.loopback(1, 3, 7000).create(dir);
        Files.writeString(dir.resolve(ClusterFile.NAME), style.apply(text()));
        return ClusterFolder.open(dir);
    }

    private List<ClientKey> keys() {
        return ClusterFolder.open(dir).config().clientKeys();
    }

    private String text() throws IOException {
        return Files.readString(dir.resolve(ClusterFile.NAME));
    }
}
