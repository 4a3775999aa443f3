package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.simulator.SimulatedBackup;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A jar is refused if it would take one stored field or key for another. */
class LookalikesTest {
    private static final String SHOP = """
            @Application(name = "shop", services = Users.class) class Shop {}
            @Service(name = "users") class Users { %s }
            """;
    private static final byte[] EMPTY = TestJars.compile(SHOP.formatted(""));

    private final Stage stage = new Stage(EMPTY, 1);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFieldCannotHaveTheTagOfAFormerOne(boolean leftBehind) {
        stage.cluster.deploy(storing("String note2042", "text", ""), 1);
        stage.update(0, "users.put", "'secret'").result();
        if (leftBehind) {
            stage.cluster.deploy(EMPTY, 1);
        }

        assertThat(stage.cluster.tryDeploy(0, storing("String mail4308", "text", ""), 1))
                .asString()
                .contains("User.mail4308: has the same hash as the former field note2042");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "Set<Mail> mails|Set.of(new Mail(\"ann\"), new Mail(text))",
                "List<Optional<Map<Mail, Long>>> credit|List.of(Optional.of(Map.of(new Mail(\"ann\"), 1L, new Mail(text), 2L)))",
                "Copying copying|new Copying(Set.of(new Mail(\"ann\"), new Mail(text)))",
                "Map<Integer, Club> clubs|Map.of(1, new Open(Set.of(new Mail(\"ann\"), new Mail(text))))"
            })
    void aNewEqualsCannotMergeStoredKeys(String field, String value) {
        String mail = """
                sealed interface Club {} record Open(Set<Mail> mails) implements Club {}
                record Copying(Set<Mail> mails) { Copying { mails = Set.copyOf(mails); } }
                record Mail(String text) {
                    @Override public boolean equals(Object other) { return other instanceof Mail that && that.text.%s(text); }
                    @Override public int hashCode() { return text.length(); }
                }
                """;
        byte[] merging = storing(field, value, mail.formatted("equalsIgnoreCase"));
        stage.cluster.deploy(storing(field, value, mail.formatted("equals")), 1);
        stage.update(0, "users.put", "'ANN'").result();

        assertThat(stage.cluster.tryDeploy(0, merging, 1)).asString().contains("would become equal as a Mail");

        stage.update(0, "users.put", "'bob'").result();
        stage.cluster.deploy(merging, 1);
        stage.assertUnharmed();
    }

    @Test
    void equalMembersExcuseARowFromNoOtherCheck() {
        String types = """
                enum Tier { %s }
                record Mail(String text) {
                    @Override public boolean equals(Object other) { return other instanceof Mail; }
                    @Override public int hashCode() { return 0; }
                    static Set<Mail> both() {
                        var set = new TreeSet<Mail>(Comparator.comparing(Mail::text));
                        set.addAll(List.of(new Mail("ann"), new Mail("bob")));
                        return set;
                    }
                }
                """;
        String fields = "Tier tier, Set<Mail> mails";
        String value = "Tier.values()[0], Mail.both()";
        stage.cluster.deploy(storing(fields, value, types.formatted("GOLD, TIN")), 1);
        stage.update(0, "users.put", "''").result();

        assertThat(String.valueOf(stage.cluster.tryDeploy(0, storing(fields, value, types.formatted("TIN")), 1)))
                .contains("cannot read a row", "GOLD");
        stage.cluster.deploy(storing(fields, value, types.formatted("GOLD, TIN, LEAD")), 1);
    }

    @Test
    void equalMembersExcuseNoFurtherOnes() {
        stage.cluster.deploy(mailsEqualBy("text.toLowerCase(Locale.ROOT)"), 1);
        stage.update(0, "users.put", "''").result();

        assertThat(String.valueOf(stage.cluster.tryDeploy(0, mailsEqualBy("text.substring(0, 1)"), 1)))
                .contains("would become equal as a Mail");
        stage.cluster.deploy(mailsEqualBy("text.toUpperCase(Locale.ROOT)"), 1);
    }

    @Test
    void aLeftTableReturnsWithEqualMembersOnlyUnderItsLastJar() {
        byte[] without = TestJars.compile("""
                @Application(name = "shop", services = Users.class) class Shop {}
                @Service(name = "users") class Users {}
                """);
        byte[] merging = mailsEqualBy("text.toLowerCase(Locale.ROOT)");
        var own = new Stage(without, 1);
        own.cluster.deploy(merging, 1);
        own.update(0, "users.put", "''").result();
        own.cluster.deploy(without, 1);
        own.cluster.deploy(merging, 1);

        own.cluster.deploy(mailsEqualBy("text"), 1);
        own.cluster.deploy(without, 1);
        assertThat(String.valueOf(own.cluster.tryDeploy(0, merging, 1))).contains("would become equal as a Mail");
    }

    /** Cluster version 4 did not note which jar had left a table. */
    @Test
    void soWithNoSuchNoteEveryJarIsChecked() {
        byte[] without = TestJars.compile("""
                @Application(name = "shop", services = Users.class) class Shop {}
                @Service(name = "users") class Users {}
                """);
        byte[] merging = mailsEqualBy("text.toLowerCase(Locale.ROOT)");
        byte[] telling = mailsEqualBy("text");
        var old = new Stage(without, 1);
        List.of(merging, telling).forEach(jar -> old.cluster.deploy(jar, 1));
        old.update(0, "users.put", "''").result();
        old.cluster.deploy(without, 1);
        var backup = new SimulatedBackup(old.cluster, List.of(old.cluster.machine(0)));
        old.cluster.await("the backup", backup::isFinished);
        backup.alter(state -> PlatformRow.LEFT_VERSION.rowsIn(state).forEach(row -> state.delete(row.key())));
        var restored = backup.restore(1, 1);

        assertThat(String.valueOf(restored.tryDeploy(0, merging, 1))).contains("would become equal as a Mail");
        restored.deploy(telling, 1);
    }

    private static byte[] mailsEqualBy(String key) {
        return storing("Set<Mail> mails", "Mail.all()", """
                record Mail(String text) {
                    String key() { return %s; }
                    @Override public boolean equals(Object other) { return other instanceof Mail that && that.key().equals(key()); }
                    @Override public int hashCode() { return 0; }
                    static Set<Mail> all() {
                        var set = new TreeSet<Mail>(Comparator.comparing(Mail::text));
                        set.addAll(List.of(new Mail("ann"), new Mail("ANN"), new Mail("amy")));
                        return set;
                    }
                }
                """.formatted(key));
    }

    private static byte[] storing(String field, String value, String declarations) {
        return TestJars.compile(declarations + SHOP.formatted("""
                record User(%s) {}
                static final Table<Integer, User> USERS = Table.of("users", Integer.class, User.class);
                @Exposed public static void put(Update cx, String text) { cx.put(USERS, 0, new User(%s)); }
                """.formatted(field, value)));
    }
}
