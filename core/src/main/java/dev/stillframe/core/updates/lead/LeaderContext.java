package dev.stillframe.core.updates.lead;

import dev.stillframe.core.across.message.Acknowledgements;
import dev.stillframe.core.across.message.Courier;
import dev.stillframe.core.base.cluster.MemoryPool;
import dev.stillframe.core.group.catalog.Catalogs;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.group.work.PageLoads;
import dev.stillframe.core.group.work.Quarantine;
import dev.stillframe.core.reads.read.Inquiries;
import dev.stillframe.core.runtime.frame.Frames;
import dev.stillframe.core.runtime.frame.Leaders;
import dev.stillframe.core.runtime.frame.Seals;
import dev.stillframe.core.runtime.frame.Voucher;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.block.ReceiptIndex;
import dev.stillframe.core.updates.loan.RowLoans;
import java.util.Set;

/** What the parts of one term's leader share. {@code claimants} are the trials that claimed rows in the last open block. */
public record LeaderContext(
        Node node,
        long term,
        Ledger ledger,
        Catalogs catalogs,
        Inquiries inquiries,
        ReceiptIndex receipts,
        Quarantine quarantine,
        WorkerHandoff turnstile,
        Set<UpdateAttempt> claimants,
        Seals seals,

        Frames frames,

        Courier courier,
        Acknowledgements acknowledgements,
        RecentWrites recentWrites,
        RowLoans loans,
        Leaders leaders,

        MemoryPool backlog,
        StateQuota quota,
        ColdRows coldRows,
        PageLoads loads,
        RepairPace repairs,
        Fences fences,
        Rerouting rerouting,
        Replies replies) {

    /** Gives the jobs something that has arrived from outside, once every later block may hold it. */
    public void admit(Runnable start) {
        seals.admit(() -> turnstile.pass(start));
    }

    /** The same for a call with a deadline. */
    public void admit(Runnable start, long deadlineAt) {
        seals.admit(() -> turnstile.pass(start), deadlineAt);
    }

    /** The same for what another group's leader has sent. */
    public void admit(Voucher voucher, Runnable start) {
        seals.admit(voucher, () -> turnstile.pass(start));
    }

    /** The same for an operator's command or one of its steps. */
    public void admitChange(Runnable start) {
        seals.admitChange(() -> turnstile.pass(start));
    }
}
