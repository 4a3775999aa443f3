package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.across.message.Triage;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.group.catalog.Consent;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedBackup;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Running code knows every stored field: a jar that lacks one is refused, unless its deployment erases it for good. */
class StoredFieldsTest {
    private static final String SOURCE = """
            @Application(name = "shop", services = {Front.class, Back.class}) class Shop {}
            record User(int logins /*c , int credit c*/) {}
            record Till(int sales /*t , int credit t*/) {}
            enum Mood { CALM /*m , CROSS m*/ }
            @Service(name = "front") class Front {
                static final Table<Integer, Mood> MOODS = Table.of("moods", Integer.class, Mood.class);
                @Exposed public static void feel(Update cx, Mood mood) { cx.put(MOODS, 0, mood); }
                static final Table<Integer, User> COPIES = Table.of("copies", Integer.class, User.class);
                @Exposed public static void send(Update cx, User user) { cx.send(Back::save, user); }
                @Exposed public static void later(Update cx, User user) { cx.sendAt(cx.now().plusSeconds(40), Back::save, user); }
                @Exposed public static void fail(Update cx, User user) { cx.send(Back::picky, user); }
                @Exposed public static void ask(Update cx, User user) { cx.send(Back::open, 0, Front::told, user); }
                public static void told(Update cx, User user, Outcome<Integer> outcome) { cx.send(Back::save, user); }
                @Exposed public static void copy(Update cx) { cx.put(COPIES, 0, cx.call(Back::user, 0)); }
                @ReadsOwnService @Exposed public static void relay(Update cx) { cx.put(COPIES, 0, cx.call(Front::fetch, 0)); }
                @Exposed public static User fetch(Read cx, int id) { return cx.call(Back::user, id); }
                @Exposed public static int logins(Read cx, User user) { return cx.call(Back::loginsOf, user); }
            }
            @Service(name = "back") class Back {
                static final Table<Integer, User> USERS = Table.of("users", Integer.class, User.class);
                static final Table<Integer, Till> TILLS = Table.of("tills", Integer.class, Till.class);
                @Exposed public static void save(Update cx, User user) { cx.put(USERS, 0, user); }
                @Exposed public static void till(Update cx, Till till) { cx.put(TILLS, 0, till); }
                @Exposed public static void clear(Update cx) { cx.delete(USERS, 0); }
                @Exposed public static int open(Update cx, int unused) { return 0; }
                @Exposed public static void fill(Update cx, int from) {
                    for (int id = from; id < from + 5000; id++) { cx.put(USERS, id, new User(1 /*c , 500 c*/)); }
                }
                @Exposed public static void login(Update cx, int id) {
                    User old = cx.get(USERS, id).orElseThrow();
                    cx.put(USERS, id, new User(old.logins() + STEP /*c , old.credit() c*/));
                }
                public static void picky(Update cx, User user) {
                    if (cx.get(TILLS, 0).isEmpty()) { throw new Rejected("no till"); }
                    save(cx, user);
                }
                @Exposed public static User user(Read cx, int id) { return cx.get(USERS, id).orElse(null); }
                public static int loginsOf(Read cx, User user) { return user.logins(); }
                @Exposed public static long credit(Read cx) {
                    long sum = 0;
                    /*c for (var row : cx.scan(USERS, null, null, 100_000)) { sum += row.value().credit(); } c*/
                    return sum;
                }
            }
            """;
    private static final byte[] OLD = jar(1, "t");
    private static final byte[] NEW = jar(100, "t", "c");
    private static final byte[] OLD_LOGIC = jar(1, "t", "c");
    private static final String CREDIT = "User.credit";
    private static final String RICH = "{'logins':1,'credit':500}";
    private static final String ERASED = "{'logins':1,'credit':0}";
    private static final int ROWS = 40_000;

    /** The third group has no service. */
    private Stage stage = new Stage(OLD, 3);

    private SimulatedCluster cluster = stage.cluster;

    @Test
    void aRollbackIsRefusedAndItsAdviceBringsTheOldLogicBack() {
        cluster.deploy(NEW, 1);
        stage.update(0, "back.save", RICH).result();

        assertThat(refusalOf(OLD))
                .contains("back.users: a row in back holds User.credit", "today's records", "--erase User.credit");

        cluster.deploy(OLD_LOGIC, 1);
        stage.update(0, "back.login", 0).result();
        stage.awaitOutcome(0, "back.user", 0, "{'logins':2,'credit':500}");
        stage.assertUnharmed();
    }

    @Test
    void aFieldAtItsDefaultHoldsNoData() {
        cluster.deploy(NEW, 1);
        stage.update(0, "back.save", ERASED).result();
        cluster.deploy(OLD, 1);
        stage.update(0, "back.login", 0).result();
    }

    @ParameterizedTest
    @CsvSource({"later, back.save", "fail, back.picky"})
    void aTimerOrAFailedMessageHoldsItTooUntilItIsErased(String call, String handler) {
        cluster.deploy(NEW, 1);
        stage.update(0, "front." + call, RICH).result();
        stage.runFor(200);
        assertThat(refusalOf(OLD)).contains(handler + ": a message in back holds User.credit");

        cluster.deploy(OLD, 1, CREDIT);
        cluster.deploy(NEW, 1);

        retryFailures();
        stage.runFor(call.equals("later") ? 40_000 : 0);
        stage.awaitOutcome(0, "back.user", 0, ERASED);
    }

    @ParameterizedTest
    @CsvSource({"send, back.save", "ask, front.told"})
    void soDoesAQueuedMessageOrItsCallbacksContext(String call, String handler) {
        cluster.deploy(NEW, 1);
        cluster.group(1).forEach(Machine::pause);
        stage.update(0, "front." + call, RICH).result();

        assertThat(stage.administer(0, 0, new Command.Install(releaseOf(OLD), OLD))
                        .message())
                .contains(handler + ": a message in", "holds User.credit");
    }

    @Test
    void noUpdateStoresTheFieldBetweenTheCheckAndTheActivation() {
        cluster.deploy(NEW, 1);
        agreeTo(OLD);

        assertThat(stage.update(0, "back.save", RICH).message()).contains("is being deployed", CREDIT);
        assertThat(stage.update(0, "front.later", RICH).message()).contains("is being deployed", CREDIT);
        stage.update(0, "back.save", ERASED).result();
    }

    @Test
    void aTryThatErasesLendsItsVerdictToNoneThatDoesNot() {
        cluster.deploy(NEW, 1);
        agreeTo(OLD, CREDIT);
        stage.update(0, "back.save", RICH).result();

        assertThat(refusalOf(OLD)).contains("holds User.credit");
    }

    @Test
    void norDoTwoSuchTriesKeepEachOtherFromTheirVerdicts() {
        fill();
        List<Response> ended = new ArrayList<>();
        cluster.submitDeployment(0, OLD, 1, Consent.NONE, ended::add);
        cluster.submitDeployment(1, OLD, 1, Consent.toErase(CREDIT), ended::add);
        stage.runFor(5_000);

        assertThat(ended).hasSize(2);
        cluster.deploy(OLD, 1, CREDIT);
        assertAllErased();
    }

    @Test
    void aNewFieldWaitsForItsReceiversGroup() {
        agreeTo(NEW);
        activate(0, NEW);
        stage.update(0, "front.send", RICH).result();
        stage.runFor(1_000);

        assertThat(stage.read(0, "back.user", 0).outcome()).isEqualTo("null");
        assertThat(stage.read(0, "front.logins", RICH).code()).isEqualTo("unavailable");
        assertThat(stage.read(0, "front.logins", ERASED).outcome()).isEqualTo("1");

        cluster.deploy(NEW, 1);
        stage.awaitOutcome(0, "back.user", 0, RICH);
        assertThat(stage.count(Counter.MESSAGES_FAILED)).isZero();
    }

    @Test
    void alsoIfItWasOnceErased() {
        cluster.deploy(NEW, 1);
        cluster.deploy(OLD, 1, CREDIT);
        aNewFieldWaitsForItsReceiversGroup();
    }

    @Test
    void anOldUpdateStoresNoCopyOfWhatANewReadReturns() {
        agreeTo(NEW);
        activate(1, NEW);
        stage.update(3, "back.save", RICH).result();

        assertThat(stage.update(0, "front.copy", "{}").code()).isEqualTo("unavailable");
    }

    @Test
    void norOfWhatAnOldReadPassesOnThoughAClientMayHaveThat() {
        anOldUpdateStoresNoCopyOfWhatANewReadReturns();

        for (Machine machine : cluster.machines()) {
            assertThat(stage.update(machine.node(), "front.relay", "{}").code()).isEqualTo("unavailable");
            assertThat(stage.read(machine.node(), "front.fetch", 0).outcome()).isEqualTo("{'logins':1}");
        }
        cluster.deploy(NEW, 1);
        stage.update(0, "front.relay", "{}").result();
    }

    @ParameterizedTest
    @ValueSource(strings = {"send", "fail"})
    void anErasedFieldIsDroppedFromTheMessagesOfAGroupThatHasYetToSwitch(String call) {
        cluster.deploy(NEW, 1);
        agreeTo(OLD, CREDIT);
        activate(1, OLD, CREDIT);
        stage.runFor(200);
        stage.update(0, "front." + call, RICH).result();
        stage.runFor(200);
        activate(0, OLD, CREDIT);
        activate(2, OLD, CREDIT);

        cluster.deploy(NEW, 1);
        retryFailures();
        stage.awaitOutcome(0, "back.user", 0, ERASED);
    }

    @Test
    void itCannotReturnWhileAQueuedMessageHoldsIt() {
        cluster.deploy(NEW, 1);
        agreeTo(OLD, CREDIT);
        activate(1, OLD, CREDIT);
        cluster.group(1).forEach(Machine::pause);
        stage.update(0, "front.send", RICH).result();
        activate(0, OLD, CREDIT);

        assertThat(stage.administer(0, 0, new Command.Install(releaseOf(NEW), NEW))
                        .message())
                .contains("holds User.credit, which was erased");
    }

    @Test
    void aNamesakeInAnotherRecordIsNotErased() {
        cluster.deploy(NEW, 1);
        stage.update(0, "back.till", "{'sales':1,'credit':9}").result();
        cluster.deploy(OLD, 1, CREDIT);

        assertThat(refusalOf(jar(1))).contains("--erase Till.credit");
    }

    @Test
    void aFieldThatHasReturnedIsProtectedAgain() {
        cluster.deploy(NEW, 1);
        cluster.deploy(OLD, 1, CREDIT);
        cluster.deploy(OLD, 1, CREDIT);
        aRollbackIsRefusedAndItsAdviceBringsTheOldLogicBack();
    }

    @ParameterizedTest
    @CsvSource({"User.credti, no version", "User.logins, still has", "Usr.credit, a record named Usr", "credit, such as"
    })
    void aWrongNameIsRefusedAndChangesNothing(String name, String reason) {
        cluster.deploy(NEW, 1);
        stage.update(0, "back.save", RICH).result();

        assertThat(refusalOf(OLD, CREDIT, name)).contains("cannot erase " + name, reason);

        stage.update(0, "back.login", 0).result();
        stage.awaitOutcome(0, "back.user", 0, "{'logins':101,'credit':500}");
    }

    @Test
    void theDeploymentAnswersOnceTheSweepHasEndedAndUpdatesGoOnMeanwhile() {
        fill();
        List<Response> deployed = new ArrayList<>();
        cluster.submitDeployment(0, OLD, 1, Consent.toErase(CREDIT), deployed::add);
        cluster.await("the sweep", this::isSweeping);

        stage.update(3, "back.login", ROWS - 1).result();
        assertThat(isSweeping()).isTrue();
        assertThat(deployed).isEmpty();

        cluster.await("the deployment", () -> !deployed.isEmpty());
        assertThat(deployed).singleElement().isInstanceOf(Answer.class);
        assertThat(isSweeping()).isFalse();
        assertAllErased();
        assertThat(stage.read(0, "back.user", ROWS - 1).outcome()).isEqualTo("{'logins':2,'credit':0}");
    }

    @Test
    void aSweepGoesOnUnderAnotherLeaderAndAfterItsWholeGroupWasKilled() {
        beginSweep();
        Machine leader = cluster.awaitLeader(1);
        leader.kill();
        cluster.awaitLeader(1);
        cluster.await("the next leader's sweep", this::isSweeping);
        cluster.group(1).stream().filter(machine -> machine != leader).forEach(Machine::kill);
        cluster.group(1).forEach(Machine::start);
        cluster.awaitReady();

        awaitSweep();
        assertAllErased();
    }

    @Test
    void andInAClusterThatIsRestoredFromTheMiddleOfIt() {
        fill();
        agreeTo(OLD, CREDIT);
        List.of(0, 2).forEach(group -> activate(group, OLD, CREDIT));
        var backup = new SimulatedBackup(
                cluster, IntStream.range(0, 3).mapToObj(cluster::awaitLeader).toList());
        // The backup's frame lies 200 ms ahead.
        stage.runFor(170);
        activate(1, OLD, CREDIT);
        stage.runFor(40);
        assertThat(isSweeping()).isTrue();
        cluster.await("the backup", backup::isFinished);
        cluster = backup.restore(3, 7);
        stage = new Stage(cluster);

        awaitSweep();
        assertAllErased();
    }

    @Test
    void aMoveWaitsForIt() {
        beginSweep();
        cluster.await("the move", () -> {
            stage.administer(0, 1, new Command.MoveShard("back", 2));
            return stage.count(Counter.SHARDS_TAKEN_OVER) > 0;
        });

        awaitSweep();
        assertAllErased();
    }

    @Test
    void andTheFieldCannotReturnHalfErased() {
        beginSweep();

        assertThat(stage.administer(0, 1, new Command.Install(releaseOf(NEW), NEW))
                        .message())
                .contains("holds User.credit, which was erased");
    }

    @Test
    void norWhileOneGroupHasErasedItAndAnotherHasNot() {
        cluster.deploy(NEW, 1);
        stage.update(0, "back.save", RICH).result();
        stage.update(0, "front.copy", "{}").result();
        cutShortAfterGroupOne(OLD, CREDIT);

        assertThat(refusalOf(OLD)).contains("front.copies: a row in front holds User.credit");
        assertThat(refusalOf(NEW)).contains("which was erased in g1 but not in g0", "--erase User.credit");

        cluster.deploy(OLD, 1, CREDIT);
        cluster.deploy(NEW, 1);
        cluster.deploy(OLD, 1);
    }

    @Test
    void anErasureWhoseJarNoLongerFitsIsFinishedByTheNewerJarWithoutTheField() {
        byte[] moody = jar(100, "t", "c", "m");
        cluster.deploy(moody, 1);
        stage.update(0, "back.save", RICH).result();
        stage.update(0, "front.copy", "{}").result();
        cutShortAfterGroupOne(OLD, CREDIT);
        // The first group's fence lapses.
        stage.runFor(65_000);
        stage.update(0, "front.feel", "'CROSS'").result();

        assertThat(refusalOf(OLD, CREDIT)).contains("front.moods", "CROSS");
        assertThat(refusalOf(moody)).contains("If that jar is refused, build this one without what was erased");

        cluster.deploy(jar(100, "t", "m"), 1, CREDIT);
        cluster.deploy(moody, 1);
        stage.awaitOutcome(0, "back.user", 0, ERASED);
        assertThat(refusalOf(OLD)).contains("CROSS");
    }

    @Test
    void butAReturnThatWasCutShortIsSimplyRepeated() {
        cluster.deploy(NEW, 1);
        cluster.deploy(OLD, 1, CREDIT);
        cutShortAfterGroupOne(NEW);
        stage.update(3, "back.save", RICH).result();

        cluster.deploy(NEW, 1);
        stage.awaitOutcome(0, "back.user", 0, RICH);
    }

    /** The first group agrees to a jar, and is down when the others switch. The deployer then dies. */
    private void cutShortAfterGroupOne(byte[] jar, String... erased) {
        cluster.group(1).forEach(Machine::pause);
        cluster.submitDeployment(6, jar, 1, Consent.toErase(erased), _ -> {});
        stage.runFor(2_000);
        cluster.group(0).forEach(Machine::kill);
        cluster.group(1).forEach(Machine::resume);
        stage.runFor(5_000);
        cluster.machine(6).kill();
        cluster.machine(6).start();
        cluster.group(0).forEach(Machine::start);
        cluster.awaitReady();
        stage.runFor(15_000);
    }

    private void fill() {
        cluster.deploy(NEW, 1);
        for (int from = 0; from < ROWS; from += 5000) {
            stage.update(3, "back.fill", from).result();
        }
    }

    private void beginSweep() {
        fill();
        agreeTo(OLD, CREDIT);
        List.of(0, 2, 1).forEach(group -> activate(group, OLD, CREDIT));
        assertThat(isSweeping()).isTrue();
    }

    private boolean isSweeping() {
        return cluster.leader(1).stream()
                .flatMap(leader -> leader.replica().status().warnings().stream())
                .anyMatch(warning -> warning.contains("is erasing"));
    }

    private void awaitSweep() {
        cluster.awaitLeader(1);
        stage.administer(0, 1, new Command.AwaitSweep());
    }

    private void assertAllErased() {
        cluster.deploy(NEW, 1);
        stage.awaitOutcome(0, "back.user", ROWS / 2, ERASED);
        assertThat(stage.read(0, "back.credit", "{}").outcome()).isEqualTo("0");
    }

    private void retryFailures() {
        stage.update(0, "back.till", "{'sales':0,'credit':0}").result();
        stage.administer(0, 1, new Command.Messages(new Triage(Triage.Verb.RETRY, "")))
                .body();
    }

    /** The first round of a deployment, in every group. */
    private void agreeTo(byte[] jar, String... erased) {
        for (int group = 0; group < 3; group++) {
            var install = new Command.Install(releaseOf(jar), jar, Consent.toErase(erased));
            assertThat(stage.administer(0, group, install).code()).isEqualTo("ok");
        }
    }

    private void activate(int group, byte[] jar, String... erased) {
        var activate = new Command.Activate(releaseOf(jar), true, Consent.toErase(erased));
        assertThat(stage.administer(0, group, activate).code()).isEqualTo("ok");
    }

    private String refusalOf(byte[] jar, String... erased) {
        return cluster.tryDeploy(0, jar, 1, erased) instanceof Failure failure ? failure.message() : "accepted";
    }

    private static Release releaseOf(byte[] jar) {
        return new Release("shop", Release.versionOf(jar), 1);
    }

    /** @param parts the marks of the comments that it has as code */
    private static byte[] jar(int step, String... parts) {
        String source = SOURCE.replace("STEP", "" + step);
        for (String part : parts) {
            source = source.replace("/*" + part, "").replace(part + "*/", "");
        }
        return TestJars.compile(source);
    }
}
