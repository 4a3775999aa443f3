package dev.stillframe.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.cluster.Topology;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RestartTurnsTest {
    private static final Topology TOPOLOGY = new Topology(1, 3).withReadersApart(2);

    @Test
    void replicasGoOneAtATimeAndSoDoReaders() {
        assertThat(seconds(0, _ -> true)).containsExactly(0L, 1L, 2L);
        assertThat(seconds(1, _ -> true)).containsExactly(15L, 16L, 17L);
        assertThat(seconds(2, _ -> true)).containsExactly(30L, 31L, 32L);
        assertThat(seconds(3, _ -> true)).isNotEmpty().doesNotContainAnyElementsOf(seconds(4, _ -> true));
    }

    @Test
    void noneGoesThatItsGroupOrItsClientsCannotSpare() {
        assertThat(seconds(0, node -> node != 1)).isEmpty();
        assertThat(seconds(3, node -> node != 4)).isEmpty();
    }

    @Test
    void aLoneNodeHasNobodyToWaitFor() {
        assertThat(RestartTurns.mayGo(new Topology(1, 1), 0, 7_000_000, _ -> false))
                .isTrue();
    }

    @Test
    void aSharedNodeGoesOnlyIfEveryOneOfItsGroupsCanSpareIt() {
        Topology shared = new Topology(2, 3).onSharedNodes(3);
        int first = shared.holderOf(0);

        assertThat(RestartTurns.mayGo(shared, first, 0, _ -> true)).isTrue();
        assertThat(RestartTurns.mayGo(shared, first + 1, 0, _ -> true)).isFalse();
        assertThat(RestartTurns.mayGo(shared, first, 0, seat -> seat != shared.node(1, 2)))
                .isFalse();
    }

    private static List<Long> seconds(int node, IntPredicate isReady) {
        return LongStream.range(0, 45)
                .filter(second -> RestartTurns.mayGo(TOPOLOGY, node, second * 1_000_000, isReady))
                .boxed()
                .toList();
    }
}
