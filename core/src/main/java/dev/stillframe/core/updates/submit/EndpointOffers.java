package dev.stillframe.core.updates.submit;

import dev.stillframe.core.across.message.Triage;
import dev.stillframe.core.across.outside.Endpoints;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.node.Node;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Brings every group to the newest revision of the endpoints, whatever has become of the command that made it. The first group's
 * leader offers its list to all others. Each of those offers its own to the first, which may be behind if it has only just become that.
 */
final class EndpointOffers {
    private static final long LOOK_MICROS = 100_000;
    private static final long PAUSE_MICROS = 500_000;

    /** A group that is down must not hold up this node's stop. */
    private static final long PROMPT_MICROS = 3_000_000;

    private static final class Peer {
        /** The newest that it is known to have. If it loses that, it takes it again as it rejoins. */
        long revision;

        long offerAt;
    }

    private final Node node;
    private final Submissions submissions;
    private final Supplier<Rows> certified;
    private final Map<Integer, Peer> peers = new HashMap<>();
    private long lookAt;

    EndpointOffers(Node node, Submissions submissions, Supplier<Rows> certified) {
        this.node = node;
        this.submissions = submissions;
        this.certified = certified;
    }

    /** For a node that leads its group. Even an idle one has several turns a second, so this needs no alarm. */
    void turn() {
        if (node.now() < lookAt) {
            return;
        }
        lookAt = node.now() + LOOK_MICROS;
        long revision = Endpoints.of(certified.get()).revision();
        if (revision == 0) {
            return;
        }
        List<Integer> groups = node.topology().groupNumbers();
        for (int group : groups.getFirst() == node.group() ? groups.subList(1, groups.size()) : groups.subList(0, 1)) {
            Peer peer = peers.computeIfAbsent(group, _ -> new Peer());
            if (peer.revision < revision && node.now() >= peer.offerAt) {
                offer(group, peer, Endpoints.of(certified.get()));
            }
        }
    }

    private void offer(int group, Peer peer, Endpoints endpoints) {
        peer.offerAt = Long.MAX_VALUE;
        var triage = new Triage(Triage.Verb.OFFER_ENDPOINTS, HexFormat.of().formatHex(endpoints.toBytes()));
        submissions.submit(group, new Command.Messages(triage), 0, node.now() + PROMPT_MICROS, (response, _) -> {
            boolean taken = response instanceof Answer;
            peer.revision = taken ? endpoints.revision() : peer.revision;
            peer.offerAt = taken ? 0 : node.now() + PAUSE_MICROS;
        });
    }
}
