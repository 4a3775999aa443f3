package dev.stillframe.server.lane;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class BacklogTest {
    private static final long MS = 1_000_000;

    private final List<Backlog> lanes = List.of(new Backlog(), new Backlog(), new Backlog());

    @Test
    void aLaneKeepsAShortQueueAndAWholeBatch() {
        assertThat(placeOfRead(MS / 4, 0, 3)).isEqualTo(-1);
        assertThat(placeOfRead(3 * MS, 4 * MS, 3)).isEqualTo(-1);
        assertThat(placeOfRead(5 * MS, 4 * MS, 3)).isEqualTo(1);
    }

    @Test
    void theExcessGoesToTheShortestQueueInUseCountingWhatIsOnItsWay() {
        lanes.get(1).expectGuest();

        assertThat(placeOfRead(5 * MS, 0, 1)).isEqualTo(-1);
        assertThat(placeOfRead(5 * MS, 0, 2)).isEqualTo(1);
        assertThat(placeOfRead(5 * MS, 0, 3)).isEqualTo(2);
    }

    @Test
    void fullLanesPassNothingBackAndForth() {
        lanes.forEach(lane -> lane.setQueued(19 * MS));

        assertThat(placeOfRead(20 * MS, 0, 3)).isEqualTo(-1);
    }

    private int placeOfRead(long ownNanos, long gatheringNanos, int inUse) {
        lanes.getFirst().setQueued(ownNanos);
        return Backlog.shortest(lanes, inUse, ownNanos, gatheringNanos, MS);
    }
}
