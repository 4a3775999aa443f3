package dev.stillframe.core.across.rejoin;

import dev.stillframe.core.across.move.Gathering;
import dev.stillframe.core.across.move.LostMoves;
import dev.stillframe.core.across.move.MoveNote;
import dev.stillframe.core.across.move.Mover;
import dev.stillframe.core.across.move.Steps;
import dev.stillframe.core.across.rejoin.RejoinNote.RecoveryReport;
import dev.stillframe.core.across.reshard.LostReshardings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Catalogs;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.catalog.IndexFills;
import dev.stillframe.core.group.catalog.PossibleKeepers;
import dev.stillframe.core.group.consensus.Raft;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.group.lent.Borrowers;
import dev.stillframe.core.group.lent.LateReturns;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.runtime.frame.Leaders;
import dev.stillframe.core.runtime.node.Node;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One term's part in bringing a group back after a {@link HistoryLoss}, as that group or as another. A term is either apart
 * from beginning to end or not at all, and other groups answer only in a term that began after the setback. So nothing that
 * a leader holds in memory, such as an inbox or a move's last word, can have come of the lost entries.
 */
public final class Rejoiner {
    private static final long ASK_AGAIN_MICROS = 300_000;

    private final Node node;
    private final Ledger ledger;
    private final Raft raft;
    private final Catalogs catalogs;
    private final Leaders leaders;
    private final Steps steps;
    private final LostReshardings reshardings;
    private final Gathering gathering;
    private final LossNotice notice = new LossNotice();
    private final Consumer<String> dropper;

    /** The services whose lost drop this term must finish, and whether it has begun. */
    private final Map<String, Boolean> lostDrops = new TreeMap<>();

    private final long term;
    private final long begunAt;
    private final boolean quarantined;
    private final Map<Integer, RecoveryReport> answers = new TreeMap<>();
    private boolean heardByAll;
    private long askAt;
    private long seenHeight = -1;
    private @Nullable String obstacle;

    public Rejoiner(
            Node node,
            Ledger ledger,
            Raft raft,
            Catalogs catalogs,
            Leaders leaders,
            Steps steps,
            Consumer<String> dropper) {
        this.node = node;
        this.ledger = ledger;
        this.raft = raft;
        this.catalogs = catalogs;
        this.leaders = leaders;
        this.steps = steps;
        this.dropper = dropper;
        this.reshardings = new LostReshardings(node, ledger, catalogs, leaders, steps);
        this.gathering = new Gathering(node, ledger, catalogs, leaders, steps);
        this.term = raft.term();
        this.begunAt = node.clock().now();
        this.quarantined = HistoryLoss.keepsQuarantined(ledger.certified());
    }

    /** Whether this term must take no update, message, move or resharding. */
    public boolean isQuarantined() {
        return quarantined;
    }

    /**
     * Whether this term may give back borrowed rows. A group that is quarantined must, since it may need a deployment that waits for them. But
     * each lender must first have heard of the loss, while it can still tell which of its tables that concerns.
     */
    public boolean mayGiveBack() {
        return !quarantined || heardByAll;
    }

    /** Whether the group is quarantined after a loss to which no operator has agreed. It repairs nothing until then. */
    public boolean awaitsConsent() {
        Rows state = ledger.certified().state();
        return quarantined
                && !HistoryLoss.isUnnoticed(state, term)
                && HistoryLoss.of(state).awaitsConsent();
    }

    /** Whether this term is about to end, so that the next can serve. */
    public boolean isOver() {
        return quarantined != HistoryLoss.keepsQuarantined(ledger.certified());
    }

    public void receive(int from, RejoinNote note) {
        AppliedBlock certified = ledger.certified();
        switch (note) {
            case RejoinNote.Question question when begunAt < question.noticedAt() -> raft.standAgain(false);
            case RejoinNote.Question question -> {
                if (!HistoryLoss.isUnnoticed(certified.state(), term)) {
                    answer(from, question, certified);
                }
            }
            case RecoveryReport report -> {
                if (quarantined
                        && report.noticedAt()
                                == HistoryLoss.of(certified.state()).noticedAt()) {
                    answers.put(report.group(), report);
                    seenHeight = -1;
                }
            }
        }
    }

    /** Only once it has heard of the loss, or is too late for that. It is asked again. */
    private void answer(int asker, RejoinNote.Question question, AppliedBlock certified) {
        Rows state = certified.state();
        int group = node.topology().groupOf(asker);
        if (PossibleKeepers.has(state, group)
                && LossNotice.newTo(state, question.lost(), node.clock().now()).isEmpty()) {
            Catalog catalog = Objects.requireNonNullElse(catalogs.of(state), Catalog.EMPTY);
            long ids = certified.header().tally().ids();
            node.send(asker, RecoveryReport.of(question.noticedAt(), node.group(), state, catalog, ids));
        } else {
            steps.take("the loss that " + asker + " tells of", 0, edit -> hear(edit, group, question));
        }
    }

    /** A group fills the indexes that a loss may have spoilt in the very block in which it learns of it. */
    private void hear(Steps.Edit edit, int group, RejoinNote.Question question) {
        PossibleKeepers.add(edit.state(), group);
        long now = node.clock().now();
        Stream<Long> held = Borrowers.all(edit.state()).stream()
                .filter(borrowing -> borrowing.group() == group)
                .map(Borrowers.Borrowing::table);
        Stream<Long> returned = LossNotice.newTo(edit.state(), question.lost(), now).stream()
                .flatMap(time -> LateReturns.tablesAfter(edit.state(), group, time.after()));
        List<Long> lent = Stream.concat(held, returned).toList();
        Catalog catalog = lent.isEmpty() ? Catalog.EMPTY : catalogs.of(edit.state());
        if (catalog == null) {
            return;
        }
        IndexFills.beginWhereLent(edit.state(), catalog, shard -> shard.group() == node.group(), lent);
        LossNotice.hear(edit, question.lost(), !lent.isEmpty(), now);
    }

    /** For a term that is quarantined. */
    public void receive(MoveNote note) {
        if (!isOver() && !HistoryLoss.isUnnoticed(ledger.certified().state(), term) && !awaitsConsent()) {
            gathering.receive(note);
        }
    }

    public void turn() {
        if (isOver()) {
            raft.standAgain(false);
            return;
        }
        if (!quarantined || HistoryLoss.isUnnoticed(ledger.certified().state(), term)) {
            return;
        }
        node.clock().hear(HistoryLoss.of(ledger.certified().state()).noticedAt());
        if (awaitsConsent()) {
            if (raft.hasConsent()) {
                steps.take("consent", 0, edit -> HistoryLoss.consent(edit.state()));
            }
            return;
        }
        gathering.turn();
        lostDrops.replaceAll((service, begun) -> {
            if (!begun) {
                dropper.accept(service);
            }
            return true;
        });
        boolean due = node.timers().isDue(askAt);
        if (due) {
            askAt = node.now() + ASK_AGAIN_MICROS;
            node.timers().wakeAt(askAt);
            var question = new RejoinNote.Question(
                    HistoryLoss.of(ledger.certified().state()).noticedAt(),
                    LossNotice.of(ledger.certified().state()));
            silentGroups().forEach(group -> Mover.tell(node, leaders, group, question));
        }
        if (due || seenHeight != ledger.certified().height()) {
            seenHeight = ledger.certified().height();
            if (!reshardings.pursue() && silentGroups().isEmpty()) {
                // Every frame in which the group serves again must lie after its lost time.
                steps.take("rejoining", LossNotice.endOf(ledger.certified().state()), this::square);
            } else if (LostMoves.canClearAlone(ledger.certified().state(), gathering)) {
                // A move would keep a silent group from being removed.
                steps.take("rejoining", 0, edit -> Reconciliation.clearMoves(node, edit, gathering, _ -> true));
            }
        }
    }

    /** Why a group that is quarantined does not serve, and what an operator can do about it. */
    public String describe() {
        if (awaitsConsent()) {
            return "it has lost updates, and has served without them. Rejoining the other groups also deletes whatever it has"
                    + " since taken for a shard that had moved away, so first copy a replica's data folder. Then consent with"
                    + " `stillframe force-election " + node.topology().nodeName(node.self())
                    + "`, or use `stillframe restore`";
        }
        String reason = reshardings.problem() != null ? reshardings.problem() : obstacle;
        if (reason == null && !silentGroups().isEmpty()) {
            reason = "it waits to hear from the leader of "
                    + silentGroups().stream().map(Topology::groupName).collect(Collectors.joining(", "));
        }
        return Topology.groupName(node.group())
                + " may have lost updates with its majority, and serves again once it agrees with the other groups"
                + (reason == null ? "" : "; " + reason);
    }

    private void square(Steps.Edit edit) {
        Rows state = edit.state();
        Catalog catalog = catalogs.of(state);
        if (catalog == null
                || !silentGroups().isEmpty()
                || LostReshardings.isUnderWay(state)
                || !HistoryLoss.of(state)
                        .equals(HistoryLoss.of(ledger.certified().state()))
                || !Deployment.of(state.get(Deployment.key())).quarantined()) {
            return;
        }
        List<RecoveryReport> others = node.topology().groupNumbers().stream()
                .filter(group -> group != node.group())
                .map(group -> Objects.requireNonNull(answers.get(group)))
                .toList();
        Stream.concat(Stream.of(node.group()), others.stream().flatMap(report -> report.keepers().stream()))
                .forEach(group -> PossibleKeepers.add(edit.state(), group));
        if (LossNotice.passForgotten(others, edit.state(), term, node.clock().now())) {
            answers.clear();
            return;
        }
        LossNotice.includeLoans(edit.state(), HistoryLoss.of(state).noticedAt());
        try {
            var reconciliation = new Reconciliation(
                    node, edit, catalog, ledger.tip().header().tally().ids(), others);
            reconciliation.advance(reshardings, gathering, notice, service -> lostDrops.putIfAbsent(service, false));
            obstacle = null;
        } catch (Reconciliation.Obstacle e) {
            obstacle = e.getMessage();
            heardByAll |= notice.isHeardBy(
                    others,
                    edit.state(),
                    HistoryLoss.of(state).noticedAt(),
                    node.clock().now());
            answers.clear();
        }
    }

    private List<Integer> silentGroups() {
        return node.topology().groupNumbers().stream()
                .filter(group -> group != node.group() && !answers.containsKey(group))
                .toList();
    }
}
