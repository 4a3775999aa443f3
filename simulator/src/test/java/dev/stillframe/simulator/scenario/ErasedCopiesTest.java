package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.group.catalog.Consent;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.updates.submit.Command;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A move or a resharding has ended, and a group is still deleting the old copies of the rows. */
class ErasedCopiesTest {
    private static final String SOURCE = """
            @Application(name = "shop", services = {Users.class}) class Shop {}
            record User(int id FIELD) {}
            @Service(name = "users", shards = 2, reshardable = true) class Users {
                static final Table<Integer, User> USERS = Table.of("users", Integer.class, User.class).shardedByKey();
                @Exposed public static void fill(Update cx, int from) {
                    for (int id = from; id < from + 100; id++) {
                        if (cx.shardOf(Users.class, id) == cx.shard()) { cx.put(USERS, id, new User(id VALUE)); }
                    }
                }
                @Exposed public static void empty(Update cx, int unused) {
                    cx.scan(USERS, null, null, 2000).forEach(row -> cx.delete(USERS, row.key()));
                }
            }
            """;
    private static final byte[] NOTED =
            TestJars.compile(SOURCE.replace("FIELD", ", String note").replace("VALUE", ", \"secret\""));
    private static final byte[] BARE =
            TestJars.compile(SOURCE.replace("FIELD", "").replace("VALUE", ""));

    private final Stage stage = new Stage(NOTED, 2, Limits.DEFAULTS.with(Limit.CHECKPOINT_BYTES, 2 << 10));

    ErasedCopiesTest() {
        for (int from = 0; from < 3_000; from += 100) {
            stage.update(0, "users-1.fill", from).body();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anErasureAnswersOnlyOnceTheyAreGone(boolean moves) {
        if (moves) {
            stage.administer(0, 1, new Command.MoveShard("users-1", 0)).body();
        } else {
            stage.administer(0, 0, new Command.ReshardService("users", 4)).body();
        }
        awaitDeletion();

        assertThat(deploy(BARE, Consent.toErase("User.note"))).isInstanceOf(Answer.class);

        assertThat(isDeleting()).isFalse();
        assertThat(deploy(NOTED, Consent.NONE)).isInstanceOf(Answer.class);
        stage.assertUnharmed();
    }

    @Test
    void theyKeepNoJarOut() {
        stage.administer(0, 1, new Command.MoveShard("users-1", 0)).body();
        awaitDeletion();
        stage.update(0, "users-1.empty", 0).body();

        assertThat(deploy(BARE, Consent.NONE)).isInstanceOf(Answer.class);
        assertThat(isDeleting()).isTrue();
    }

    private void awaitDeletion() {
        stage.cluster.await("the deletion to begin", this::isDeleting);
        stage.runFor(50);
    }

    private boolean isDeleting() {
        return stage.cluster.awaitLeader(1).replica().status().warnings().stream()
                .anyMatch(warning -> warning.contains("delet"));
    }

    private Response deploy(byte[] jar, Consent consent) {
        List<Response> responses = new ArrayList<>();
        stage.cluster.submitDeployment(0, jar, 1, consent, responses::add);
        stage.cluster.await("the deployment", () -> !responses.isEmpty());
        return responses.getFirst();
    }
}
