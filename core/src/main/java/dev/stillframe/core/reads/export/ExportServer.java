package dev.stillframe.core.reads.export;

import dev.stillframe.core.app.TableType;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Catalogs;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.group.state.Snapshot;
import dev.stillframe.core.reads.fetch.OwnRows;
import dev.stillframe.core.runtime.host.Worker;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Answers other nodes' {@link AskExport}s from this group's certified state and recent changes. */
public final class ExportServer {
    private static final int MOST_JOBS = 2;

    /** The changes, of any table, that one answer looks through. */
    private static final long SEARCHED_BYTES = 4 << 20;

    private final Node node;
    private final OwnRows own;
    private final Ledger ledger;
    private final Catalogs catalogs;
    private final ChangeLog log;
    private final BooleanSupplier inTouch;
    private int jobs;

    public ExportServer(Node node, OwnRows own, Ledger ledger, Catalogs catalogs, BooleanSupplier inTouch) {
        this.node = node;
        this.own = own;
        this.ledger = ledger;
        this.catalogs = catalogs;
        this.inTouch = inTouch;
        this.log = new ChangeLog(ledger, node.settings().heapBytes());
    }

    public void turn() {
        // After a long replay the window may start above the certified height.
        if (own.serving().getAsBoolean()
                && ledger.oldest().height() <= ledger.certified().height()) {
            log.catchUp();
        }
    }

    public long logBytes() {
        return log.bytes();
    }

    public void receive(int from, AskExport ask) {
        turn();
        boolean able = jobs < MOST_JOBS && own.serving().getAsBoolean() && inTouch.getAsBoolean();
        Catalog code = able ? catalogs.current() : null;
        TableType table = code == null ? null : Extract.tableOf(code, ask.service(), ask.table());
        if (code == null
                || table == null
                || ledger.oldest().height() > ledger.certified().height()) {
            node.send(from, Exported.of(ask.id(), Exported.Outcome.NOT_NOW));
            return;
        }
        Extract extract = new Extract(ask, code, table, node.group(), node.limits());
        Page page = ask.page();
        AppliedBlock block = page == null ? null : own.at(ask.frame());
        if (page != null && block != null) {
            Snapshot state = block.state();
            answer(from, () -> extract.rows(state, page));
        } else if (page == null && log.reachesBackTo(ask.frame())) {
            answer(from, changes(extract, ask.frame()));
        } else {
            boolean tooOld = ask.frame() < ledger.oldest().stamp() || page == null;
            node.send(from, Exported.of(ask.id(), tooOld ? Exported.Outcome.TOO_OLD : Exported.Outcome.NOT_NOW));
        }
    }

    private Worker.Job<Exported> changes(Extract extract, long frame) {
        List<ChangeLog.Block> blocks = new ArrayList<>();
        long bytes = 0;
        for (ChangeLog.Block block : log.after(frame)) {
            if (bytes >= SEARCHED_BYTES) {
                return () -> extract.changes(blocks, block.stamp() - 1, true);
            }
            blocks.add(block);
            bytes += block.bytes();
        }
        long upTo = Math.max(frame, ledger.certified().stamp());
        return () -> extract.changes(blocks, upTo, false);
    }

    private void answer(int to, Worker.Job<Exported> job) {
        jobs++;
        node.host().fillWorker().submit(job, part -> {
            jobs--;
            node.send(to, part);
        });
    }
}
