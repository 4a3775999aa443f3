package dev.stillframe.core.replica;

import dev.stillframe.core.across.message.Deliver;
import dev.stillframe.core.across.message.Delivered;
import dev.stillframe.core.across.message.Stalled;
import dev.stillframe.core.across.move.MoveNote;
import dev.stillframe.core.across.rejoin.RejoinNote;
import dev.stillframe.core.across.reshard.ReshardNote;
import dev.stillframe.core.across.witness.WitnessNote;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.group.certify.Pulse;
import dev.stillframe.core.group.certify.Report;
import dev.stillframe.core.group.ledger.DiskRoom;
import dev.stillframe.core.reads.export.Amended;
import dev.stillframe.core.reads.export.AskAmendments;
import dev.stillframe.core.reads.export.AskExport;
import dev.stillframe.core.reads.feed.AskPiece;
import dev.stillframe.core.reads.feed.Subscribe;
import dev.stillframe.core.reads.fetch.Fetch;
import dev.stillframe.core.runtime.frame.Ask;
import dev.stillframe.core.runtime.link.Route;
import dev.stillframe.core.runtime.link.Tag;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.runtime.time.Hello;
import dev.stillframe.core.runtime.time.WallReading;
import dev.stillframe.core.updates.loan.LoanNote;
import dev.stillframe.core.updates.propose.Proposer;
import dev.stillframe.core.updates.reproduce.Difference;
import dev.stillframe.core.updates.reproduce.Finding;
import dev.stillframe.core.updates.reproduce.MissedRows;
import dev.stillframe.core.updates.reproduce.Proposal;
import dev.stillframe.core.updates.submit.Forward;

/** Hands on the messages that only a group's replica takes. */
final class VoterDispatcher {
    private VoterDispatcher() {}

    /** Returns whether the message calls for a turn. Most of those that a busy leader gets decide nothing by themselves. */
    static boolean dispatch(Node node, Voter voter, Stride stride, int from, Tag tag, Decoder in) {
        Replication replication = voter.replication;
        return switch (tag) {
            case RAFT ->
                replication.raft.receive(node.topology().replicaOf(from), in)
                        && (replication.certifier() != null || stride.heard());
            case PULSE -> {
                Pulse pulse = Pulse.read(in);
                // A later term may be of a history that the group has forgotten, and would outrank every pulse of this
                // one.
                boolean awaited = pulse.term() <= replication.raft.term() && replication.reporter.receive(pulse);
                yield awaited || replication.certifier() != null || stride.heard();
            }
            case FINDING -> {
                Proposer proposer = replication.proposer();
                Finding finding = Finding.read(in);
                if (in.remaining() > 0) {
                    replication.reproducer.objection().receive(Difference.read(in));
                } else if (proposer != null) {
                    proposer.receive(node.topology().replicaOf(from), finding);
                }
                yield proposer == null || stride.heard();
            }
            case REPORT -> replication.receive(from, Report.read(in));
            case FETCH -> voter.rowServer.fetch(from, Fetch.read(in));
            default -> {
                handOn(node, voter, from, tag, in);
                yield !((tag == Tag.FORWARD || tag == Tag.DELIVER || tag == Tag.DELIVERED) && replication.awaitsTick());
            }
        };
    }

    private static void handOn(Node node, Voter voter, int from, Tag tag, Decoder in) {
        Topology topology = node.topology();
        Replication replication = voter.replication;
        Proposer proposer = replication.proposer();
        switch (tag) {
            case TRANSFER -> replication.applier.receiveTransfer(from, in);
            case ASK -> replication.receive(from, Ask.read(in, topology));
            case PROPOSAL -> replication.reproducer.receive(from, Proposal.read(in));
            case MISSED_ROWS -> replication.foresight.receive(MissedRows.read(in));
            case SHORTAGE -> replication.room.receive(from, DiskRoom.Shortage.read(in));
            case GIVE_WAY -> node.precedence().giveWay(node.group(), node.now());
            case SUBSCRIBE -> voter.feedServer.receive(from, Subscribe.read(in));
            case ASK_EXPORT -> voter.exportServer.receive(from, AskExport.read(in));
            case ASK_AMENDMENTS -> voter.exportServer.lentPages().receive(from, AskAmendments.read(in));
            case AMENDED -> voter.exportServer.lentPages().receive(from, Amended.read(in));
            case ASK_TABLES -> voter.tableServer.list(from);
            case ASK_PIECE -> voter.tableServer.receive(from, AskPiece.read(in));
            case FORWARD -> {
                Forward forward = Forward.read(in, topology);
                replication.receive(new Route(from, forward.detour()), forward);
            }
            case HELLO -> {
                Hello hello = Hello.read(in);
                if (hello.asking() && (topology.replicas() == 1 || replication.clockSearch.isSettled())) {
                    // The answer lets a replica lead, so it must first hear of its group's past leaders and seals.
                    replication.horizon.tell(from);
                }
                replication.clockSearch.receive(from, hello);
                if (replication.clockSearch.isAnswered()) {
                    replication.raft.confirmEpoch();
                }
            }
            case WALL_READING -> replication.clockPoll.receive(from, WallReading.read(in));
            case WITNESS -> replication.vouching.receive(from, WitnessNote.read(in));
            case REJOIN -> {
                if (proposer != null) {
                    proposer.rejoiner().receive(from, RejoinNote.read(in));
                }
            }
            case DELIVER -> {
                if (proposer != null && !proposer.rejoiner().isQuarantined()) {
                    proposer.mail().receive(topology.groupOf(from), Deliver.read(in));
                }
            }
            case LOAN -> {
                if (proposer != null && proposer.rejoiner().mayGiveBack()) {
                    proposer.receive(topology.groupOf(from), LoanNote.read(in));
                }
            }
            case SHARD_MOVE -> {
                if (proposer != null && proposer.rejoiner().isQuarantined()) {
                    proposer.rejoiner().receive(MoveNote.read(in));
                } else if (proposer != null) {
                    proposer.mover().receive(MoveNote.read(in));
                }
            }
            case RESHARD -> {
                if (proposer != null && !proposer.rejoiner().isQuarantined()) {
                    proposer.resharder().receive(ReshardNote.read(in));
                }
            }
            case STALLED -> {
                if (proposer != null && !proposer.rejoiner().isQuarantined()) {
                    proposer.mail().receive(Stalled.read(in));
                }
            }
            case DELIVERED -> {
                if (proposer != null && !proposer.rejoiner().isQuarantined()) {
                    proposer.mail().receive(Delivered.read(in));
                }
            }
            case ASK_CODE -> {
                AskCode ask = AskCode.read(in);
                if (replication.isServing()) {
                    node.send(from, CodeRow.of(ask, voter.ledger));
                }
            }
            default -> throw new IllegalArgumentException("nothing takes " + tag);
        }
    }
}
