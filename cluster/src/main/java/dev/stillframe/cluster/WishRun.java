package dev.stillframe.cluster;

import dev.stillframe.core.across.change.Change;
import dev.stillframe.core.across.change.Enrolment;
import dev.stillframe.core.across.change.Goal;
import dev.stillframe.core.across.change.Progress;
import dev.stillframe.core.across.change.Wait;
import dev.stillframe.core.across.change.Wish;
import dev.stillframe.core.base.cluster.Sharing;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Transition;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.MalformedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One run of a command that changes the cluster's nodes: it states a wish, and shows how far the controller has come. The change
 * goes on if the run ends. One at a time holds a folder, since it writes new nodes' folders there.
 */
final class WishRun implements AutoCloseable {
    /** The folder's last wish, until a command has seen its end. So {@code group add}, run again, adds no second group. */
    private static final String LAST_WISH = ".change.wish";

    private static final String FIRST_GROUP = "a majority of the group that agrees on changes";

    /** What a command wants, worked out from the cluster as it is now. */
    interface Plan {
        Goal goal();

        Sharing allowed();

        /** For the epoch that the goal takes next. */
        Enrolment enrol(Topology next);
    }

    private final ChangeLock lock;
    private final ControllerClient controller;
    private final Watch watch;
    private Progress progress;

    /** Returns once the folder's file is up to date, and the controller answers. */
    WishRun(Path path, Watch watch) {
        this.watch = watch;
        this.lock = ChangeLock.ofWish(ClusterFolder.open(path).requireUpgraded());
        ControllerClient opened = null;
        try {
            opened = new ControllerClient(ClusterFolder.open(path));
            this.controller = opened;
            controller.exchangeRosters();
            this.progress = awaitController(controller, watch);
        } catch (RuntimeException e) {
            if (opened != null) {
                opened.close();
            }
            lock.close();
            throw e;
        }
    }

    private static Progress awaitController(ControllerClient controller, Watch watch) {
        var told = new AtomicReference<Progress>();
        Wish listed = additionListedIn(controller.folder().config());
        watch.atLeast(Duration.ofSeconds(5)).await(FIRST_GROUP, () -> {
            Progress progress = controller.ask(false);
            if (progress != null
                    && listed != null
                    && progress.now().epoch() == listed.from().epoch()
                    && !progress.hasBegun()) {
                controller.state(listed);
                controller.ask(true);
            } else if (progress != null && controller.note(progress)) {
                told.set(progress);
                return List.of();
            }
            return List.of(controller.describeFirstGroup());
        });
        return Objects.requireNonNull(told.get());
    }

    /**
     * The wish for the readers or groups that a file lists ahead of their epoch, if it does. Their nodes may run, so it is made again if
     * the first group does not know it: an earlier release agreed on it, or the group has lost it with its majority.
     */
    private static @Nullable Wish additionListedIn(ClusterConfig file) {
        Topology from = file.changes().from();
        Topology next = file.topology();
        String command = file.changes().unfinished();
        if (from == null
                || from.epoch() + 1 != next.epoch()
                || !List.of(Wish.ADD_GROUPS, Wish.ADD_READERS, Wish.ADD_SPARES).contains(command)) {
            return null;
        }
        List<byte[]> keys = new Transition(from, next)
                .newProcesses().stream()
                        .map(node -> file.member(node).publicKey())
                        .toList();
        var enrolment = new Enrolment(next.epoch(), keys, file.roster().toBytes());
        return new Wish(
                new SecureRandom().nextLong(),
                command,
                new Goal.OneEpoch(next),
                from,
                file.changes().signers(),
                enrolment,
                Sharing.HOST);
    }

    ClusterConfig config() {
        return controller.folder().config();
    }

    AdminClient admin() {
        return controller.admin();
    }

    Roster rosterOfController() {
        return controller.roster();
    }

    void holdRepairs(boolean held) {
        watch.atLeast(Duration.ofSeconds(5))
                .await(
                        FIRST_GROUP,
                        () -> controller.ask(false) != null && controller.holdRepairs(held)
                                ? List.of()
                                : List.of(Topology.groupName(Change.groupOf(config().topology()))));
    }

    NewMachines newMachines() {
        return new NewMachines(controller.folder(), controller.admin());
    }

    /** The change that the cluster is part of the way through, or that this folder has not seen the end of, or else empty. */
    String unfinished() {
        Wish last = lastWish(controller.folder().path());
        Change change = progress.change();
        return change != null && change.hasBegun()
                ? change.wish().command()
                : last != null && isOpen(last) ? last.command() : "";
    }

    /**
     * Returns the nodes that have joined, once the cluster has the shape that the plan asks for. It follows an earlier
     * wish of the same command, if that asked for the same.
     */
    List<Member> fulfil(String command, Predicate<Wish> isSame, Supplier<Plan> plans) {
        Wish last = lastWish(controller.folder().path());
        Change change = progress.change();
        if (last != null
                && last.command().equals(command)
                && progress.fateOf(last) instanceof Progress.Fate.Fulfilled
                && isSame.test(last)) {
            return follow(resuming(last), plans);
        }
        // A wish that has not begun, or has steps to go, is made anew: its options may differ, and its folders be from
        // before a rotation.
        if (change != null
                && change.hasBegun()
                && change.wish().command().equals(command)
                && !change.wish().goal().isGradual()
                && isSame.test(change.wish())) {
            return follow(resuming(change.wish()), plans);
        }
        return fulfilAnew(command, plans);
    }

    /** The same, whatever was wished before. */
    List<Member> fulfilAnew(String command, Supplier<Plan> plans) {
        Change change = progress.change();
        Plan plan = change != null && change.hasBegun() ? planAfter(change, plans) : planAfterNone(plans);
        // The controller may yet agree on the last wish's machines, so their folders stay until this wish has taken its
        // place.
        boolean mayEnrol = change == null || !change.running() || !change.awaitsAgreementOnMachines();
        Wish last = lastWish(controller.folder().path());
        Wish wish = state(command, plan, mayEnrol);
        if (last != null) {
            discardUnlessAgreed(last);
        }
        return follow(wish, plans);
    }

    private boolean isOpen(Wish wish) {
        Progress.Fate fate = progress.fateOf(wish);
        return fate instanceof Progress.Fate.UnderWay || fate instanceof Progress.Fate.Fulfilled;
    }

    private Wish resuming(Wish wish) {
        watch.progress().accept("going on with the `" + wish.command() + "` that was begun earlier");
        return wish;
    }

    /** The cluster would refuse too, but only after this command had written folders, perhaps over those of the change under way. */
    private Plan planAfter(Change begun, Supplier<Plan> plans) {
        Plan plan;
        try {
            plan = plans.get();
        } catch (ClusterException e) {
            throw new ClusterException(ClusterException.reason(e) + "\n" + begun.whyNoOther());
        }
        if (!begun.mayBeFollowedBy(plan.goal(), config().topology())) {
            throw new ClusterException(begun.whyNoOther());
        }
        return plan;
    }

    /** A change could remove a node that is half replaced, whose old key could then never get its end. */
    private Plan planAfterNone(Supplier<Plan> plans) {
        List<String> advice = config().changes().signers().keyLimits().isEmpty()
                ? List.of()
                : Replacement.unfinished(config(), admin().survey(config().members()));
        if (!advice.isEmpty()) {
            throw new ClusterException("the nodes cannot change yet: " + String.join(" ", advice));
        }
        return plans.get();
    }

    private Wish state(String command, Plan plan, boolean mayEnrol) {
        Topology now = config().topology();
        Goal goal = plan.goal();
        Topology next = goal.next(now);
        Change change = progress.change();
        boolean behind = change != null && change.hasBegun() && change.epoch() > now.epoch();
        // The controller asks for the machines that a wish lacks.
        boolean later = behind
                || (!mayEnrol
                        && next != null
                        && !new Transition(now, next).newProcesses().isEmpty());
        Enrolment enrolment = next == null || later ? Enrolment.NONE : plan.enrol(next);
        var wish = new Wish(
                new SecureRandom().nextLong(),
                command,
                goal,
                now,
                config().changes().signers(),
                enrolment,
                plan.allowed());
        remember(wish);
        send(wish);
        return wish;
    }

    private void send(Wish wish) {
        watch.atLeast(Duration.ofSeconds(5)).await(FIRST_GROUP, () -> {
            try {
                if (controller.ask(false) != null && controller.state(wish)) {
                    return List.of();
                }
            } catch (ClusterException e) {
                throw giveUp(wish, ClusterException.reason(e));
            }
            return List.of(Topology.groupName(Change.groupOf(wish.from())));
        });
    }

    private List<Member> follow(Wish first, Supplier<Plan> plans) {
        var joined = new TreeSet<Integer>();
        if (first.goal() instanceof Goal.OneEpoch(Topology wanted)) {
            joined.addAll(new Transition(first.from(), wanted).joining());
        }
        var account = new ChangeAccount(watch, config());
        for (Wish wish = first; ; account.pause()) {
            Progress told = controller.ask(true);
            if (told == null || (differs(told) && !controller.note(told))) {
                account.tell(controller.folder());
                account.waitFor(
                        new Wait(FIRST_GROUP, List.of(Topology.groupName(Change.groupOf(config().topology())))));
                continue;
            }
            progress = told;
            joined.addAll(config().changes().moving());
            account.tell(controller.folder());
            switch (told.fateOf(wish)) {
                case Progress.Fate.Fulfilled _ -> {
                    return end(joined);
                }
                case Progress.Fate.Failed(String reason) -> throw giveUp(wish, reason);
                case Progress.Fate.Unknown _ -> send(wish);
                case Progress.Fate.UnderWay _
                when told.waiting().equals(Wait.NEW_MACHINES) -> {
                    discardUnlessAgreed(wish);
                    wish = state(wish.command(), plans.get(), true);
                }
                case Progress.Fate.UnderWay _ -> {}
            }
            account.waitFor(told.waiting());
        }
    }

    private List<Member> end(Set<Integer> joined) {
        forget();
        List<Member> members = joined.stream()
                .filter(config().topology()::hasNode)
                .map(config()::member)
                .toList();
        members.stream()
                .filter(member -> !config().changes().moving().contains(member.node()))
                .forEach(member -> controller.folder().node(member.node()).noteBegun());
        return members;
    }

    /** Whether the file may have to change. */
    private boolean differs(Progress told) {
        Change change = told.change();
        Change before = progress.change();
        return told.now().epoch() != progress.now().epoch()
                || change == null
                || before == null
                || change.revision() != before.revision()
                || !told.waiting().equals(progress.waiting());
    }

    private ClusterException giveUp(Wish wish, String reason) {
        discardUnlessAgreed(wish);
        forget();
        return new ClusterException(reason);
    }

    /** For a wish that was refused, or whose machines the controller no longer wants. In doubt, the folders stay. */
    private void discardUnlessAgreed(Wish wish) {
        Progress told = wish.enrolment().keys().isEmpty() ? null : controller.ask(false);
        if (told != null && controller.note(told) && (!told.hasPendingStep() || told.awaitingNodes() != null)) {
            newMachines().discard(wish.enrolment());
        }
    }

    private static @Nullable Wish lastWish(Path folder) {
        Path file = folder.resolve(LAST_WISH);
        try {
            return Files.exists(file)
                    ? Wish.read(new Decoder(Base64.getDecoder().decode(PrivateFile.read(file))))
                    : null;
        } catch (IllegalArgumentException | MalformedException e) {
            throw ClusterException.of(file + " is damaged. Delete it", e);
        }
    }

    private void remember(Wish wish) {
        Path folder = controller.folder().path();
        PrivateFile.write(folder.resolve(LAST_WISH), Base64.getEncoder().encodeToString(wish.toBytes()));
        try {
            DataFolder.sync(folder);
        } catch (IOException e) {
            throw ClusterException.of("cannot write " + folder.resolve(LAST_WISH), e);
        }
    }

    private void forget() {
        Path file = controller.folder().path().resolve(LAST_WISH);
        try {
            Files.deleteIfExists(file);
        } catch (IOException e) {
            throw ClusterException.of("cannot delete " + file, e);
        }
    }

    @Override
    public void close() {
        controller.close();
        lock.close();
    }
}
