package dev.stillframe.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SeatingTest {
    @ParameterizedTest
    @CsvSource({"6, 6, 1, 1", "256, 8, 32, 32", "8000, 8, 900, 1100"})
    void serversGetLikeShares(int connections, int servers, int least, int most) {
        int[] shares = new int[servers];
        IntStream.range(0, connections).forEach(connection -> shares[Seating.serverOf(connection, servers)]++);
        assertThat(IntStream.of(shares)).allMatch(share -> share >= least && share <= most);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 7, 15})
    void oneMoreServerMovesLittleMoreThanItsShare(int servers) {
        long moved = IntStream.range(0, 10_000)
                .filter(connection ->
                        Seating.serverOf(connection, servers) != Seating.serverOf(connection, servers + 1))
                .count();
        assertThat(moved).isLessThan(Seating.DEALT_IN_TURN + 11_000 / (servers + 1));
    }
}
