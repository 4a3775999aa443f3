package dev.stillframe.bench.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StandingTest {
    private static final long MS = 1_000_000;
    private static final Exchange PAGE = new Page();

    private final Norm norm = new Norm();
    private final Standing node = new Standing(norm, () -> true);

    private static void answer(Standing node, boolean served, long latencyMs, long nowMs) {
        node.asked(PAGE, (nowMs - latencyMs) * MS);
        node.answered(PAGE, served, latencyMs * MS, nowMs * MS);
    }

    @Test
    void aNodeIsPassedOverOnlyWhileItIsSilent() {
        node.asked(PAGE, 0);
        assertThat(node.isSilent(10 * MS)).isFalse();
        assertThat(node.isSilent(200 * MS)).isTrue();
        node.answered(PAGE, true, 210 * MS, 210 * MS);
        assertThat(node.isSilent(900 * MS)).isFalse();
        assertThat(node.isShunned()).isFalse();
    }

    @Test
    void aNodeThatKeepsMissingIsShunnedUntilAProbeAndLongerAfterARelapse() {
        answer(node, false, 1, 0);
        answer(node, true, 500, 0);
        answer(node, false, 1, 0);
        assertThat(node.isShunned()).isTrue();
        assertThat(node.takeProbeTurn(100 * MS)).isTrue();
        assertThat(node.takeProbeTurn(101 * MS)).as("one probe at a time").isFalse();
        node.probed(true, 102 * MS);
        assertThat(node.isShunned()).isFalse();

        answer(node, false, 1, 110);
        assertThat(node.takeProbeTurn(300 * MS)).isFalse();
        assertThat(node.takeProbeTurn(310 * MS)).isTrue();
    }

    @Test
    void oneThatIsOnlySlowIsSoonTriedAgainHoweverOftenThatHappens() {
        for (long nowMs = 0; nowMs < 1_000; nowMs += 200) {
            for (int i = 0; i < 4; i++) {
                answer(node, true, 500, nowMs);
            }
            assertThat(node.takeProbeTurn((nowMs + 100) * MS)).isTrue();
            node.probed(true, (nowMs + 101) * MS);
        }
    }

    @Test
    void oneCallThatIsKeptWaitingAndThenTurnedAwayIsEnoughWhileOthersCanServe() {
        var last = new Standing(norm, () -> false);
        answer(node, false, 500, 0);
        answer(last, false, 500, 0);

        assertThat(node.isShunned()).isTrue();
        assertThat(last.isShunned()).isFalse();
    }

    @Test
    void aResultMakesUpForALostConnectionButForMissesOnlyWhereTheNodeIsNeeded() {
        node.unreachable(0);
        node.succeeded(() -> false, MS);
        assertThat(node.isShunned()).isFalse();

        for (int i = 0; i < 3; i++) {
            answer(node, false, 1, 2);
        }
        node.unreachable(3 * MS);
        node.succeeded(() -> false, 4 * MS);
        assertThat(node.isShunned()).isTrue();
        node.succeeded(() -> true, 5 * MS);
        assertThat(node.isShunned()).isFalse();
    }

    @Test
    void anOverloadOfAllSinglesOutNobody() {
        var random = new SplittableRandom(1);
        Stream.generate(random::nextBoolean).limit(2000).forEach(norm::addOutcome);
        List<Standing> nodes =
                Stream.generate(() -> new Standing(norm, () -> true)).limit(20).toList();
        for (int round = 0; round < 50; round++) {
            nodes.forEach(each -> answer(each, random.nextBoolean(), 5, 0));
        }
        assertThat(nodes).noneMatch(Standing::isShunned);
    }

    private record Page() implements Exchange {
        @Override
        public boolean isQuick() {
            return true;
        }

        @Override
        public String requestLine() {
            return "";
        }

        @Override
        public void writeRest(ByteBuf out) {}

        @Override
        public long patienceNanos() {
            return 0;
        }

        @Override
        public boolean answered(int status, byte[] body, int length, long now) {
            return true;
        }

        @Override
        public void lost(long now) {}
    }
}
