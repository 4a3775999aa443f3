package dev.stillframe.core.reads.export;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.catalog.LostTime;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.group.ledger.Overlay;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.lent.Amendment;
import dev.stillframe.core.group.lent.Borrowers;
import dev.stillframe.core.group.lent.Loan;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.Snapshot;
import dev.stillframe.core.reads.fetch.OwnRows;
import dev.stillframe.core.runtime.host.Worker;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gets the borrowers' amendments for a page of a table that has lent rows, and gives this group's to other replicas. */
public final class LentScanParts {
    private static final int MOST_MARKS = 2_000;
    private static final long MOST_ANSWER_BYTES = 256 << 10;
    private static final int MOST_OPEN = 8;
    private static final long ASK_AGAIN_MICROS = 100_000;
    private static final long PATIENCE_MICROS = 4_000_000;

    /** A state in which the rows before {@code end} are as their {@code borrowers} have left them. */
    @SuppressWarnings("ArrayRecordComponent")
    record Settled(Rows rows, byte[] end, List<Integer> borrowers) {}

    /** One borrower's part of a page. */
    private static final class Part {
        final List<Loan> loans = new ArrayList<>();
        final Set<Integer> forgetful = new HashSet<>();
        List<byte[]> stored = List.of();
    }

    private static final class Open {
        final SortedMap<Integer, Part> parts = new TreeMap<>();
        final Settled stored;
        final long frame;
        final long begunAt;
        final Consumer<@Nullable Settled> done;
        long askAt = Long.MIN_VALUE;
        int tries;

        Open(Settled stored, long frame, long begunAt, Consumer<@Nullable Settled> done) {
            this.stored = stored;
            this.frame = frame;
            this.begunAt = begunAt;
            this.done = done;
        }
    }

    private final Node node;
    private final OwnRows own;
    private final Ledger ledger;
    private final SequencedMap<Long, Open> open = new LinkedHashMap<>();
    private int jobs;

    LentScanParts(Node node, OwnRows own, Ledger ledger) {
        this.node = node;
        this.own = own;
        this.ledger = ledger;
    }

    /**
     * Settles the rows of a table from a key on. {@code done} gets null if a borrower no longer has the frame. It hears nothing if one is
     * silent or this replica is busy, since whoever wants the page asks again.
     */
    void settle(Snapshot state, long frame, byte[] from, Consumer<@Nullable Settled> done) {
        long table = StateKeys.tableOf(from);
        var rest = new Range(from, StateKeys.after(Arrays.copyOf(from, Long.BYTES)), 1, false);
        if (Borrowers.all(state).stream().noneMatch(lent -> lent.table() == table)) {
            done.accept(new Settled(state, rest.to(), List.of()));
            return;
        }
        Range marks = Loan.marksIn(rest);
        onWorker(() -> state.scan(marks.from(), marks.to(), MOST_MARKS, Long.MAX_VALUE, false), found -> {
            List<Loan> loans = found.stream().map(Loan::ofMark).toList();
            byte[] end = loans.size() == MOST_MARKS ? loans.getLast().span().to() : rest.to();
            var page = new Open(new Settled(state, end, List.of()), frame, node.now(), done);
            loans.forEach(loan -> page.parts
                    .computeIfAbsent(loan.borrower(), _ -> new Part())
                    .loans
                    .add(loan));
            open.put(node.host().random().nextLong(), page);
            if (open.size() > MOST_OPEN) {
                open.pollFirstEntry();
            }
            node.timers().wakeIn(0);
        });
    }

    public void receive(int from, AskAmendments ask) {
        if (!own.serving().getAsBoolean() || ledger.certified().stamp() < ask.frame()) {
            return;
        }
        AppliedBlock block = own.at(ask.frame());
        if (block == null || hasLost(ask.frame())) {
            node.send(from, new Amended(ask.id(), List.of()));
        } else {
            Snapshot state = block.state();
            onWorker(() -> answer(state, ask), answer -> node.send(from, answer));
        }
    }

    public void receive(int from, Amended answer) {
        Open page = open.get(answer.id());
        Part part = page == null ? null : page.parts.get(node.topology().groupOf(from));
        if (part != null && answer.stored().isEmpty()) {
            part.forgetful.add(from);
        } else if (part != null) {
            part.stored = answer.stored();
        }
    }

    void turn() {
        if (!open.isEmpty()) {
            open.entrySet().removeIf(page -> advance(page.getKey(), page.getValue()));
        }
    }

    /** Returns whether it is over. */
    private boolean advance(long id, Open page) {
        Topology topology = node.topology();
        Map<Integer, Part> lacking = new TreeMap<>(page.parts);
        lacking.values().removeIf(part -> !part.stored.isEmpty());
        boolean lost = lacking.entrySet().stream()
                .anyMatch(part -> !topology.hasGroup(part.getKey())
                        || part.getValue().forgetful.size() >= topology.majority());
        if (lost || lacking.isEmpty()) {
            page.done.accept(lost ? null : amended(page));
            return true;
        }
        if (node.timers().isDue(page.askAt)) {
            page.askAt = node.now() + ++page.tries * ASK_AGAIN_MICROS;
            node.timers().wakeAt(page.askAt);
            lacking.forEach((group, part) -> node.send(
                    topology.node(group, page.tries % topology.voting()),
                    new AskAmendments(
                            id,
                            page.frame,
                            part.loans.stream().map(Loan::amendmentKey).toList())));
        }
        return node.now() - page.begunAt > PATIENCE_MICROS;
    }

    private boolean hasLost(long frame) {
        return LostTime.own(Deployment.of(ledger.certified().state().get(Deployment.key()))
                        .lost())
                .stream()
                .anyMatch(time -> time.after() < frame && frame <= time.until());
    }

    /** It ends at the first row whose amendment did not fit into its borrower's answer. */
    private static Settled amended(Open page) {
        var rows = new Overlay(page.stored.rows());
        byte[] end = page.stored.end();
        for (Part part : page.parts.values()) {
            for (int i = 0; i < part.loans.size(); i++) {
                byte[] key = part.loans.get(i).span().from();
                if (i >= part.stored.size()) {
                    end = Arrays.compareUnsigned(key, end) < 0 ? key : end;
                } else if (part.stored.get(i).length > 0) {
                    rows.set(key, Amendment.valueOf(new Decoder(part.stored.get(i))));
                }
            }
        }
        return new Settled(rows, end, List.copyOf(page.parts.keySet()));
    }

    private static Amended answer(Snapshot state, AskAmendments ask) {
        List<byte[]> stored = new ArrayList<>();
        for (long bytes = 0;
                stored.size() < ask.keys().size() && bytes < MOST_ANSWER_BYTES;
                bytes += stored.getLast().length) {
            stored.add(Objects.requireNonNullElse(state.get(ask.keys().get(stored.size())), new byte[0]));
        }
        return new Amended(ask.id(), stored);
    }

    private <T> void onWorker(Worker.Job<T> job, Consumer<T> done) {
        if (jobs < MOST_OPEN) {
            jobs++;
            node.host().fillWorker().submit(job, result -> {
                jobs--;
                done.accept(result);
            });
        }
    }
}
