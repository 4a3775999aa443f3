package dev.stillframe.core.replica;

import dev.stillframe.core.across.witness.Vouching;
import dev.stillframe.core.across.witness.WitnessNote;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.group.work.Suspicion;
import dev.stillframe.core.reads.feed.Blocks;
import dev.stillframe.core.reads.feed.ProvenPiece;
import dev.stillframe.core.reads.feed.RelaySubscribe;
import dev.stillframe.core.reads.feed.RelayedBlocks;
import dev.stillframe.core.reads.feed.TableSizes;
import dev.stillframe.core.reads.fetch.Behind;
import dev.stillframe.core.reads.proof.Attest;
import dev.stillframe.core.reads.proof.Attested;
import dev.stillframe.core.reads.read.Cue;
import dev.stillframe.core.reads.read.Relay;
import dev.stillframe.core.reads.read.Relayed;
import dev.stillframe.core.reads.read.Samples;
import dev.stillframe.core.runtime.frame.Confirmation;
import dev.stillframe.core.runtime.frame.Raise;
import dev.stillframe.core.runtime.frame.Raised;
import dev.stillframe.core.runtime.frame.Rides;
import dev.stillframe.core.runtime.health.Ping;
import dev.stillframe.core.runtime.link.Probe;
import dev.stillframe.core.runtime.link.Tag;
import dev.stillframe.core.runtime.link.Via;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.runtime.survey.Vitals;
import dev.stillframe.core.updates.control.ControlNote;
import dev.stillframe.core.updates.submit.Redirect;
import dev.stillframe.core.updates.submit.Settled;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Opens the batches that peers send, and hands each message to its protocol, or on toward the node that it is for. */
final class Dispatcher {
    private static final Tag[] TAGS = Tag.values();

    /** The messages that take a block through its round, and that give no chore anything to do at once. */
    private static final Set<Tag> OF_EVERY_BLOCK = EnumSet.of(
            Tag.FORWARD,
            Tag.DELIVER,
            Tag.DELIVERED,
            Tag.VIA,
            Tag.PROBE,
            Tag.RAISE,
            Tag.RAISED,
            Tag.RELAYED,
            Tag.PROPOSAL,
            Tag.FINDING,
            Tag.RAFT,
            Tag.REPORT,
            Tag.PULSE,
            Tag.BULLETIN);

    private final Node node;
    private final Protocols protocols;
    private final Rides rides;
    private final Lull lull;
    private final @Nullable Stride stride;

    Dispatcher(Node node, Protocols protocols, Lull lull, @Nullable Stride stride) {
        this.stride = stride;
        this.lull = lull;
        this.node = node;
        this.protocols = protocols;
        this.rides = new Rides(node, protocols.horizon);
    }

    void receive(int from, byte[] batch, int offset, int length) {
        node.timers().refresh();
        node.outbox().routes().heard(from, node.now());
        node.health().heard(from, length, node.now());
        Decoder in = new Decoder(batch, offset, length);
        node.clock().hear(in.i64());

        while (in.remaining() > 0) {
            Tag tag = in.oneOf(TAGS);
            int size = in.count();
            dispatch(from, tag, new Decoder(batch, in.skip(size), size));
        }
    }

    private void dispatch(int from, Tag tag, Decoder in) {
        Topology topology = node.topology();
        if (!topology.hasNode(from) || protocols.control.shuns(from)) {
            return;
        }
        if (!OF_EVERY_BLOCK.contains(tag)) {
            node.timers().chores().want();
        }
        switch (tag) {
            case BULLETIN -> {
                if (!protocols.horizon.merge(from, in) && onlyAwaitsTick()) {
                    return;
                }
            }
            case PING -> {
                node.health().receive(from, Ping.read(in, topology), node.now());
                return;
            }
            case CONFIRMATION -> protocols.frames.receive(from, Confirmation.read(in));
            case RAISE -> protocols.horizon.register().receive(from, Raise.read(in));
            case RAISED -> {
                if (!protocols.horizon.take(from, Raised.read(in)) && onlyAwaitsTick()) {
                    return;
                }
            }
            case SUSPICION -> protocols.serviceJobs.quarantine().receive(Suspicion.read(in));
            case FETCHED -> protocols.fetches.fetched(from, in);
            case BEHIND -> protocols.fetches.behind(from, Behind.read(in));
            case RELAY -> protocols.reads.receive(from, Relay.read(in));
            case SAMPLES -> protocols.reads.rehearsal().receive(from, Samples.read(in));
            case CUE -> pass(from, Cue.read(in));
            case RELAYED -> {
                protocols.reads.receive(from, Relayed.read(in));
                if (protocols.reads.count() == 0 && onlyAwaitsTick()) {
                    return;
                }
            }
            case BLOCKS -> protocols.feeds.receive(from, Blocks.read(in));
            case RELAYED_BLOCKS -> protocols.feeds.receive(from, RelayedBlocks.read(in, topology));
            case RELAY_SUBSCRIBE -> protocols.feeds.receive(from, RelaySubscribe.read(in));
            case TABLE_SIZES -> protocols.feeds.receive(from, TableSizes.read(in));
            case PROVEN_PIECE -> protocols.feeds.receive(from, ProvenPiece.read(in));
            case EXPORTED -> protocols.exports.receive(from, in);
            case ATTEST -> protocols.proofs.receive(from, Attest.read(in));
            case ATTESTED -> protocols.proofs.receive(from, Attested.read(in));
            case SETTLED -> protocols.submissions.receive(Settled.read(in));
            case REDIRECT -> protocols.submissions.receive(Redirect.read(in, topology));
            case CODE_ROW -> {
                if (protocols.borrowed != null) {
                    protocols.borrowed.receive(from, CodeRow.read(in));
                }
            }
            case CONTROL -> protocols.control.receive(from, ControlNote.read(in));
            case POLL -> node.send(from, protocols.survey.answer(in, vitals()));
            case VITALS -> protocols.survey.receive(from, Vitals.read(in));
            case PROBE -> {
                if (!take(from, Probe.read(in, topology))) {
                    return;
                }
            }
            case VIA -> {
                pass(from, Via.read(in, topology));
                return;
            }
            default -> {
                if (protocols.voter == null && tag == Tag.TRANSFER && topology.isShared(node.self())) {
                    protocols.control.receiveTransfer(from, in);
                    break;
                }
                if (protocols.voter == null && tag == Tag.WITNESS) {
                    Vouching.answerAsReader(
                            node, protocols.horizon, from, WitnessNote.read(in), protocols.feeds::keptStamp);
                    break;
                }
                if (protocols.voter == null || stride == null) {
                    throw new MalformedException("a node with no vote takes no " + tag);
                }
                if (VoterDispatcher.dispatch(node, protocols.voter, stride, from, tag, in)) {
                    node.timers().wakeAt(node.now());
                }
                return;
            }
        }
        if (tag != Tag.BULLETIN && tag != Tag.RAISE) {
            lull.end();
        }
        node.timers().wakeAt(node.now());
    }

    private boolean onlyAwaitsTick() {
        return protocols.voter != null
                && protocols.voter.replication.awaitsTick()
                && !node.settings().isReader()
                && protocols.frames.count() + protocols.frames.lateCount() == 0;
    }

    /** Returns whether it calls for a turn. Each leader probes every other that it sends to, so most must cost none. */
    private boolean take(int from, Probe probe) {
        boolean alone = node.outbox().isEmpty();
        boolean changed = node.outbox().routes().receive(from, probe);
        if (alone) {
            node.outbox().flush();
        }
        return changed;
    }

    /** Only its inner message may call for a turn at its target. A hub needs one when what it has parked is due. */
    private void pass(int from, Via via) {
        if (via.inner() == Tag.VIA) {
            throw new MalformedException("a detour within a detour");
        }
        if (via.target() == node.self()) {
            if (via.inner() == Tag.FETCH || via.inner() == Tag.RELAY) {
                node.outbox().routes().askedThrough(via.origin(), from, node.now());
            }
            dispatch(via.origin(), via.inner(), new Decoder(via.body()));
            return;
        }
        if ((via.inner() == Tag.DELIVER || via.inner() == Tag.DELIVERED)
                && node.topology().isVoter(via.target())) {
            rides.pass(from, via);
        } else {
            node.send(via.target(), via);
        }
        node.timers().wakeAt(node.outbox().isEmpty() ? node.outbox().parkedUntil() : node.now());
    }

    private void pass(int from, Cue cue) {
        if (cue.isAnswer()) {
            protocols.cues.receive(from, cue);
        } else {
            protocols.reads.releaseRehearsal().receive(from, cue);
        }
    }

    private Vitals vitals() {
        return Statuses.vitals(node, Statuses.of(node, protocols), protocols.catalogs.room());
    }
}
