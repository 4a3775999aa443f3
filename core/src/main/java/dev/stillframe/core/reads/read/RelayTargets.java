package dev.stillframe.core.reads.read;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.runtime.node.Peers;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.ToIntFunction;

/** The nodes that this one may send its work to, and how busy each is. {@link Peers} knows which are well. */
final class RelayTargets {
    /** The nodes to try for one piece of work. */
    @FunctionalInterface
    interface Line {
        /** {@link Topology#NO_NODE} once there are no more. */
        int next();
    }

    /** How long an answer, and then the word that one is coming, are waited for. */
    static final long LEAST_PATIENCE_MICROS = 60_000;

    /**
     * A reader that speaks again within this time was only short of processor. To run its reads on voters, at several
     * times the cost, would make that worse, so for a while every reader is given longer.
     */
    private static final long FALSE_ALARM_MICROS = 1_000_000;

    private static final long WARY_MICROS = 10_000_000;

    /** One read that a node declines says little of the next. */
    private static final int DECLINES_BEFORE_REST = 4;

    /** How long a node that has declined is left alone, and how often a silent one is asked for a sign of life. */
    private static final long REST_MICROS = 100_000;

    /**
     * Keeping to one reader saves a batch, so another must have this much less under way to be preferred. That ends once it
     * gets a batch in this turn anyway.
     */
    private static final int LOYALTY = 8;

    private static final int MOST_READERS = 2;
    private static final int MOST_OTHERS = 4;
    private static final int MOST_VOTERS = 3;

    /** Where there are readers, one more voter is given its first page in this time, after the first few. */
    private static final long RECRUIT_MICROS = 2_000_000;

    /** How long reads must have been stuck, with no gap as long, before busy voters are given any. */
    private static final long SPARING_MICROS = 1_500_000;

    private final Node node;
    private final int[] underWay;
    private final long[] givenWorkAt;
    private final long[] restsUntil;

    /** The silent readers that some work would have gone to. */
    private final BitSet missed = new BitSet();

    /** The nodes whose links have gone down, and which have not been ready since. */
    private final BitSet unlinked = new BitSet();

    private final int[] declines;

    /** When each was last taken for silent though its link was up. */
    private final long[] doubtedAt;

    /** The voters that have been given work. */
    private final BitSet recruits = new BitSet();

    private long recruitAt = Long.MIN_VALUE;
    private long sparedUntil = Long.MIN_VALUE;
    private long stuckUntil = Long.MIN_VALUE;
    private long waryUntil;
    private long readerFellSilentAt = Long.MIN_VALUE;
    private volatile long readersRestUntil;

    RelayTargets(Node node) {
        this.node = node;
        this.underWay = new int[node.settings().nodeRoom()];
        this.givenWorkAt = new long[underWay.length];
        this.declines = new int[underWay.length];
        this.doubtedAt = new long[underWay.length];
        this.restsUntil = new long[underWay.length];
    }

    /** Any thread: false if a trip to the readers would only find that none is to be had. */
    boolean mayHaveReader(long now) {
        return now >= readersRestUntil && !node.topology().readers().isEmpty();
    }

    /** The readers that are well, the least busy first. */
    Line readers() {
        return limited(MOST_READERS, this::bestReader);
    }

    /**
     * Nodes that are unlikely to share this one's trouble: the readers, and then a few voters of other groups. Voters that are busy with
     * a crowd of updates are spared until the trouble has outlasted an election, since a first page costs each seconds of compiling.
     */
    Line others(boolean crowded) {
        if (node.now() >= stuckUntil && crowded && !node.topology().readers().isEmpty()) {
            sparedUntil = node.now() + SPARING_MICROS;
        }
        stuckUntil = node.now() + SPARING_MICROS;
        if (node.now() < sparedUntil) {
            return readers();
        }
        return limited(MOST_OTHERS, tried -> {
            int reader = bestReader(tried);
            return reader != Topology.NO_NODE ? reader : nextVoter(tried);
        });
    }

    /** Each replica of a group once, whatever is known of it. */
    Line replicasOf(int group, int first) {
        List<Integer> nodes = new ArrayList<>(
                node.topology().hasGroup(group) ? node.topology().votersOf(group) : List.of());
        Collections.rotate(nodes, -first);
        Iterator<Integer> each = nodes.iterator();
        return () -> each.hasNext() ? each.next() : Topology.NO_NODE;
    }

    void count(int target, int more) {
        if (target != Topology.NO_NODE) {
            underWay[target] += more;
            givenWorkAt[target] = more > 0 ? node.now() : givenWorkAt[target];
        }
    }

    boolean hasReaderBesides(List<Integer> silent) {
        return node.topology().readers().stream()
                .anyMatch(reader -> !silent.contains(reader) && node.peers().isWell(reader));
    }

    boolean areReadersDead() {
        return node.topology().readers().stream().allMatch(unlinked::get);
    }

    void heard(int peer) {
        unlinked.clear(peer);
        if (!node.peers().isWell(peer) && node.topology().isReader(peer)) {
            node.peers().recovered(peer);
            restsUntil[peer] = 0;
            readersRestUntil = 0;
            if (doubtedAt[peer] != 0 && node.now() - doubtedAt[peer] < FALSE_ALARM_MICROS) {
                waryUntil = node.now() + WARY_MICROS;
            }
        }
    }

    long patienceMicros() {
        return node.now() < waryUntil ? 4 * LEAST_PATIENCE_MICROS : LEAST_PATIENCE_MICROS;
    }

    void served(int peer) {
        declines[peer] = 0;
    }

    void declined(int peer) {
        declines[peer] = Math.min(DECLINES_BEFORE_REST, declines[peer] + 1);
        if (declines[peer] == DECLINES_BEFORE_REST || !node.topology().isReader(peer)) {
            rest(peer);
        }
    }

    void fellSilent(int peer, boolean mayBeAlive) {
        if (node.peers().isWell(peer)) {
            doubtedAt[peer] = mayBeAlive ? node.now() : 0;
        }
        if (mayBeAlive && node.topology().isReader(peer)) {
            readerFellSilentAt = node.now();
        }
        if (!mayBeAlive) {
            unlinked.set(peer);
        }
        node.peers().failed(peer);
        rest(peer);
    }

    /** Whether work that went to the readers at this time, and was there until now, may have waited for one that was silent. */
    boolean hasMetSilence(long sentAt) {
        return readerFellSilentAt >= sentAt + 2 * LEAST_PATIENCE_MICROS;
    }

    /** Gives each silent reader that is due to be asked. It gets no work until it has answered. */
    void forEachToProbe(IntConsumer probe) {
        for (int peer = missed.nextSetBit(0); peer >= 0; peer = missed.nextSetBit(peer + 1)) {
            rest(peer);
            probe.accept(peer);
        }
        missed.clear();
    }

    private void rest(int peer) {
        restsUntil[peer] = node.now() + REST_MICROS;
    }

    private int bestReader(List<Integer> tried) {
        List<Integer> readers = node.topology().readers();
        int best = Topology.NO_NODE;
        for (int i = 0; i < readers.size(); i++) {
            int reader = readers.get((node.self() + i) % readers.size());
            if (reader == node.self() || tried.contains(reader) || node.now() < restsUntil[reader]) {
                continue;
            }
            if (!node.peers().isWell(reader)) {
                missed.set(reader);
            } else if (best == Topology.NO_NODE || underWay[reader] + handicapOf(reader) <= underWay[best]) {
                best = reader;
            }
        }
        if (best == Topology.NO_NODE && tried.isEmpty()) {
            readersRestUntil = node.now() + REST_MICROS / 4;
        }
        return best;
    }

    private int handicapOf(int reader) {
        return givenWorkAt[reader] == node.now() ? 1 : LOYALTY;
    }

    /**
     * Always the same few, since each that runs a page opens links to all of its groups. A sibling only if there is no other
     * group, since it is its own group that a node most often loses. To a node that hears nothing every voter seems silent,
     * so new ones are rationed, or it would set them all loading code and filling stores. The last in line to lead come
     * first, since pages are most often stuck for want of a leader, and its successor then has no time for cold code.
     */
    private int nextVoter(List<Integer> tried) {
        Topology topology = node.topology();
        List<Integer> groups = topology.groupNumbers();
        int first = node.settings().hasGroup() ? groups.indexOf(node.group()) + 1 : node.self();
        List<Integer> passed = new ArrayList<>(tried);
        boolean recruiting = topology.readers().isEmpty() || node.now() >= recruitAt;
        for (int left = MOST_VOTERS; left > 0; left--) {
            int peer = node.peers().choose(groups.size() * topology.voting(), place -> {
                int group = groups.get((first + place) % groups.size());
                int replica = topology.preferredLeader(group) - 1 - place / groups.size();
                int voter = topology.holderOf(topology.node(group, Math.floorMod(replica, topology.voting())));
                boolean own = voter == node.self() || (groups.size() > 1 && group == node.group());
                boolean barred = !recruiting && !recruits.get(voter);
                return own || barred || passed.contains(voter) ? Topology.NO_NODE : voter;
            });
            if (peer == Topology.NO_NODE || restsUntil[peer] <= node.now()) {
                recruit(peer);
                return peer;
            }
            passed.add(peer);
        }
        return Topology.NO_NODE;
    }

    private void recruit(int voter) {
        if (voter != Topology.NO_NODE && !recruits.get(voter)) {
            recruits.set(voter);
            recruitAt = Math.max(recruitAt, node.now() - MOST_VOTERS * RECRUIT_MICROS) + RECRUIT_MICROS;
        }
    }

    private static Line limited(int most, ToIntFunction<List<Integer>> nextAfter) {
        List<Integer> tried = new ArrayList<>(1);
        return () -> {
            tried.add(tried.size() < most ? nextAfter.applyAsInt(tried) : Topology.NO_NODE);
            return tried.getLast();
        };
    }
}
