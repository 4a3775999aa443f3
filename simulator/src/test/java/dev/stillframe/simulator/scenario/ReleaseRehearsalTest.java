package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.host.ServiceLog;
import dev.stillframe.core.runtime.host.StepCost;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** Two groups of three and two readers. One reader gets 500 reads a second while a new version is deployed. */
class ReleaseRehearsalTest {
    private static final int DEPLOYER = 0;
    private static final int READER = 6;
    private static final int OTHER_READER = 7;
    private static final byte[] FIRST = version(1, "");
    private static final byte[] SECOND = version(2, "");
    private static final byte[] WIDER = version(2, "", ", @Added int more", "query.key() + query.more()");

    private final Stage stage = new Stage(FIRST, new Topology(2, 3).withReadersApart(2), Limits.DEFAULTS, 1 << 30, 1);
    private final Machine reader = stage.cluster.machine(READER);
    private final List<Stage.Reply> replies = new ArrayList<>();

    /** Whether some pages have the token of a read at the other reader, which is not busy, and so avoids no frame. */
    private boolean withTokens;

    private static byte[] version(int number, String statement) {
        return version(number, statement, "", "query.key()");
    }

    private static byte[] version(int number, String statement, String moreFields, String found) {
        return TestJars.compile("""
                @Application(name = "shop", services = {Front.class, Back.class}) class Shop {}

                @Service(name = "front") class Front {
                    @Exposed public static int page(Read cx, int key) { %2$s return 10 * %1$d + cx.call(Back::part, key); }

                    public record Query(int key%3$s) {}

                    @Exposed public static int find(Read cx, Query query) { return %4$s; }
                }

                @Service(name = "back") class Back {
                    public static int part(Read cx, int key) { return %1$d; }
                }
                """.formatted(number, statement, moreFields, found));
    }

    @Test
    void aQuietClusterWaitsForNothing() {
        List<Response> deployed = deploy(SECOND);
        stage.runFor(150);

        assertThat(deployed).singleElement().isInstanceOf(Answer.class);
        assertThat(rehearsed()).isZero();
    }

    @Test
    void aBusyReaderRunsTheNewVersionBeforeTheSwitchAndNoClientCanTell() {
        List<String> lines = logLines();
        reader.kill();
        reader.start();
        stage.cluster.awaitReady();
        makeBusy();
        stage.runFor(10);
        long before = generalReads();
        // So cheap a release is warm within 2 ms, and the switch must not come before the checks below.
        stage.cluster.network().add(LinkFault.lag(Set.of(READER), Set.of(DEPLOYER), 40_000));
        List<Response> deployed = deploy(version(2, "cx.log(\"new\");"));
        serveUntil(() -> rehearsed() > 100);
        stage.runFor(5);

        assertThat(deployed).isEmpty();
        assertThat(replies).allMatch(reply -> reply.outcome().equals("11"));
        assertThat(reader.replica().counters().get(Counter.READS)).isEqualTo(replies.size());
        assertThat(generalReads()).isEqualTo(before);
        assertThat(lines).isEmpty();

        serveUntil(() -> !deployed.isEmpty());
        assertThat(deployed).singleElement().isInstanceOf(Answer.class);
        stage.awaitOutcome(READER, "front.page", 1, "22");
        assertThat(lines).contains("new");
    }

    @Test
    void readsWithNoTokenMoveToTheNewVersionByDegreesAndNoneWaits() {
        assertCompiledThroughSwitch();

        assertThat(replies).allMatch(reply -> reply.tookMicros() < 5_000);
        List<String> outcomes = replies.stream().map(Stage.Reply::outcome).toList();
        assertThat(outcomes.lastIndexOf("11") - outcomes.indexOf("22"))
                .as("reads, 2 ms apart, while both versions answer")
                .isBetween(250, 600);
        assertThat(outcomes.subList(outcomes.size() - 100, outcomes.size())).containsOnly("22");
    }

    @Test
    void afterTheDeploymentTheOldVersionAnswersNoCallWithItsTokenAndRefusesNoneThatTheNewOneTakes() {
        makeBusy();
        List<Response> deployed = deploy(WIDER);
        serveUntil(() -> !deployed.isEmpty());
        String token =
                Stage.parse(((Answer) deployed.getFirst()).json()).get("token").asText();

        assertThat(stage.readAfter(token, READER, "front.page", 1).outcome()).isEqualTo("22");
        assertThat(stage.read(READER, "front.find", "{'key':1,'more':2}").outcome())
                .isEqualTo("3");
        assertThat(stage.read(READER, "front.find", "{'key':1,'less':2}").outcome())
                .startsWith("bad_request");
        assertThat(stage.read(READER, "front.page", 1).outcome())
                .as("the old version still has reads")
                .isEqualTo("11");
    }

    @Test
    void aReadAtAFrameAmidTheSwitchWaitsForALaterOneAndStaysCompiled() {
        withTokens = true;

        assertCompiledThroughSwitch();
    }

    private void assertCompiledThroughSwitch() {
        makeBusy();
        stage.runFor(10);
        long before = generalReads();
        stage.cluster.network().add(LinkFault.lag(Set.of(DEPLOYER), Set.of(3, 4, 5), 40_000));
        List<Response> deployed = deploy(SECOND);
        serveUntil(() -> !deployed.isEmpty());
        serveFor(1_400);
        stage.runFor(100);

        assertThat(replies.stream().map(Stage.Reply::outcome)).containsOnly("11", "22");
        assertThat(generalReads()).isEqualTo(before);
    }

    @Test
    void aReaderThatNeverWarmsDelaysADeploymentByThirtySecondsAndARollbackByUnderFive() {
        makeSlowAndBusy();

        assertThat(secondsToDeploy(SECOND)).isBetween(29.0, 31.0);
        serveFor(500);
        assertThat(secondsToDeploy(FIRST)).isBetween(3.0, 5.0);
    }

    @Test
    void aRollbackCutsShortTheRehearsalOfAnotherDeployment() {
        stage.cluster.deploy(SECOND, 1);
        makeSlowAndBusy();
        List<Response> third = deploy(version(3, ""));
        serveUntil(() -> rehearsed() > 0);

        assertThat(secondsToDeploy(FIRST)).isLessThan(5.0);
        assertThat(third).singleElement().isInstanceOf(Answer.class);
        stage.awaitOutcome(READER, "front.page", 1, "11");
    }

    @Test
    void aReaderRestsWhileItWaitsForASample() {
        makeBusy();
        secondsToDeploy(SECOND);
        serveFor(1_000);
        List<Response> third = deploy(version(3, ""));
        serveFor(200);
        long before = rehearsed();
        int[] events = {0};

        var _ = stage.cluster.timeline().runUntil(() -> ++events[0] < 0, 200_000);

        assertThat(events[0]).isLessThan(2_000);
        assertThat(rehearsed()).isEqualTo(before);
        assertThat(third).isEmpty();
        serveUntil(() -> !third.isEmpty());
        assertThat(rehearsed()).isGreaterThan(before);
    }

    @Test
    void aDeadReaderIsNotWaitedFor() {
        stage.cluster.machine(OTHER_READER).kill();

        assertThat(secondsToDeploy(SECOND)).isLessThan(1.0);
    }

    @Test
    void aRehearsalEndsWithItsDeployer() {
        makeSlowAndBusy();
        deploy(SECOND);
        serveUntil(() -> rehearsed() > 0);
        stage.cluster.machine(DEPLOYER).kill();
        serveFor(1_500);
        long before = rehearsed();
        serveFor(500);

        assertThat(rehearsed()).isEqualTo(before);
        assertThat(stage.read(READER, "front.page", 1).outcome()).isEqualTo("11");
    }

    private void makeBusy() {
        serveFor(9_000);
    }

    /** Its load would take a quarter of a core, and it rehearses too few reads to call itself warm. */
    private void makeSlowAndBusy() {
        makeBusy();
        reader.processor().priceSteps(_ -> new StepCost(500, 1_000));
    }

    private double secondsToDeploy(byte[] jar) {
        long beganMicros = stage.cluster.timeline().nowMicros();
        List<Response> deployed = deploy(jar);
        serveUntil(() -> !deployed.isEmpty());
        assertThat(deployed.getFirst()).isInstanceOf(Answer.class);
        return (stage.cluster.timeline().nowMicros() - beganMicros) / 1e6;
    }

    private List<Response> deploy(byte[] jar) {
        List<Response> outcome = new ArrayList<>();
        stage.cluster.submitDeployment(DEPLOYER, jar, 1, outcome::add);
        return outcome;
    }

    private void serveFor(long millis) {
        long untilMicros = stage.cluster.timeline().nowMicros() + 1000 * millis;
        serveUntil(() -> stage.cluster.timeline().nowMicros() >= untilMicros);
    }

    private void serveUntil(BooleanSupplier condition) {
        for (int left = 30_000; !condition.getAsBoolean(); left--) {
            assertThat(left).isPositive();
            String token = withTokens && replies.size() % 8 == 0 && rehearsed() > 0
                    ? stage.read(OTHER_READER, "front.page", 0)
                            .body()
                            .get("token")
                            .asText()
                    : null;
            replies.add(stage.startRead(READER, "front.page", replies.size() % 50, token));
            stage.runFor(2);
        }
    }

    private long generalReads() {
        return replies.size() - reader.replica().counters().get(Counter.READS_COMPILED);
    }

    private long rehearsed() {
        return stage.count(Counter.READS_REHEARSED);
    }

    private List<String> logLines() {
        List<String> lines = new ArrayList<>();
        stage.cluster.logServicesTo(new ServiceLog() {
            @Override
            public void line(String method, String text) {
                lines.add(text);
            }

            @Override
            public void unheard(String method, Failure failure) {}
        });
        return lines;
    }
}
