package dev.stillframe.cluster;

import dev.stillframe.core.across.change.Change;
import dev.stillframe.core.across.change.Progress;
import dev.stillframe.core.across.change.Step;
import dev.stillframe.core.across.change.Wish;
import dev.stillframe.core.base.cluster.NodeSets;
import dev.stillframe.core.base.cluster.Seat;
import dev.stillframe.core.base.cluster.Signers;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What the cluster file says of changes, as the cluster last told a command.
 *
 * @param unfinished the command whose change was under way, or else empty
 * @param moving the nodes that it adds
 * @param signers what proofs are judged by
 * @param from what the nodes run under until the file's new nodes have started, or null if the file's epoch has begun
 * @param addressEpoch as a {@link Roster} has it
 * @param version the same
 */
public record Changes(
        String unfinished,
        List<Integer> moving,
        Signers signers,
        @Nullable Topology from,
        long addressEpoch,
        int version) {
    private static final String FROM = "unfinished_from";
    private static final String HELD_BY = " on ";

    public static final Changes NONE = new Changes("", List.of(), Signers.NONE, null, 0);

    public Changes(
            String unfinished, List<Integer> moving, Signers signers, @Nullable Topology from, long addressEpoch) {
        this(unfinished, moving, signers, from, addressEpoch, Version.OLDEST);
    }

    static Changes read(Fields file, Roster roster) {
        String unfinished = file.has("unfinished") ? file.text("unfinished") : "";
        List<String> named = file.texts("unfinished_nodes");
        List<Integer> moving = roster.everyMember().stream()
                .filter(member -> named.contains(member.id()))
                .map(Member::node)
                .toList();
        return new Changes(
                unfinished,
                moving,
                roster.signers(),
                file.has(FROM) ? earlier(file.table(FROM), roster.topology()) : null,
                roster.addressEpoch(),
                roster.version());
    }

    private static Topology earlier(Fields table, Topology now) {
        long epoch = table.number("epoch", 0, now.epoch() - 1);
        int replicas = (int) table.number("replicas", 1, Topology.MOST_REPLICAS);
        int voting = (int) table.number("voting", 1, replicas);
        List<String> kinds = table.texts("seats");
        table.done();
        try {
            var seats = new ArrayList<Seat>();
            for (Seat seat : now.seats().subList(0, kinds.size())) {
                String[] parts = kinds.get(seats.size()).split(HELD_BY, 2);
                int holder = parts.length > 1 ? Integer.parseInt(parts[1]) : Seat.ALONE;
                seats.add((seat.hasGroup() ? seat.heldBy(holder) : seat).as(Seat.Kind.valueOf(parts[0])));
            }
            return new Topology(epoch, now.foundingGroups(), replicas, voting, seats);
        } catch (IllegalArgumentException | IndexOutOfBoundsException _) {
            throw table.wrong("seats", "as the command wrote it");
        }
    }

    /** What {@code status} says of a command that has begun, and not ended. */
    public static String adviceToRepeat(String command) {
        return command.startsWith(Wish.REPAIR)
                ? "The cluster has begun " + command + "."
                : "`stillframe " + command + "` has not finished. If it is not running, run it again.";
    }

    /** With nothing under way. */
    Changes finished() {
        return new Changes("", List.of(), signers, null, addressEpoch, version);
    }

    /** With what the controller says is under way. */
    Changes asOf(Progress progress, Topology ofFile) {
        Change change = progress.change();
        Step pending = change == null ? null : change.pendingAt(progress.now());
        // Until its epoch begins, a replica that is to move is still its old self.
        List<Integer> unmoved = pending == null ? List.of() : NodeSets.moved(ofFile, pending.topology());
        return change == null || !change.hasBegun()
                ? finished()
                : new Changes(
                        change.wish().command(),
                        change.joining().stream()
                                .filter(seat -> ofFile.hasNode(seat) && !unmoved.contains(seat))
                                .sorted()
                                .toList(),
                        signers,
                        progress.now().epoch() < ofFile.epoch() ? progress.now() : null,
                        addressEpoch,
                        version);
    }

    Changes begun() {
        return new Changes(unfinished, moving, signers, null, addressEpoch, version);
    }

    Changes with(Signers changed) {
        return new Changes(unfinished, moving, changed, from, addressEpoch, version);
    }

    Changes atVersion(int changed) {
        return new Changes(unfinished, moving, signers, from, addressEpoch, changed);
    }

    Changes and(Roster roster) {
        return new Changes(
                unfinished,
                moving,
                signers.and(roster.signers()),
                from,
                Math.max(addressEpoch, roster.addressEpoch()),
                Math.max(version, roster.version()));
    }

    /** For the upgrade, after whose frame every proof must name its epoch. */
    Changes withOldProofsUntil(long frame) {
        return with(signers.withOldProofsUntil(frame));
    }

    String toToml(Topology topology) {
        String nodes = moving.stream()
                .map(topology::nodeName)
                .collect(Collectors.joining("\", \"", "unfinished_nodes = [\"", "\"]\n"));
        return (unfinished.isEmpty() ? "" : ClusterFileText.quoted("unfinished", unfinished))
                + (moving.isEmpty() ? "" : nodes)
                + (from == null ? "" : textOf(from))
                + RosterText.notes(signers, addressEpoch);
    }

    private static String textOf(Topology earlier) {
        String seats = earlier.seats().stream()
                .map(seat -> '"' + seat.kind().name() + (seat.isHeld() ? HELD_BY + seat.holder() : "") + '"')
                .collect(Collectors.joining(", "));
        return FROM + " = {epoch = " + earlier.epoch() + ", replicas = " + earlier.replicas() + ", voting = "
                + earlier.voting() + ", seats = [" + seats + "]}\n";
    }
}
