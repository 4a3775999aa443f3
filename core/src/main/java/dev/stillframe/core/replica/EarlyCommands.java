package dev.stillframe.core.replica;

import dev.stillframe.core.base.cluster.Memory;
import dev.stillframe.core.runtime.link.Route;
import dev.stillframe.core.updates.submit.Forward;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * What reaches a new leader before it can propose. Every node sends all that it has waiting as soon as it hears of the
 * term, and sends again whatever finds no room here.
 */
final class EarlyCommands {
    private static final int MOST = 4096;

    private record Early(Route route, Forward forward) {}

    private final Memory memory;
    private final List<Early> waiting = new ArrayList<>();
    private long bytes;

    EarlyCommands(Memory memory) {
        this.memory = memory;
    }

    void offer(Route route, Forward forward) {
        int moreBytes = forward.command().bytes();
        if (waiting.size() < MOST && memory.mayGrow(0, moreBytes)) {
            waiting.add(new Early(route, forward));
            count(bytes + moreBytes);
        }
    }

    /** Gives the room back first, since the taker may need it for the same commands. */
    void drainTo(BiConsumer<Route, Forward> taker) {
        count(0);
        waiting.forEach(early -> taker.accept(early.route(), early.forward()));
        waiting.clear();
    }

    private void count(long total) {
        bytes = total;
        memory.holds(Memory.Holder.EARLY_COMMANDS, total);
    }
}
