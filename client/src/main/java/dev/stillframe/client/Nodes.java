package dev.stillframe.client;

import dev.stillframe.client.throttle.Affinity;
import dev.stillframe.client.throttle.Ramp;
import dev.stillframe.client.throttle.ReaderKeys;
import dev.stillframe.client.throttle.Throttle;
import java.net.URI;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Takes the readers in turn or by a read's key, or the other nodes if no reader will do, and passes over those that have lately failed. When
 * such a node's time is up, one call tries it, while the others keep away until that call has succeeded.
 *
 * <p>Only the first few other nodes stand in for the readers, and more only if those stay away. Each that begins to take calls must
 * shake hands and compile their code, and all of them doing that at once would starve the readers, and keep them away.
 */
final class Nodes {
    private static final long FIRST_PENALTY_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long MAX_PENALTY_NANOS = TimeUnit.SECONDS.toNanos(16);
    private static final int MOST_WEIGHT = 256;
    private static final long FIRST_STAND_INS = 3;
    private static final long KEYS_NANOS = TimeUnit.SECONDS.toNanos(60);
    private static final long DOUBLING_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** A node as the cluster lists it. It is near if it is in the client's zone. */
    record Listed(URI url, boolean reader, int weight, boolean near) {
        Listed(URI url, boolean reader, int weight) {
            this(url, reader, weight, false);
        }
    }

    static final class Node {
        final Address address;
        private final Throttle throttle;
        private final Ramp ramp = new Ramp();

        /** Zero while the node is in good standing. */
        private long penaltyNanos;

        private long avoidedUntil;
        private boolean near;

        private Node(URI url, long nowNanos) {
            this.throttle = new Throttle(nowNanos);
            this.address = new Address(url);
        }
    }

    private final List<URI> given;
    private final LongSupplier nanoClock;
    private Map<URI, Node> known = Map.of();

    /** Each reader, as often as its weight says. */
    private List<Node> readers = List.of();

    /** Those of them in the client's zone, which come first. */
    private List<Node> nearReaders = List.of();

    private List<Node> others = List.of();
    /** Each reader once, in the order that {@link #affinity} has them. */
    private List<Node> ranked = List.of();

    private Affinity affinity = new Affinity(List.of(), List.of());
    private volatile ReaderKeys keys = ReaderKeys.NONE;
    private long keysHeardAt;
    private long turn;
    private long covers;

    /** When the first other node was needed, since a reader last served. */
    private @Nullable Long standingInSince;

    private @Nullable String cluster;

    Nodes(List<URI> given, int first, LongSupplier nanoClock) {
        this.given = given;
        this.turn = first;
        this.nanoClock = nanoClock;
        learn(List.of());
    }

    /** Takes the cluster's list. The nodes that the client was given stay, in case all of those go. */
    synchronized void learn(List<Listed> listed) {
        Map<URI, Integer> weights = new LinkedHashMap<>();
        given.forEach(url -> weights.put(url, 0));
        listed.forEach(node -> weights.put(node.url(), node.reader() ? Math.clamp(node.weight(), 1, MOST_WEIGHT) : 0));
        Map<URI, Node> before = known;
        known = new HashMap<>();
        readers = new ArrayList<>();
        others = new ArrayList<>();
        for (int round = 0; round < MOST_WEIGHT; round++) {
            for (Map.Entry<URI, Integer> each : weights.entrySet()) {
                if (round == 0 || round < each.getValue()) {
                    Node node = known.computeIfAbsent(
                            each.getKey(), url -> before.getOrDefault(url, new Node(url, nanoClock.getAsLong())));
                    (each.getValue() > 0 ? readers : others).add(node);
                }
            }
        }
        Set<URI> near = listed.stream().filter(Listed::near).map(Listed::url).collect(Collectors.toSet());
        known.forEach((url, node) -> node.near = near.contains(url));
        nearReaders = readers.stream().filter(node -> node.near).toList();
        ranked = readers.stream().distinct().toList();
        affinity = new Affinity(
                ranked.stream().map(node -> node.address.url().toString()).toList(),
                ranked.stream().map(node -> weights.get(node.address.url())).toList());
    }

    /** Only a reader that lacks memory lists them, so they outlast the lists of other nodes for a while. */
    synchronized void learn(ReaderKeys listed) {
        if (!listed.isEmpty() || nanoClock.getAsLong() - keysHeardAt > KEYS_NANOS) {
            keys = listed;
            keysHeardAt = nanoClock.getAsLong();
        }
    }

    ReaderKeys keys() {
        return keys;
    }

    /** For the first attempt of a read that has a key. */
    synchronized Node pickFor(String key) {
        long now = nanoClock.getAsLong();
        boolean keepsNear = keepsNear() && nearReaders.stream().anyMatch(node -> mayTry(node, List.of(), now));
        Predicate<Node> able = node -> mayTry(node, List.of(), now) && !node.throttle.isFull(now);
        Node first = ranking(key, node -> able.test(node) && (node.near || !keepsNear));
        if (first == null) {
            return pick();
        }
        avoid(first, Math.min(2 * first.penaltyNanos, MAX_PENALTY_NANOS));
        if (first.ramp.admits(now)) {
            return first;
        }
        Node cover = ranking(key, node -> canCover(node, now));
        return cover == null ? first : cover;
    }

    /** Takes the name of the cluster whose list it has. Nodes of 0.2.0 give none. */
    synchronized void belongTo(@Nullable String name) {
        cluster = name;
    }

    /** The cluster that a node must be of. One that the client was given may be of any, as after a restore. */
    synchronized Optional<String> clusterOf(Address node) {
        return given.contains(node.url()) ? Optional.empty() : Optional.ofNullable(cluster);
    }

    /**
     * For a call that these nodes have kept for long and not answered. What holds up one reader may hold
     * up all, and the same goes for the others, so the two kinds take turns.
     */
    synchronized Node pickAfter(@Nullable Node last, List<Node> stalled) {
        boolean othersFirst = !stalled.isEmpty() && readers.contains(last);
        Node node = othersFirst ? nextOther(stalled) : nextReader(stalled);
        node = node != null ? node : othersFirst ? nextReader(stalled) : nextOther(stalled);
        return node != null ? node : pick();
    }

    /** If every node is being avoided, picks the one whose time is up soonest. */
    synchronized Node pick() {
        Node node = nextReader(List.of());
        node = node != null ? node : nextOther(List.of());
        if (node == null) {
            long now = nanoClock.getAsLong();
            node = known.values().stream()
                    .min(Comparator.<Node>comparingLong(each -> each.avoidedUntil - now))
                    .orElseThrow();
            avoid(node, node.penaltyNanos);
        }
        return node;
    }

    /** Another node that is not being avoided, if there is one. Other nodes would only pass a read on to the readers. */
    synchronized @Nullable Node pickBeside(Node busy) {
        return readers.stream().allMatch(busy::equals) ? nextOther(List.of(busy)) : nextReader(List.of(busy));
    }

    synchronized void served(Node node) {
        if (node.penaltyNanos != 0) {
            node.ramp.found(nanoClock.getAsLong());
        }
        node.penaltyNanos = 0;
        if (standingInSince != null && readers.contains(node)) {
            standingInSince = null;
        }
    }

    /** After a quick refusal, trying the node again costs little, so its penalty does not grow. */
    synchronized void refused(Node node) {
        avoid(node, FIRST_PENALTY_NANOS);
    }

    /** A busy reader stays in use, since the other nodes would only pass their reads on to it. So does a busy stand-in. */
    synchronized void overloaded(Node node) {
        if (!readers.isEmpty()) {
            served(node);
        } else {
            refused(node);
        }
    }

    /** A voter passes on the readers' refusals, which say nothing of the reads that stay inside its group. */
    synchronized boolean admitsRead(Node node) {
        return node.throttle.admits(nanoClock.getAsLong()) || !readers.contains(node);
    }

    void refusedRead(Node node) {
        node.throttle.refused(nanoClock.getAsLong());
    }

    /** A reader that fails at once is probably restarting. It is tried every second, so that it is found before the next one stops. */
    synchronized void unreachable(Node node) {
        silent(node);
        if (readers.contains(node)) {
            refused(node);
        }
    }

    synchronized void silent(Node node) {
        node.ramp.lost(nanoClock.getAsLong());
        node.address.forget();
        stalled(node);
    }

    synchronized void stalled(Node node) {
        avoid(node, Math.max(node.penaltyNanos, FIRST_PENALTY_NANOS));
    }

    /** While a near reader is full, all zones share the reads. */
    private boolean keepsNear() {
        return !nearReaders.isEmpty()
                && nearReaders.stream().noneMatch(node -> node.throttle.isFull(nanoClock.getAsLong()));
    }

    private @Nullable Node ranking(String key, Predicate<Node> mayTake) {
        int place = affinity.pick(key, each -> mayTake.test(ranked.get(each)));
        return place == Affinity.NONE ? null : ranked.get(place);
    }

    private static boolean canCover(Node node, long now) {
        return node.penaltyNanos == 0 && !node.ramp.isRising(now) && !node.throttle.isFull(now);
    }

    private @Nullable Node nextReader(List<Node> passedOver) {
        Node near = keepsNear() ? next(nearReaders, passedOver) : null;
        Node reader = near != null ? near : next(readers, passedOver);
        return reader == null || reader.ramp.admits(nanoClock.getAsLong()) ? reader : coverFor(reader, passedOver);
    }

    /** A reader that can take a call of one whose share is still rising, or else that one itself. */
    private Node coverFor(Node rising, List<Node> passedOver) {
        long now = nanoClock.getAsLong();
        List<Node> able = readers.stream()
                .filter(node -> canCover(node, now) && !passedOver.contains(node))
                .toList();
        return able.isEmpty() ? rising : able.get((int) (covers++ % able.size()));
    }

    private @Nullable Node nextOther(List<Node> passedOver) {
        if (readers.isEmpty()) {
            return next(others, passedOver);
        }
        long now = nanoClock.getAsLong();
        long since = standingInSince == null ? now : standingInSince;
        standingInSince = since;
        return next(
                others.stream()
                        .filter(node -> mayTry(node, passedOver, now))
                        .limit(FIRST_STAND_INS << Math.min((now - since) / DOUBLING_NANOS, 16))
                        .toList(),
                passedOver);
    }

    private static boolean mayTry(Node node, List<Node> passedOver, long now) {
        return !passedOver.contains(node) && (node.penaltyNanos == 0 || node.avoidedUntil - now <= 0);
    }

    private @Nullable Node next(List<Node> line, List<Node> passedOver) {
        long now = nanoClock.getAsLong();
        for (int skipped = 0; skipped < line.size(); skipped++) {
            Node node = line.get((int) ((turn + skipped) % line.size()));
            if (mayTry(node, passedOver, now)) {
                turn += skipped + 1;
                avoid(node, Math.min(2 * node.penaltyNanos, MAX_PENALTY_NANOS));
                return node;
            }
        }
        return null;
    }

    private void avoid(Node node, long penaltyNanos) {
        node.penaltyNanos = penaltyNanos;
        node.avoidedUntil = nanoClock.getAsLong() + penaltyNanos;
    }
}
