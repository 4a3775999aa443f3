package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.node.Node;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/**
 * Asks for seals that are late, so that two groups that can reach each other need no hub. Questions and answers carry
 * whole tables, so a leader asks only a few groups at a time, and news still reaches all in a few steps.
 *
 * <p>Seals are late for every leader at once, and a question to a stranger costs both ends a handshake. So each leader
 * turns to the same few groups for as long as they answer, and in a cluster of several sections leaves the asking to a hub
 * that it still hears.
 */
final class Chase {
    private static final int GROUPS_AT_ONCE = 3;
    private static final long PATIENCE_MICROS = 40_000;
    /** Every leader may ask the one that is late, so in a large cluster each asks less often. */
    private static final long MICROS_FOR_EACH_GROUP = 500;

    private final Node node;
    private final Horizon horizon;
    private final SealTable table;
    /** By group, the seal that was found late, since when, and how often it has been asked for a later one. */
    private final long[] lateSeals;

    private final long[] lateSince;
    private final int[] asks;
    private long askedAt;
    /** The groups that this one is a witness of. Each turn of a busy leader goes through all groups, so a test must be cheap. */
    private final BitSet remembered = new BitSet();

    /** A leader that has never heard of a group asks at once, which also makes it known. */
    Chase(Node node, Horizon horizon) {
        this.node = node;
        this.horizon = horizon;
        this.table = horizon.table;
        this.lateSeals = new long[node.settings().groupRoom()];
        this.lateSince = new long[lateSeals.length];
        this.asks = new int[lateSeals.length];
        this.askedAt = Long.MIN_VALUE / 2;
        Arrays.fill(lateSince, askedAt);
    }

    /** {@code needed} is the newest stamp that this leader waits for. */
    void turn(long needed, int hubGroup) {
        Topology topology = node.topology();
        List<Integer> groups = topology.groupNumbers();
        long patience = PATIENCE_MICROS + MICROS_FOR_EACH_GROUP * groups.size();
        long overdue = Math.max(needed, node.clock().now() - Seals.IDLE_MICROS - patience);
        remembered.clear();
        long oldest = table.oldest();
        for (int group : horizon.briefs.rememberedBy(node.group())) {
            remembered.set(group);
            oldest = Math.min(oldest, table.sealed(group));
        }
        if (oldest >= overdue) {
            return;
        }
        long longestLateSince = Long.MAX_VALUE;
        for (int group = 0; group < topology.groupBound(); group++) {
            if (isLate(group, overdue) && topology.hasGroup(group)) {
                noteLate(group);
                longestLateSince = Math.min(longestLateSince, lateSince[group]);
            }
        }
        boolean hubIsHeard = hubGroup != node.group()
                && !(isLate(hubGroup, overdue) && node.timers().isDue(lateSince[hubGroup] + patience));
        long gap = hubIsHeard ? patience * horizon.sections().count() : patience;
        if (longestLateSince != Long.MAX_VALUE && node.timers().isDue(Math.max(longestLateSince, askedAt) + gap)) {
            ask(groups, overdue, node.now() - gap);
            askedAt = node.now();
            node.timers().wakeIn(patience);
        }
    }

    private boolean isLate(int group, long overdue) {
        return group != node.group() && sealOf(group) < overdue;
    }

    private long sealOf(int group) {
        return remembered.get(group) ? table.sealed(group) : table.reached(group);
    }

    private void noteLate(int group) {
        if (sealOf(group) != lateSeals[group]) {
            lateSeals[group] = sealOf(group);
            lateSince[group] = node.now();
            asks[group] = 0;
        }
    }

    /** Those that have been asked in vain come last, and then another of their replicas is asked too. */
    private void ask(List<Integer> groups, long overdue, long lateBy) {
        groups.stream()
                .filter(group -> isLate(group, overdue) && lateSince[group] <= lateBy)
                .sorted(Comparator.<Integer>comparingInt(group -> asks[group]).thenComparingLong(this::rank))
                .limit(GROUPS_AT_ONCE)
                .toList()
                .forEach(group ->
                        horizon.ask(group, new Ask(node.self(), Ask.Kind.SEAL, overdue, 0), asks[group]++ > 0));
    }

    /** An order that scatters each leader's first choices over the sections, and makes no group everybody's. */
    private long rank(int group) {
        return Math.floorMod(group - node.group(), node.topology().groupBound()) * 0x9E3779B97F4A7C15L;
    }
}
