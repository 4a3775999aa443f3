package dev.stillframe.cluster;

import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.base.keys.Keyring;
import dev.stillframe.core.base.wire.MalformedException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** A command's way to hear the client keys that nodes know, and to tell them of its own. Any one node passes them on to the rest. */
public final class KeyExchange {
    public static final String PATH = "/v1/admin/keys";

    /**
     * The header with the newest cluster version that the command knows. One of 0.6.0 sends none, and merges keys by other rules. It lacks
     * the usual prefix, since that release's nodes refuse such headers, and parameters, unless they know them.
     */
    public static final String KNOWS = "Known-Cluster-Version";

    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    private static final int SIDE_BY_SIDE = 128;

    private KeyExchange() {}

    /** All that those of these nodes know which answer. */
    static Keyring hear(AdminClient admin, List<Member> nodes) {
        return tell(admin, nodes, Keyring.EMPTY).values().stream().reduce(Keyring.EMPTY, Keyring::and);
    }

    /** Returns what each node that answers then knows. */
    static Map<Member, Keyring> tell(AdminClient admin, Collection<Member> nodes, Keyring keys) {
        return nodes.stream()
                .gather(Gatherers.mapConcurrent(
                        SIDE_BY_SIDE, (Member node) -> tell(admin, node, keys).map(known -> Map.entry(node, known))))
                .flatMap(Optional::stream)
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    /** Returns what the node then knows, or nothing if it does not answer, or does not take this admin key. */
    static Optional<Keyring> tell(AdminClient admin, Member node, Keyring keys) {
        HttpRequest.Builder request = admin.request(node.node(), PATH)
                .header(KNOWS, Integer.toString(Version.NEWEST))
                .POST(BodyPublishers.ofByteArray(keys.toBytes()));
        try {
            HttpResponse<byte[]> reply = admin.send(node.node(), request, TIMEOUT);
            return reply.statusCode() == 200 ? Optional.of(Keyring.parse(reply.body())) : Optional.empty();
        } catch (ClusterException | MalformedException _) {
            return Optional.empty();
        }
    }
}
