package dev.stillframe.core.propose;

import dev.stillframe.core.catalog.Catalogs;
import dev.stillframe.core.chain.Chains;
import dev.stillframe.core.frame.Frames;
import dev.stillframe.core.frame.Hold;
import dev.stillframe.core.frame.Seals;
import dev.stillframe.core.frame.Tokens;
import dev.stillframe.core.ledger.Ledger;
import dev.stillframe.core.message.Acknowledgements;
import dev.stillframe.core.message.Courier;
import dev.stillframe.core.node.Node;

/** What the parts of one term's leader share. */
record Leading(
        Node node,
        long term,
        Ledger ledger,
        Catalogs catalogs,
        Chains chains,
        Tokens tokens,
        Seals seals,
        Hold hold,
        Frames frames,
        LongRuns longRuns,
        Courier courier,
        Acknowledgements acknowledgements,
        RecentWrites recentWrites,

        Backlog backlog,
        Replies replies) {}
