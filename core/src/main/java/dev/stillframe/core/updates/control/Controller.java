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
import dev.stillframe.core.across.rejoin.HistoryLoss;
import dev.stillframe.core.base.cluster.Epoch;
import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.base.cluster.Signers;
import dev.stillframe.core.base.cluster.Spread;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Transition;
import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.runtime.host.Directory;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.metrics.Gauge;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.core.updates.submit.Submissions;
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

    /** A repair that is forbidden leaves the roll call to the change under way until then, since that may have other suspects. */
    private long yieldsUntil;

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
        repairs = new Repairs(node, roll, copying, this::isHeld);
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
        return account().warnings();
    }

    public void gauges(BiConsumer<Gauge, Long> gauges) {
        account().gauges(gauges, parts.silences());
    }

    private Account account() {
        return new Account(node, stored(), isHeld(), work == null ? null : waiting, waitingSince, repairWarning);
    }

    public void receive(int from, Standing standing) {
        roll.receive(from, standing);
        if (!standing.isBrokenDown(from)) {
            parts.silences().hasStarted(from);
        }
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
        List<Integer> overdue = parts.silences().overdue().stream()
                .filter(process -> !isSeenTo(process, change))
                .toList();
        repairWarning = overdue.isEmpty() ? null : repairWarning;
        if (!running && overdue.isEmpty() && !(Change.groupOf(now) == node.group() && Dating.isDue(directory))) {
            work = null;
            nextRoundAt = node.now() + IDLE_MICROS;
            return;
        }
        Work present = workFor(change == null ? -1 : change.revision());
        if (!writing && (overdue.isEmpty() || !repair(change, overdue, present))) {
            // A row that was lost with its group's majority leaves only the dates to be seen to.
            Wait wait = change != null && running
                    ? act(change, now, present)
                    : first(roll::untilAllAreHeard, dating::untilEnded);
            waiting = Objects.requireNonNullElse(wait, Wait.NEXT_STEP);
        }
        roll.ask();
        nextRoundAt = node.now() + roll.roundMicros();
    }

    /** Whether the change under way gives a silent process's replicas a new place anyway, or is another repair. */
    private boolean isSeenTo(int process, @Nullable Change change) {
        Topology now = node.topology();
        if (change == null || !change.running() || change.wish().goal().next(now) == null) {
            return false;
        }
        return switch (change.wish().goal()) {
            case Goal.Handover goal -> goal.repair() || (goal.process() == process && !roll.isSilent(goal.spare()));
            case Goal.Layout goal ->
                isAttended()
                        && new Transition(now, Objects.requireNonNull(goal.next(now)))
                                .moved().stream().anyMatch(seat -> now.holderOf(seat) == process);
            default -> false;
        };
    }

    /** Ends the change that is under way, has a spare copy, and wishes for it to take over. Returns false while no repair is allowed. */
    private boolean repair(@Nullable Change change, List<Integer> overdue, Work work) {
        if (change != null && change.running() && node.now() < yieldsUntil) {
            return false;
        }
        Goal.Handover goal = repairs.choose(overdue).orElse(null);
        int process = goal == null ? overdue.getFirst() : goal.process();
        Wait obstacle =
                goal == null ? repairs.whyNone(process) : repairs.untilAllowed(goal, stillborn(change, process));
        Wait wait = obstacle;
        if (goal != null && obstacle == null) {
            Topology now = node.topology();
            wait = first(
                    () -> change != null && change.hasBegun() ? makeWay(change, process, work) : null,
                    () -> copying.untilDone(goal, true),
                    () -> wishFor(
                            Wish.REPAIR + now.nodeName(process) + " by the spare " + now.nodeName(goal.spare()),
                            goal,
                            now));
            waiting = new Wait("a repair", List.of("it goes first"));
        } else if (obstacle != null && !obstacle.passing()) {
            copying.startRepairOver();
            yieldsUntil = node.now() + 2 * RollCall.SILENCE_MICROS;
        }
        repairWarning = node.topology().nodeName(process)
                + (roll.answerOf(process) != null
                        ? " has been silent, or had a replica that does no work, for "
                        : " has been silent for ")
                + parts.silences().micros(process) / 1_000_000 + " s. Its repair waits for " + wait;
        return obstacle == null || obstacle.passing();
    }

    /**
     * Brings a begun change to an end that needs no machine which may never come. A former controller may have stored an epoch that is
     * agreed, so that is never forgotten: it begins, or a later one takes it back.
     */
    private @Nullable Wait makeWay(Change change, int lost, Work work) {
        Topology now = node.topology();
        String repair = Wish.REPAIR + now.nodeName(lost);
        Goal goal = change.wish().goal();
        Step pending = change.pendingAt(now);
        Change dropped = change.dropped(repair + " went first. Run the command again once that has ended");
        String undoing = Wish.UNDOING + change.wish().title() + " for " + repair;
        List<Integer> stillborn = stillborn(change, lost);
        if (!stillborn.isEmpty()) {
            return goal.next(now) == null && pending == null
                    ? wishFor(undoing, new Goal.WithoutGroup(stillborn.getLast(), true), now)
                    : act(change, now, work);
        }
        if (pending == null && !(goal instanceof Goal.Upgrade(int version) && directory.version() < version)) {
            return end(change, goal.isGradual() || goal.next(now) != null ? dropped : change.fulfilled());
        }
        Wait wait = act(change, now, work);
        if (pending == null || wait == null || wait.passing()) {
            return wait;
        }
        Topology base = pending.topology();
        var transition = new Transition(now, base);
        if (transition.changesVotes()) {
            var back = new Transition(base, NextEpoch.withVotes(base, now.voting()));
            return write(change, dropped.lastly(base, stepOf(change, back)));
        }
        List<Integer> groups = transition.newGroups();
        boolean adds = !groups.isEmpty() || !transition.awaitedProcesses().isEmpty();
        return adds && goal.next(base) == null
                ? wishFor(
                        undoing,
                        groups.isEmpty()
                                ? new Goal.OneEpoch(NextEpoch.remove(base, transition.awaitedProcesses()))
                                : new Goal.WithoutGroup(groups.getLast(), true),
                        base)
                : wait;
    }

    /** The groups that are being added, and that cannot hold their first election since a process is lost. */
    private List<Integer> stillborn(@Nullable Change change, int lost) {
        Topology now = node.topology();
        return now.groupsOn(lost).stream()
                .filter(group -> change != null && change.adds(group, now) && !roll.hasLeader(group))
                .toList();
    }

    private Wait wishFor(String title, Goal goal, Topology from) {
        submit(
                node.group(),
                new Command.MakeWish(new Wish(
                        node.host().random().nextLong(), title, goal, from, directory.signers(), Enrolment.NONE)));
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
                    new Fencing(node, parts.submissions(), roll),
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
        if (pending != null
                && (next == null
                        || change.wish().goal().isGradual()
                        || change.wish().goal().moves())) {
            return announce(change, pending, work);
        }
        return next == null ? finish(change) : prepare(change, new Transition(base, next), work);
    }

    /** The row has the decision before any node has the version. So an upgrade that was refused has left no trace. */
    private @Nullable Wait upgrade(Change change, int version) {
        var gate = new Gate(node, directory, roll);
        if (change.hasBegun() || directory.version() >= version) {
            return first(() -> gate.untilRaised(version), () -> end(change, change.fulfilled()));
        }
        return first(roll::untilAllAreHeard, () -> {
            String refusal = gate.whyShut(version);
            return refusal == null
                    ? write(change, change.withoutStepAt(node.topology()))
                    : end(change, change.refusing(refusal));
        });
    }

    private @Nullable Wait prepare(Change change, Transition transition, Work work) {
        Wish wish = change.wish();
        String refusal = work.removal().refusal();
        if (refusal != null) {
            return end(change, change.refusing(refusal));
        }
        Wait wait = first(
                roll::untilAllAreHeard,
                () -> untilEnrolled(change, transition),
                () -> refuseIfHarmful(change, transition),
                () -> switch (wish.goal()) {
                    case Goal.WithoutGroup goal ->
                        work.removal().untilSafe(transition.before(), goal, change, isHollow(goal.group()));
                    case Goal.Size(int replicas) ->
                        first(
                                // Its first step has waited, perhaps under another controller.
                                () -> replicas / 2 + 1 < transition.before().majority() && !change.hasOwnStep()
                                        ? dating.untilReadsHaveEnded(wish)
                                        : null,
                                () -> untilVotersAreReady(transition),
                                roll::untilSettled);
                    case Goal.Layout _ -> work.vacating().untilDone(transition.moved(), isAttended());
                    case Goal.Handover goal ->
                        first(
                                () -> refuseUnlessAllowed(change, goal),
                                () -> copying.untilDone(goal, !change.hasBegun()),
                                () -> goal.repair() || change.hasBegun()
                                        ? null
                                        : work.vacating().untilDone(transition.moved(), isAttended()));
                    case Goal.OneEpoch _, Goal.None _, Goal.Upgrade _ -> null;
                },
                // No other wish may take its place once a disk is evicted, since only an epoch ends that.
                () -> wish.goal().moves() && !change.hasBegun()
                        ? write(change, change.withoutStepAt(node.topology()))
                        : null,
                () -> work.fencing().untilDone(transition.moved()),
                () -> write(change, change.agreeing(transition.before(), stepOf(change, transition))));
        return wait != null
                        && !wait.passing()
                        && wish.goal().moves()
                        && change.hasBegun()
                        && roll.hasFence()
                        && node.clusterVersion() >= Version.SEVEN
                ? write(change, change.agreeing(node.topology(), emptyStep(change)))
                : wait;
    }

    /** A handover that must wait gives up its wish, so that it keeps no other change or spare from its turn. */
    private @Nullable Wait refuseUnlessAllowed(Change change, Goal.Handover goal) {
        Wait wait = goal.repair()
                ? repairs.untilAllowed(goal, List.of())
                : roll.untilNone(
                        "the spare to answer",
                        List.of(goal.spare()),
                        change.hasBegun() ? roll::isSilent : roll::isLost);
        return wait == null || wait.passing() ? wait : end(change, change.refusing("it must wait for " + wait));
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
                .map(harm -> end(change, change.refusing(harm.refusal("First add a node in another place"))))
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
                () -> work.fencing().untilDone(transition.moved()),
                () -> announcement.begin(
                        transition,
                        step.epoch().with(dating.retiring(step.epoch().signers()))));
    }

    private @Nullable Wait finish(Change change) {
        Topology now = node.topology();
        List<String> unequipped = now.groupNumbers().stream()
                .filter(group -> change.wish().goal() instanceof Goal.OneEpoch
                        || change.wish().goal() instanceof Goal.None)
                .filter(group -> change.adds(group, now) && !parts.equipped().test(group))
                .map(Topology::groupName)
                .toList();
        return first(
                roll::untilAllAreHeard,
                dating::untilEnded,
                () -> unequipped.isEmpty() ? null : new Wait("the applications to reach", unequipped),
                // A node that is lost just then must not keep an operator from adding a spare for it.
                () -> roll.untilReady(
                        "new nodes to be ready",
                        change.joining().stream()
                                .filter(seat -> change.wish().goal().isGradual() || !roll.isLost(seat))
                                .toList()),
                () -> change.wish().goal() instanceof Goal.Size ? roll.untilSettled() : null,
                () -> end(change, change.fulfilled()));
    }

    private Wait end(Change read, Change ended) {
        Topology now = node.topology();
        return write(read, !ended.running() && read.owesEpoch(now) ? ended.lastly(now, emptyStep(read)) : ended);
    }

    /** An epoch that changes nothing. It ends the records that groups have made for the present one. */
    private Step emptyStep(Change change) {
        Topology now = node.topology();
        return new Step(
                new Epoch(NextEpoch.withVotes(now, now.voting()), directory.signers(), new byte[0]),
                new byte[0],
                change.wish().id());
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

    /** Whether that is this group, and it has lost everything. */
    private boolean isHollow(int group) {
        return group == node.group()
                && HistoryLoss.keepsQuarantined(parts.ledger().certified())
                && !Deployment.runsAny(parts.ledger().certified().state());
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
