package dev.stillframe.core.propose;

import dev.stillframe.core.block.ReceiptIndex;
import dev.stillframe.core.catalog.Catalogs;
import dev.stillframe.core.frame.Frames;
import dev.stillframe.core.frame.Hold;
import dev.stillframe.core.frame.Seals;
import dev.stillframe.core.ledger.Ledger;
import dev.stillframe.core.message.Acknowledgements;
import dev.stillframe.core.message.Courier;
import dev.stillframe.core.node.Node;
import dev.stillframe.core.read.Inquiries;
import dev.stillframe.core.work.Quarantine;
import java.util.Set;

/** What the parts of one term's leader share. {@code claimants} are the trials that claimed rows in the last cut. */
record Leading(
        Node node,
        long term,
        Ledger ledger,
        Catalogs catalogs,
        Inquiries inquiries,
        ReceiptIndex receipts,
        Quarantine quarantine,
        Turnstile turnstile,
        Set<Trial> claimants,
        Seals seals,
        Hold hold,
        Frames frames,

        Courier courier,
        Acknowledgements acknowledgements,
        RecentWrites recentWrites,

        Backlog backlog,
        Replies replies) {}
