package dev.stillframe.core.replica;

import dev.stillframe.core.certify.Pulse;
import dev.stillframe.core.certify.Report;
import dev.stillframe.core.cluster.Topology;
import dev.stillframe.core.feed.AskPiece;
import dev.stillframe.core.feed.Blocks;
import dev.stillframe.core.feed.ProvenPiece;
import dev.stillframe.core.feed.Subscribe;
import dev.stillframe.core.feed.TableSizes;
import dev.stillframe.core.fetch.Behind;
import dev.stillframe.core.fetch.Fetch;
import dev.stillframe.core.frame.Ask;
import dev.stillframe.core.frame.Confirmation;
import dev.stillframe.core.link.Bypass;
import dev.stillframe.core.link.Hop;
import dev.stillframe.core.link.Ping;
import dev.stillframe.core.link.Route;
import dev.stillframe.core.link.Tag;
import dev.stillframe.core.link.Via;
import dev.stillframe.core.message.Deliver;
import dev.stillframe.core.message.Delivered;
import dev.stillframe.core.message.Stalled;
import dev.stillframe.core.node.Node;
import dev.stillframe.core.proof.Attest;
import dev.stillframe.core.proof.Attested;
import dev.stillframe.core.propose.Proposer;
import dev.stillframe.core.read.Relay;
import dev.stillframe.core.read.Relayed;
import dev.stillframe.core.read.Samples;
import dev.stillframe.core.reproduce.Finding;
import dev.stillframe.core.reproduce.Proposal;
import dev.stillframe.core.submit.Forward;
import dev.stillframe.core.submit.Redirect;
import dev.stillframe.core.submit.Settled;
import dev.stillframe.core.survey.Vitals;
import dev.stillframe.core.time.Hello;
import dev.stillframe.core.wire.Decoder;
import dev.stillframe.core.wire.MalformedException;
import dev.stillframe.core.work.Suspicion;

/** Opens the batches that peers send, and hands each message to its protocol, or on toward the node that it is for. */
final class Dispatcher {
    private static final Tag[] TAGS = Tag.values();

    private final Node node;
    private final Protocols protocols;
    private final Replication replication;

    Dispatcher(Node node, Protocols protocols) {
        this.node = node;
        this.protocols = protocols;
        this.replication = protocols.replication;
    }

    void receive(int from, byte[] batch, int offset, int length) {
        node.timers().refresh();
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
        Proposer proposer = replication.proposer();
        switch (tag) {
            case RAFT -> replication.raft.receive(topology.replicaOf(from), in);
            case TRANSFER -> replication.applier.transfer().receive(topology.replicaOf(from), in);
            case PULSE -> replication.reporter.receive(Pulse.read(in));
            case REPORT -> replication.receive(from, Report.read(in));
            case BULLETIN -> replication.horizon.merge(in);
            case ASK -> replication.receive(from, Ask.read(in, topology));
            case CONFIRMATION -> protocols.frames.receive(from, Confirmation.read(in));
            case PROPOSAL -> replication.reproducer.receive(from, Proposal.read(in));
            case FINDING -> {
                if (proposer != null) {
                    proposer.receive(topology.replicaOf(from), Finding.read(in));
                }
            }
            case SUSPICION -> protocols.serviceJobs.quarantine().receive(Suspicion.read(in));

            case FETCH -> protocols.rowServer.fetch(from, Fetch.read(in));

            case FETCHED -> protocols.fetches.fetched(from, in);

            case BEHIND -> protocols.fetches.behind(from, Behind.read(in));
            case RELAY -> protocols.reads.receive(from, Relay.read(in));
            case SAMPLES -> protocols.reads.rehearsal().receive(from, Samples.read(in));
            case RELAYED -> protocols.reads.receive(from, Relayed.read(in));
            case SUBSCRIBE -> protocols.feedServer.receive(from, Subscribe.read(in));
            case BLOCKS -> protocols.feeds.receive(from, Blocks.read(in));
            case ASK_TABLES -> protocols.tableServer.list(from);
            case TABLE_SIZES -> protocols.feeds.receive(from, TableSizes.read(in));
            case ASK_PIECE -> protocols.tableServer.receive(from, AskPiece.read(in));
            case PROVEN_PIECE -> protocols.feeds.receive(from, ProvenPiece.read(in));
            case ATTEST -> protocols.proofs.receive(from, Attest.read(in));
            case ATTESTED -> protocols.proofs.receive(from, Attested.read(in));
            case SETTLED -> protocols.submissions.receive(Settled.read(in));
            case REDIRECT -> protocols.submissions.receive(Redirect.read(in, topology));
            case POLL -> node.send(from, vitals());
            case VITALS -> protocols.survey.receive(from, Vitals.read(in));
            case HOP -> pass(Hop.read(in, topology));
            case PING -> node.outbox().receive(from, Ping.read(in));

            case BYPASS ->
                node.outbox()
                        .bypasses()
                        .receive(from, Bypass.read(in), node.load().isSaturated());
            case VIA -> pass(Via.read(in, topology));
            case FORWARD -> {
                Forward forward = Forward.read(in, topology);
                replication.receive(new Route(from, forward.detour()), forward);
            }
            case HELLO -> replication.clockSearch.receive(from, Hello.read(in));
            case DELIVER -> {
                if (proposer != null) {
                    proposer.mail().receive(Deliver.read(in));
                }
            }
            case STALLED -> {
                if (proposer != null) {
                    proposer.mail().receive(Stalled.read(in));
                }
            }
            case DELIVERED -> {
                if (proposer != null) {
                    proposer.mail().receive(Delivered.read(in));
                }
            }
        }
    }

    private void pass(Hop hop) {
        if (hop.target() == node.self()) {
            dispatch(hop.origin(), hop.inner(), hop.body());
        } else {
            node.outbox().pass(hop);
        }
    }

    private void pass(Via via) {
        if (via.inner() == Tag.VIA || via.inner() == Tag.HOP) {
            throw new MalformedException("a detour within a detour");
        }
        if (via.target() == node.self()) {
            dispatch(via.origin(), via.inner(), new Decoder(via.body()));
        } else if (via.inner() == Tag.FORWARD) {
            node.outbox().sendSoon(via.target(), via);
        } else {
            node.send(via.target(), via);
        }
    }

    private Vitals vitals() {
        return Statuses.vitals(node, Statuses.of(node, protocols));
    }
}
