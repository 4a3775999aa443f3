package dev.stillframe.core.updates.deploy;

import dev.stillframe.core.across.backfill.Backfills;
import dev.stillframe.core.app.BrokenCallers;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.catalog.Candidates;
import dev.stillframe.core.group.catalog.Consent;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.catalog.Erasures;
import dev.stillframe.core.group.catalog.Homes;
import dev.stillframe.core.group.catalog.IndexFills;
import dev.stillframe.core.group.catalog.Jars;
import dev.stillframe.core.group.catalog.LeftExpiries;
import dev.stillframe.core.group.catalog.LeftKeys;
import dev.stillframe.core.group.catalog.LeftVersions;
import dev.stillframe.core.group.catalog.Leftovers;
import dev.stillframe.core.group.catalog.LostReleases;
import dev.stillframe.core.group.catalog.Offers;
import dev.stillframe.core.group.catalog.PastReleases;
import dev.stillframe.core.group.catalog.PastTypes;
import dev.stillframe.core.group.catalog.Placement;
import dev.stillframe.core.group.catalog.PossibleHome;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.group.catalog.Reservation;
import dev.stillframe.core.group.catalog.ReturnedRows;
import dev.stillframe.core.group.catalog.RivalReleases;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.catalog.TypeRecovery;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.block.Item;
import dev.stillframe.core.updates.lead.BlockBuilder;
import dev.stillframe.core.updates.lead.Job;
import dev.stillframe.core.updates.lead.LeaderContext;
import dev.stillframe.core.updates.lead.Ticket;
import dev.stillframe.core.updates.submit.Command;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One group's half of a deployment: storing a jar, or making it the release that the group runs. */
public final class DeployJob implements Job {
    /** A reply that says why must reach the deployer before it stops waiting. */
    private static final long REPLY_MICROS = 2_000_000;

    /** A shorter step, as in a small application or while it only waits, needs no pause. */
    private static final long LONG_STEP_MICROS = 5_000;

    /** In a group whose blocks are further apart, no client would notice the stall. */
    private static final long BUSY_BLOCK_MICROS = 50_000;

    private final LeaderContext leading;
    private final Rereads rereads;
    private final DataCheck data;
    private final Ticket ticket;
    private final Release release;
    private final Consent consent;
    private final boolean activating;
    private byte @Nullable [] jar;
    private final TurnWait turn;
    private final TypeRecovery recovery;
    private boolean reviewed;
    private boolean broughtJar;

    /** With a jar it installs, and without one it activates. */
    public DeployJob(
            LeaderContext leading,
            Rereads rereads,
            Queueing queueing,
            Ticket ticket,
            Release release,
            Consent consent,
            byte @Nullable [] jar) {
        this.consent = consent;
        this.leading = leading;
        this.rereads = rereads;
        this.ticket = ticket;
        this.release = release;
        this.activating = jar == null;
        this.jar = jar;
        this.turn = new TurnWait(leading.node(), queueing, Reservation.holderOf(release));
        Predicate<Release> isUnloadable =
                past -> leading.catalogs().problemsOf(List.of(past)).findAny().isPresent();
        this.recovery = new TypeRecovery(leading.catalogs()::placement, isUnloadable);

        this.data = new DataCheck(leading.ledger(), leading.loans(), leading.quota(), rereads, activating, consent);
    }

    @Override
    public boolean attempt(BlockBuilder builder) {
        try {
            if (activating && reservation(builder) == null) {
                requireActive(builder);
                // Another try of the jar may have activated it, and erased less.
                Placement running = builder.run().catalog().placementOf(release.application());
                if (running != null) {
                    Erasing.activate(
                            builder.writes(),
                            running,
                            running,
                            consent.erased(),
                            ticket.forward().after());
                }
                builder.reply(ticket, new Answer(new byte[0]));
                return true;
            }
            return activating ? proceed(builder) : turn.isOver(builder) && proceedInTurn(builder);
        } catch (Refusal e) {
            builder.refuse(ticket, e.failure());
            return true;
        }
    }

    private @Nullable Reservation reservation(BlockBuilder builder) {
        return Reservation.heldBy(builder.run().state(), Reservation.holderOf(release));
    }

    /** With no reservation, this is either a repeat, or so late that it would undo another deployment in this group alone. */
    private void requireActive(BlockBuilder builder) throws Refusal {
        if (!Deployment.of(builder.run().state().get(Deployment.key()))
                .releases()
                .contains(release)) {
            throw new Refusal(
                    Code.UNAVAILABLE, Topology.groupName(leading.node().group()) + " has stopped waiting for it");
        }
    }

    /** Groups must activate together, but may judge one after another. */
    private boolean proceedInTurn(BlockBuilder builder) {
        Node node = leading.node();
        long beganAt = node.host().monotonicMicros();
        if (!node.precedence().admitsJudging(beganAt) && isBusy()) {
            builder.want();
            return false;
        }
        boolean done = proceed(builder);
        long endedAt = node.host().monotonicMicros();
        if (endedAt - beganAt >= LONG_STEP_MICROS) {
            node.precedence().judgingTook(endedAt - beganAt, endedAt);
        }
        return done;
    }

    private boolean isBusy() {
        AppliedBlock oldest = leading.ledger().oldest();
        AppliedBlock tip = leading.ledger().tip();
        return (tip.height() - oldest.height()) * BUSY_BLOCK_MICROS > tip.stamp() - oldest.stamp();
    }

    private boolean proceed(BlockBuilder builder) {
        if (jar != null) {
            byte[] installed = jar;
            broughtJar = Jars.find(builder.run().state(), release) == null;
            try {
                leading.quota().checkJar(builder, release, installed);
            } catch (Refusal e) {
                builder.refuse(ticket, e.failure());
                return true;
            }
            builder.add(new Item.Install(release, installed));
            builder.whenDiscarded(() -> jar = installed);
            builder.want();
            jar = null;
            return false;
        }
        builder.whenDiscarded(recovery::restart);
        boolean recovered = activating || recovery.advance(builder.writes(), release, builder::want);
        Placement placement = recovered ? leading.catalogs().placement(release) : null;
        long givingUpAt = ticket.deadlineAt() - (rereads.isReading(release) ? REPLY_MICROS : 0);
        if (givingUpAt <= leading.node().now() || Jars.find(builder.run().state(), release) == null) {
            builder.refuse(
                    ticket,
                    new Failure(
                            Code.UNAVAILABLE,
                            Topology.groupName(leading.node().group())
                                    + (rereads.isReading(release)
                                            ? " is still trying the stored rows of " + release.application()
                                                    + Command.Install.UNFINISHED
                                            : " could not load " + release.application())));
            return true;
        }
        if (placement == null || builder.stamp() <= ticket.forward().after()) {
            return false;
        }
        placement = rehomed(placement.with(Homes.of(builder.run().state())));
        List<String> obstacles = obstacles(builder, placement);
        if (obstacles == null) {
            return false;
        }
        if (!obstacles.isEmpty()) {
            if (broughtJar && reservation(builder) == null) {
                Jars.remove(builder.writes(), release);
            }
            if (activating) {
                takeDown(builder, release);
            } else {
                withdraw(builder, release);
            }
            builder.refuse(
                    ticket,
                    new Failure(
                            Code.BAD_REQUEST,
                            release.application() + " cannot be deployed:\n" + String.join("\n", obstacles)
                                    + wayBack(builder)));
            return true;
        }
        if (activating) {
            if (!leading.loans().callIn(builder.run().state(), builder.run().catalog(), release.application())) {
                return false;
            }
            activate(builder, placement);
            builder.reply(ticket, new Answer(new byte[0]));
        } else {
            builder.reply(ticket, reserve(builder, placement));
        }
        return true;
    }

    /** A group that is quarantined takes no update that could make way for a jar, so the others must come back to its own. */
    private String wayBack(BlockBuilder builder) {
        Placement running = builder.run().catalog().placementOf(release.application());
        return running == null
                        || !builder.run().catalog().isQuarantined()
                        || !LostReleases.includes(builder.run().state(), release)
                ? ""
                : "\nIf " + Topology.groupName(leading.node().group())
                        + " has lost the steps that made way for this jar, roll back to the one that it runs, whose SHA-256 begins with "
                        + Release.shortened(running.release().version()) + ". Repeat those steps once it has rejoined";
    }

    /** Answers with its erasures, the number by which this try can be abandoned, whether the group runs any application, whether this is a rollback, which erased fields it knows, and what would break callers. */
    private Answer reserve(BlockBuilder builder, Placement placement) {
        long attempt = ticket.forward().attempt().number();
        placement
                .shards()
                .filter(shard -> !builder.run().catalog().isShard(shard.name()))
                .forEach(shard -> PossibleHome.of(shard, attempt).note(builder.writes()));
        Placement deployed = builder.run().catalog().placementOf(release.application());
        if (deployed != null) {
            Offers.note(builder.writes(), placement);
            RivalReleases.offered(builder.writes(), placement, builder.run().moment());
        }
        boolean first = broughtJar && reservation(builder) == null;
        List<Long> tries = Stream.concat(triesOf(builder, release).stream(), Stream.of(attempt))
                .toList();
        new Reservation(Reservation.holderOf(release), builder.stamp() + Reservation.LEASE_MICROS, first, tries)
                .store(builder.writes());
        return new Answer(Erasures.of(builder.run().state(), release.application())
                .reportOn(leading.node().group(), placement.program())
                .write(new Encoder())
                .i64(attempt)
                .bool(Deployment.runsAny(builder.run().state()))
                .bool(PastReleases.isRollback(builder.run().state(), release))
                .list(
                        Erasing.knownAmong(consent.erased(), builder.run().state(), deployed, placement),
                        (name, out) -> out.string(name))
                .list(
                        deployed == null
                                ? List.<String>of()
                                : BrokenCallers.between(deployed.program(), placement.program()),
                        (change, out) -> out.string(change))
                .string(placement.program().editionOfZones())
                .toBytes());
    }

    /** Takes back what the latest try alone has brought, since it will have no second round. */
    public static Answer abandon(
            BlockBuilder builder, Release release, boolean refused, List<Long> attempts, Limits limits) {
        PossibleHome.abandon(builder.writes(), attempts);
        Reservation held = Reservation.heldBy(builder.run().state(), Reservation.holderOf(release));
        if (held != null) {
            held.without(attempts).store(builder.writes());
            if (Offers.takeBack(builder.writes(), release)) {
                RivalReleases.takenBack(builder.writes(), release, builder.run().moment(), limits);
            }
            if (refused && held.broughtJar()) {
                Jars.remove(builder.writes(), release);
            }
        }
        return refused ? withdraw(builder, release) : new Answer(new byte[0]);
    }

    /** For a try that was refused. Another of the same jar may have passed its first round meanwhile. */
    public static Answer withdraw(BlockBuilder builder, Release release) {
        if (triesOf(builder, release).isEmpty()) {
            takeDown(builder, release);
        }
        return new Answer(new byte[0]);
    }

    private static List<Long> triesOf(BlockBuilder builder, Release release) {
        return Reservation.triesOf(builder.run().state(), Reservation.holderOf(release), builder.stamp());
    }

    /** Ends the fence and the reservation of a release that will not be activated here. Other groups may run its jar. */
    private static void takeDown(BlockBuilder builder, Release release) {
        Reservation.end(builder.writes(), Reservation.holderOf(release));
        Candidates.withdraw(builder.writes(), release);
        builder.want();
    }

    /** Null while the stored rows and messages are being read. All else is judged before that, and again after it. */
    private @Nullable List<String> obstacles(BlockBuilder builder, Placement placement) {
        boolean waited = reviewed;
        reviewed = true;
        List<String> obstacles = waited ? List.of() : review(builder, placement);
        if (obstacles.isEmpty()) {
            obstacles = data.obstacles(builder, placement);
        }
        return waited && obstacles != null && obstacles.isEmpty() ? review(builder, placement) : obstacles;
    }

    private List<String> review(BlockBuilder builder, Placement placement) {
        List<String> lost =
                Rescue.obstacles(builder.run().state(), builder.run().catalog(), leading.catalogs(), placement);
        return lost.isEmpty()
                ? Review.obstacles(
                        builder.run(), placement, activating, leading.node().settings())
                : lost;
    }

    /**
     * A shard whose turn falls on a removed group goes to the lowest that is left. This group may only have missed its move, so
     * its epoch stays, and the owner's word outranks this one.
     */
    private Placement rehomed(Placement placement) {
        Topology topology = leading.node().topology();
        Homes homes = placement.homes();
        for (Shard shard : placement.shards().toList()) {
            if (topology.hasRemoved(shard.group())) {
                long epoch = homes.epochOf(shard.name());
                homes = homes.with(
                        shard.name(), new Homes.Home(topology.groupNumbers().getFirst(), epoch));
            }
        }
        return placement.with(homes);
    }

    private void activate(BlockBuilder builder, Placement placement) {
        Rows state = builder.run().state();
        Leftovers before = Leftovers.of(state);
        Placement deployed = builder.run().catalog().placementOf(release.application());
        if (deployed != null && builder.run().catalog().isQuarantined() && LostReleases.includes(state, release)) {
            ReturnedRows.note(builder.writes(), ReturnedRows.uncheckedBy(state, deployed, placement), builder.stamp());
        }
        Erasing.activate(
                builder.writes(),
                deployed,
                placement,
                consent.erased(),
                ticket.forward().after());
        Leftovers after = before.after(deployed, placement, state);
        LeftKeys.forget(builder.writes(), placement, before.tablesFoundBy(placement));
        before.tablesFoundBy(placement).forEach(table -> {
            LeftExpiries.forget(builder.writes(), table);
            LeftVersions.forget(builder.writes(), table);
        });
        before.services().stream()
                .filter(removed -> removed.dropped() && placement.program().service(removed.name()) != null)
                .forEach(returning -> {
                    PastTypes.forgetShardKeys(builder.writes(), returning.name());
                    // A drop under cluster version 4 left them.
                    Backfills.forget(builder.writes(), returning);
                });
        if (deployed != null) {
            LeftKeys.note(builder.writes(), deployed, after.tablesFoundBy(deployed));
            LeftExpiries.note(builder.writes(), deployed, after.tablesFoundBy(deployed));
            LeftVersions.note(builder.writes(), deployed, after.tablesFoundBy(deployed));
            Backfills.keepShardKeys(builder.writes(), deployed, placement);
            PastTypes.note(builder.writes(), deployed.program());
        }
        if (!after.equals(before)) {
            builder.add(new Item.Leave(after));
        }
        IndexFills.beginAdded(
                builder.writes(),
                deployed,
                placement,
                leading.node().group(),
                leading.node().settings().foundingSecret());
        Candidates.activated(builder.writes(), release);
        if (deployed != null) {
            RivalReleases.replaced(
                    builder.writes(),
                    deployed,
                    release,
                    builder.run().moment(),
                    leading.node().limits());
            Offers.close(builder.writes(), release);
        }
        Reservation.end(builder.writes(), Reservation.holderOf(release));
        PossibleHome.settle(builder.writes(), placement);
        Jars.trim(builder.writes(), release);
        if (!placement.homes().equals(Homes.of(state))) {
            builder.add(new Item.Place(placement.homes()));
        }
        builder.add(new Item.Retire(release));
        builder.add(new Item.Activate(release));
    }
}
