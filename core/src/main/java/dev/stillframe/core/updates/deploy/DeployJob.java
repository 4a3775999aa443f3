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
import dev.stillframe.core.group.catalog.PastTypes;
import dev.stillframe.core.group.catalog.Placement;
import dev.stillframe.core.group.catalog.PossibleHome;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.group.catalog.Reservation;
import dev.stillframe.core.group.catalog.ReturnedRows;
import dev.stillframe.core.group.catalog.RivalReleases;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.catalog.TypeRecovery;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Refusal;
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
        this.turn = new TurnWait(leading.node(), Reservation.holderOf(release));
        Predicate<Release> isUnloadable =
                past -> leading.catalogs().problemsOf(List.of(past)).findAny().isPresent();
        this.recovery = new TypeRecovery(leading.catalogs()::placement, isUnloadable);

        this.data = new DataCheck(leading.ledger(), leading.loans(), leading.quota(), rereads, activating, consent);
    }

    @Override
    public boolean attempt(BlockBuilder cut) {
        try {
            if (activating && reservation(cut) == null) {
                requireActive(cut);
                // Another try of the jar may have activated it, and erased less.
                Placement running = cut.run().catalog().placementOf(release.application());
                if (running != null) {
                    Erasing.activate(
                            cut.writes(),
                            running,
                            running,
                            consent.erased(),
                            ticket.forward().after());
                }
                cut.reply(ticket, new Answer(new byte[0]));
                return true;
            }
            return (activating || turn.isOver(cut)) && proceed(cut);
        } catch (Refusal e) {
            cut.refuse(ticket, e.failure());
            return true;
        }
    }

    private @Nullable Reservation reservation(BlockBuilder cut) {
        return Reservation.heldBy(cut.run().state(), Reservation.holderOf(release));
    }

    /** With no reservation, this is either a repeat, or so late that it would undo another deployment in this group alone. */
    private void requireActive(BlockBuilder cut) throws Refusal {
        if (!Deployment.of(cut.run().state().get(Deployment.key())).releases().contains(release)) {
            throw new Refusal(
                    Code.UNAVAILABLE, Topology.groupName(leading.node().group()) + " has stopped waiting for it");
        }
    }

    private boolean proceed(BlockBuilder cut) {
        if (jar != null) {
            byte[] installed = jar;
            broughtJar = Jars.find(cut.run().state(), release) == null;
            try {
                leading.quota().checkJar(cut, release, installed);
            } catch (Refusal e) {
                cut.refuse(ticket, e.failure());
                return true;
            }
            cut.add(new Item.Install(release, installed));
            cut.whenDiscarded(() -> jar = installed);
            cut.want();
            jar = null;
            return false;
        }
        cut.whenDiscarded(recovery::restart);
        boolean recovered = activating || recovery.advance(cut.writes(), release, cut::want);
        Placement placement = recovered ? leading.catalogs().placement(release) : null;
        long givingUpAt = ticket.deadlineAt() - (rereads.isReading(release) ? REPLY_MICROS : 0);
        if (givingUpAt <= leading.node().now() || Jars.find(cut.run().state(), release) == null) {
            cut.refuse(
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
        if (placement == null || cut.stamp() <= ticket.forward().after()) {
            return false;
        }
        placement = rehomed(placement.with(Homes.of(cut.run().state())));
        List<String> obstacles = obstacles(cut, placement);
        if (obstacles == null) {
            return false;
        }
        if (!obstacles.isEmpty()) {
            if (broughtJar && reservation(cut) == null) {
                Jars.remove(cut.writes(), release);
            }
            if (activating) {
                takeDown(cut, release);
            } else {
                withdraw(cut, release);
            }
            cut.refuse(
                    ticket,
                    new Failure(
                            Code.BAD_REQUEST,
                            release.application() + " cannot be deployed:\n" + String.join("\n", obstacles)
                                    + wayBack(cut)));
            return true;
        }
        if (activating) {
            if (!leading.loans().callIn(cut.run().state(), cut.run().catalog(), release.application())) {
                return false;
            }
            activate(cut, placement);
            cut.reply(ticket, new Answer(new byte[0]));
        } else {
            cut.reply(ticket, reserve(cut, placement));
        }
        return true;
    }

    /** A group that is apart takes no update that could make way for a jar, so the others must come back to its own. */
    private String wayBack(BlockBuilder cut) {
        Placement running = cut.run().catalog().placementOf(release.application());
        return running == null
                        || !cut.run().catalog().isApart()
                        || !LostReleases.includes(cut.run().state(), release)
                ? ""
                : "\nIf " + Topology.groupName(leading.node().group())
                        + " has lost the steps that made way for this jar, roll back to the one that it runs, whose SHA-256 begins with "
                        + Release.shortened(running.release().version()) + ". Repeat those steps once it has rejoined";
    }

    /** Answers with its erasures, the number by which this try can be abandoned, whether the group runs any application, which erased fields it knows, and what would break callers. */
    private Answer reserve(BlockBuilder cut, Placement placement) {
        long attempt = ticket.forward().attempt().number();
        placement
                .shards()
                .filter(shard -> !cut.run().catalog().isShard(shard.name()))
                .forEach(shard -> PossibleHome.of(shard, attempt).note(cut.writes()));
        Placement deployed = cut.run().catalog().placementOf(release.application());
        if (deployed != null) {
            Offers.note(cut.writes(), placement);
            RivalReleases.offered(cut.writes(), placement, cut.run().moment());
        }
        boolean first = broughtJar && reservation(cut) == null;
        List<Long> tries = Stream.concat(triesOf(cut, release).stream(), Stream.of(attempt))
                .toList();
        new Reservation(Reservation.holderOf(release), cut.stamp() + Reservation.LEASE_MICROS, first, tries)
                .store(cut.writes());
        return new Answer(Erasures.of(cut.run().state(), release.application())
                .reportOn(leading.node().group(), placement.program())
                .write(new Encoder())
                .i64(attempt)
                .bool(Deployment.runsAny(cut.run().state()))
                .list(
                        Erasing.knownAmong(consent.erased(), cut.run().state(), deployed, placement),
                        (name, out) -> out.string(name))
                .list(
                        deployed == null
                                ? List.<String>of()
                                : BrokenCallers.between(deployed.program(), placement.program()),
                        (change, out) -> out.string(change))
                .toBytes());
    }

    /** Takes back what the latest try alone has brought, since it will have no second round. */
    public static Answer abandon(
            BlockBuilder cut, Release release, boolean refused, List<Long> attempts, Limits limits) {
        PossibleHome.abandon(cut.writes(), attempts);
        Reservation held = Reservation.heldBy(cut.run().state(), Reservation.holderOf(release));
        if (held != null) {
            held.without(attempts).store(cut.writes());
            if (Offers.takeBack(cut.writes(), release)) {
                RivalReleases.takenBack(cut.writes(), release, cut.run().moment(), limits);
            }
            if (refused && held.broughtJar()) {
                Jars.remove(cut.writes(), release);
            }
        }
        return refused ? withdraw(cut, release) : new Answer(new byte[0]);
    }

    /** For a try that was refused. Another of the same jar may have passed its first round meanwhile. */
    public static Answer withdraw(BlockBuilder cut, Release release) {
        if (triesOf(cut, release).isEmpty()) {
            takeDown(cut, release);
        }
        return new Answer(new byte[0]);
    }

    private static List<Long> triesOf(BlockBuilder cut, Release release) {
        return Reservation.triesOf(cut.run().state(), Reservation.holderOf(release), cut.stamp());
    }

    /** Ends the fence and the reservation of a release that will not be activated here. Other groups may run its jar. */
    private static void takeDown(BlockBuilder cut, Release release) {
        Reservation.end(cut.writes(), Reservation.holderOf(release));
        Candidates.withdraw(cut.writes(), release);
        cut.want();
    }

    /** Null while the stored rows and messages are being read. All else is judged before that, and again after it. */
    private @Nullable List<String> obstacles(BlockBuilder cut, Placement placement) {
        boolean waited = reviewed;
        reviewed = true;
        List<String> obstacles = waited ? List.of() : review(cut, placement);
        if (obstacles.isEmpty()) {
            obstacles = data.obstacles(cut, placement);
        }
        return waited && obstacles != null && obstacles.isEmpty() ? review(cut, placement) : obstacles;
    }

    private List<String> review(BlockBuilder cut, Placement placement) {
        List<String> lost = Rescue.obstacles(cut.run().state(), cut.run().catalog(), leading.catalogs(), placement);
        return lost.isEmpty()
                ? Review.obstacles(
                        cut.run(), placement, activating, leading.node().settings())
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

    private void activate(BlockBuilder cut, Placement placement) {
        Rows state = cut.run().state();
        Leftovers before = Leftovers.of(state);
        Placement deployed = cut.run().catalog().placementOf(release.application());
        if (deployed != null && cut.run().catalog().isApart() && LostReleases.includes(state, release)) {
            ReturnedRows.note(cut.writes(), ReturnedRows.uncheckedBy(state, deployed, placement), cut.stamp());
        }
        Erasing.activate(
                cut.writes(),
                deployed,
                placement,
                consent.erased(),
                ticket.forward().after());
        Leftovers after = before.after(deployed, placement, state);
        LeftKeys.forget(cut.writes(), placement, before.tablesFoundBy(placement));
        before.tablesFoundBy(placement).forEach(table -> {
            LeftExpiries.forget(cut.writes(), table);
            LeftVersions.forget(cut.writes(), table);
        });
        before.services().stream()
                .filter(removed -> removed.dropped() && placement.program().service(removed.name()) != null)
                .forEach(returning -> {
                    PastTypes.forgetShardKeys(cut.writes(), returning.name());
                    // A drop under cluster version 4 left them.
                    Backfills.forget(cut.writes(), returning);
                });
        if (deployed != null) {
            LeftKeys.note(cut.writes(), deployed, after.tablesFoundBy(deployed));
            LeftExpiries.note(cut.writes(), deployed, after.tablesFoundBy(deployed));
            LeftVersions.note(cut.writes(), deployed, after.tablesFoundBy(deployed));
            Backfills.keepShardKeys(cut.writes(), deployed, placement);
            PastTypes.note(cut.writes(), deployed.program());
        }
        if (!after.equals(before)) {
            cut.add(new Item.Leave(after));
        }
        IndexFills.beginAdded(
                cut.writes(),
                deployed,
                placement,
                leading.node().group(),
                leading.node().settings().foundingSecret());
        Candidates.activated(cut.writes(), release);
        if (deployed != null) {
            RivalReleases.replaced(
                    cut.writes(),
                    deployed,
                    release,
                    cut.run().moment(),
                    leading.node().limits());
            Offers.close(cut.writes(), release);
        }
        Reservation.end(cut.writes(), Reservation.holderOf(release));
        PossibleHome.settle(cut.writes(), placement);
        Jars.trim(cut.writes(), release);
        if (!placement.homes().equals(Homes.of(state))) {
            cut.add(new Item.Place(placement.homes()));
        }
        cut.add(new Item.Retire(release));
        cut.add(new Item.Activate(release));
    }
}
