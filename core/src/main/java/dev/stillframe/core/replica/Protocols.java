package dev.stillframe.core.replica;

import dev.stillframe.core.backup.Pins;
import dev.stillframe.core.chain.Chains;
import dev.stillframe.core.feed.FeedServer;
import dev.stillframe.core.feed.Feeds;
import dev.stillframe.core.feed.TableServer;
import dev.stillframe.core.fetch.ClusterSource;
import dev.stillframe.core.fetch.RowServer;
import dev.stillframe.core.frame.Frames;
import dev.stillframe.core.frame.Tokens;
import dev.stillframe.core.ledger.Ledger;
import dev.stillframe.core.node.Node;
import dev.stillframe.core.proof.Proofs;
import dev.stillframe.core.read.LocalReads;
import dev.stillframe.core.read.Pool;
import dev.stillframe.core.read.Reads;
import dev.stillframe.core.store.Store;
import dev.stillframe.core.submit.Submissions;
import dev.stillframe.core.submit.Updates;
import dev.stillframe.core.survey.Survey;
import dev.stillframe.core.work.ServiceJobs;
import java.io.IOException;

/** All that a replica runs, each part wired to those that it needs. */
final class Protocols {
    final ServiceJobs serviceJobs;
    final Replication replication;
    final Tokens tokens;
    final Store store;
    final Feeds feeds;
    final FeedServer feedServer;
    final TableServer tableServer;
    final ClusterSource source;
    final Chains chains;
    final RowServer rowServer;
    final Submissions submissions;
    final Frames frames;
    final Updates updates;
    final Pool pool;
    final Reads reads;
    final Proofs proofs;
    final Pins pins;
    final Survey survey;

    Protocols(Node node) throws IOException {
        this.serviceJobs = new ServiceJobs(node);
        this.replication = new Replication(node, serviceJobs);
        this.store = Store.of(node.settings());
        this.survey = new Survey(node);
        this.tokens = new Tokens(node.settings().tokenSecret());
        Ledger ledger = replication.ledger;
        this.source = new ClusterSource(node, ledger, replication.catalogs, replication::isServing);
        this.chains = new Chains(
                node.settings(),
                node.memory(),
                source,
                node.counters(),
                node.host()::monotonicMicros,
                node.host().serviceLog());
        this.submissions =
                new Submissions(node, tokens, replication.leaders, replication.horizon, source::steadyReplica);
        this.frames = replication.frames;
        this.feeds = new Feeds(node, store, frames);
        this.feedServer = new FeedServer(node, ledger, replication.horizon, replication::isServing);
        this.tableServer = new TableServer(node, ledger, replication::isServing);
        this.updates = new Updates(node, serviceJobs, ledger, replication.catalogs, frames, tokens, submissions);
        this.pins = new Pins(node, ledger, frames, replication::isServing);
        this.proofs = new Proofs(node, ledger, tokens, replication::isServing);
        LocalReads local = new LocalReads(node, frames, chains, submissions, tokens, proofs);
        this.rowServer = new RowServer(node, ledger, replication.horizon, chains, local::gate, replication::isServing);
        this.pool = new Pool(node, replication.leaders);
        this.reads = new Reads(node, ledger, replication.horizon, tokens, local, pool, replication::isServing);
    }
}
