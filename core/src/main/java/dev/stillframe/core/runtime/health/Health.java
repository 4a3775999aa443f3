package dev.stillframe.core.runtime.health;

import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Judges the processes that share a group with this one by comparing them. Each suspects a neighbour whose round trips keep taking
 * far longer than those to a majority, and one that a majority suspects is ill. So the others need nothing from an ill process to
 * agree on it, and where all links are slow nobody is ill.
 *
 * <p>Nothing is measured until a replica raises an {@link #alarm}. All the seats of a process share one, on the node's thread.
 */
public final class Health {
    /** A neighbour's round trip may take this much more than thrice the majority's. */
    public static final long SLOW_MICROS = 50_000;

    private static final Logger LOG = LoggerFactory.getLogger(Health.class);
    private static final long NEVER = Long.MIN_VALUE / 2;
    private static final long ALARM_MICROS = 1_500_000;

    /** Pings begin this close together, and slow down to the second while they bring no news. */
    private static final long LEAST_GAP_MICROS = 40_000;

    private static final long MOST_GAP_MICROS = 250_000;

    /** Sends from the process's own seat. */
    @FunctionalInterface
    public interface Sender {
        void send(int process, Ping ping);
    }

    private final Settings settings;
    private final Sender sender;
    private final Map<Integer, Neighbour> neighbours = new TreeMap<>();
    private final Stalls stalls = new Stalls();
    private final Verdicts verdicts = new Verdicts();
    private @Nullable Topology known;
    private List<Integer> suspects = List.of();
    private List<Integer> doubted = List.of();
    private boolean surveying;
    private boolean catchingUp;
    private long ownAlarmAt = NEVER;
    private long alarmAt = NEVER;
    private long newsAt;
    private long pingedAt = NEVER;

    /** The settings are those of the process's own seat. */
    public Health(Settings settings, Sender sender) {
        this.settings = settings;
        this.sender = sender;
    }

    /** Whether a majority finds the process of this seat slow now. */
    public boolean isIll(int seat) {
        return verdicts.doubtsAny() && verdicts.isIll(processOf(seat));
    }

    /** Whether it is ill, or has yet to be well for long enough. It gets no role that another can take. */
    public boolean isDoubted(int seat) {
        return verdicts.doubtsAny() && verdicts.isDoubted(processOf(seat));
    }

    /** The processes that are doubted. */
    public List<Integer> doubted() {
        return doubted;
    }

    /** Hears that a group's messages are slow, which may be any one process's fault. */
    public void alarm(long now) {
        ownAlarmAt = now;
        hearAlarm(now);
    }

    /** Hears of any batch from a seat, before its messages. */
    public void heard(int seat, int bytes, long now) {
        Neighbour neighbour = surveying ? neighbours.get(processOf(seat)) : null;
        if (neighbour != null) {
            neighbour.heard(bytes, now);
        }
    }

    /** Hears that the link to a process closed or was refused. */
    public void linkDown(int process) {
        Neighbour neighbour = neighbours.get(process);
        if (neighbour != null) {
            neighbour.linkDown();
        }
    }

    /** While this process catches up, pings wait behind all that it is sent, which says nothing of its links. */
    public void setCatchingUp(boolean now) {
        catchingUp = now;
    }

    public void receive(int process, Ping ping, long now) {
        meetNeighbours();
        Neighbour neighbour = neighbours.get(process);
        if (neighbour == null) {
            return;
        }
        neighbour.receive(ping, now);
        if (ping.kind() == Ping.Kind.ALARM) {
            hearAlarm(now);
        }
        if (ping.kind() != Ping.Kind.ECHO) {
            sender.send(process, pingOf(Ping.Kind.ECHO, ping.sentAt(), stalls.micros(now)));
        }
    }

    private Ping pingOf(Ping.Kind kind, long sentAt, int stalledMicros) {
        return catchingUp
                ? new Ping(kind, sentAt, Ping.MOST_STALLED_MICROS, Ping.MOST_STALLED_MICROS, suspects)
                : new Ping(kind, sentAt, stalledMicros, stalls.usualMicros(), suspects);
    }

    /** Call it in every round, after the seats' turns. Returns whether a verdict has changed, which calls for more of those. */
    public boolean turn(long now) {
        int stalledMicros = stalls.micros(now);
        meetNeighbours();
        // Two cannot tell which of them is slow.
        boolean wanted = verdicts.doubtsAny() || (now - alarmAt < ALARM_MICROS && neighbours.size() > 1);
        if (surveying && !wanted) {
            neighbours.values().forEach(Neighbour::rest);
            suspects = List.of();
        }
        surveying = wanted;
        if (!surveying) {
            return false;
        }

        List<Integer> before = suspects;
        suspects = suspect(stalledMicros, now);
        if (now >= pingAt() || !before.containsAll(suspects)) {
            ping(stalledMicros, now);
        }
        boolean changed = verdicts.review(accused(now), neighbours.size() / 2, now);
        if (changed) {
            report();
        }
        return changed;
    }

    /** Hears when the next round is due. Returns that time, or an earlier one if it needs that. */
    public long nextTurnBy(long atMicros) {
        long dueAt = surveying ? Math.min(atMicros, pingAt()) : atMicros;
        stalls.expectBy(dueAt);
        return dueAt;
    }

    private void hearAlarm(long now) {
        newsAt = now - alarmAt >= ALARM_MICROS ? now : newsAt;
        alarmAt = now;
    }

    private List<Integer> suspect(int stalledMicros, long now) {
        long allowedMicros = 3 * majorityTripMicros(now) + SLOW_MICROS;
        List<Integer> found = new ArrayList<>(0);
        for (Neighbour neighbour : neighbours.values()) {
            if (neighbour.judge(allowedMicros, stalledMicros, now) && !verdicts.isIll(neighbour.process)) {
                newsAt = now;
                alarm(now);
            }
            if (neighbour.isSuspected(now)) {
                found.add(neighbour.process);
            }
        }
        return found;
    }

    /** How long it takes to hear from a majority, of which this process is one. */
    private long majorityTripMicros(long now) {
        long[] trips = new long[neighbours.size() + 1];
        int place = 1;
        for (Neighbour neighbour : neighbours.values()) {
            trips[place++] = neighbour.tripMicros(now);
        }
        Arrays.sort(trips);
        return trips[trips.length / 2];
    }

    /** Those that a majority suspects, which may include this process. */
    private List<Integer> accused(long now) {
        List<Integer> accused = new ArrayList<>(0);
        for (int process : neighbours.keySet()) {
            accuseIfMostSuspect(process, accused, now);
        }
        accuseIfMostSuspect(settings.self(), accused, now);
        return accused;
    }

    private void accuseIfMostSuspect(int process, List<Integer> accused, long now) {
        int accusers = suspects.contains(process) ? 1 : 0;
        for (Neighbour neighbour : neighbours.values()) {
            accusers += neighbour.suspects(process, now) ? 1 : 0;
        }
        if (2 * accusers > neighbours.size() + 1) {
            accused.add(process);
        }
    }

    private long pingAt() {
        return pingedAt + Math.clamp((pingedAt - newsAt) / 16, LEAST_GAP_MICROS, MOST_GAP_MICROS);
    }

    private void ping(int stalledMicros, long now) {
        Ping.Kind kind = ownAlarmAt > pingedAt ? Ping.Kind.ALARM : Ping.Kind.ASK;
        Ping ping = pingOf(kind, now, stalledMicros);
        pingedAt = now;
        for (Neighbour neighbour : neighbours.values()) {
            neighbour.pinged(now);
            sender.send(neighbour.process, ping);
        }
    }

    private void report() {
        Topology topology = settings.topology();
        List<Integer> before = doubted;
        doubted = topology.processes().stream().filter(verdicts::isDoubted).toList();
        doubted.stream()
                .filter(process -> !before.contains(process))
                .forEach(process -> LOG.warn(
                        "the links of {} are far slower than its peers', so other nodes take over its roles",
                        topology.nodeName(process)));
        before.stream()
                .filter(process -> !doubted.contains(process))
                .forEach(process -> LOG.info("{} may have its roles again", topology.nodeName(process)));
    }

    @SuppressWarnings("ReferenceEquality") // The settings keep one object for each topology.
    private void meetNeighbours() {
        Topology topology = settings.topology();
        if (known != topology) {
            known = topology;
            List<Integer> processes = topology.groupsOn(settings.self()).stream()
                    .flatMap(group -> topology.votersOf(group).stream())
                    .map(topology::holderOf)
                    .filter(process -> process != settings.self())
                    .toList();
            neighbours.keySet().retainAll(processes);
            processes.forEach(process -> neighbours.computeIfAbsent(process, Neighbour::new));
        }
    }

    private int processOf(int seat) {
        return settings.topology().hasNode(seat) ? settings.topology().holderOf(seat) : Topology.NO_NODE;
    }
}
