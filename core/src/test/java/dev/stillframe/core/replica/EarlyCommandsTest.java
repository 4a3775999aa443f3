package dev.stillframe.core.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Memory;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.link.Route;
import dev.stillframe.core.updates.block.Identity;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.core.updates.submit.Forward;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class EarlyCommandsTest {
    private static final int LARGE_BYTES = 2 << 20;

    @Test
    void largeCommandsWaitOnlyWhileThereIsRoomAndKeepOutNoSmallOne() {
        Memory memory =
                new Memory(new Settings(new Topology(1, 3), 0, Limits.DEFAULTS, new byte[32], new byte[32], 128 << 20));
        var early = new EarlyCommands(memory);
        Forward large = putOf(1_900_000);
        for (int copies = 0; copies < 100; copies++) {
            early.offer(Route.direct(1), large);
        }
        early.offer(Route.direct(2), putOf(10));

        List<Integer> taken = new ArrayList<>();
        early.drainTo((_, forward) -> {
            assertThat(memory.heldBytes()).isZero();
            taken.add(forward.command().bytes());
        });

        assertThat(taken).hasSize((int) (memory.largeBytes() / LARGE_BYTES) + 1).endsWith(LARGE_BYTES, 10);
    }

    private static Forward putOf(int bytes) {
        var request = new Request(
                true,
                "shop",
                "put",
                new byte[bytes],
                null,
                0,
                Consistency.FRAME,
                null,
                false,
                false,
                Request.ANONYMOUS,
                false);
        return new Forward(new Identity.Attempt(1, 1), 1, false, 0, 1_000_000, 1, 0, new Command.Call(request));
    }
}
