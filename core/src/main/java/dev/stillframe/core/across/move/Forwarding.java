package dev.stillframe.core.across.move;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.catalog.Homes;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.runtime.frame.Leaders;
import dev.stillframe.core.runtime.node.Node;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Tells every group where the shards that have moved to this one now lie. A group that has not heard is only slower: it
 * asks the shard's last group first. Once all have heard, this sends nothing.
 */
final class Forwarding {
    private static final long REPEAT_MICROS = 200_000;

    private final Node node;
    private final Ledger ledger;
    private final Leaders leaders;
    private final Steps steps;

    /** What each other group has certified, as far as this leader has heard. */
    private final Map<Integer, MoveNote.Whereabouts> heard = new HashMap<>();

    private Homes own = Homes.NONE;
    private long repeatAt = Long.MAX_VALUE;
    private long topologyEpoch;

    Forwarding(Node node, Ledger ledger, Leaders leaders, Steps steps) {
        this.node = node;
        this.ledger = ledger;
        this.leaders = leaders;
        this.steps = steps;
    }

    /** Takes the group's certified word, and returns whether it is new. */
    boolean certified(Homes homes) {
        boolean changed = !homes.equals(own);
        own = homes;
        repeatAt = changed ? 0 : repeatAt;
        return changed;
    }

    void turn() {
        if (topologyEpoch == node.topology().epoch() && !node.timers().isDue(repeatAt)) {
            return;
        }
        topologyEpoch = node.topology().epoch();
        repeatAt = Long.MAX_VALUE;
        for (int group : node.topology().groupNumbers()) {
            if (group != node.group() && lacksOurs(heard.get(group))) {
                tell(group, true);
                repeatAt = node.now() + REPEAT_MICROS;
                node.timers().wakeAt(repeatAt);
            }
        }
    }

    MoveNote.@Nullable Whereabouts lastWordOf(int group) {
        return heard.get(group);
    }

    void ask(int group) {
        tell(group, true);
    }

    void receive(MoveNote.Whereabouts news) {
        heard.put(news.group(), news);
        if (!merged(own, news).equals(own)) {
            steps.take(Topology.groupName(news.group()) + " says", news.stamp(), edit -> {
                Homes before = Homes.of(edit.state());
                Homes after = withoutDepartures(merged(before, news), before, edit.state());
                // A group that takes part in a resharding hears of its end from its coordinator.
                if (!after.equals(before) && !Move.isBarred(edit.state())) {
                    edit.place(after);
                }
            });
        }
        if (news.asking()) {
            tell(news.group(), false);
        }
    }

    /** Only a move's own steps may give this group a shard, or take one that has moved here. */
    private Homes merged(Homes known, MoveNote.Whereabouts news) {
        return known.withLaterOf(
                news.homes(),
                (shard, home) ->
                        home.group() != node.group() && known.groupOf(shard, Topology.NO_GROUP) != node.group());
    }

    /** A shard that has always been here can have a later home only while it is frozen here. */
    private static Homes withoutDepartures(Homes merged, Homes before, Rows state) {
        SortedMap<String, Homes.Home> kept = new TreeMap<>(merged.moved());
        Move.all(state).stream()
                .filter(Move::isDeparture)
                .forEach(move ->
                        kept.compute(move.shard(), (shard, _) -> before.moved().get(shard)));
        return new Homes(kept, merged.resharded());
    }

    private boolean lacksOurs(MoveNote.@Nullable Whereabouts word) {
        Homes theirs = word == null ? Homes.NONE : word.homes();
        return own.moved().entrySet().stream()
                .anyMatch(entry -> entry.getValue().group() == node.group()
                        && entry.getValue().epoch() > theirs.epochOf(entry.getKey()));
    }

    private void tell(int group, boolean asking) {
        AppliedBlock certified = ledger.certified();
        boolean waiting = Move.all(certified.state()).stream().anyMatch(move -> move.peer() == group);
        Mover.tell(
                node,
                leaders,
                group,
                new MoveNote.Whereabouts(
                        node.group(), Homes.of(certified.state()), certified.stamp(), waiting, asking));
    }
}
