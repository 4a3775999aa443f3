package dev.stillframe.core.updates.propose;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.group.catalog.Candidates;
import dev.stillframe.core.group.catalog.Equipment;
import dev.stillframe.core.group.catalog.Homes;
import dev.stillframe.core.group.catalog.Jars;
import dev.stillframe.core.group.catalog.LeftKeys;
import dev.stillframe.core.group.catalog.Leftovers;
import dev.stillframe.core.group.catalog.PastTypes;
import dev.stillframe.core.group.catalog.Placement;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.group.catalog.RolledBackFields;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.updates.block.Item;
import dev.stillframe.core.updates.submit.Command;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One group's half of a deployment: storing a jar, or making it the release that the group runs. */
final class DeployJob implements Job {
    /** A reply that says why must reach the deployer before it stops waiting. */
    private static final long REPLY_MICROS = 2_000_000;

    private final Leading leading;
    private final Rereads rereads;
    private final DataCheck data;
    private final Ticket ticket;
    private final Release release;
    private final boolean activating;
    private byte @Nullable [] jar;
    private boolean reviewed;

    /** With a jar it installs, and without one it activates. */
    DeployJob(Leading leading, Rereads rereads, Ticket ticket, Release release, byte @Nullable [] jar) {
        this.leading = leading;
        this.rereads = rereads;
        this.ticket = ticket;
        this.release = release;
        this.activating = jar == null;
        this.jar = jar;
        this.data = new DataCheck(leading, rereads, activating);
    }

    @Override
    public boolean attempt(Cut cut) {
        if (jar != null) {
            byte[] installed = jar;
            try {
                Room.checkJar(leading, cut, release, installed);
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
        boolean equipping = ticket.forward().command() instanceof Command.Equip;
        if (equipping && !Equipment.lacks(cut.run().state(), release)) {
            cut.reply(ticket, withdraw(cut, release));
            return true;
        }
        Placement placement = leading.catalogs().placement(release);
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
        placement = placement.with(Homes.of(cut.run().state()));
        List<String> obstacles = obstacles(cut, placement);
        if (obstacles == null) {
            return false;
        }
        if (!obstacles.isEmpty()) {
            withdraw(cut, release);
            cut.refuse(
                    ticket,
                    new Failure(
                            Code.BAD_REQUEST,
                            release.application() + " cannot be deployed:\n" + String.join("\n", obstacles)));
            return true;
        }
        if (activating) {
            if (!equipping) {
                Equipment.deployed(cut.writes(), release);
            }
            activate(cut, placement);
        }
        cut.reply(ticket, new Answer(new byte[0]));
        return true;
    }

    /** Takes down the fence of a release that will not be activated. */
    static Answer withdraw(Cut cut, Release release) {
        Candidates.withdraw(cut.writes(), release);
        cut.want();
        return new Answer(new byte[0]);
    }

    /** Null while the stored rows and messages are being read. All else is judged before that, and again after it. */
    private @Nullable List<String> obstacles(Cut cut, Placement placement) {
        boolean waited = reviewed;
        reviewed = true;
        List<String> obstacles = waited ? List.of() : review(cut, placement);
        if (obstacles.isEmpty()) {
            obstacles = data.obstacles(cut, placement);
        }
        return waited && obstacles != null && obstacles.isEmpty() ? review(cut, placement) : obstacles;
    }

    private List<String> review(Cut cut, Placement placement) {
        List<String> lost = Rescue.obstacles(cut.run().state(), cut.run().catalog(), leading.catalogs(), placement);
        return lost.isEmpty()
                ? Review.obstacles(
                        cut.run(), placement, activating, leading.node().settings())
                : lost;
    }

    /** A shard whose turn falls on a removed group is new, or that could not have retired. It goes to the lowest that is left. */
    private void rehome(Cut cut, Placement placement) {
        Topology topology = leading.node().topology();
        Homes known = Homes.of(cut.run().state());
        Homes homes = known;
        for (Shard shard : placement.shards().toList()) {
            if (!topology.hasGroup(homes.groupOf(shard.name(), shard.firstGroup()))) {
                homes = homes.with(
                        shard.name(),
                        new Homes.Home(
                                topology.groupNumbers().getFirst(), homes.epochOf(shard.name()) + topology.epoch()));
            }
        }
        if (!homes.equals(known)) {
            cut.add(new Item.Place(homes));
        }
    }

    private void activate(Cut cut, Placement placement) {
        Rows state = cut.run().state();
        Leftovers before = Leftovers.of(state);
        Placement deployed = cut.run().catalog().placementOf(release.application());
        Leftovers after = before.after(deployed, placement, state);
        LeftKeys.forget(cut.writes(), placement, before.tablesFoundBy(placement));
        if (deployed != null) {
            LeftKeys.note(cut.writes(), deployed, after.tablesFoundBy(deployed));
            PastTypes.note(cut.writes(), deployed.program());
        }
        if (!after.equals(before)) {
            cut.add(new Item.Leave(after));
        }
        Candidates.activated(cut.writes(), release, cut.stamp());
        if (deployed != null && cut.run().regime().version() >= Version.THIRD) {
            RolledBackFields.note(cut.writes(), deployed, placement);
        }
        rehome(cut, placement);
        cut.add(new Item.Retire(release));
        cut.add(new Item.Activate(release));
    }
}
