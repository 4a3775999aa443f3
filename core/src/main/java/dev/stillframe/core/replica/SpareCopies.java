package dev.stillframe.core.replica;

import dev.stillframe.core.across.change.Goal;
import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.catalog.Discards;
import dev.stillframe.core.group.checkpoint.Checkpoint;
import dev.stillframe.core.group.checkpoint.Checkpoints;
import dev.stillframe.core.group.checkpoint.PinnedState;
import dev.stillframe.core.group.checkpoint.Transfer;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.runtime.host.Disk;
import dev.stillframe.core.runtime.host.Host;
import dev.stillframe.core.runtime.link.Tag;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.control.ControlNote;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A spare's copies of the states that it may take over. It copies one group at a time, and then again what has changed meanwhile. It has no
 * log and no vote: each copy is only the checkpoint with which a blank replica will start.
 */
final class SpareCopies {
    /** Long enough for the controller's group to elect, and to call the roll again. */
    private static final long ABANDONED_MICROS = 30_000_000;

    /** A spare that is only slow should keep what it has copied. */
    private static final long HUNG_MICROS = 15_000_000;

    private final Node node;
    private final NodeHost nodeHost;
    private final List<Copy> copies = new ArrayList<>();
    private ControlNote.@Nullable Copy order;
    private long orderedAt;
    private boolean ending;
    private long diskAnsweredAt;

    /** The place among the copies of the one that is being made, and the request for which this pass began. */
    private int next;

    private long passRequest;
    private int passes;
    private long metRequest;

    SpareCopies(Node node, NodeHost nodeHost) {
        this.node = node;
        this.nodeHost = nodeHost;
    }

    void receive(int from, ControlNote.Copy heard) {
        Topology now = node.topology();
        if (ending
                || heard.epoch() != now.epoch()
                || new Goal.Handover(heard.process(), node.self(), false).next(now) == null
                || heard.sources().size() != now.replicasOn(heard.process()).size()) {
            return;
        }
        if (order != null && (order.epoch() != heard.epoch() || order.process() != heard.process())) {
            ending = true;
            return;
        }
        order = heard;
        orderedAt = node.now();
        node.send(from, new ControlNote.Copied(heard.process(), passes > 0 ? copies.size() : next, metRequest));
    }

    /** Takes a message of a state transfer. */
    void receive(int from, Decoder message) {
        for (Copy copy : copies) {
            if (!ending && node.topology().areSiblings(from, copy.seat)) {
                copy.transfer.receive(node.topology().replicaOf(from), message);
            }
        }
    }

    /** Whether a seat's folder is in use, so that its replica cannot start yet. */
    boolean uses(int seat) {
        return copies.stream().anyMatch(copy -> copy.seat == seat);
    }

    /** Whether a call to the disk of some copy does not end. */
    boolean isHung() {
        return !copies.isEmpty() && node.now() - diskAnsweredAt >= HUNG_MICROS;
    }

    void turn() {
        if (copies.stream().noneMatch(copy -> copy.disk.hasLingeringCall())) {
            diskAnsweredAt = node.now();
        }
        ControlNote.Copy current = order;
        if (current == null) {
            return;
        }
        ending |= current.epoch() != node.topology().epoch() || node.timers().isDue(orderedAt + ABANDONED_MICROS);
        if (ending) {
            end();
            return;
        }
        List<Integer> seats = node.topology().replicasOn(current.process());
        while (metRequest != current.request()) {
            passRequest = next == 0 && !isUnderWay() ? current.request() : passRequest;
            if (next == seats.size()) {
                next = 0;
                metRequest = ++passes < 2 ? 0 : passRequest;
                continue;
            }
            if (next == copies.size()) {
                copies.add(open(seats.get(next), NextEpoch.handOver(node.topology(), current.process(), node.self())));
            }
            if (!copies.get(next).advance(current.sources().get(next))) {
                return;
            }
            next++;
        }
    }

    private boolean isUnderWay() {
        return copies.stream().anyMatch(copy -> copy.phase != Phase.IDLE);
    }

    private Copy open(int seat, Topology after) {
        try {
            return new Copy(nodeHost.settingsOf(seat, after), nodeHost.hostOfCopy(seat, after));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void end() {
        copies.removeIf(Copy::close);
        if (copies.isEmpty()) {
            order = null;
            ending = false;
            next = 0;
            passes = 0;
            metRequest = 0;
        }
    }

    private enum Phase {
        CLEARING,
        IDLE,
        FETCHING,
        SAVING,
        SAVED,
        CLOSING,
        CLOSED
    }

    private final class Copy implements Transfer.Events {
        final int seat;
        final Transfer transfer;
        final Disk disk;
        private final int group;
        private final Checkpoints checkpoints;
        private Phase phase = Phase.CLEARING;

        /** What an earlier copy has left may be of a history that its group has since lost. */
        Copy(Settings settings, Host host) {
            this.seat = settings.self();
            this.disk = host.disk();
            this.group = settings.group();
            this.checkpoints = new Checkpoints(settings, host, StateKeys.RESIDENT, Discards::count);
            this.transfer = new Transfer(settings, host, checkpoints, this);
            checkpoints.clear(() -> enter(Phase.IDLE));
        }

        /** Returns true once for each state that it has saved. */
        boolean advance(ControlNote.Source source) {
            if (phase == Phase.SAVED) {
                phase = Phase.IDLE;
                return true;
            }
            if (phase == Phase.IDLE || phase == Phase.FETCHING) {
                phase = Phase.FETCHING;
                transfer.fetch(Math.max(source.height(), checkpoints.savedHeight()), source.leader());
                node.timers().wakeIn(transfer.turn());
            }
            return false;
        }

        /** Keeps the files only if the seat is now this node's. Returns whether it is done with the folder. */
        boolean close() {
            boolean kept = node.topology().heldBy(node.self()).contains(seat);
            transfer.cancel();
            if (phase == Phase.IDLE || phase == Phase.FETCHING || phase == Phase.SAVED) {
                phase = Phase.CLOSING;
                checkpoints.close(kept, () -> enter(Phase.CLOSED));
            } else if (phase == Phase.CLOSED && !kept) {
                nodeHost.release(seat);
            }
            return phase == Phase.CLOSED;
        }

        @Override
        public void send(int replica, Encoder message) {
            if (node.topology().hasGroup(group)) {
                node.outbox().send(node.topology().node(group, replica), Tag.TRANSFER, message);
            }
        }

        @Override
        public @Nullable PinnedState offer(long atLeastHeight) {
            return null;
        }

        @Override
        public void received(Checkpoint checkpoint) {
            phase = Phase.SAVING;
            checkpoints.save(checkpoint, false, () -> enter(Phase.SAVED));
        }

        private void enter(Phase reached) {
            phase = reached;
            node.timers().wakeIn(0);
        }
    }
}
