package dev.stillframe.core.replica;

import dev.stillframe.core.group.catalog.Catalogs;
import dev.stillframe.core.group.work.ServiceJobs;
import dev.stillframe.core.reads.export.Exports;
import dev.stillframe.core.reads.feed.Feeds;
import dev.stillframe.core.reads.fetch.Fetches;
import dev.stillframe.core.reads.fetch.OwnRows;
import dev.stillframe.core.reads.proof.Proofs;
import dev.stillframe.core.reads.read.Reads;
import dev.stillframe.core.reads.store.Store;
import dev.stillframe.core.runtime.frame.Frames;
import dev.stillframe.core.runtime.frame.Horizon;
import dev.stillframe.core.runtime.frame.Leaders;
import dev.stillframe.core.runtime.frame.Tokens;
import dev.stillframe.core.runtime.host.Worker;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.runtime.survey.Survey;
import dev.stillframe.core.updates.submit.Cues;
import dev.stillframe.core.updates.submit.Submissions;
import dev.stillframe.core.updates.submit.Updates;
import java.io.IOException;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** All that a node runs, each part wired to those that it needs. */
final class Protocols {
    final ServiceJobs serviceJobs;
    final Catalogs catalogs;

    /** Null on a reader with no vote. */
    final @Nullable Voter voter;

    /** Null on a replica. */
    final @Nullable BorrowedCode borrowed;

    final Horizon horizon;
    final Tokens tokens;
    final Store store;
    final Feeds feeds;

    final Fetches fetches;

    final Submissions submissions;
    final Frames frames;
    final Updates updates;

    final Reads reads;
    final Proofs proofs;
    final Exports exports;

    final Survey survey;
    final Cues cues;
    final Control control;
    final boolean startedAsReader;

    Protocols(Node node, Worker.Job<Recovered> recovery) throws IOException {
        this.serviceJobs = new ServiceJobs(node);
        Leaders leaders = new Leaders(node.settings());
        this.horizon = new Horizon(node, leaders);
        this.frames = new Frames(node, horizon);
        this.voter = node.settings().hasGroup()
                ? new Voter(node, serviceJobs, leaders, horizon, frames, recovery.run())
                : null;
        this.store = Store.of(node);
        this.survey = new Survey(node);
        this.cues = new Cues(node);
        this.startedAsReader = node.settings().isReader();
        this.tokens = frames.newTokens();
        OwnRows own = voter == null ? null : voter.rows;
        this.fetches = new Fetches(node, store, own, frames::isPrompt);
        // A retry gets the same bytes at any node, so an update's token cannot have the name that one node has last
        // heard.
        this.submissions = new Submissions(node, new Tokens(node.settings()::secrets), leaders, horizon);
        frames.tokenCheck().askBy(submissions::askTestimony);
        this.feeds = new Feeds(node, store, frames);
        LongPredicate knowsCodeAt;
        if (voter == null) {
            this.borrowed = new BorrowedCode(node, store);
            this.catalogs = new Catalogs(node, borrowed);
            knowsCodeAt = borrowed::isKnownAt;
        } else {
            this.borrowed = null;
            this.catalogs = voter.replication.catalogs;
            knowsCodeAt = voter.replication.applier::knowsCodeAt;
        }
        this.updates = new Updates(node, serviceJobs, knowsCodeAt, catalogs, frames, tokens, submissions);
        this.control = new Control(node, this);
        this.exports = new Exports(node, frames, tokens);
        this.proofs = new Proofs(node, own, tokens);
        this.reads = new Reads(
                node,
                new Reads.Parts(
                        store,
                        frames,
                        fetches,
                        feeds.acting(),
                        catalogs,
                        submissions::barrier,
                        proofs,
                        own,
                        feeds::isWarm,
                        this::isLeaderless));
        feeds.spareWhile(
                () -> reads.rehearsal().isUnderWay() || reads.rehearsal().isSettling());
    }

    private boolean isLeaderless() {
        return voter != null && voter.replication.raft.leader() < 0;
    }
}
