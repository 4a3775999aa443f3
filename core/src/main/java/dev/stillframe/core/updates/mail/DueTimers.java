package dev.stillframe.core.updates.mail;

import dev.stillframe.core.across.message.Channel;
import dev.stillframe.core.across.message.Letter;
import dev.stillframe.core.across.message.Timer;
import dev.stillframe.core.across.reshard.Reshard;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.lead.BlockBuilder;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Sends one shard's due timers, in order for each addressee. They get only a share of a queue, and past that stay timers,
 * so a backlog of them neither refuses other updates nor stands in front of their messages. One addressee that is full or
 * down holds up no other.
 *
 * <p>What it remembers only saves reading the same rows again. A new one may take over at any time.
 */
final class DueTimers {
    private static final int ROWS_PER_PASS = 2_000;
    private static final int MOST_NEW_PER_BLOCK = 50_000;

    /** Twice what a sender has on its way at once, which keeps a receiver busy. */
    private static final int MOST_QUEUED = 2_048;

    /**
     * An addressee whose timers have been passed over.
     *
     * @param from it has none before this place
     * @param turnAfter once the message with this number is through, it gets its share however long the queue is
     */
    private record Held(Timer.Place from, long turnAfter) {}

    private final Node node;
    private final Limits limits;
    private final String shard;
    private final Map<String, Held> held = new LinkedHashMap<>();

    /** Each timer before this place is for an addressee that is held, or has a higher id than {@link #newestId}. */
    private Timer.Place frontier = Timer.Place.FIRST;

    private long newestId;

    DueTimers(Node node, String shard) {
        this.node = node;
        this.limits = node.limits();
        this.shard = shard;
    }

    /** Sends some of the timers before a place, and returns whether it has anything to remember. */
    boolean send(BlockBuilder builder, Timer.Place until) {
        if (held.isEmpty() || until.isBefore(frontier) || !noteOverdue(builder)) {
            held.clear();
            frontier = Timer.Place.FIRST;
        }
        newestId = Timer.newestId(builder.run().state(), shard);
        advanceFrontier(builder, until);
        Map<String, Channel.Backlog> ready = new HashMap<>();
        held.forEach((to, waiting) -> {
            Channel.Backlog backlog = backlogTo(builder, to);
            Channel.Backlog others = backlog.pruned() >= waiting.turnAfter() ? backlog : Channel.Backlog.NONE;
            if (hasRoom(builder, to, others)) {
                ready.put(to, others);
            }
        });
        while (!ready.isEmpty() && !builder.isFull()) {
            catchUp(builder, ready);
        }
        return !held.isEmpty();
    }

    /** Finds the timers that have been set for a time behind the frontier, or returns false. */
    private boolean noteOverdue(BlockBuilder builder) {
        Rows state = builder.run().state();
        List<Timer.Place> places = Timer.setSince(state, shard, newestId, MOST_NEW_PER_BLOCK);
        for (Timer.Place place : places) {
            if (place.isBefore(frontier)) {
                Addressee to = Addressee.of(builder, limits, Timer.at(state, shard, place));
                if (to == null) {
                    return false;
                }
                held.merge(
                        to.shard(),
                        new Held(place, backlogTo(builder, to.shard()).sent()),
                        (old, _) -> new Held(place.orEarlier(old.from()), old.turnAfter()));
            }
        }
        return places.size() < MOST_NEW_PER_BLOCK;
    }

    private void advanceFrontier(BlockBuilder builder, Timer.Place until) {
        Iterator<Timer> timers =
                Timer.between(builder.run().state(), shard, frontier, until).iterator();
        for (int rows = 0; rows < ROWS_PER_PASS && timers.hasNext() && !builder.isFull(); rows++) {
            Timer timer = timers.next();
            Addressee to = Addressee.of(builder, limits, timer);
            if (to == null) {
                return;
            }
            if (!held.containsKey(to.shard()) && !offer(builder, timer, to, Channel.Backlog.NONE)) {
                held.put(
                        to.shard(),
                        new Held(timer.place(), backlogTo(builder, to.shard()).sent()));
            }
            frontier = timer.place().next();
        }
    }

    /** Reads on from the earliest of the addressees that have room, and takes out those that it has come by. */
    private void catchUp(BlockBuilder builder, Map<String, Channel.Backlog> ready) {
        Timer.Place at = earliestOf(ready);
        Iterator<Timer> timers =
                Timer.between(builder.run().state(), shard, at, frontier).iterator();
        for (int rows = 0; rows < ROWS_PER_PASS && !builder.isFull(); rows++) {
            if (!timers.hasNext()) {
                held.keySet().removeAll(ready.keySet());
                ready.clear();
                return;
            }
            Timer timer = timers.next();
            Addressee to = Addressee.of(builder, limits, timer);
            if (to == null) {
                break;
            }
            at = timer.place().next();
            Channel.Backlog others = ready.get(to.shard());
            if (others != null) {
                boolean sent = offer(builder, timer, to, others);
                held.put(
                        to.shard(),
                        new Held(timer.place(), backlogTo(builder, to.shard()).sent()));
                if (!sent && ready.remove(to.shard()) != null && at.isBefore(earliestOf(ready))) {
                    return;
                }
            }
        }
        for (Map.Entry<String, Held> each : held.entrySet()) {
            if (!at.isBefore(each.getValue().from()) && ready.remove(each.getKey()) != null) {
                each.setValue(new Held(at, each.getValue().turnAfter()));
            }
        }
    }

    private Timer.Place earliestOf(Map<String, Channel.Backlog> ready) {
        return held.entrySet().stream()
                .filter(each -> ready.containsKey(each.getKey()))
                .map(each -> each.getValue().from())
                .reduce(Timer.Place.END, Timer.Place::orEarlier);
    }

    private boolean offer(BlockBuilder builder, Timer timer, Addressee to, Channel.Backlog others) {
        if (!hasRoom(builder, to.shard(), others)) {
            return false;
        }
        Timer.cancel(builder.writes(), shard, timer.id());
        Letter letter = to.guessed() && timer.keyHash().isEmpty()
                ? timer.letter().unroutedAt(timer.dueMicros())
                : timer.letter().dueAt(timer.dueMicros());
        builder.post(new Channel(shard, to.shard()), to.group(), letter);
        node.counters().increment(Counter.TIMERS_FIRED);
        return true;
    }

    /** {@code others} is the part of the queue that is known to hold none of the timers that were passed over. */
    private boolean hasRoom(BlockBuilder builder, String to, Channel.Backlog others) {
        Reshard reshard = builder.reshard();
        Channel.Backlog backlog = backlogTo(builder, to);
        return (reshard == null || !reshard.holds(to))
                && !Addressee.awaitsCode(builder.run().catalog(), builder.run().state(), to)
                && backlog.count() - others.count() < Math.clamp(limits.get(Limit.QUEUED_MESSAGES) / 2, 1, MOST_QUEUED)
                && backlog.bytes() - others.bytes() <= limits.get(Limit.QUEUED_MESSAGE_BYTES) / 4;
    }

    private Channel.Backlog backlogTo(BlockBuilder builder, String to) {
        return new Channel(shard, to).backlog(builder.run().state());
    }
}
