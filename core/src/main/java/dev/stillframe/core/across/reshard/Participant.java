package dev.stillframe.core.across.reshard;

import dev.stillframe.core.across.backfill.VisitedRows;
import dev.stillframe.core.across.message.MergedQueues;
import dev.stillframe.core.across.message.ReshardedMail;
import dev.stillframe.core.across.message.Salvage;
import dev.stillframe.core.across.message.TimerSorting;
import dev.stillframe.core.across.move.Bookmark;
import dev.stillframe.core.across.move.Copy;
import dev.stillframe.core.across.move.Move;
import dev.stillframe.core.across.move.Mover;
import dev.stillframe.core.across.move.ShardRows;
import dev.stillframe.core.across.move.Steps;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.thread.DiskWaits;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Catalogs;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.catalog.ReturnedRows;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.catalog.SortingKeys;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.group.ledger.ShardState;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.frame.Leaders;
import dev.stillframe.core.runtime.node.Node;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One term's part in a resharding, in every group: it follows the coordinator's phase, copies its own rows, and reports. */
final class Participant {
    static final String PHASE = "resharding's phase";
    private static final String ROWS = "resharding's rows";
    /** Well beyond the time for which a coordinator lets updates be held. */
    private static final String REPORT = "resharding's report";

    private static final long SILENCE_MICROS = 5_000_000;

    private final Node node;
    private final Ledger ledger;
    private final Catalogs catalogs;
    private final Leaders leaders;
    private final Steps steps;
    private long orderedAt;
    private Set<String> scattered = Set.of();

    // These are about one resharding.
    private long id;
    private @Nullable Sorter sorter;
    private @Nullable TimerCheck timers;
    private @Nullable String problem;
    private boolean caughtUp;
    private @Nullable Bookmark copyingFrom;

    Participant(Node node, Ledger ledger, Catalogs catalogs, Leaders leaders, Steps steps) {
        this.node = node;
        this.ledger = ledger;
        this.catalogs = catalogs;
        this.leaders = leaders;
        this.steps = steps;
        this.orderedAt = node.now();
    }

    /** The row with which a group begins. */
    Reshard first(Rows state, Catalog catalog, Plan plan) throws Refusal {
        String obstacle = Obstacles.atFirst(state, catalog, plan, node.settings());
        if (obstacle != null) {
            throw new Refusal(Code.BAD_REQUEST, obstacle);
        }
        return new Reshard(
                plan, Reshard.Phase.COPYING, 0, sorterOf(state, catalog, plan).oldTables(), Bookmark.start(plan.id()));
    }

    void receive(ReshardNote.Order order) {
        orderedAt = node.now();
        Reshard own = Reshard.of(state());
        if (own == null) {
            steps.read(PHASE, () -> join(order), () -> receive(order));
        } else if (own.plan().id() == order.plan().id() && isBehind(own, order)) {
            steps.take(PHASE, order.stamp(), edit -> {
                Reshard now = Reshard.of(edit.state());
                if (now != null && now.plan().id() == order.plan().id() && isBehind(now, order)) {
                    now.in(order.phase(), order.round()).store(edit.state());
                }
            });
        }
    }

    void receive(ReshardNote.Decision decision) {
        Reshard own = Reshard.of(state());
        if (own != null && own.plan().id() == decision.id() && !own.isDecided()) {
            decide(own, decision.done(), decision.stamp());
        }
    }

    /** Makes the new shards the service's, or gives them up. Only a coordinator's row can have gone on meanwhile. */
    void decide(Reshard own, boolean done, long after) {
        decide(own, done, after, now -> !done || now.progress() == own.progress());
    }

    private void decide(Reshard own, boolean done, long after, Predicate<Reshard> stillHolds) {
        Sorter rows = sorterOf(own);
        Catalog catalog = catalogs.of(state());
        if (rows == null || catalog == null) {
            return;
        }
        steps.take(PHASE, after, edit -> {
            Reshard now = Reshard.of(edit.state());
            if (now != null && now.plan().id() == own.plan().id() && !now.isDecided() && stillHolds.test(now)) {
                if (done && now.phase() != Reshard.Phase.SEALED) {
                    throw new IllegalStateException(
                            "a resharding was decided before " + Topology.groupName(node.group()) + " was ready");
                }
                if (done) {
                    Plan plan = own.plan();
                    var mail = new ReshardedMail(
                            rows.shards().getFirst().service(),
                            plan.holders().size(),
                            plan.shards(),
                            scattered,
                            new Salvage(edit.state(), node.group()));
                    for (ShardState kind : ShardState.values()) {
                        bequestOf(kind, edit.state(), plan, mail).run();
                    }
                    rows.bequeathFills(edit.state());

                    Deployment before = Deployment.of(edit.state().get(Deployment.key()));
                    if (!before.quarantined()) {
                        SortingKeys.declaredBy(rows.shards().getFirst(), plan.id(), edit.state())
                                .store(edit.state());
                    }
                    edit.place(before.quarantined() ? plan.repeatedOn(before.homes()) : plan.appliedTo(before.homes()));
                }
                new Reshard(
                                own.plan(),
                                Reshard.Phase.DECIDED,
                                0,
                                done ? own.tables() : rows.newTables(),
                                Bookmark.start(own.plan().id()))
                        .store(edit.state());
            }
        });
    }

    /** What becomes of one kind of the old shards' state, in the block that switches to the new ones. */
    private static Runnable bequestOf(ShardState kind, WritableRows state, Plan plan, ReshardedMail mail) {
        int before = plan.holders().size();
        return switch (kind) {
            case QUEUES ->
                // It must end in this block, and may need more pages than can be held for another try.
                () -> DiskWaits.allowed(() -> {
                    mail.failWaiting(state);
                    MergedQueues.settle(state, plan.service(), before, plan.shards());
                    return state;
                });
            case TIMERS -> () -> TimerSorting.begin(state, plan.service(), before, plan.shards());
            case BACKFILL_PLACES -> () -> VisitedRows.bequeath(state, plan.service(), before, plan.shards());
            case FAILED_MESSAGES -> () -> mail.bequeathFailed(state);
            // The keys were copied with the rows.
            case IDEMPOTENCY_KEYS -> () -> {};
        };
    }

    /** Called when its certified row has changed, and from time to time. */
    void pursue(Reshard own) {
        if (own.isDecided()) {
            Catalog catalog = catalogs.of(state());
            List<Shard> shards =
                    catalog == null ? null : catalog.service(own.plan().service());
            steps.take(ROWS, 0, edit -> purge(edit, own.plan().id(), shards));
            return;
        }
        // A group that repeats a lost resharding does so alone, and gets no orders.
        if (holdsUnsealed(own)
                && own.plan().groups().size() > 1
                && own.plan().coordinator() != node.group()
                && node.now() - orderedAt > SILENCE_MICROS) {
            // It has not been sealed in this round, and without that the coordinator can only give up too.
            decide(own, false, 0, Participant::holdsUnsealed);
        }
        Sorter rows = sorterOf(own);
        if (rows != null
                && problem == null
                && own.phase() != Reshard.Phase.SEALED
                && !own.bookmark().equals(copyingFrom)) {
            steps.read(ROWS, () -> copy(own, rows), this::pursueAgain);
        }
        report(own);
    }

    private static boolean holdsUnsealed(Reshard own) {
        return own.phase() == Reshard.Phase.DRAINING || own.phase() == Reshard.Phase.FROZEN;
    }

    private void pursueAgain() {
        Reshard own = Reshard.of(state());
        if (own != null && own.plan().id() == id) {
            pursue(own);
        }
    }

    @Nullable
    String problem() {
        return problem;
    }

    /** For a resharding that is repeated: the old shards of which a part has since gone to another group. */
    void knowScattered(Set<String> shards) {
        scattered = shards;
    }

    /** Has it look again at what stood in its way. */
    void forgetProblem() {
        problem = null;
        copyingFrom = null;
    }

    void report(Reshard own) {
        Rows state = state();
        boolean frozen = own.phase() == Reshard.Phase.FROZEN || own.phase() == Reshard.Phase.SEALED;
        boolean ready = frozen ? own.phase() == Reshard.Phase.SEALED : caughtUp;
        String obstacle = problem;
        long stamp = ledger.certified().stamp();
        steps.search(
                REPORT,
                () -> Traffic.of(state, own),
                traffic -> tell(new ReshardNote.Report(
                        own.plan(),
                        node.group(),
                        own.progress(),
                        ready,
                        traffic.sent(),
                        traffic.pruned(),
                        own.bookmark().rows(),
                        obstacle,
                        stamp)));
    }

    private void join(ReshardNote.Order order) {
        Plan plan = order.plan();
        byte[] deployment = state().get(Deployment.key());
        Catalog catalog = catalogs.of(deployment);
        if (catalog == null
                || Move.mustWait(state(), ledger.certified().stamp())
                || order.phase() != Reshard.Phase.COPYING
                || catalog.homes().generationOf(plan.service()) >= plan.id()) {
            return;
        }
        try {
            if (!Deployment.of(deployment).releases().equals(order.releases())) {
                throw new Refusal(Code.BAD_REQUEST, "the groups run different versions: deploy again first");
            }
            Reshard first = first(state(), catalog, plan);
            long stamp = ledger.certified().stamp();
            steps.take(PHASE, order.stamp(), edit -> {
                if (!Move.mustWait(edit.state(), stamp)
                        && Arrays.equals(edit.state().get(Deployment.key()), deployment)
                        && Obstacles.atFirst(edit.state(), catalog, plan, node.settings()) == null) {
                    first.store(edit.state());
                }
            });
        } catch (Refusal e) {
            tell(new ReshardNote.Report(
                    plan,
                    node.group(),
                    0,
                    false,
                    0,
                    0,
                    0,
                    e.getMessage(),
                    ledger.certified().stamp()));
        }
    }

    private void copy(Reshard own, Sorter rows) {
        boolean frozen = own.phase() == Reshard.Phase.FROZEN;
        if (!rows.hasShards() && !frozen && !own.plan().splitsOnlyShard()) {
            caughtUp = true;
            return;
        }
        if (frozen && !Move.awaitedLoans(state(), own.tables()).isEmpty()) {
            return;
        }
        Copy copy =
                Copy.next(ledger, rows.rows(), own.bookmark(), node.settings().logUnitBytes());
        if (copy == null) {
            problem = Topology.groupName(node.group()) + " lost track of its changes: try again";
        } else if (rows.hasShards()
                && steps.room()
                        .isNearlyFull(ledger.certified().state(), copy.changes().bytes())) {
            problem = Topology.groupName(node.group()) + " has no room for a second copy of its shards ("
                    + steps.room().describe() + "). Move others away first";
        } else if (frozen && !Deployment.of(state().get(Deployment.key())).quarantined()) {
            problem = Obstacles.atLast(state(), own.plan());
        }
        if (copy == null || problem != null) {
            return;
        }
        Rows state = state();
        // The first look at the timers may be long, and must not run into the time for which updates are held.
        caughtUp = copy.isWhole() && timers != null;
        TimerCheck check =
                timers != null ? timers : new TimerCheck(own.plan(), rows.shards(), node.group(), state, node.limits());
        timers = check;
        copyingFrom = own.bookmark();
        long keyBytes = ledger.certified().header().tally().keyBytes();
        Settings settings = node.settings();
        Supplier<Sorter.Sorted> sorting = () -> {
            String keys = own.bookmark().equals(Bookmark.start(own.plan().id()))
                    ? Optional.ofNullable(Obstacles.oldKeys(
                                    state, rows.shards(), own.plan(), settings, keyBytes, steps.sharedKeys()))
                            .or(() -> Optional.ofNullable(Obstacles.countsOfMessages(state, own.plan(), settings)))
                            .orElse(null)
                    : null;
            return sort(rows, copy, state, keys != null ? keys : check.obstacleIn(state));
        };
        node.host().bulkWorker().submit(sorting::get, sorted -> {
            if (id == own.plan().id() && sorted.misfit() != null) {
                problem = sorted.misfit();
            } else if (id == own.plan().id()) {
                steps.take(
                        ROWS + " at " + own.bookmark().stamp(),
                        copy.to().stamp(),
                        edit -> store(own, copy, sorted, edit));
            }
        });
    }

    private static Sorter.Sorted sort(Sorter rows, Copy copy, Rows state, @Nullable String obstacle) {
        return obstacle == null
                ? rows.sort(copy.changes(), state)
                : new Sorter.Sorted(List.of(), List.of(), Set.of(), obstacle);
    }

    private void store(Reshard from, Copy copy, Sorter.Sorted sorted, Steps.Edit edit) {
        Reshard now = Reshard.of(edit.state());
        if (now == null
                || now.plan().id() != from.plan().id()
                || now.isDecided()
                || !now.bookmark().equals(from.bookmark())) {
            return;
        }
        for (Sorter.Put put : sorted.puts()) {
            if (put.value() == null) {
                edit.state().delete(put.key());
            } else if (!put.stray() || edit.state().get(put.key()) == null) {
                edit.state().put(put.key(), put.value());
            }
        }
        ReturnedRows.note(edit.state(), sorted.strays(), ledger.certified().stamp());
        sorted.keys().forEach(keys -> edit.bequeathReceipts(keys.row(), keys.heirs(), keys.ownerOf()));
        boolean sealed = from.phase() == Reshard.Phase.FROZEN && now.progress() == from.progress() && copy.isWhole();
        now.at(copy.to())
                .in(sealed ? Reshard.Phase.SEALED : now.phase(), now.round())
                .store(edit.state());
    }

    /** Without {@code shards}, the copies of idempotency keys are left to expire. */
    private void purge(Steps.Edit edit, long planId, @Nullable List<Shard> shards) {
        Reshard own = Reshard.of(edit.state());
        if (own == null || !own.isDecided() || own.plan().id() != planId) {
            return;
        }
        Bookmark at = own.bookmark();
        if (at.next() != null && shards != null) {
            byte[] next = KeyThinning.step(
                    edit,
                    own.plan(),
                    shards.getFirst().service(),
                    at.next(),
                    node.settings().logUnitBytes());
            own.at(new Bookmark(at.height(), at.stamp(), next, at.rows())).store(edit.state());
            return;
        }
        ShardRows.Page page = new ShardRows(own.tables(), List.of())
                .purge(edit, node.settings().logUnitBytes());
        if (page.next() == null && TimerSorting.of(edit.state()) == null) {
            Reshard.forget(edit.state());
        } else if (!page.rows().isEmpty()) {
            own.at(own.bookmark().counting(page.rows().size())).store(edit.state());
        }
    }

    private static boolean isBehind(Reshard own, ReshardNote.Order order) {
        return !own.isDecided()
                && own.progress() < own.in(order.phase(), order.round()).progress();
    }

    /** Null until the code is loaded. */
    private @Nullable Sorter sorterOf(Reshard own) {
        if (id != own.plan().id()) {
            id = own.plan().id();
            sorter = null;
            timers = null;
            problem = null;
            caughtUp = false;
            copyingFrom = null;
        }
        Catalog catalog = sorter == null ? catalogs.of(state()) : null;
        sorter = catalog == null ? sorter : sorterOf(state(), catalog, own.plan());
        return sorter;
    }

    Sorter sorterOf(Rows state, Catalog catalog, Plan plan) {
        return new Sorter(
                plan,
                Objects.requireNonNull(catalog.service(plan.service())),
                catalog,
                state,
                node.group(),
                node.limits());
    }

    private void tell(ReshardNote.Report report) {
        Mover.tell(node, leaders, report.plan().coordinator(), report);
    }

    private Rows state() {
        return ledger.certified().state();
    }
}
