package dev.stillframe.core.reads.chain;

import dev.stillframe.core.reads.store.Cursor;
import dev.stillframe.core.reads.store.PageSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Lets one chain's compiled code, which cannot wait, run again once the rows that it lacked have come from this node's disk. */
final class DiskRounds {
    /** Each repeats the work of those before. The general engine keeps its finished calls, and so suits a read that needs more. */
    private static final int MOST_ROUNDS = 12;

    private final Source source;
    private final ChainState chain;
    private @Nullable PageSet pages;
    private boolean underWay;
    private boolean givenUp;

    DiskRounds(Source source, ChainState chain) {
        this.source = source;
        this.chain = chain;
    }

    void beforeRun() {
        if (!givenUp) {
            cursor().openPages(pages, chain.terms.frame());
        }
    }

    void afterRun() {
        pages = cursor().closePages();
    }

    /** Whether the last run lacked rows that lie on disk. */
    boolean areLacking() {
        return pages != null && pages.lacking() > 0 && pages.rounds() < MOST_ROUNDS;
    }

    /** Holds the chain's next pass back until those have come, or else returns false. */
    boolean await() {
        underWay = source.readDisk(Objects.requireNonNull(pages), inTime -> {
            underWay = false;
            givenUp = !inTime;
            chain.arrived();
        });
        if (underWay) {
            chain.await();
        }
        return underWay;
    }

    boolean isUnderWay() {
        return underWay;
    }

    /** For when compiled code will not run again. */
    void release() {
        pages = null;
    }

    private Cursor cursor() {
        return Objects.requireNonNull(source.cursor());
    }
}
