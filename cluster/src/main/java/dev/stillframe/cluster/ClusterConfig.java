package dev.stillframe.cluster;

import dev.stillframe.core.cluster.Limits;
import dev.stillframe.core.cluster.Topology;
import java.net.URI;
import java.util.List;

/**
 * All that the cluster file says. None of it is secret.
 *
 * @param tls whether links and HTTP use TLS, and calls need a client key; always so off loopback
 * @param members the nodes, by node number
 */
public record ClusterConfig(
        Topology topology, boolean tls, Limits limits, List<Member> members, List<ClientKey> clientKeys) {

    public Member member(int node) {
        return members.get(node);
    }

    public Member member(String id) {
        for (Member member : members) {
            if (member.id().equals(id)) {
                return member;
            }
        }
        throw new ClusterException("there is no node '" + id + "': this cluster has g0-r0 to "
                + members.getLast().id());
    }

    /** The number of the group with this name. */
    public int group(String name) {
        for (int group = 0; group < topology.groups(); group++) {
            if (Topology.groupName(group).equals(name)) {
                return group;
            }
        }
        throw new ClusterException("there is no group '" + name + "': this cluster has g0 to "
                + Topology.groupName(topology.groups() - 1));
    }

    public List<Member> membersOf(int group) {
        return topology.nodesOf(group).stream().map(this::member).toList();
    }

    /** Where a node serves HTTP, with no path. */
    public URI url(Member member) {
        String host = member.host().contains(":") ? "[" + member.host() + "]" : member.host();
        return URI.create((tls ? "https://" : "http://") + host + ":" + member.httpPort());
    }
}
