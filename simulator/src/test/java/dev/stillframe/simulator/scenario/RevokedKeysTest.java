package dev.stillframe.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.group.catalog.Consent;
import dev.stillframe.core.replica.Replica;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.LinkFault;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader judges a call's key before each try, whatever has become of the node that took the call. */
class RevokedKeysTest {
    private static final long KEY = 42;
    private static final int SENDER = 3;
    private static final String SOURCE = """
            @Application(name = "tally", services = Tally.class) class App {}
            @Service(name = "tally") class Tally {
                static final Table<Integer, Integer> RUNS = Table.of("runs", Integer.class, Integer.class);
                @Exposed public static void add(Update cx, int key) { cx.put(RUNS, key, cx.get(RUNS, key).orElse(0) + 1); }
                @Exposed public static int get(Read cx, int key) { return cx.get(RUNS, key).orElse(0); }
                @Exposed public static int edition(Read cx, int unused) { return %d; }
            }
            """;
    private static final byte[] JAR = TestJars.compile(SOURCE.formatted(1));

    private final Stage stage = new Stage(JAR, 2);
    private final List<Response> replies = new ArrayList<>();

    @BeforeEach
    void putTheServiceBehindASlowLink() {
        stage.administer(0, 1, new Command.MoveShard("tally", 0));
        stage.runFor(3000);
        stage.cluster.network().add(LinkFault.lag(Set.of(SENDER), Set.of(0, 1, 2), 400_000));
    }

    @Test
    void anUpdateThatIsOnItsWayDoesNotRunButAnotherKeysDoes() {
        add(KEY, null);
        add(KEY, "once");
        add(KEY + 1, null);
        revoke();

        assertThat(replies).filteredOn(Answer.class::isInstance).hasSize(1);
        assertThat(replies)
                .filteredOn(reply -> reply instanceof Failure failure && failure.code() == Code.UNAUTHORIZED)
                .hasSize(2);
        assertThat(count().result().asInt()).isEqualTo(1);
    }

    @Test
    void oneThatHasRunIsNotDenied() {
        add(KEY, "once");
        stage.runFor(3000);
        add(KEY, "once");
        revoke();

        assertThat(replies).hasSize(2).allMatch(Answer.class::isInstance);
    }

    @Test
    void aCommandDoesNotRunThoughItsNodeIsGone() {
        sender().administer(0, new Command.MoveShard("tally", 1), KEY, replies::add);
        stage.runFor(300);
        stage.cluster.machine(SENDER).kill();
        revoke();

        assertThat(count().body().get("heights").has("g0")).isTrue();
    }

    @Test
    void theSameCommandOfAnotherKeyDoes() {
        sender().administer(0, new Command.MoveShard("tally", 1), KEY + 1, replies::add);
        stage.runFor(300);
        stage.cluster.machine(SENDER).kill();
        revoke();

        assertThat(count().body().get("heights").has("g1")).isTrue();
    }

    /** The sender's group has the new jar before the revocation, and the service's group would have it after. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aDeploymentStopsHalfwayAndSaysSoAndAnotherKeyUndoesOrFinishesIt(int edition) {
        List<String> before = releasesOf(SENDER);
        byte[] next = TestJars.compile(SOURCE.formatted(2));
        sender().deploy(next, 1, Consent.NONE, false, KEY, replies::add);
        stage.cluster.timeline().runUntil(() -> !releasesOf(SENDER).equals(before), 20_000_000);
        revoke();

        assertThat(replies).singleElement().isInstanceOfSatisfying(Failure.class, failure -> {
            assertThat(failure.code()).isEqualTo(Code.OUTCOME_UNKNOWN);
            assertThat(failure.message()).contains("deploy again", "revoked");
        });
        assertThat(releasesOf(0)).isEqualTo(before).isNotEqualTo(releasesOf(SENDER));
        assertThat(stage.update(0, "tally.add", 1).code()).isEqualTo("ok");

        stage.cluster.network().heal();
        stage.cluster.deploy(edition == 1 ? JAR : next, 1);

        assertThat(releasesOf(0)).isEqualTo(releasesOf(SENDER));
        assertThat(stage.read(0, "tally.edition", 0).result().asInt()).isEqualTo(edition);
        assertThat(count().result().asInt()).isEqualTo(1);
    }

    private List<String> releasesOf(int node) {
        return stage.cluster.machine(node).replica().catalog().placements().stream()
                .map(placement -> placement.release().version())
                .toList();
    }

    @Test
    void aKeyForOneServiceGetsItsFirstReplyFromAShardThatIsGone() {
        var books = new Stage(TestJars.compile("""
                @Application(name = "books", services = Books.class) class App {}
                @Service(name = "books", shards = 2, reshardable = true) class Books {
                    @Exposed public static int shelve(Update cx, @ShardKey int id) { return id; }
                }
                """), 1);
        books.cluster.setKeyRights((mark, service) -> mark != KEY || "books".equals(service));
        Runnable shelveAll = () -> {
            for (int id = 0; id < 32; id++) {
                byte[] argument = Integer.toString(id).getBytes(UTF_8);
                var request = new Request(
                        true,
                        "books-1",
                        "shelve",
                        argument,
                        null,
                        0,
                        Consistency.FRAME,
                        "book " + id,
                        false,
                        false,
                        "loader",
                        false);
                books.cluster.machine(0).replica().submit(request, null, KEY, replies::add);
            }
            books.runFor(3000);
        };
        shelveAll.run();
        long shelved = replies.stream().filter(Answer.class::isInstance).count();
        assertThat(shelved).isPositive();
        replies.clear();
        books.reshard(0, "books", 1);
        shelveAll.run();

        assertThat(replies).filteredOn(Answer.class::isInstance).hasSize((int) shelved);
    }

    private void add(long mark, String idempotencyKey) {
        sender().submit(Request.update("tally", "add", "1".getBytes(UTF_8), idempotencyKey), null, mark, replies::add);
        stage.runFor(50);
    }

    private void revoke() {
        stage.cluster.setKeyRights((mark, _) -> mark != KEY);
        stage.runFor(6000);
    }

    private Stage.Reply count() {
        return stage.read(0, "tally.get", 1, Consistency.FRESH, false);
    }

    private Replica sender() {
        return stage.cluster.machine(SENDER).replica();
    }
}
