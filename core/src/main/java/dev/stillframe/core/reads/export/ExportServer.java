package dev.stillframe.core.reads.export;

import dev.stillframe.core.app.TableType;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Catalogs;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.group.state.Snapshot;
import dev.stillframe.core.reads.fetch.OwnRows;
import dev.stillframe.core.runtime.frame.Leaders;
import dev.stillframe.core.runtime.link.Tag;
import dev.stillframe.core.runtime.node.Node;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Answers other nodes' {@link AskExport}s from this group's certified state and recent changes. */
public final class ExportServer {
    private static final int MOST_JOBS = 2;

    /** What any job may hold. One that needs more is run again with all of the node's room for followers, one at a time. */
    private static final long USUAL_BYTES = 2 << 20;

    /** Unless somebody asks, changes are sorted this many at a time, while the code for it is in the cache. */
    private static final long GATHERED_MICROS = 400_000;

    private final Node node;
    private final OwnRows own;
    private final Ledger ledger;
    private final Catalogs catalogs;
    private final ChangeLog log;
    private final LentScanParts lentPages;
    private final Leaders leaders;
    private final BooleanSupplier inTouch;
    private int jobs;
    private boolean roomTaken;
    private @Nullable Runnable waitingForRoom;

    public ExportServer(
            Node node,
            OwnRows own,
            Ledger ledger,
            Catalogs catalogs,
            Leaders leaders,
            BooleanSupplier inTouch,
            KeptLoans loans) {
        this.leaders = leaders;
        this.node = node;
        this.own = own;
        this.ledger = ledger;
        this.catalogs = catalogs;
        this.inTouch = inTouch;
        this.log = new ChangeLog(ledger, catalogs, node.settings(), loans);
        this.lentPages = new LentScanParts(node, own, ledger);
        ledger.beforeDropping(this::keepUpTo);
    }

    public LentScanParts lentPages() {
        return lentPages;
    }

    public TornRows tornRows() {
        catchUp();
        return new TornRows(node, ledger, log, leaders);
    }

    public void turn() {
        lentPages.turn();
        if (log.reached() < ledger.certified().stamp() - GATHERED_MICROS) {
            catchUp();
        }
    }

    /** Comes before each checkpoint, which lets the log drop what it covers. */
    public void saveLoans() {
        catchUp();
        log.saveLoans();
    }

    private void keepUpTo(long height) {
        if (log.reachedHeight() < height) {
            catchUp();
        }
    }

    private void catchUp() {
        // After a long replay the window may start above the certified height.
        if (own.serving().getAsBoolean()
                && ledger.oldest().height() <= ledger.certified().height()) {
            log.catchUp();
            if (node.clock().isSet()) {
                log.loans().noteRemovals(node.topology(), node.clock().now());
            }
        }
    }

    public long logBytes() {
        return log.bytes();
    }

    public void receive(int from, AskExport ask) {
        catchUp();
        Catalog code = log.code();
        TableLog table = log.askFor(ask.service(), ask.table());
        ScanPart page = ask.page();
        if (code == null
                || code.isQuarantined()
                || log.reached() < ask.frame()
                || !own.serving().getAsBoolean()
                || !inTouch.getAsBoolean()
                || ledger.oldest().height() > ledger.certified().height()) {
            decline(from, ask, Exported.Outcome.NOT_NOW);
        } else if (table == null) {
            decline(from, ask, Exported.Outcome.ABSENT);
        } else if (page != null && table.begunAt() > page.sameSince()) {
            decline(from, ask, Exported.Outcome.TOO_OLD);
        } else if (page != null) {
            giveRows(from, ask, page);
        } else if (table.since() > ask.frame() && ask.firstRow() > 0) {
            decline(from, ask, Exported.Outcome.NOT_NOW);
        } else {
            giveChanges(from, ask, table, code);
        }
    }

    /** The code of that frame says whether the table was there, where its rows lay, and how they looked. */
    private void giveRows(int to, AskExport ask, ScanPart page) {
        AppliedBlock block = own.at(ask.frame());
        if (block == null) {
            decline(to, ask, Exported.Outcome.TOO_OLD);
            return;
        }
        Snapshot state = block.state();
        byte[] deployment = state.get(Deployment.key());
        Catalog code = log.codeOf(deployment);
        TableType table = code == null ? null : Extract.tableOf(code, ask.service(), ask.table());
        if (code == null) {
            decline(to, ask, catalogs.lacksJarOf(deployment) ? Exported.Outcome.TOO_OLD : Exported.Outcome.NOT_NOW);
        } else if (code.isQuarantined()) {
            decline(to, ask, Exported.Outcome.TOO_OLD);
        } else if (table == null) {
            decline(to, ask, Exported.Outcome.ELSEWHERE);
        } else {
            int group = node.group();
            Limits limits = node.limits();
            LongFunction<Extract> extract = room -> new Extract(ask, code, table, group, limits, room);
            lentPages.settle(state, ask.frame(), extract.apply(0).firstKeyOf(page), settled -> {
                if (settled == null) {
                    decline(to, ask, Exported.Outcome.TOO_OLD);
                } else {
                    answer(to, ask, room -> extract.apply(room).rows(settled, page));
                }
            });
        }
    }

    private void giveChanges(int to, AskExport ask, TableLog table, Catalog code) {
        long from = Math.max(ask.frame(), table.since());
        SortedMap<Long, byte[]> blocks = new TreeMap<>();
        long bytes = 0;
        long end = log.reached();
        for (Map.Entry<Long, byte[]> block :
                table.after(from, Extract.CHANGES_BYTES).entrySet()) {
            if (bytes >= Extract.CHANGES_BYTES) {
                end = block.getKey() - 1;
                break;
            }
            blocks.put(block.getKey(), block.getValue());
            bytes += block.getValue().length;
        }
        long upTo = end;
        boolean more = upTo < log.reached();
        var custody = new Exported.Custody(
                table.since(),
                table.tenures(from, log.reached()),
                table.borrowersAfter(from),
                List.of(),
                code.isStopped());
        TableType type = Objects.requireNonNull(Extract.tableOf(code, ask.service(), ask.table()));
        int group = node.group();
        Limits limits = node.limits();
        LongFunction<Exported> job =
                room -> new Extract(ask, code, type, group, limits, room).changes(blocks, upTo, more, custody);
        if (blocks.isEmpty()) {
            node.send(to, job.apply(0));
        } else {
            answer(to, ask, job);
        }
    }

    private void decline(int to, AskExport ask, Exported.Outcome outcome) {
        node.send(to, Exported.of(ask.id(), outcome));
    }

    /** @param job makes the answer within so much of the heap */
    private void answer(int to, AskExport ask, LongFunction<Exported> job) {
        if (jobs >= MOST_JOBS) {
            decline(to, ask, Exported.Outcome.NOT_NOW);
            return;
        }
        jobs++;
        node.host().fillWorker().submit(() -> job.apply(USUAL_BYTES), part -> {
            if (part.outcome() != Exported.Outcome.LACKING) {
                finish(to, part.encoded());
            } else if (roomTaken) {
                waitingForRoom = () -> answerWithAllRoom(to, job);
            } else {
                answerWithAllRoom(to, job);
            }
        });
    }

    private void answerWithAllRoom(int to, LongFunction<Exported> job) {
        roomTaken = true;
        long roomBytes = node.memory().exportBytes();
        node.host().fillWorker().submit(() -> job.apply(roomBytes).encoded(), part -> {
            finish(to, part);
            roomTaken = false;
            // There are only two jobs, so no more than one waits.
            Runnable next = waitingForRoom;
            waitingForRoom = null;
            if (next != null) {
                next.run();
            }
        });
    }

    private void finish(int to, Encoder part) {
        jobs--;
        node.outbox().send(to, Tag.EXPORTED, part);
    }
}
