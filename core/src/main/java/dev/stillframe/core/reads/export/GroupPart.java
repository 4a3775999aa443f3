package dev.stillframe.core.reads.export;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.node.Node;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** What one group has said to a request. Its replicas are asked in turn, since each keeps as much of the past as it can. */
final class GroupPart {
    private static final long PATIENCE_MICROS = 1_000_000;
    private static final long PAUSE_MICROS = 20_000;
    private static final long LINE_OVERHEAD_BYTES = 64;

    final int group;
    private final Node node;
    private final int firstReplica;

    /** For each node that has answered, the stamp before which it knows nothing. */
    private final Map<Integer, Long> sinceByNode = new HashMap<>();

    private @Nullable Exported answer;
    private long bytes;
    private int tries;
    private long askAt;

    GroupPart(Node node, int group, int firstReplica) {
        this.node = node;
        this.group = group;
        this.firstReplica = firstReplica;
    }

    @Nullable
    Exported answer() {
        return answer;
    }

    long bytes() {
        return bytes;
    }

    /** Whether it has had a shard of the table since the token. */
    boolean hasHeld() {
        return answer != null && !answer.tenures().isEmpty();
    }

    boolean said(Exported.Outcome outcome) {
        return answer != null && answer.outcome() == outcome;
    }

    void receive(int from, Exported given) {
        askAt = node.now() + PAUSE_MICROS;
        if (given.outcome() == Exported.Outcome.NOT_NOW) {
            return;
        }
        sinceByNode.put(from, given.since());
        if (given.outcome() != Exported.Outcome.TOO_OLD && (answer == null || given.since() <= answer.since())) {
            hold(given);
        }
    }

    /** The stamps of its changes. */
    LongStream stamps() {
        return answer == null ? LongStream.empty() : answer.lines().stream().mapToLong(Exported.Line::stamp);
    }

    /** Leaves the changes from a stamp on for a later request. */
    void dropFrom(long stamp) {
        if (answer != null && stamps().anyMatch(each -> each >= stamp)) {
            hold(answer.before(stamp));
        }
    }

    private void hold(Exported part) {
        answer = part;
        bytes = part.lines().stream()
                .mapToLong(line -> LINE_OVERHEAD_BYTES + line.json().length())
                .sum();
    }

    /** Whether it has given changes, and left none out that are stamped just after this. */
    boolean hasAllAfter(long stamp) {
        return answer != null && answer.upTo() >= stamp && answer.since() <= stamp;
    }

    /** Whether no replica that has answered remembers the time just after a stamp. */
    boolean forgot(long stamp) {
        return !sinceByNode.isEmpty() && sinceByNode.values().stream().allMatch(since -> since > stamp);
    }

    /** Whether asking again could show that the group held more of the table just after a stamp. */
    boolean mayAddAfter(long stamp) {
        if (forgot(stamp)) {
            Topology topology = node.topology();
            return sinceByNode.size() < (tries > topology.voting() ? topology.majority() : topology.voting());
        }
        return answer == null || answer.since() > stamp || (answer.custody() != null && answer.upTo() <= stamp);
    }

    void pursue(AskExport ask) {
        if (node.timers().isDue(askAt)) {
            Topology topology = node.topology();
            int replica = (firstReplica + tries++) % topology.voting();
            askAt = node.now() + PATIENCE_MICROS;
            node.timers().wakeAt(askAt);
            node.send(topology.node(group, replica), ask);
        }
    }
}
