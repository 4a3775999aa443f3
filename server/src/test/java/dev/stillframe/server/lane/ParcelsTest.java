package dev.stillframe.server.lane;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.server.net.Polling;
import dev.stillframe.server.net.Transport;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ParcelsTest {
    @Test
    void aTaskThatFailsCostsNoOtherItsRun() {
        var lane = new Transport();
        var parcels = new Parcels(lane.loop().owner());
        List<String> ran = new ArrayList<>();
        parcels.add(lane.loop(), () -> {
            throw new IllegalStateException("planted");
        });
        parcels.add(lane.loop(), () -> ran.add("second"));

        parcels.send();
        Polling.close(lane);

        assertThat(ran).containsExactly("second");
    }
}
