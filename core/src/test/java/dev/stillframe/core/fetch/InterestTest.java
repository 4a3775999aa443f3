package dev.stillframe.core.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.ledger.Written;
import java.util.List;
import org.junit.jupiter.api.Test;

class InterestTest {
    private static final int TURNS = 1_000;

    @Test
    void followsAGroupThatIsReadEnough() {
        assertThat(follows(10, 100)).isEqualTo(TURNS);
    }

    @Test
    void mostlyLeavesAGroupThatChangesFarMoreThanItIsRead() {
        assertThat(follows(1, 100)).isBetween(1, TURNS / 4);
    }

    private static int follows(int lookupsPerTurn, int changesPerTurn) {
        Interest interest = new Interest();
        int follows = 0;
        for (int turn = 0; turn < TURNS; turn++) {
            interest.lookedUp(lookupsPerTurn);
            if (interest.takeTurn(turn * Interest.FOLLOW_MICROS)) {
                follows++;
                interest.heard(new Changes(
                        turn,
                        turn,
                        List.of(new Changes.Block(turn, new Written(new int[changesPerTurn], new int[0])))));
            }
        }
        return follows;
    }
}
