package dev.stillframe.core.across.witness;

import dev.stillframe.core.across.witness.WitnessNote.Row;
import dev.stillframe.core.across.witness.WitnessNote.RowQuestion;
import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.group.consensus.Raft;
import dev.stillframe.core.runtime.frame.Horizon;
import dev.stillframe.core.runtime.frame.NamedSeal;
import dev.stillframe.core.runtime.node.Node;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a replica says for its group, as a witness. A candidate that all voters back answers as a leader does, so groups that restart
 * together vouch for each other. If its state is damaged, it goes by its log, or else by what all its backers have stored.
 */
final class Recollection {
    private final Node node;
    private final Raft raft;
    private final Horizon horizon;
    private final Vouching.Log log;

    /** By seat, what its backers have sent under {@link #nonce}. */
    private final Map<Integer, Row> rows = new HashMap<>();

    private long nonce;

    Recollection(Node node, Raft raft, Horizon horizon, Vouching.Log log) {
        this.node = node;
        this.raft = raft;
        this.horizon = horizon;
        this.log = log;
    }

    /** Forgets its backers' rows, since their disks may have been changed. */
    void beginAnew(long newNonce) {
        nonce = newNonce;
        rows.clear();
    }

    /** All that its group remembers of another, or null unless it can speak for its group. */
    @Nullable
    List<NamedSeal> about(int group) {
        if (!raft.isLeader() && (!raft.needsWitnesses() || raft.lacksDisks())) {
            return null;
        }
        byte[] own = log.lastValue(WitnessedSeals.key());
        if (own == null && !log.hasState() && !hasHeardBackers()) {
            return null;
        }
        Stream<NamedSeal> stored = Stream.concat(
                        Stream.ofNullable(own), rows.values().stream().flatMap(row -> Stream.ofNullable(row.value())))
                .flatMap(row -> WitnessedSeals.read(row).getOrDefault(group, List.of()).stream());
        return Stream.concat(Stream.of(horizon.namedSeal(group)), stored.distinct())
                .toList();
    }

    void receive(int from, RowQuestion question) {
        boolean known = log.hasState() && !raft.isBlank();
        node.send(from, new Row(question.nonce(), known, log.lastValue(WitnessedSeals.key())));
    }

    void receive(int from, Row row) {
        if (row.nonce() == nonce && node.topology().areSiblings(from, node.self())) {
            // It refuses a malformed row.
            var _ = WitnessedSeals.read(row.value());
            rows.put(from, row);
        }
    }

    /** The row was written before its log begins, so a majority has it. It asks the backers that have yet to send theirs. */
    private boolean hasHeardBackers() {
        List<Integer> voters = node.topology().votersOf(node.group());
        long lacking = voters.stream()
                .map(rows::get)
                .filter(row -> row == null || !row.known())
                .count();
        if (lacking < node.topology().majority()
                && voters.stream().allMatch(voter -> voter == node.self() || rows.containsKey(voter))) {
            return true;
        }
        if (node.clusterVersion() >= Version.SEVEN) {
            voters.stream()
                    .filter(voter -> voter != node.self())
                    .forEach(voter -> node.send(voter, new RowQuestion(nonce)));
        }
        return false;
    }
}
