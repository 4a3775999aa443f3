package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.call.Overload;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** One node can hold a frame that the others who must sign for it have let go. */
class LateProofTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Till.class}) class Shop {}
            @Service(name = "till") class Till {
                static final Table<Integer, Integer> SUMS = Table.of("sums", Integer.class, Integer.class);
                @Exposed public static void put(Update cx, int key) { cx.put(SUMS, key, 1); }
                @Exposed public static int get(Read cx, int key) { return cx.get(SUMS, key).orElse(0); }
            }
            """);

    @Test
    void proofsThatWaitForOneGroupLeaveRoomForAnothers() {
        Stage stage =
                new Stage(TestJars.compile("""
                @Application(name = "pair", services = {Near.class, Far.class}) class Pair {}
                @Service(name = "near") class Near { @Exposed public static int one(Read cx, int key) { return 1; } }
                @Service(name = "far") class Far { @Exposed public static int one(Read cx, int key) { return 1; } }
                """), new Topology(2, 3).withReadersApart(1), Limits.DEFAULTS, 256 << 20, 1);
        int reader = 6;
        int far = stage.cluster.machine(0).replica().status().services().get("far");
        int leader = stage.cluster.awaitLeader(far).node();
        stage.cluster
                .network()
                .add(LinkFault.cut(Set.of(reader), stage.cluster.nodes(node -> node / 3 == far && node != leader)));
        stage.runFor(3_000);
        Request waiting = new Request(
                false,
                "far",
                "one",
                new byte[] {'0'},
                null,
                0,
                Consistency.FRAME,
                null,
                true,
                false,
                Request.ANONYMOUS,
                true);
        List<Response> replies = new ArrayList<>();
        for (int i = 0; i < 300; i++) {
            stage.cluster.submit(reader, waiting, replies::add);
        }
        stage.runFor(300);
        assertThat(replies).contains(Overload.PROOFS.failure("this node has too many proofs under way"));

        assertThat(stage.read(reader, "near.one", 0, Consistency.FRAME, true).outcome())
                .isEqualTo("1");

        // Those have all ended, and the next are too young to have asked again.
        stage.runFor(6_000);
        assertThat(replies).hasSize(300);
        for (int i = 0; i < 300; i++) {
            stage.cluster.submit(reader, waiting, replies::add);
        }
        stage.runFor(20);
        assertThat(stage.read(reader, "near.one", 0, Consistency.FRAME, true).outcome())
                .isEqualTo("1");
    }

    @Test
    void aBurstOfSmallProofsIsServedBySignersWhoseTurnsAreSlow() {
        Stage stage = new Stage(JAR, new Topology(1, 3).withReadersApart(1), Limits.DEFAULTS, 256 << 20, 1);
        int reader = 3;
        stage.update(0, "till.put", 0);
        stage.cluster.group(0).forEach(voter -> voter.processor().slowTo(2_250, 0));
        Request hurried = new Request(
                false,
                "till",
                "get",
                new byte[] {'0'},
                null,
                100,
                Consistency.FRAME,
                null,
                true,
                false,
                Request.ANONYMOUS,
                true);
        List<Response> replies = new ArrayList<>();
        for (int i = 0; i < 24; i++) {
            stage.cluster.submit(reader, hurried, replies::add);
        }
        stage.runFor(200);

        assertThat(replies).hasSize(24).hasOnlyElementsOfType(Answer.class);
    }

    @Test
    void aProofIsMadeWhileAnotherGroupHoldsTheStableFrameBack() {
        Limits limits = Limits.DEFAULTS.with(Limit.SNAPSHOT_WINDOW_MS, 400);
        for (int seed = 1; seed <= 3; seed++) {
            Stage stage = new Stage(JAR, new Topology(2, 5), limits, 256 << 20, seed);
            int home = stage.cluster.machine(0).replica().status().services().get("till");
            stage.update(0, "till.put", 0);
            stage.runFor(300L * seed);
            stage.cluster.group(1 - home).forEach(Machine::cutPower);
            for (int i = 0; i < 100; i++) {
                stage.startUpdate(5 * home, "till.put", i, null);
                stage.runFor(5);

                Stage.Reply reply = stage.read(5 * home + i % 5, "till.get", 0, Consistency.FRAME, true);

                assertThat(reply.outcome()).isEqualTo("1");
                assertThat(reply.body().has("proof")).isTrue();
            }
        }
    }
}
