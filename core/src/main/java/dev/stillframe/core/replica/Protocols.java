package dev.stillframe.core.replica;

import dev.stillframe.core.backup.Pins;
import dev.stillframe.core.feed.FeedServer;
import dev.stillframe.core.feed.Feeds;
import dev.stillframe.core.feed.TableServer;
import dev.stillframe.core.fetch.Fetches;
import dev.stillframe.core.fetch.OwnRows;
import dev.stillframe.core.fetch.RowServer;
import dev.stillframe.core.frame.Frames;
import dev.stillframe.core.frame.Tokens;
import dev.stillframe.core.ledger.Ledger;
import dev.stillframe.core.node.Node;
import dev.stillframe.core.proof.Proofs;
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
    final Fetches fetches;
    final RowServer rowServer;
    final Submissions submissions;
    final Frames frames;
    final Updates updates;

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
        OwnRows own = new OwnRows(ledger, replication::isServing, replication.horizon::isInTouch);
        this.fetches = new Fetches(node, store, own);
        this.submissions =
                new Submissions(node, tokens, replication.leaders, replication.horizon, fetches::steadyReplica);
        this.frames = replication.frames;
        this.feeds = new Feeds(node, store, frames);
        this.feedServer = new FeedServer(node, ledger, replication.horizon, replication::isServing);
        this.tableServer = new TableServer(node, ledger, replication::isServing);
        this.updates = new Updates(node, serviceJobs, ledger, replication.catalogs, frames, tokens, submissions);
        this.pins = new Pins(node, ledger, frames, replication::isServing);
        this.proofs = new Proofs(node, ledger, tokens, replication::isServing);
        this.rowServer = new RowServer(node, ledger, replication.horizon, replication::isServing);
        this.reads = new Reads(
                node, new Reads.Parts(store, frames, fetches, replication.catalogs, submissions, proofs, own));
    }
}
