package dev.stillframe.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stillframe.core.base.cluster.Epoch;
import dev.stillframe.core.base.cluster.NodeSets;
import dev.stillframe.core.base.cluster.Sharing;
import dev.stillframe.core.base.cluster.Signers;
import dev.stillframe.core.base.cluster.Spread;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Transition;
import dev.stillframe.core.base.cluster.Version;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The part of the cluster file that changes while the cluster runs. Nodes pass it on, and keep the latest epoch and
 * each seat's latest generation.
 *
 * @param everyMember by node number, with those that have left
 * @param addressEpoch the last in which {@code stillframe apply} set the addresses, or 0
 * @param version the cluster's. It is {@link Version#OLDEST} for a text from before that
 */
public record Roster(Topology topology, List<Member> everyMember, Signers signers, long addressEpoch, int version) {
    /** Ends the refusal of a roster that an operator made from an old cluster file. */
    public static final String OUT_OF_DATE =
            ", so this copy of cluster.toml is out of date. `stillframe config --save` updates it";

    /** Where a node keeps its latest, in its data folder. */
    public static final String FILE = "roster.toml";

    /** A held replica follows its node to each new address and machine. */
    public Roster {
        List<Member> given = everyMember;
        everyMember = given.stream()
                .map(member -> topology.isHeld(member.node())
                        ? member.heldBy(given.get(topology.holderOf(member.node())))
                        : member)
                .toList();
    }

    public Roster(Topology topology, List<Member> everyMember) {
        this(topology, everyMember, Signers.NONE, 0);
    }

    public Roster(Topology topology, List<Member> everyMember, Signers signers, long addressEpoch) {
        this(topology, everyMember, signers, addressEpoch, Version.OLDEST);
    }

    public Roster atVersion(int changed) {
        return new Roster(topology, everyMember, signers, addressEpoch, changed);
    }

    Roster with(Topology changed, List<Member> members) {
        return new Roster(changed, List.copyOf(members), signers, addressEpoch, version);
    }

    Roster with(Signers changed) {
        return new Roster(topology, everyMember, changed, addressEpoch, version);
    }

    /** The cluster version under which this text was written. */
    public static int versionOf(String text) throws IOException {
        return RosterText.versionOf(ClusterFile.fields(text));
    }

    public static Roster parse(byte[] text, ClusterConfig config) {
        try {
            Fields fields = ClusterFile.fields(new String(text, UTF_8));
            Roster roster = fields.has("format") ? RosterText.read(fields, config.tls()) : replacements(fields, config);
            fields.done();
            return roster;
        } catch (IOException e) {
            throw ClusterException.of("cannot read a roster", e);
        }
    }

    /** Release 0.1.0 kept only the nodes that had been replaced. */
    private static Roster replacements(Fields fields, ClusterConfig config) {
        var members = new ArrayList<>(config.everyMember());
        for (Fields table : fields.tables("nodes")) {
            int node = config.member(table.text("id")).node();
            members.set(node, RosterText.member(node, table, config.tls()));
        }
        return new Roster(config.topology(), List.copyOf(members));
    }

    /** Within one generation this roster's address stands, unless the other's was applied later. So an operator can move a node by editing the file. */
    public Roster merge(Roster heard) {
        requireSameHistory(heard);
        Roster later = heard.topology.epoch() > topology.epoch() ? heard : this;
        var members = new ArrayList<Member>();
        for (int node = 0; node < later.topology.nodes(); node++) {
            int lead = Integer.compare(heard.generationOf(node), generationOf(node));
            members.add((lead > 0 || (lead == 0 && heard.addressEpoch > addressEpoch) ? heard : this)
                    .everyMember.get(node));
        }
        return new Roster(
                later.topology,
                List.copyOf(members),
                signers.and(heard.signers),
                Math.max(addressEpoch, heard.addressEpoch),
                Math.max(version, heard.version));
    }

    /**
     * What the controller's epoch makes of this roster. It takes from the epoch only the machines that are news, since a node may have
     * been replaced after they were listed.
     */
    public Roster reaching(Epoch epoch, ClusterConfig config) {
        Signers dates = signers.and(epoch.signers());
        if (epoch.number() <= topology.epoch()) {
            return with(dates);
        }
        Topology next = epoch.topology();
        Roster planned = epoch.machines().length == 0 ? this : parse(epoch.machines(), config);
        if (planned.everyMember.size() < next.nodes() && everyMember.size() < next.nodes()) {
            throw new ClusterException("it lacks the machines of " + next);
        }
        var members = new ArrayList<Member>();
        for (int node = 0; node < next.nodes(); node++) {
            boolean isNews = node >= everyMember.size()
                    || (!next.isHeld(node) && planned.generationOf(node) > generationOf(node))
                    || (planned.addressEpoch > addressEpoch && planned.hasMachineOf(everyMember.get(node)));
            members.add((isNews ? planned : this).everyMember.get(node));
        }
        return new Roster(next, List.copyOf(members), dates, Math.max(addressEpoch, planned.addressEpoch), version);
    }

    /** Whether each process that the epoch brings follows the last machine that this roster knows in its seat. */
    public boolean fits(Epoch epoch, ClusterConfig config) {
        try {
            Roster next = reaching(epoch, config);
            return new Transition(topology, epoch.topology())
                    .newProcesses().stream()
                            .filter(node -> node < everyMember.size())
                            .allMatch(node -> next.generationOf(node) > generationOf(node)
                                    && next.everyMember
                                            .get(node)
                                            .hasHad(everyMember.get(node).publicKey()));
        } catch (ClusterException _) {
            return false;
        }
    }

    public Spread spread() {
        return new Spread(
                topology,
                topology.processes().stream()
                        .collect(Collectors.toUnmodifiableMap(
                                node -> node, node -> everyMember.get(node).place())));
    }

    /** Refuses what makes the loss of a host or a zone worse. {@code advice} begins a sentence that says what to do instead. */
    void requireNoHarmSince(Roster before, Sharing allowed, String advice) {
        ChangePlan.requireNoHarm(before.spread(), spread(), allowed, advice);
    }

    /** Whether it has that very machine in its seat. */
    boolean hasMachineOf(Member member) {
        return member.node() < everyMember.size()
                && Arrays.equals(everyMember.get(member.node()).publicKey(), member.publicKey());
    }

    /** The keys of the machines that have left, and whose last frame is not noted. */
    public List<byte[]> keysWithNoEnd() {
        Set<ByteBuffer> inUse = topology.processes().stream()
                .map(node -> ByteBuffer.wrap(everyMember.get(node).publicKey()))
                .collect(Collectors.toSet());
        // A shared node goes on using the key of a replica that has left it.
        return everyMember.stream()
                .flatMap(member ->
                        (topology.hasNode(member.node()) ? member.retiredKeys() : member.publicKeys()).stream())
                .filter(key -> !signers.hasEnd(key) && !inUse.contains(ByteBuffer.wrap(key)))
                .toList();
    }

    /**
     * The same machines, as far as this epoch or an earlier one has them. An epoch that moves replicas to other nodes is never taken
     * back, since the machines that held them before are no longer among these.
     */
    public Roster under(Topology earlier) {
        return earlier.epoch() < topology.epoch()
                        && NodeSets.moved(earlier, topology).isEmpty()
                ? with(earlier, everyMember.subList(0, earlier.nodes()))
                : this;
    }

    /** A replica that this epoch removes follows its node too, while the nodes still run under an earlier one. */
    Roster withReplicasHeldUnder(Topology running) {
        return merge(under(running));
    }

    List<byte[]> retiredKeys() {
        return everyMember.stream()
                .flatMap(member -> member.retiredKeys().stream())
                .toList();
    }

    /** -1 for a number that it has never heard of. */
    public int generationOf(int node) {
        return node < everyMember.size() ? everyMember.get(node).generation() : -1;
    }

    /** Which replicas are readers matters to no promise, so files may differ in that. */
    private void requireSameHistory(Roster heard) {
        Topology other = heard.topology;
        boolean agree = other.foundingGroups() == topology.foundingGroups();
        for (int node = 0; node < Math.min(other.nodes(), topology.nodes()); node++) {
            Member own = everyMember.get(node);
            Member theirs = heard.everyMember.get(node);
            agree &= own.id().equals(theirs.id())
                    && (own.generation() != theirs.generation() || Arrays.equals(own.publicKey(), theirs.publicKey()));
        }
        if (other.epoch() == topology.epoch()) {
            agree &= other.nodeNumbers().equals(topology.nodeNumbers())
                    && other.voting() == topology.voting()
                    && NodeSets.moved(other, topology).isEmpty();
        }
        if (!agree) {
            throw new ClusterException("two accounts of the cluster disagree: " + topology + ", and " + other
                    + ". Only Stillframe's commands may change its groups and replicas");
        }
    }

    public byte[] toBytes() {
        return everyMember.stream()
                .map(member -> RosterText.of(member, topology))
                .collect(Collectors.joining(
                        "", RosterText.head(topology, version) + RosterText.notes(signers, addressEpoch), ""))
                .getBytes(UTF_8);
    }
}
