package dev.stillframe.core.replica;

import dev.stillframe.core.across.change.Eviction;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.runtime.host.Directory;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.control.ControlNote;
import dev.stillframe.core.updates.control.Controller;
import dev.stillframe.core.updates.control.Shunning;
import dev.stillframe.core.updates.control.Silences;
import dev.stillframe.core.updates.control.Standing;
import dev.stillframe.core.updates.submit.Outfitter;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A seat's part in changes of the cluster's nodes: it answers the {@link Controller}, and runs one while it leads. */
final class Control {
    private final Node node;
    private final Protocols protocols;
    private final Outfitter outfitter;
    private final @Nullable Directory directory;
    private @Nullable Controller controller;
    private final Silences silences;
    private final Shunning shunning;

    /** Null unless it is the own seat of a shared node. */
    private final @Nullable SpareCopies copies;

    private long term;

    Control(Node node, Protocols protocols) {
        this.node = node;
        this.protocols = protocols;
        this.directory = node.host().directory();
        this.silences = new Silences(node);
        this.shunning = new Shunning(node);
        this.copies = node.host() instanceof SeatHost seat && node.topology().isShared(node.self())
                ? new SpareCopies(node, seat.nodeHost())
                : null;
        this.outfitter = new Outfitter(
                node,
                protocols.submissions,
                () -> Objects.requireNonNull(protocols.voter).ledger.certified().state());
    }

    Outfitter outfitter() {
        return outfitter;
    }

    boolean isCopying(int seat) {
        return copies != null && copies.uses(seat);
    }

    /** Whether to drop what a seat has sent. */
    boolean shuns(int seat) {
        return shunning.drops(seat);
    }

    /** For a seat with no group. */
    void receiveTransfer(int from, Decoder message) {
        if (copies != null) {
            copies.receive(from, message);
        }
    }

    void turn() {
        if (copies != null) {
            copies.turn();
        }
        if (leading() != null) {
            outfitter.turn();
        }
        Voter voter = protocols.voter;
        if (voter != null && silences.isOwnOverdue()) {
            // No controller announces an epoch that leaves out its own node.
            voter.replication.raft.decline();
            voter.replication.raft.passLeadOn();
        }
        Controller present = controller();
        if (present != null) {
            present.turn();
        }
    }

    /** Null unless this replica leads, and has committed an entry of its term. */
    @Nullable
    Controller controller() {
        Voter voter = leading();
        if (voter == null || directory == null) {
            controller = null;
        } else if (controller == null || term != voter.replication.raft.term()) {
            term = voter.replication.raft.term();
            controller = new Controller(new Controller.Parts(
                    node, directory, protocols.submissions, voter.ledger, outfitter::hasEquipped, silences));
        }
        return controller;
    }

    private @Nullable Voter leading() {
        return protocols.voter != null && protocols.voter.replication.proposer() != null ? protocols.voter : null;
    }

    void receive(int from, ControlNote note) {
        if (directory == null) {
            return;
        }
        Controller present = controller();
        switch (note) {
            case ControlNote.Call call -> {
                shunning.hear(call);
                node.send(from, standing(call));
            }
            case ControlNote.Ping ping -> silences.receive(from, ping, isBrokenDown() || isUnproven());
            case ControlNote.Silent silent -> silences.receive(silent, present != null);
            case ControlNote.Copy copy when copies != null -> copies.receive(from, copy);
            case ControlNote.Copied copied when present != null -> present.receive(from, copied);
            case ControlNote.Leave leave when leave.epoch() == node.topology().epoch() -> directory.turnClientsAway();
            case ControlNote.Stop stop when stop.epoch() == node.topology().epoch() -> directory.stop();
            case ControlNote.Found found
            when found.group() >= node.topology().groupBound() ->
                directory.found(
                        found.group(), found.founding(), () -> node.send(from, new ControlNote.Founded(found.group())));
            case Standing standing when present != null -> present.receive(from, standing);
            case ControlNote.Founded founded when present != null -> present.receive(from, founded);
            case ControlNote.Leave _,
                    ControlNote.Copy _,
                    ControlNote.Copied _,
                    ControlNote.Stop _,
                    ControlNote.Found _,
                    Standing _,
                    ControlNote.Founded _ -> {} // These have come too late.
        }
    }

    /** Only a process's own seat speaks for it. */
    private boolean isBrokenDown() {
        return (copies != null && copies.isHung())
                || (!node.topology().isHeld(node.self())
                        && node.host() instanceof SeatHost seat
                        && seat.isNodeBrokenDown());
    }

    private boolean isUnproven() {
        return !node.topology().isHeld(node.self()) && node.host() instanceof SeatHost seat && seat.isNodeUnproven();
    }

    private Standing standing(ControlNote.Call call) {
        Voter voter = protocols.voter;
        long certified = voter == null ? 0 : voter.ledger.certified().height();
        // A fence counts copies by their heights, and takes its mark from a leader that has settled.
        long height = voter == null || shunning.shunned() == Topology.NO_NODE
                ? certified
                : Math.min(certified, voter.replication.raft.durableIndex());
        return new Standing(
                call.askedAt(),
                Statuses.isReady(protocols),
                voter != null && voter.replication.isServing() && voter.replication.raft.isLeader(),
                voter == null || height < certified ? -1 : voter.replication.raft.settledEpoch(),
                height,
                node.clock().now(),
                shunning.misses(call.suspect()) ? call.suspect() : Topology.NO_NODE,
                shunned(voter),
                voter == null
                        ? node.host().software()
                        : voter.replication.reproducer.objection().claim(),
                node.clusterVersion());
    }

    private int shunned(@Nullable Voter voter) {
        if (isBrokenDown()) {
            return node.self();
        }
        if (voter == null || shunning.shunned() != Topology.NO_NODE) {
            return shunning.shunned();
        }
        return Eviction.inForce(voter.ledger.newestState(), node)
                .map(eviction -> node.topology().holderOf(node.sibling(eviction.replica())))
                .filter(process -> process != node.self())
                .findFirst()
                .orElse(Topology.NO_NODE);
    }
}
