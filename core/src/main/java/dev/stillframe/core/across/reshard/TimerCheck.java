package dev.stillframe.core.across.reshard;

import dev.stillframe.core.across.message.Timer;
import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.group.catalog.PastReleases;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.run.Arguments;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.runtime.call.Refusal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Looks through one group's timers of a service for one that a resharding could not put in the right shard, since nothing says
 * whose it is, and through all its timers for one that needs the service to have a single shard.
 * It goes on from where it was, on one worker at a time.
 */
final class TimerCheck {
    private final Plan plan;
    private final Shard first;
    private final Limits limits;
    private final List<String> shards;
    /** Whether a timer from before {@code stillframe upgrade}, which does not say, may have been set by code that kept its id. */
    private final boolean oldIdsMayBeKept;
    /** By shard, the newest id that has passed. */
    private final Map<String, Long> passed = new HashMap<>();

    TimerCheck(Plan plan, List<Shard> shards, int group, Rows state, Limits limits) {
        this.limits = limits;
        this.plan = plan;
        this.first = shards.getFirst();

        this.shards = shards.stream()
                .filter(shard -> shard.group() == group)
                .map(Shard::name)
                .toList();
        Release running = shards.getFirst().placement().release();
        boolean usesIds = shards.getFirst().program().apiCalls().usesTimerIds();
        this.oldIdsMayBeKept = usesIds || !PastReleases.isOnly(state, running);
    }

    /** Null if there is none among the timers that have been set since the last state. */
    @Nullable
    String obstacleIn(Rows state) {
        for (String shard : plan.splitsOnlyShard() ? Timer.activeShards(state) : List.<String>of()) {
            Timer whole = Timer.allSetSince(state, shard, passed.getOrDefault(shard, 0L))
                    .filter(this::isForAllRows)
                    .findFirst()
                    .orElse(null);
            if (whole != null) {
                String handler = plan.service() + "." + whole.letter().method();
                return "timers wait for " + handler + ", such as " + whole.id()
                        + ". It has no shard key, so it would get only a part of the rows."
                        + " Let them run, or cancel them. `stillframe timers list --to " + handler + "` shows them";
            }
            if (!shards.contains(shard)) {
                passed.put(shard, Timer.newestId(state, shard));
            }
        }
        for (String shard : shards) {
            Timer stray = Timer.allSetSince(state, shard, passed.getOrDefault(shard, 0L))
                    .takeWhile(timer -> timer.old() || !plan.merges())
                    .filter(this::isStray)
                    .findFirst()
                    .orElse(null);
            if (stray != null && stray.isCall()) {
                return "it has outside calls that were made with no shard key, such as " + stray.id()
                        + ", and nothing says whose they are. Let them end, and drop those that have failed."
                        + " `stillframe calls list` shows them";
            }
            if (stray != null) {
                return "it has timers "
                        + originOf(stray)
                        + ", such as " + stray.id()
                        + ", and nothing says whose they are. Let them run, or set them again in"
                        + " updates that have a shard key. `stillframe timers list --from " + plan.service()
                        + "` shows them";
            }
            passed.put(shard, Timer.newestId(state, shard));
        }
        return null;
    }

    private boolean isForAllRows(Timer timer) {
        ServiceMethod handler = first.service().method(timer.letter().method());
        if (timer.isCall()
                || !timer.channel().to().equals(first.name())
                || handler == null
                || timer.keyHash().isPresent()) {
            return false;
        }
        try {
            return !handler.hasShardKey()
                    || Arguments.ownerOf(first, handler, timer.letter().argument(), limits) == null;
        } catch (Refusal _) {
            // It is judged when it falls due, by the code that can read it then.
            return false;
        }
    }

    /** An old timer for another shard could also be overtaken by a later one of the same key. */
    private boolean isStray(Timer timer) {
        return (timer.old() && !timer.channel().to().equals(timer.channel().from()))
                || (!plan.merges() && mayMissItsCancel(timer));
    }

    private static String originOf(Timer stray) {
        if (stray.old()) {
            return "from before `stillframe upgrade`";
        }
        return stray.ownerHash().isEmpty()
                ? "that were set with no shard key"
                : "that were set before all its tables had a shard key";
    }

    /** Whether a split may part it from the row that holds its id. */
    private boolean mayMissItsCancel(Timer timer) {
        return timer.loose() || (timer.old() && oldIdsMayBeKept);
    }
}
