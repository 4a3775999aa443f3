package dev.stillframe.core.across.rejoin;

import dev.stillframe.core.across.rejoin.RejoinNote.RecoveryReport;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.catalog.Homes.Home;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides whether a shard belongs to a group that is quarantined. The other groups did not all answer at one moment. */
final class Ownership {
    private final String shard;
    private final int firstGroup;
    private final int self;
    private final Home own;
    private final Collection<RecoveryReport> others;
    private final Topology topology;

    Ownership(String shard, int firstGroup, RecoveryReport own, Collection<RecoveryReport> others, Topology topology) {
        this.topology = topology;
        this.shard = shard;
        this.firstGroup = firstGroup;
        this.self = own.group();
        this.own = homeIn(own);
        this.others = others;
    }

    boolean isHeld() {
        return own.group() == self;
    }

    boolean isClaimedElsewhere() {
        return !claimants().isEmpty();
    }

    boolean isSettledAs(Home home) {
        return own.equals(home);
    }

    /** The home of the latest copy that this group or one of the others has, if any has one. */
    @Nullable
    Home latestCopy() {
        return Stream.concat(
                        Stream.of(own).filter(_ -> isHeld()),
                        claimants().stream().map(this::homeIn))
                .max(Comparator.comparingLong(Home::epoch).thenComparingInt(home -> -home.group()))
                .orElse(null);
    }

    /** Where the group must have it, or null if the others must be asked again. */
    @Nullable
    Home home() {
        Home latest = Stream.concat(Stream.of(own), others.stream().map(this::homeIn))
                .max(Comparator.comparingLong(Home::epoch).thenComparing(home -> home.group() == self))
                .orElseThrow();
        return isHeld() ? whileHeld(latest) : whileNotHeld(latest);
    }

    /** The same for a shard that takes calls. One that is last known in a group that is gone left that in lost entries. */
    @Nullable
    Home servingHome() {
        Home home = home();
        if (home == null || !isGone(home.group()) || isClaimedElsewhere()) {
            return home;
        }
        // Its rows are lost. Of the groups that may have had them, the lowest takes it.
        return others.stream().anyMatch(report -> report.isQuarantined() && report.group() < self)
                ? null
                : new Home(self, home.epoch() + 1);
    }

    private @Nullable Home whileHeld(Home latest) {
        for (RecoveryReport rival : claimants()) {
            long epoch = homeIn(rival).epoch();
            if (epoch > own.epoch() || (epoch == own.epoch() && (!rival.isQuarantined() || rival.group() < self))) {
                return homeIn(rival);
            }
        }
        if (latest.group() == self) {
            return latest;
        }
        // If the group that took it has lost that too, or is gone, the only rows are here.
        return isGone(latest.group())
                        || others.stream()
                                .anyMatch(report -> report.group() == latest.group() && report.isQuarantined())
                ? new Home(self, latest.epoch() + 1)
                : null;
    }

    private @Nullable Home whileNotHeld(Home latest) {
        List<RecoveryReport> claimants = claimants();
        if (claimants.isEmpty()) {
            // It came here in the lost entries, and so did its rows. Or it lay in a group that is gone. Or else it is
            // on its way between two others.
            return latest.group() == self || isGone(latest.group()) ? latest : null;
        }
        if (claimants.stream()
                .allMatch(report -> report.isQuarantined() && homeIn(report).epoch() < latest.epoch())) {
            return null;
        }
        // A source that has not let go yet offers it again.
        Home held = claimants.stream()
                .map(this::homeIn)
                .max(Comparator.comparingLong(Home::epoch))
                .orElseThrow();
        return held.epoch() >= own.epoch() ? held : own;
    }

    private boolean isGone(int group) {
        return topology.hasRemoved(group);
    }

    private List<RecoveryReport> claimants() {
        return others.stream()
                .filter(report -> homeIn(report).group() == report.group())
                .toList();
    }

    private Home homeIn(RecoveryReport report) {
        return new Home(
                report.homes().groupOf(shard, firstGroup), report.homes().epochOf(shard));
    }
}
