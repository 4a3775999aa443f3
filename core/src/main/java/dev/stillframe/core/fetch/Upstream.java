package dev.stillframe.core.fetch;

import dev.stillframe.core.cache.RowCache;
import dev.stillframe.core.call.Code;
import dev.stillframe.core.call.Failure;
import dev.stillframe.core.chain.Conclusion;
import dev.stillframe.core.chain.Extras;
import dev.stillframe.core.chain.Lookup;
import dev.stillframe.core.chain.Question;
import dev.stillframe.core.chain.Terms;
import dev.stillframe.core.cluster.Limit;
import dev.stillframe.core.cluster.Topology;
import dev.stillframe.core.metrics.Counter;
import dev.stillframe.core.node.Node;
import dev.stillframe.core.wire.Decoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** This node's dealings with one group: it gathers each turn's lookups into fetches, and sees each to its answer. */
final class Upstream {
    private static final long PAUSE_MICROS = 10_000;

    /** A fetch is already given long there, and a move that a relay loses must leave time for another. */
    private static final int MOST_PATIENCE_ON_GRID = 3;

    private final Node node;
    private final int group;
    private final SteadyReplica steady;
    private final Feed feed;
    private final Copier copier;
    private final Interest interest = new Interest();
    private final boolean caching;
    private final boolean onGrid;
    private final List<Errand> gathering = new ArrayList<>();
    private final List<Errand> underWay = new ArrayList<>();
    private long nextId;

    private long followAt;
    private long probeId;
    private long probedAt;

    private long troubleSince;
    private long lastTroubleAt;

    Upstream(Node node, int group, RowCache cache, Copies copies, SteadyReplica steady) {
        this.node = node;
        this.group = group;
        this.steady = steady;
        this.onGrid = node.settings().hasGrid();
        this.feed = new Feed(group, cache, copies.cache);
        this.copier = new Copier(node, feed, copies);
        this.caching = group != node.group();
        // A late answer to an earlier run of this node must not match anything.
        this.nextId = node.host().random().nextLong();
    }

    void changed(Changes changes) {
        feed.receive(changes);
        interest.heard(changes);
        followAt = 0;
    }

    Interest interest() {
        return interest;
    }

    boolean isCaching() {
        return caching;
    }

    Feed feed() {
        return feed;
    }

    @Nullable
    Decoder cached(byte[] key, int hash, long frame) {
        Decoder row = caching ? feed.find(key, hash, frame) : null;
        interest.lookedUp(row == null ? 0 : 1);
        return row;
    }

    void lookUp(Lookup lookup) {
        interest.lookedUp(1);
        if (caching && lookup.range() == null && feed.reuse(lookup)) {
            node.counters().increment(Counter.ROWS_REUSED);
            return;
        }
        node.counters().increment(Counter.ROWS_FETCHED);
        // On a grid a node follows changes only now and then, and a copy would not last.
        if (caching
                && !onGrid
                && lookup.range() == null
                && feed.covers(lookup.group().frame())) {
            copier.missed(lookup.key());
        }
        for (int i = gathering.size() - 1; i >= 0; i--) {
            if (gathering.get(i) instanceof RowsErrand errand && errand.takes(lookup)) {
                errand.add(lookup);
                return;
            }
        }
        RowsErrand errand = new RowsErrand(nextId++, lookup.group().frame());
        errand.add(lookup);
        gathering.add(errand);
    }

    void move(Question question, Terms terms, Extras extras, Consumer<Conclusion> done) {
        gathering.add(new MoveErrand(nextId++, question, terms, extras, done));
    }

    void fetched(int from, long id, Decoder in) {
        troubleSince = 0;
        if (id == probeId) {
            steady.probed(node.now() - probedAt);
        }
        if (take(id, from) instanceof RowsErrand errand) {
            errand.answer(in, from, feed, lookup -> {
                if (lookup.isWanted()) {
                    lookUp(lookup);
                } else {
                    lookup.drop();
                }
            });
        }
    }

    void copied(Copied part) {
        copier.receive(part);
    }

    void moved(int from, Moved moved) {
        if (take(moved.id(), from) instanceof MoveErrand errand) {
            errand.done.accept(moved.conclusion());
        }
    }

    void behind(int from, Behind behind) {
        troubleSince = behind.sealing() ? 0 : troubleSince;
        for (Errand errand : underWay) {
            if (errand.id == behind.id() && errand.replica == node.topology().replicaOf(from)) {
                errand.tooOld += behind.tooOld() ? 1 : 0;
                hurry(errand);
            }
        }
    }

    int steadyReplica() {
        return steady.current();
    }

    void linkDown(int replica) {
        underWay.stream().filter(errand -> errand.replica == replica).forEach(this::hurry);
        steady.avoid(replica);
    }

    /** Takes a corner's word that a replica lags, which also overrules the answer to a probe. */
    void lags(int replica) {
        probeId = replica == steady.home() ? nextId++ : probeId;
        steady.avoid(replica);
    }

    /** Why the group is not answering, or null if it is. */
    @Nullable
    String trouble() {
        return troubleSince == 0
                ? null
                : "no replica of " + Topology.groupName(group) + " that can be reached has sealed the frame";
    }

    boolean isSilent() {
        return troubleSince != 0 && node.now() - troubleSince > node.limits().micros(Limit.HOLD_MS);
    }

    boolean hasErrands() {
        return !underWay.isEmpty() || !gathering.isEmpty();
    }

    /** Sends what gathered in this turn, and asks other replicas for what is overdue. */
    void turn() {
        if (!underWay.isEmpty()) {
            underWay.removeIf(errand -> node.timers().isDue(errand.retryAt) && !retry(errand));
        }
        // One question at a time, or a slow replica would be asked for the same changes over and over.
        boolean follows =
                caching && node.now() >= followAt && (onGrid ? interest.takeTurn(node.now()) : !gathering.isEmpty());
        if (!follows && gathering.isEmpty()) {
            return;
        }
        steady.avoidLagging(group);
        if (follows) {
            followAt = node.now() + steady.patienceMicros();
            node.send(node.topology().node(group, steady.current()), new Follow(feed.height()));
        }
        if (gathering.isEmpty()) {
            return;
        }
        for (Errand errand : gathering) {
            errand.firstSentAt = node.now();
            send(errand);
            underWay.add(errand);
        }
        if (gathering.getLast() instanceof RowsErrand errand && steady.takeProbe()) {
            probedAt = node.now();
            probeId = nextId++;
            node.send(
                    node.topology().node(group, steady.home()), new Fetch(probeId, errand.frame, List.of(), List.of()));
        }
        gathering.clear();
        Copy copy = copier.next();
        if (copy != null) {
            node.send(node.topology().node(group, steady.current()), copy);
        }
    }

    private void send(Errand errand) {
        errand.replica = steady.current();
        errand.sentAt = node.now();
        int patience = onGrid ? Math.min(errand.patience(), MOST_PATIENCE_ON_GRID) : errand.patience();
        errand.retryAt = node.now() + ((steady.patienceMicros() * patience) << Math.min(errand.tries / 2, 2));
        errand.tries++;
        node.timers().wakeAt(errand.retryAt);
        node.send(node.topology().node(group, steady.current()), errand.message(node.now()));
    }

    /** Returns whether the errand is still under way. */
    private boolean retry(Errand errand) {
        long giveUpMicros = node.limits().micros(Limit.STALENESS_MS) / 2;
        if (troubleSince == 0 || node.now() - lastTroubleAt > 2 * giveUpMicros) {
            troubleSince = node.now();
        }
        lastTroubleAt = node.now();
        boolean tooOld = errand.tooOld >= node.topology().majority();
        if (tooOld) {
            // The group has answered, and the fault is the frame's.
            troubleSince = 0;
        }
        if (!errand.keepIfWanted(node.now())) {
            return false;
        }
        if (tooOld) {
            errand.fail(new Failure(
                    Code.UNAVAILABLE,
                    "the frame has left the window of " + Topology.groupName(group) + " ("
                            + node.limits().describe(Limit.SNAPSHOT_WINDOW_MS) + ")"));
            return false;
        }
        // Once a group is plainly down, its readers are refused after one round, so that they crowd out no others.
        if (node.now() - troubleSince > giveUpMicros
                && errand.tries >= node.topology().replicas()) {
            errand.fail(new Failure(Code.UNAVAILABLE, Objects.requireNonNull(trouble())));
            return false;
        }
        steady.avoid(errand.replica);
        if (node.now() - errand.sentAt >= steady.patienceMicros()) {
            node.overdue(node.topology().node(group, errand.replica));
            node.overdue(node.topology().node(group, steady.current()));
        }
        node.counters().increment(Counter.FETCHES_RETRIED);
        send(errand);
        if (errand instanceof MoveErrand move) {
            // A call may just be long. The answer to this shows that its group is not in trouble.
            node.send(
                    node.topology().node(group, errand.replica),
                    new Fetch(nextId++, move.frame(), List.of(), List.of()));
        }
        return true;
    }

    private void hurry(Errand errand) {
        errand.retryAt = errand.tries < node.topology().replicas() ? 0 : errand.sentAt + PAUSE_MICROS;
    }

    private @Nullable Errand take(long id, int from) {
        for (int i = 0; i < underWay.size(); i++) {
            Errand errand = underWay.get(i);
            if (errand.id == id) {
                underWay.remove(i);
                troubleSince = 0;
                if (errand instanceof RowsErrand) {
                    int replica = node.topology().replicaOf(from);
                    steady.answered(
                            replica, node.now() - (errand.replica == replica ? errand.sentAt : errand.firstSentAt));
                }
                return errand;
            }
        }
        return null;
    }
}
