package dev.stillframe.cluster;

import dev.stillframe.core.base.cluster.Seat;
import dev.stillframe.core.base.cluster.Signers;
import dev.stillframe.core.base.cluster.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What the commands that change a running cluster note in its file.
 *
 * @param unfinished the command that began the present epoch and has not seen it through, or else empty
 * @param moving the nodes that it adds or removes
 * @param signers what proofs are judged by
 * @param from what the nodes run under until the command tells them, or null if the file does not say
 */
public record Changes(
        String unfinished,
        List<Integer> moving,
        Signers signers,
        @Nullable Topology from) {
    private static final String FROM = "unfinished_from";
    private static final String HELD_BY = " on ";

    public static final Changes NONE = new Changes("", List.of(), Signers.NONE, null);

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
                SignersText.read(file),
                file.has(FROM) ? earlier(file.table(FROM), roster.topology()) : null);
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

    Changes from(@Nullable Topology earlier) {
        return new Changes(unfinished, moving, signers, earlier);
    }

    /** What {@code status} says of a command that has begun, and not ended. */
    public static String adviceToRepeat(String command) {
        return "`stillframe " + command + "` has not finished. If it is not running, run it again.";
    }

    Changes doing(String command) {
        return new Changes(command, moving, signers, from);
    }

    Changes moving(List<Integer> nodes) {
        return new Changes(unfinished, nodes, signers, from);
    }

    Changes finished() {
        return new Changes("", List.of(), signers, null);
    }

    Changes with(Signers changed) {
        return new Changes(unfinished, moving, changed, from);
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
                + SignersText.of(signers);
    }

    private static String textOf(Topology earlier) {
        String seats = earlier.seats().stream()
                .map(seat -> '"' + seat.kind().name() + (seat.isHeld() ? HELD_BY + seat.holder() : "") + '"')
                .collect(Collectors.joining(", "));
        return FROM + " = {epoch = " + earlier.epoch() + ", replicas = " + earlier.replicas() + ", voting = "
                + earlier.voting() + ", seats = [" + seats + "]}\n";
    }
}
