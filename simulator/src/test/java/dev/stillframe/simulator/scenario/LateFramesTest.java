package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.link.Tag;
import dev.stillframe.history.Reply;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.Observer;
import dev.stillframe.simulator.SimulatedCluster;
import dev.stillframe.simulator.scale.Arrivals;
import dev.stillframe.simulator.scale.ProbeCalls;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** When frames are late, everybody waits at once. What they then ask must not make the frames later still. */
class LateFramesTest {
    private static final int GROUPS = 48;
    private static final int READER = GROUPS;
    private static final int SECONDS = 2;
    private static final long SECOND = 1_000_000;

    private record Question(int from, int to) {}

    private final SimulatedCluster cluster =
            SimulatedCluster.start(new Topology(GROUPS, 1).withReadersApart(1), Limits.DEFAULTS, 1);
    private final SplittableRandom random = new SplittableRandom(1);
    private final ProbeCalls calls = new ProbeCalls(cluster.topology(), random);
    private final List<Question> questions = new ArrayList<>();
    private final List<Response> reads = new ArrayList<>();

    LateFramesTest() {
        calls.deployOn(cluster);
        cluster.timeline().runFor(SECOND);
    }

    @Test
    void aReaderAsksWithinItsBudgetAndStillAnswers() {
        playUnder(LinkFault.lag(voters(), voters(), 100_000));

        assertThat(questions.stream().filter(question -> question.from() == READER))
                .hasSizeLessThan(SECONDS * 250);
        assertThat(reads).hasSizeGreaterThan(SECONDS * 100).allMatch(Answer.class::isInstance);
    }

    @Test
    void aDeadGroupIsSoughtMostlyByTheHubs() {
        playUnder(LinkFault.cut(Set.of(20), cluster.nodes(node -> node != 20)));

        assertThat(questions.stream().filter(question -> question.from() != READER && question.to() == 20))
                .hasSizeLessThan(SECONDS * GROUPS * 8);
    }

    private Set<Integer> voters() {
        return cluster.nodes(node -> node != READER);
    }

    /** Each update is followed by a read of ten cells with its token. */
    private void playUnder(LinkFault fault) {
        new Arrivals(cluster.timeline(), random, () -> 200, this::updateAndRead).start();
        cluster.timeline().runFor(SECOND / 2);
        cluster.network().add(fault);
        cluster.timeline().runFor(SECOND / 2);
        reads.clear();
        cluster.observe(new Observer() {
            @Override
            public void sent(Machine machine, int to, byte[] batch) {
                Decoder in = new Decoder(batch, Long.BYTES, batch.length - Long.BYTES);
                for (; in.remaining() > 0; in.skip(in.count())) {
                    if (in.oneOf(Tag.values()) == Tag.ASK) {
                        questions.add(new Question(machine.node(), to));
                    }
                }
            }
        });
        cluster.timeline().runFor(SECONDS * SECOND);
    }

    private void updateAndRead() {
        cluster.submit(READER, calls.put(), response -> {
            if (response instanceof Answer answer) {
                cluster.submit(
                        READER, calls.read(Reply.Answered.parse(answer.json()).token()), reads::add);
            }
        });
    }
}
