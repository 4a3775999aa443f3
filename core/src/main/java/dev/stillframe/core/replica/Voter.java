package dev.stillframe.core.replica;

import dev.stillframe.core.across.backup.Pins;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.group.work.ServiceJobs;
import dev.stillframe.core.reads.export.ExportServer;
import dev.stillframe.core.reads.export.KeptLoans;
import dev.stillframe.core.reads.feed.FeedServer;
import dev.stillframe.core.reads.feed.TableServer;
import dev.stillframe.core.reads.fetch.OwnRows;
import dev.stillframe.core.reads.fetch.RowServer;
import dev.stillframe.core.runtime.frame.Frames;
import dev.stillframe.core.runtime.frame.Horizon;
import dev.stillframe.core.runtime.frame.Leaders;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.archive.BlockSource;

/** All that only a group's replica runs: its part in the group, and what serves the group's state to others. */
final class Voter {
    final Replication replication;
    final Ledger ledger;
    final OwnRows rows;
    final FeedServer feedServer;
    final TableServer tableServer;
    final RowServer rowServer;
    final ExportServer exportServer;
    final Pins pins;
    final BlockSource blockSource;

    Voter(Node node, ServiceJobs jobs, Leaders leaders, Horizon horizon, Frames frames, Recovered recovered) {
        this.replication = new Replication(node, jobs, leaders, horizon, frames, recovered);
        this.ledger = replication.ledger;
        this.rows = new OwnRows(ledger, replication::isServing, horizon::isInTouch);
        var logged = new LoggedBlocks(replication.raft);
        var loans = new KeptLoans(node, logged::after, ledger.tip(), recovered.loans());
        this.feedServer = new FeedServer(node, ledger, logged, horizon, replication::isServing);
        this.tableServer = new TableServer(node, ledger, replication::isServing);
        this.rowServer = new RowServer(node, ledger, horizon, replication::isServing);
        this.exportServer = new ExportServer(
                node, rows, ledger, replication.catalogs, replication.leaders, horizon::isInTouch, loans);
        replication.applier.beforeEachCheckpoint(exportServer::saveLoans);
        this.blockSource = new BlockSource(
                node,
                ledger,
                replication.raft,
                frames,
                () -> replication.isServing() && !replication.isQuarantined(),
                replication.vouching::hearFromArchive);
        this.pins = new Pins(node, ledger, frames, replication::isServing);
    }
}
