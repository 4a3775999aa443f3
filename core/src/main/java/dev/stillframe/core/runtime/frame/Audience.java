package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.runtime.node.Node;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Those who get a leader's table for their own use: nodes that serve reads, nodes that have asked, and its followers. */
final class Audience {
    private static final long LEASE_MICROS = 4 * Questions.LISTEN_MICROS;
    /** How often a follower that serves no reads gets the table, in a batch that goes to it anyway. */
    private static final long REFRESH_MICROS = 100_000;

    private static final long DIRECT_MICROS = 100_000;

    private record Lease(long untilMicros, boolean eager) {}

    private record Told(long version, long atMicros) {}

    private final Node node;
    private final Horizon horizon;
    private final SealTable table;
    private final Leaders leaders;
    private final Briefs briefs;
    private final Pace pace;
    /** By node. */
    private final Map<Integer, Lease> listeners = new LinkedHashMap<>();
    /** By node, the stamp that it waits for this group to seal. */
    private final Map<Integer, Long> askers = new LinkedHashMap<>();

    private final Map<Integer, Told> followers = new HashMap<>();
    /** By node, until when it gets this group's attestations without a hub. */
    private final Map<Integer, Long> direct = new LinkedHashMap<>();

    private long toldHigh;
    private long toldStep;
    private long toldLeaders;
    private long toldWanted;

    Audience(Node node, Horizon horizon) {
        this.node = node;
        this.horizon = horizon;
        this.table = horizon.table;
        this.leaders = horizon.leaders;
        this.briefs = horizon.briefs;
        this.pace = new Pace(node.timers());
    }

    /** Returns whether the listener is new. */
    boolean listen(int listener, boolean eager) {
        Lease last = listeners.put(listener, new Lease(node.now() + LEASE_MICROS, eager));
        if (last == null || (eager && !last.eager())) {
            node.send(listener, table.whole());
        }
        return last == null;
    }

    void await(int asker, long stamp) {
        askers.put(asker, stamp);
    }

    void follow(int asker) {
        direct.put(asker, node.now() + DIRECT_MICROS);
    }

    boolean hasListeners() {
        return !listeners.isEmpty();
    }

    /** {@code covered} is the newest frame that all attestations cover. */
    void turn(long ownSeal, long covered) {
        askers.entrySet().removeIf(asker -> {
            if (asker.getValue() <= ownSeal) {
                node.send(asker.getKey(), table.whole());
            }
            return asker.getValue() <= ownSeal;
        });
        long high = table.attestation(node.group()).high();
        if (high > toldHigh && !direct.isEmpty()) {
            Bulletin own = table.rowsOf(List.of(node.group()));
            direct.keySet().forEach(asker -> node.send(asker, own));
            direct.values().removeIf(until -> until <= node.now());
        }
        toldHigh = high;

        if (!listeners.isEmpty() && pace.take(covered, table.version(), false)) {
            tellListeners();
        }
        // When the updates stop, every node that may be asked soon shows the last of them.
        boolean settled = table.wanted() > toldWanted && covered >= table.wanted();
        toldWanted = settled ? table.wanted() : toldWanted;
        boolean urgent = (settled && node.topology().readers().isEmpty()) || leaders.version() > toldLeaders;
        toldLeaders = leaders.version();
        for (int replica = 0; replica < node.topology().replicas(); replica++) {
            int follower = node.sibling(replica);
            if (follower != node.self() && (urgent || (node.outbox().isOpen(follower) && needsRefresh(follower)))) {
                followers.put(follower, new Told(table.version(), node.now()));
                briefs.tell(follower);
            }
        }
    }

    /** To wake a node at every tick would cost it more than all its replicas do, if they are outside their quorums. */
    private void tellListeners() {
        listeners.values().removeIf(lease -> lease.untilMicros() <= node.now());
        long step = node.now() / REFRESH_MICROS;
        boolean all = step != toldStep || leaders.version() > toldLeaders || !horizon.isCrowded();
        toldStep = step;
        listeners.forEach((listener, lease) -> {
            if (all || lease.eager()) {
                briefs.tell(listener);
            }
        });
    }

    private boolean needsRefresh(int follower) {
        Told told = followers.get(follower);
        return told == null || (told.version() != table.version() && node.now() - told.atMicros() >= REFRESH_MICROS);
    }
}
