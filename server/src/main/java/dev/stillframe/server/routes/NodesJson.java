package dev.stillframe.server.routes;

import dev.stillframe.cluster.ClientKey;
import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.Member;
import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.runtime.call.Json;
import dev.stillframe.server.http.Reply;
import java.util.List;

/** The body of {@code /v1/nodes}, from which clients learn where to send their calls. */
final class NodesJson {
    /** No node knows another's cores. That one's {@code /v1/ready} has its true weight. */
    private static final int USUAL_LANES_APART = 4;

    private NodesJson() {}

    /** A node's weight is its number of lanes. The reads of {@code keyed} that the caller may make are listed with their keys. */
    static Reply render(String cluster, ClusterConfig config, String id, int lanes, Catalog keyed, ClientKey caller) {
        int self = config.member(id).node();
        Topology topology = config.topology();
        return Reply.json(Json.object(out -> {
            out.writeStringField("cluster", cluster);
            out.writeArrayFieldStart("nodes");
            for (Member member : config.processes()) {
                int node = member.node();
                out.writeStartObject();
                out.writeStringField("id", member.id());
                out.writeStringField("url", config.url(member).toString());
                if (member.site() != null) {
                    out.writeStringField("zone", member.site());
                }
                out.writeBooleanField("reader", topology.isReader(node));
                out.writeStringField(
                        "group", topology.isVoter(node) ? Topology.groupName(topology.groupOf(node)) : null);
                out.writeNumberField(
                        "weight",
                        areAlike(topology, node, self) ? lanes : topology.isNonVoting(node) ? USUAL_LANES_APART : 1);
                out.writeEndObject();
            }
            out.writeEndArray();
            if (!keyed.shards().isEmpty()) {
                out.writeObjectFieldStart("reader_keys");
                for (ServiceMethod read : readsOf(keyed, caller)) {
                    out.writeStringField(read.service().name() + "/" + read.name(), read.readerKey());
                }
                out.writeEndObject();
            }
        }));
    }

    private static List<ServiceMethod> readsOf(Catalog catalog, ClientKey caller) {
        return catalog.placements().stream()
                .flatMap(placement -> placement.program().services().stream())
                .filter(service -> caller.mayCall(service.name()))
                .flatMap(service -> service.methods().stream())
                .filter(method -> method.kind() == ServiceMethod.Kind.READ && method.exposed())
                .filter(method -> caller.admin() || !method.adminOnly())
                .toList();
    }

    private static boolean areAlike(Topology topology, int one, int other) {
        return topology.isNonVoting(one) == topology.isNonVoting(other)
                && topology.isReader(one) == topology.isReader(other);
    }
}
