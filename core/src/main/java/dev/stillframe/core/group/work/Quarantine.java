package dev.stillframe.core.group.work;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.node.Node;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The calls that must not run for now. The replica's thread changes it, and any thread may {@link #check}. */
public final class Quarantine {
    private static final int MOST_CALLS = 1024;
    private static final long STALLED_MICROS = 60_000_000;

    /** Long enough for the block that is made again without the call. */
    private static final long DISPUTED_MICROS = 1_000_000;

    /** A node that has said nothing of its long run for this time has died. If it is restarted, it is back by then. */
    private static final long SILENCE_MICROS = 2_000_000;

    /** How often it tells its group of a call that has outlived two nodes, since one that restarts has forgotten. */
    private static final long REMINDER_MICROS = 500_000;

    /** For this long after such a call's minute, one more death is enough for another. */
    private static final long PROBATION_MICROS = 600_000_000;

    private static final String OUTLIVED_TWO =
            "had been running for long on two nodes when each fell silent, so for a minute it is not run with this argument";

    /** The death of a second shared node could cost every group on the two its majority, so there one is enough. */
    private static final String OUTLIVED_SHARED =
            "had been running for long on a shared node when that fell silent, so for a minute it is not run with this argument, nor with any if it was filling the heap";

    /** Of a sentence that only holds messages back, on another node's word. */
    private static final String HEARSAY = "hearsay";

    /**
     * Until {@code waitsUntil} the call is held back. Then it is refused, or with no code may run again. {@code reason}
     * follows the call's name.
     */
    private record Sentence(@Nullable Code code, String reason, long waitsUntil, long endsAt) {
        boolean isForTwoDeaths() {
            return code != null && reason.equals(OUTLIVED_TWO);
        }

        boolean isForDeathsAt(long now) {
            return now >= waitsUntil && (isForTwoDeaths() || reason.equals(OUTLIVED_SHARED));
        }
    }

    private final Node node;
    private volatile SequencedMap<Long, Sentence> sentences = new LinkedHashMap<>();
    private long remindAt;

    Quarantine(Node node) {
        this.node = node;
    }

    /**
     * Whether a call may run now, or else must wait to see how it ends on another node.
     *
     * @throws Refusal if it must not run
     */
    public boolean check(Subject subject, Catalog catalog) throws Refusal {
        Sentence sentence = sentenceOf(subject, catalog);
        if (sentence == null) {
            return true;
        }
        if (node.host().monotonicMicros() < sentence.waitsUntil()) {
            return false;
        }
        if (sentence.code() == null) {
            return true;
        }
        throw new Refusal(sentence.code(), subject.path() + " " + sentence.reason());
    }

    /**
     * Why a message must wait, if nodes have died under it. They may have died of anything, and nobody would send it again,
     * so that is no reason to fail it.
     */
    public @Nullable Failure holdOf(Subject message, Catalog catalog) {
        Sentence sentence = sentenceOf(message, catalog);
        if (sentence != null && sentence.isForDeathsAt(node.host().monotonicMicros())) {
            return new Failure(Code.UNAVAILABLE, message.path() + " " + sentence.reason());
        }
        return sentence != null
                        && (sentence.isForTwoDeaths() || sentence.reason().equals(HEARSAY))
                ? new Failure(Code.UNAVAILABLE, message.path() + " " + OUTLIVED_TWO)
                : null;
    }

    private @Nullable Sentence sentenceOf(Subject subject, Catalog catalog) {
        Map<Long, Sentence> known = sentences;
        if (known.isEmpty()) {
            return null;
        }
        Sentence ofMethod = known.get(subject.methodFingerprint(catalog));
        return ofMethod != null ? ofMethod : known.get(subject.fingerprint(catalog));
    }

    public int size() {
        return sentences.size();
    }

    /** Refuses a call, here and in the rest of the group, that has passed the limit on processor time. */
    public void stalled(long fingerprint) {
        receive(new Suspicion(fingerprint, Suspicion.Stage.GIVEN_UP));
        announce(fingerprint, Suspicion.Stage.GIVEN_UP);
    }

    /** Refuses a call whose outcome no other replica has reproduced. */
    public void disputed(long fingerprint, Code code, String reason) {
        change(all -> all.put(fingerprint, new Sentence(code, reason, 0, node.now() + DISPUTED_MICROS)));
    }

    public void receive(Suspicion suspicion) {
        long endsAt = node.now() + STALLED_MICROS;
        Sentence sentence = switch (suspicion.stage()) {
            case ENDED -> null;
            case RUNNING ->
                node.topology().isHeld(node.self())
                        ? new Sentence(Code.UNAVAILABLE, OUTLIVED_SHARED, node.now() + SILENCE_MICROS, endsAt)
                        : new Sentence(
                                hasOutlivedANode(suspicion.fingerprint()) ? Code.OVER_BUDGET : null,
                                OUTLIVED_TWO,
                                node.now() + SILENCE_MICROS,
                                endsAt);
            case GIVEN_UP ->
                new Sentence(
                        Code.OVER_BUDGET,
                        "went over the limit on " + Limit.UPDATE_CPU_MS.meaning() + " ("
                                + node.limits().describe(Limit.UPDATE_CPU_MS) + ")",
                        0,
                        endsAt);
            case OUTLIVED_TWO -> {
                Sentence own = sentences.get(suspicion.fingerprint());
                yield own != null && own.code() != null
                        ? own
                        : new Sentence(null, HEARSAY, 0, node.now() + SILENCE_MICROS);
            }
        };
        change(all -> all.compute(suspicion.fingerprint(), (_, _) -> sentence));
    }

    public void turn() {
        for (Sentence sentence : sentences.values()) {
            if (node.timers().isDue(sentence.endsAt())) {
                change(this::endThoseDue);
                break;
            }
        }
        if (!sentences.isEmpty() && node.timers().isDue(remindAt)) {
            remindAt = node.now() + REMINDER_MICROS;
            node.timers().wakeAt(remindAt);
            sentences.forEach((fingerprint, sentence) -> {
                if (sentence.isForDeathsAt(node.now())) {
                    announce(fingerprint, Suspicion.Stage.OUTLIVED_TWO);
                }
            });
        }
    }

    private void endThoseDue(Map<Long, Sentence> all) {
        all.replaceAll((_, each) -> each.endsAt() <= node.now() && each.isForTwoDeaths()
                ? new Sentence(null, OUTLIVED_TWO, 0, node.now() + PROBATION_MICROS)
                : each);
        all.values().removeIf(each -> each.endsAt() <= node.now());
    }

    void announce(long fingerprint, Suspicion.Stage stage) {
        if (stage == Suspicion.Stage.ENDED) {
            change(all -> all.remove(fingerprint));
        }
        if (node.settings().hasGroup()) {
            for (int sibling : node.topology().nodesOf(node.group())) {
                if (sibling != node.self()) {
                    node.send(sibling, new Suspicion(fingerprint, stage));
                }
            }
        }
    }

    /** Tells every replica on the other nodes of its group, whichever group that belongs to. */
    void announceToNeighbours(long fingerprint, Suspicion.Stage stage) {
        Topology topology = node.topology();
        topology.nodesOf(node.group()).stream()
                .filter(sibling -> sibling != node.self())
                .flatMap(sibling -> topology.replicasOn(topology.holderOf(sibling)).stream())
                .forEach(neighbour -> node.send(neighbour, new Suspicion(fingerprint, stage)));
    }

    /** Nodes die for many reasons, so one death says nothing about the call that happened to be running. */
    private boolean hasOutlivedANode(long fingerprint) {
        Sentence earlier = sentences.get(fingerprint);
        return earlier != null && (earlier.code() != null || node.now() >= earlier.waitsUntil());
    }

    private void change(Consumer<Map<Long, Sentence>> edit) {
        var next = new LinkedHashMap<>(sentences);
        edit.accept(next);
        if (next.size() > MOST_CALLS) {
            next.pollFirstEntry();
        }
        sentences = next;
    }
}
