package dev.stillframe.core.updates.control;

import static dev.stillframe.core.across.change.Wait.first;

import dev.stillframe.core.across.backup.Founding;
import dev.stillframe.core.across.change.Change;
import dev.stillframe.core.across.change.ChangeRow;
import dev.stillframe.core.across.change.Enrolment;
import dev.stillframe.core.across.change.Goal;
import dev.stillframe.core.across.change.Progress;
import dev.stillframe.core.across.change.Step;
import dev.stillframe.core.across.change.Wait;
import dev.stillframe.core.across.change.Wish;
import dev.stillframe.core.base.cluster.Epoch;
import dev.stillframe.core.base.cluster.Signers;
import dev.stillframe.core.base.cluster.Spread;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Transition;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.runtime.host.Directory;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.metrics.Gauge;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.core.updates.submit.Submissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the cluster toward the wish in its group's {@link Change}, one epoch at a time. It lives for one term of a leader, and
 * needs nothing from the last: each round works out what to do from that row, the node's own topology, and a roll call.
 *
 * <p>An epoch is <em>prepared</em>, which binds nobody; <em>agreed</em>, by a write of the row; and <em>announced</em>, by giving it
 * to this node, whose links spread it. What makes it safe is checked before the second, and again before the third.
 */
public final class Controller {
    private static final Logger LOG = LoggerFactory.getLogger(Controller.class);
    private static final long IDLE_MICROS = 100_000;
    private static final long WRITE_MICROS = 3_000_000;
    private static final long ATTENDED_MICROS = 5_000_000;

    /**
     * What it needs of its replica.
     *
     * @param equipped whether a new group has copied the applications
     */
    public record Parts(
            Node node,
            Directory directory,
            Submissions submissions,
            Ledger ledger,
            IntPredicate equipped,
            Silences silences) {}

    /** What it has found out for one revision of the row, under one epoch. */
    private record Work(
            long revision,
            long epoch,
            Removal removal,
            Vacating vacating,
            Fencing fencing,
            Announcement announcement) {}

    private final Parts parts;
    private final Node node;
    private final Directory directory;
    private RollCall roll;
    private Dating dating;
    private Copying copying;
    private Repairs repairs;
    private @Nullable Work work;
    private Wait waiting = Wait.NEXT_STEP;
    private long waitingSince;

    /** Why the repair that is due has not been wished for. */
    private @Nullable String repairWarning;

    private long nextRoundAt;
    private long attendedUntil;
    private boolean writing;

    /** An idle controller looks ten times a second, and the row has a whole topology. */
    private byte @Nullable [] lastRow;

    private @Nullable Change lastChange;

    public Controller(Parts parts) {
        this.parts = parts;
        this.node = parts.node();
        this.directory = parts.directory();
        beginRollCall();
    }

    private void beginRollCall() {
        roll = new RollCall(node);
        dating = new Dating(node, directory, roll);
        copying = new Copying(node, roll);
        repairs = new Repairs(node, roll, parts.silences(), copying, this::isHeld);
    }

    /** @param attending whether the asker is a command that will have new nodes started */
    public Progress progress(boolean attending) {
        if (attending) {
            attendedUntil = node.now() + ATTENDED_MICROS;
        }
        Change change = stored();
        boolean current = change != null && isFor(work, change.revision());
        return new Progress(node.topology(), change, current ? waiting : Wait.NEXT_STEP);
    }

    public Stream<String> warnings() {
        return Change.groupOf(node.topology()) != node.group()
                ? unfinished()
                : Stream.of(breaches(), unfinished(), Stream.ofNullable(repairWarning), spares())
                        .flatMap(some -> some);
    }

    public void gauges(BiConsumer<Gauge, Long> gauges) {
        Topology now = node.topology();
        if (Change.groupOf(now) == node.group()) {
            Change change = work == null ? null : stored();
            Silences silences = parts.silences();
            gauges.accept(
                    Gauge.CHANGE_WAITING_MS,
                    change == null || !change.running() ? 0 : (node.now() - waitingSince) / 1000);
            gauges.accept(Gauge.UNREPAIRED_NODES, (long) silences.overdue().size());
            gauges.accept(
                    Gauge.SPARES,
                    now.spares().stream()
                            .filter(spare -> !silences.isOverdue(spare))
                            .count());
            gauges.accept(Gauge.REPAIRS_HELD, isHeld() ? 1L : 0L);
            gauges.accept(Gauge.ZONE_BREACHES, (long) node.spread().breaches().size());
        }
    }

    private Stream<String> spares() {
        Change last = stored();
        List<String> lines = new ArrayList<>();
        if (last != null && last.isFulfilled() && last.wish().command().startsWith(Wish.REPAIR)) {
            lines.add(last.wish().command()
                    + " is done. The old machine is shut out for good. Add another spare with `stillframe spare add`");
        }
        if (isHeld()) {
            lines.add("no repair begins during the maintenance hold, which `stillframe spare release` ends");
        }
        return lines.stream();
    }

    private Stream<String> breaches() {
        List<String> breaches = node.spread().breaches();
        return breaches.stream()
                .limit(1)
                .map(_ -> "the cluster could not bear the loss of a zone: " + Wait.some(breaches)
                        + ". `stillframe spread` mends that");
    }

    private Stream<String> unfinished() {
        Change change = work == null ? null : stored();
        return change == null || !change.running()
                ? Stream.empty()
                : Stream.of(change.wish().title() + " has not finished. It waits for " + waiting);
    }

    public void receive(int from, Standing standing) {
        roll.receive(from, standing);
        parts.silences().heard(from);
    }

    public void receive(int from, ControlNote.Copied copied) {
        copying.receive(from, copied);
    }

    public void receive(int from, ControlNote.Founded founded) {
        if (work != null) {
            work.announcement().founded(from, founded.group());
        }
    }

    public void turn() {
        parts.silences().turn();
        if (node.now() >= nextRoundAt) {
            round();
        }
        if (work != null) {
            node.timers().wakeAt(nextRoundAt);
        }
    }

    private void round() {
        Change change = stored();
        Topology now = node.topology();
        boolean running = change != null && change.running();
        List<Integer> overdue = parts.silences().overdue();
        repairWarning = overdue.isEmpty() ? null : repairWarning;
        if (!running && overdue.isEmpty() && !(Change.groupOf(now) == node.group() && Dating.isDue(directory))) {
            work = null;
            nextRoundAt = node.now() + IDLE_MICROS;
            return;
        }
        Work present = workFor(change == null ? -1 : change.revision());
        if (!writing && (overdue.isEmpty() || !repair(change, overdue.getFirst()))) {
            // A row that was lost with its group's majority leaves only the dates to be seen to.
            Wait wait = change != null && running
                    ? act(change, now, present)
                    : first(roll::untilAllAreHeard, dating::untilEnded);
            waiting = Objects.requireNonNullElse(wait, Wait.NEXT_STEP);
        }
        roll.ask();
        nextRoundAt = node.now() + roll.roundMicros();
    }

    /** Has a spare copy, and then wishes for it to take over. Returns whether a repair goes ahead of a wish that has taken no step. */
    private boolean repair(@Nullable Change change, int longestSilent) {
        // A node that was stopped for its move is silent too.
        if (change != null
                && change.running()
                && change.wish().goal() instanceof Goal.Handover begun
                && (begun.repair() || (begun.process() == longestSilent && !roll.isSilent(begun.spare())))) {
            repairWarning = null;
            return false;
        }
        Goal.Handover goal = repairs.choose().orElse(null);
        Wait obstacle = change != null && change.hasBegun()
                ? new Wait(
                        "the end of the change that is under way",
                        List.of(change.wish().title()))
                : goal == null ? repairs.whyNone(longestSilent) : repairs.untilAllowed(goal);
        Wait wait = obstacle;
        if (goal != null && obstacle == null) {
            wait = first(() -> copying.untilDone(goal, true), () -> wishFor(goal));
            waiting = new Wait("a repair", List.of("it goes first"));
        } else if (obstacle != null && !obstacle.passing()) {
            copying.startRepairOver();
        }
        int process = goal == null ? longestSilent : goal.process();
        repairWarning = node.topology().nodeName(process) + " has been silent for "
                + parts.silences().micros(process) / 1_000_000 + " s. Its repair waits for " + wait;
        return obstacle == null;
    }

    private Wait wishFor(Goal.Handover goal) {
        Topology now = node.topology();
        String title = Wish.REPAIR + now.nodeName(goal.process()) + " by the spare " + now.nodeName(goal.spare());
        submit(
                node.group(),
                new Command.MakeWish(new Wish(
                        node.host().random().nextLong(), title, goal, now, directory.signers(), Enrolment.NONE)));
        return Wait.NEXT_STEP;
    }

    private Work workFor(long revision) {
        if (work == null) {
            beginRollCall();
        }
        if (work == null || !isFor(work, revision)) {
            roll.forgetAnswers();
            waitingSince = node.now();
            waiting = Wait.NEXT_STEP;
            work = new Work(
                    revision,
                    node.topology().epoch(),
                    new Removal(node, parts.submissions(), roll),
                    new Vacating(node, roll),
                    new Fencing(node, roll),
                    new Announcement(node, directory, roll));
        }
        return work;
    }

    private boolean isFor(@Nullable Work done, long revision) {
        return done != null
                && done.revision() == revision
                && done.epoch() == node.topology().epoch();
    }

    private @Nullable Wait act(Change change, Topology now, Work work) {
        if (change.isOvertakenBy(now)) {
            return write(change, change.overtaken());
        }
        if (change.wish().goal() instanceof Goal.Upgrade(int version)) {
            return upgrade(change, version);
        }
        Step pending = change.pendingAt(now);
        Topology base = change.baseAt(now);
        Topology next = change.wish().goal().next(base);
        // Only the undoing of an addition builds on an epoch that has not begun, since that one's nodes may never
        // start.
        if (pending != null && (next == null || change.wish().goal().isGradual())) {
            return announce(change, pending, work);
        }
        return next == null ? finish(change) : prepare(change, new Transition(base, next), work);
    }

    /** The row has the decision before any node has the version. So an upgrade that was refused has left no trace. */
    private @Nullable Wait upgrade(Change change, int version) {
        var gate = new Gate(node, directory, roll);
        if (change.hasBegun() || directory.version() >= version) {
            return first(() -> gate.untilRaised(version), () -> write(change, change.fulfilled()));
        }
        return first(roll::untilAllAreHeard, () -> {
            String refusal = gate.whyShut(version);
            return write(change, refusal == null ? change.withoutStepAt(node.topology()) : change.refusing(refusal));
        });
    }

    private @Nullable Wait prepare(Change change, Transition transition, Work work) {
        Wish wish = change.wish();
        String refusal = work.removal().refusal();
        if (refusal != null) {
            return write(change, change.refusing(refusal));
        }
        return first(
                roll::untilAllAreHeard,
                () -> untilEnrolled(change, transition),
                () -> refuseIfHarmful(change, transition),
                () -> switch (wish.goal()) {
                    case Goal.WithoutGroup goal -> work.removal().untilSafe(transition.before(), goal);
                    case Goal.Size(int replicas) ->
                        first(
                                // Its first step has waited, perhaps under another controller.
                                () -> replicas / 2 + 1 < transition.before().majority() && !change.hasOwnStep()
                                        ? dating.untilReadsHaveEnded(wish)
                                        : null,
                                () -> untilVotersAreReady(transition),
                                roll::untilSettled);
                    case Goal.Layout _ -> work.vacating().untilDone(transition.moved(), isAttended());
                    case Goal.Handover goal when goal.repair() -> refuseUnlessAllowed(change, goal);
                    case Goal.Handover goal ->
                        first(
                                () -> copying.untilDone(goal, true),
                                () -> work.vacating().untilDone(transition.moved(), isAttended()));
                    case Goal.OneEpoch _, Goal.None _, Goal.Upgrade _ -> null;
                },
                () -> write(change, change.agreeing(transition.before(), stepOf(change, transition))));
    }

    /** A repair that must wait gives up its wish, so that it keeps no other change or spare from its turn. */
    private @Nullable Wait refuseUnlessAllowed(Change change, Goal.Handover goal) {
        Wait wait = first(() -> repairs.untilAllowed(goal), () -> copying.untilDone(goal, true));
        return wait == null || wait.passing() ? wait : write(change, change.refusing("it must wait for " + wait));
    }

    /** If the spare is lost too, it takes the seats all the same, and is repaired in its turn. */
    private @Nullable Wait untilSpareHasCopied(Goal goal) {
        return goal instanceof Goal.Handover handover
                        && !(roll.isLost(handover.spare()) && roll.isSilent(handover.process()))
                ? copying.untilDone(handover, false)
                : null;
    }

    /** No epoch brings new nodes unless someone is there to start them, and those of the last epoch run. */
    private @Nullable Wait untilEnrolled(Change change, Transition transition) {
        if (transition.newProcesses().isEmpty()) {
            return null;
        }
        Enrolment enrolment = change.wish().enrolment();
        if (enrolment.epoch() != transition.after().epoch()
                || !directory.fits(new Epoch(transition.after(), Signers.NONE, enrolment.machines()))) {
            return first(() -> roll.untilReady("new nodes to be ready", change.joining()), () -> Wait.NEW_MACHINES);
        }
        return isAttended()
                ? null
                : new Wait("the command", List.of("run it again, and start the nodes that it names"));
    }

    /** The undoing of an epoch that has not begun leaves the nodes as they are. */
    private @Nullable Wait refuseIfHarmful(Change change, Transition transition) {
        if (change.pendingAt(node.topology()) != null) {
            return null;
        }
        Enrolment enrolment = change.wish().enrolment();
        Topology next = transition.after();
        var after = new Spread(
                next,
                enrolment.epoch() == next.epoch()
                        ? directory.placesUnder(new Epoch(next, Signers.NONE, enrolment.machines()))
                        : directory.places());
        return change.wish()
                .harmAhead(node.spread(), after)
                .map(harm -> write(change, change.refusing(harm.refusal("First add a node in another place"))))
                .orElse(null);
    }

    /** A replica that is down or still copying would use up the losses that the next size can bear. */
    private @Nullable Wait untilVotersAreReady(Transition transition) {
        Topology next = transition.after();
        return transition.changesVotes()
                ? roll.untilReady(
                        "the replicas that will vote to be ready",
                        next.groupNumbers().stream()
                                .flatMap(group -> next.votersOf(group).stream())
                                .toList())
                : null;
    }

    private Step stepOf(Change change, Transition transition) {
        Step pending = change.pendingAt(node.topology());
        Enrolment enrolment = change.wish().enrolment();
        boolean enrolled = enrolment.epoch() == transition.after().epoch();
        Signers known = change.wish().signers().and(directory.signers());
        var epoch = new Epoch(
                transition.after(),
                dating.begun(
                        pending == null ? known : known.and(pending.epoch().signers()),
                        transition,
                        enrolled ? enrolment.keys() : List.of()),
                enrolled
                        ? enrolment.machines()
                        : pending == null ? new byte[0] : pending.epoch().machines());
        if (pending != null) {
            return new Step(epoch, pending.founding(), change.wish().id());
        }
        return new Step(
                epoch,
                transition.newGroups().isEmpty()
                        ? new byte[0]
                        : Founding.bare(parts.ledger().certified()),
                change.wish().id());
    }

    private @Nullable Wait announce(Change change, Step step, Work work) {
        var transition = new Transition(node.topology(), step.topology());
        int heir = Change.groupOf(step.topology());
        if (heir != node.group()) {
            submit(heir, new Command.InheritChange(change, isHeld()));
            return new Wait("a majority of the group that takes over the change", List.of(Topology.groupName(heir)));
        }
        if (!directory.fits(step.epoch())) {
            return write(change, change.withoutStepAt(node.topology()));
        }
        Announcement announcement = work.announcement();
        return first(
                () -> announcement.untilNewNodesRun(transition),
                roll::untilAllAreHeard,
                () -> announcement.untilFounded(transition, step.founding()),
                () -> untilVotersAreReady(transition),
                () -> untilSpareHasCopied(change.wish().goal()),
                () -> change.wish().goal() instanceof Goal.Handover goal && goal.repair()
                        ? work.fencing().untilDone(goal.process())
                        : work.vacating().untilDone(transition.moved(), isAttended()),
                () -> announcement.begin(
                        transition,
                        step.epoch().with(dating.retiring(step.epoch().signers()))));
    }

    private @Nullable Wait finish(Change change) {
        Topology now = node.topology();
        List<String> unequipped = now.groupNumbers().stream()
                .filter(group -> change.wish().goal() instanceof Goal.OneEpoch
                        || change.wish().goal() instanceof Goal.None)
                .filter(group -> change.joining().containsAll(now.nodesOf(group))
                        && !parts.equipped().test(group))
                .map(Topology::groupName)
                .toList();
        return first(
                roll::untilAllAreHeard,
                dating::untilEnded,
                () -> unequipped.isEmpty() ? null : new Wait("the applications to reach", unequipped),
                // A spare that is lost just then must not hold up its own repair.
                () -> change.wish().goal() instanceof Goal.Handover goal && roll.isLost(goal.spare())
                        ? null
                        : roll.untilReady("new nodes to be ready", change.joining()),
                () -> change.wish().goal() instanceof Goal.Size ? roll.untilSettled() : null,
                () -> write(change, change.fulfilled()));
    }

    private Wait write(Change read, Change next) {
        if (read.wish().goal().isRepair() && next.isFulfilled()) {
            node.counters().increment(Counter.REPAIRS);
        }
        LOG.info("`{}` {}", read.wish().command(), next.running() ? "goes on to epoch " + next.epoch() : "has ended");
        submit(node.group(), new Command.AdvanceChange(read.wish().id(), next));
        return Wait.NEXT_STEP;
    }

    /** Whatever the answer, a later round reads what the row says. */
    private void submit(int group, Command command) {
        writing = true;
        parts.submissions().submit(group, command, 0, node.now() + WRITE_MICROS, (_, _) -> writing = false);
    }

    private boolean isHeld() {
        return ChangeRow.isHeld(parts.ledger().certified().state());
    }

    private boolean isAttended() {
        return node.now() < attendedUntil;
    }

    private @Nullable Change stored() {
        byte[] row = parts.ledger().certified().state().get(Change.key());
        if (!Arrays.equals(row, lastRow)) {
            lastRow = row;
            lastChange = Change.of(parts.ledger().certified().state());
        }
        return lastChange;
    }
}
