package dev.stillframe.cluster;

import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Signers;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.keys.KeyFile;
import dev.stillframe.core.base.keys.KeyNotes;
import dev.stillframe.core.base.keys.Keyring;
import dev.stillframe.core.base.keys.Revocations;
import java.net.URI;
import java.util.List;

/**
 * All that the cluster file says. None of it is secret.
 *
 * @param tls whether links and HTTP use TLS, and calls need a client key; always so off loopback
 * @param everyMember by node number, with those that have left
 * @param names what every node's certificate names beside its own host
 */
public record ClusterConfig(
        Topology topology,
        boolean tls,
        Limits limits,
        List<Member> everyMember,
        List<ClientKey> clientKeys,
        List<String> names,
        Changes changes,
        KeyNotes keyNotes) {

    public ClusterConfig(
            Topology topology, boolean tls, Limits limits, List<Member> everyMember, List<ClientKey> clientKeys) {
        this(
                topology,
                tls,
                limits,
                everyMember,
                clientKeys,
                List.of(),
                Changes.NONE,
                KeyFile.first(KeyText.tablesOf(clientKeys), false).notes());
    }

    /** Whether a call that bears no key is refused. */
    public boolean needsKeys() {
        return tls || revocations().keysRequired() || clientKeys.stream().anyMatch(key -> key.users() != null);
    }

    public Revocations revocations() {
        return keyNotes.revocations();
    }

    public KeyFile keyFile() {
        return new KeyFile(KeyText.tablesOf(clientKeys), keyNotes);
    }

    /** With what others know of the client keys, and with its own edits of them noted. */
    ClusterConfig hearing(Keyring heard) {
        return with(keyFile().and(heard));
    }

    ClusterConfig with(KeyFile keys) {
        return new ClusterConfig(
                topology,
                tls,
                limits,
                everyMember,
                KeyText.keysOf(keys.tables(), clientKeys),
                names,
                changes,
                keys.notes());
    }

    public Roster roster() {
        return new Roster(topology, everyMember, changes.signers(), changes.addressEpoch(), changes.version());
    }

    /** It keeps its own dates of keys, and adds the roster's. */
    public ClusterConfig with(Roster roster) {
        return new ClusterConfig(
                roster.topology(), tls, limits, roster.everyMember(), clientKeys, names, changes.and(roster), keyNotes);
    }

    public ClusterConfig atVersion(int version) {
        return with(changes.atVersion(version));
    }

    ClusterConfig with(Changes changed) {
        return new ClusterConfig(topology, tls, limits, everyMember, clientKeys, names, changed, keyNotes);
    }

    /** Those members that are a process each, with a folder, ports and keys. */
    public List<Member> processes() {
        return members(topology.processes());
    }

    /** The process that runs a member: a shared node, or else the member itself. */
    public Member holderOf(Member member) {
        return member(topology.holderOf(member.node()));
    }

    /** For a command that acts on a whole process. */
    public Member process(String id) {
        Member member = member(id);
        if (topology.isHeld(member.node())) {
            throw new ClusterException(
                    id + " is one of the replicas that " + holderOf(member).id() + " holds. Name that node instead");
        }
        return member;
    }

    /** The nodes that it has now, and the replicas that shared ones hold. A place in this list is no node number. */
    public List<Member> members() {
        return members(topology.nodeNumbers());
    }

    public List<Member> membersOf(int group) {
        return members(topology.nodesOf(group));
    }

    /** Every group's replicas. */
    public List<Member> voters() {
        return members(topology.nodeNumbers().stream().filter(topology::isVoter).toList());
    }

    public List<Member> readers() {
        return members(topology.readers());
    }

    private List<Member> members(List<Integer> nodes) {
        return nodes.stream().map(this::member).toList();
    }

    public Member member(int node) {
        return everyMember.get(node);
    }

    public Member member(String id) {
        for (Member member : everyMember) {
            if (member.id().equals(id) && topology.hasNode(member.node())) {
                return member;
            }
        }
        throw new ClusterException("there is no node '" + id + "': this cluster has "
                + processes().getFirst().id() + " to " + processes().getLast().id());
    }

    /** The number of the group with this name. */
    public int group(String name) {
        for (int group : topology.groupNumbers()) {
            if (Topology.groupName(group).equals(name)) {
                return group;
            }
        }
        List<String> names =
                topology.groupNumbers().stream().map(Topology::groupName).toList();
        throw new ClusterException("there is no group '" + name + "': this cluster has "
                + (names.size() == topology.groupBound() ? "g0 to " + names.getLast() : String.join(", ", names)));
    }

    /** Where a node serves HTTP, with no path. */
    public URI url(Member member) {
        String host = member.host().contains(":") ? "[" + member.host() + "]" : member.host();
        return URI.create((tls ? "https://" : "http://") + host + ":" + member.httpPort());
    }

    /** What proofs are judged by. No key or voter that has left counts without end, even if its command was interrupted. */
    public Signers signers() {
        return changes.signers().withProvisionalEnds(roster().keysWithNoEnd());
    }
}
