package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.group.catalog.Consent;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.updates.submit.Command;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A try of a jar that was refused has stopped the reading of a group's rows, and the next try meets that. */
class StoppedReadingTest {
    private static final String SOURCE = """
            @Application(name = "shop", services = {Users.class}) class Shop {}
            record User(int id) { CHECK }
            @Service(name = "users") class Users {
                static final Table<Integer, User> USERS = Table.of("users", Integer.class, User.class);
                @Exposed public static void fill(Update cx, int rows) {
                    for (int id = 0; id < rows; id++) { cx.put(USERS, id, new User(id)); }
                }
            }
            """;
    private static final byte[] LAX = TestJars.compile(SOURCE.replace("CHECK", ""));
    private static final byte[] STRICT = TestJars.compile(SOURCE.replace(
            "CHECK",
            "User { for (int i = 0; i < 20_000; i++) { if (id < 0) { throw new IllegalArgumentException(); } } }"));

    @Test
    void thatIsNoVerdictOnTheJar() {
        var stage = new Stage(LAX, 1);
        stage.update(0, "users.fill", 2_000).body();
        var stop = new Command.StopReading(new Release("shop", Release.versionOf(STRICT), 1), Consent.NONE);
        List<Response> responses = new ArrayList<>();

        stage.cluster.submitDeployment(0, STRICT, 1, responses::add);
        while (responses.isEmpty()) {
            stage.administer(0, 0, stop).code();
        }

        assertThat(responses.getFirst())
                .isInstanceOfSatisfying(
                        Failure.class, failure -> assertThat(failure.code()).isEqualTo(Code.UNAVAILABLE));
        stage.cluster.deploy(STRICT, 1);
    }
}
