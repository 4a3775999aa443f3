package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.group.catalog.Consent;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.updates.submit.Command;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No deployment makes a stored row expire sooner unless the operator names its table, or at another instant than the row shows. */
class ChangedExpiryTest {
    private static final String SOURCE = """
            @Application(name = "office", services = Files.class) class Office {}
            record Doc(boolean held, Instant made, Instant seen, Instant shut) { Doc { %s } }
            @Service(name = "files") class Files {
                static final Table<Integer, Doc> DOCS = Table.of("docs", Integer.class, Doc.class)%s;
                @Exposed public static void add(Update cx, int id) {
                    cx.put(DOCS, id, new Doc(true, cx.now().minusSeconds(1000), cx.now().minusSeconds(100), null));
                }
                @Exposed public static int count(Read cx) { return cx.scan(DOCS, null, null, 9).size(); }
            }
            """;
    private static final byte[] NO_TABLE = TestJars.compile("""
            @Application(name = "office", services = Files.class) class Office {}
            @Service(name = "files") class Files {}
            """);
    private static final byte[] FOR_EVER = TestJars.compile(SOURCE.formatted("", ""));
    private static final byte[] LONG = jar("", "seen", 500);
    private static final byte[] SHORT = jar("", "seen", 10);
    private static final Consent CONSENT = Consent.toExpire("files.docs");
    private static final String ADVICE = "--expire files.docs";

    private final Stage stage = new Stage(NO_TABLE, 1);

    @Test
    void aRollbackToAShorterLifetimeNeedsConsent() {
        fillUnder(SHORT, LONG);
        assertRefused(SHORT, Consent.NONE, ADVICE);
        assertRefused(SHORT, Consent.toExpire("files.doc"), "cannot expire files.doc: ");
        stage.cluster.deploy(SHORT, 1, CONSENT);
        stage.awaitOutcome(0, "files.count", "{}", "0");
        stage.cluster.deploy(SHORT, 1, CONSENT);
    }

    @Test
    void soDoANewExpiryAndAnEarlierField() {
        fillUnder(LONG);
        assertRefused(jar("", "made", 500), Consent.NONE, ADVICE);
        stage.cluster.deploy(FOR_EVER, 1);
        assertRefused(LONG, Consent.NONE, ADVICE);
    }

    @Test
    void anExpiryThatHastensNoRowNeedsNone() {
        fillUnder(jar("", "made", 1400));
        stage.cluster.deploy(LONG, 1);
        stage.cluster.deploy(FOR_EVER, 1);
        stage.cluster.deploy(jar("", "shut", 0), 1);
    }

    @Test
    void aTableReturnsFreelyOnlyWithTheExpiryThatItLeftWith() {
        fillUnder(LONG);
        stage.cluster.deploy(NO_TABLE, 1);
        assertThat(stage.cluster.tryDeploy(0, SHORT, 1)).asString().contains(ADVICE);
        stage.cluster.deploy(LONG, 1);
        stage.cluster.deploy(FOR_EVER, 1);
        stage.cluster.deploy(NO_TABLE, 1);
        assertThat(stage.cluster.tryDeploy(0, LONG, 1)).asString().contains(ADVICE);
    }

    @Test
    void noRowSlipsInBetweenTheCheckAndTheActivation() {
        stage.cluster.deploy(LONG, 1);
        agreeTo(SHORT, Consent.NONE);
        assertThat(stage.update(0, "files.add", 1).message()).contains("is being deployed");
    }

    @Test
    void aTryWithConsentHoldsUpNoUpdateAndLendsItsVerdictToNoOther() {
        stage.cluster.deploy(LONG, 1);
        agreeTo(SHORT, CONSENT);
        stage.update(0, "files.add", 1).result();
        assertRefused(SHORT, Consent.NONE, ADVICE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"if (held) seen = null;", "seen = made.plusSeconds(5000);", "seen = made;"})
    void aConstructorMayNotChangeAStoredInstant(String constructor) {
        fillUnder(LONG);
        assertRefused(jar(constructor, "seen", 500), CONSENT, "files.docs: its constructor changes the field seen");
        stage.cluster.deploy(jar("if (!held) seen = null;", "seen", 500), 1);
    }

    @Test
    void norFillInOneThatIsNull() {
        fillUnder(FOR_EVER);
        assertRefused(jar("if (shut == null) shut = made;", "shut", 500), CONSENT, "changes the field shut");
    }

    private void fillUnder(byte[]... jars) {
        for (byte[] jar : jars) {
            stage.cluster.deploy(jar, 1);
        }
        stage.update(0, "files.add", 1).result();
    }

    private void agreeTo(byte[] jar, Consent consent) {
        stage.administer(0, 0, new Command.Install(new Release("office", Release.versionOf(jar), 1), jar, consent));
    }

    private void assertRefused(byte[] jar, Consent consent, String reason) {
        assertThat(stage.cluster.tryDeploy(0, jar, 1, consent)).asString().contains(reason);
        stage.runFor(2_000);
        assertThat(stage.read(0, "files.count", "{}").outcome()).isEqualTo("1");
    }

    private static byte[] jar(String constructor, String field, int seconds) {
        return TestJars.compile(
                SOURCE.formatted(constructor, ".expiring(\"%s\", Duration.ofSeconds(%d))".formatted(field, seconds)));
    }
}
