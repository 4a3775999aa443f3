package dev.stillframe.core.updates.propose;

import dev.stillframe.core.across.message.Timer;
import dev.stillframe.core.across.move.Move;
import dev.stillframe.core.across.reshard.Reshard;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.runtime.metrics.Counter;
import java.util.List;

/** Sends the messages whose time has come. Finding that there are none costs a search or two for each shard with timers. */
final class TimerJob implements Job {
    private static final int MOST_PER_SHARD = 500;

    private final Leading leading;

    TimerJob(Leading leading) {
        this.leading = leading;
    }

    /** When the first timer of a state is due, or {@link Long#MAX_VALUE}. */
    static long firstDueMicros(Rows state) {
        long first = Long.MAX_VALUE;
        for (String shard : activeShards(state)) {
            first = Math.min(
                    first, Timer.due(state, shard, Long.MAX_VALUE, 1).getFirst().dueMicros());
        }
        return first;
    }

    private static List<String> activeShards(Rows state) {
        return Timer.shards(state).stream()
                .filter(shard -> !Move.isPaused(state, shard))
                .toList();
    }

    /** No bound on a queue holds a timer back: it takes no more room as a message, and its receiver may be down. */
    @Override
    public boolean attempt(Cut cut) {
        Reshard reshard = Reshard.of(cut.run().state());
        for (String shard : activeShards(cut.run().state())) {
            for (Timer timer : Timer.due(cut.run().state(), shard, cut.stamp(), MOST_PER_SHARD)) {
                if (reshard != null && reshard.holds(timer.channel().to())) {
                    continue;
                }
                Timer.cancel(cut.writes(), shard, timer.id());
                Mail.post(leading, cut, timer.channel(), timer.toGroup(), timer.letter());
                leading.node().counters().increment(Counter.TIMERS_FIRED);
            }
        }
        return true;
    }
}
