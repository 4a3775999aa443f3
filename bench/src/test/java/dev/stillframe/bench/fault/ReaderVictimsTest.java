package dev.stillframe.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.bench.workload.Fault.Who;
import dev.stillframe.core.base.cluster.Topology;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReaderVictimsTest {
    private static Victims choose(Topology topology, Who who, int turn) {
        return new ReaderVictims(topology).choose(who, turn, _ -> false, _ -> false);
    }

    @Test
    void faultsTakeTurnsAndRoundUp() {
        Topology apart = new Topology(2, 3).withReadersApart(4);
        assertThat(choose(apart, Who.READER, 1).struck()).containsExactly(7);
        assertThat(choose(apart, Who.READER, 2).struck()).containsExactly(8);
        assertThat(choose(apart, Who.READER_THIRD, 1).struck()).containsExactly(8, 9);
        assertThat(choose(apart.withReaders(List.of(1)), Who.TENTH, 4).struck()).containsExactly(6);
    }

    @Test
    void aGroupKeepsItsMajority() {
        Topology followers = new Topology(2, 3).withReaders(List.of(1, 2, 3, 5));
        assertThat(choose(followers, Who.READER_THIRD, 0)).isEqualTo(new Victims(List.of(1), List.of(2)));
    }
}
