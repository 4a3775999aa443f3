package dev.stillframe.cluster;

import dev.stillframe.core.base.cluster.Seat;
import dev.stillframe.core.base.cluster.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the commands that change a running cluster note in its file.
 *
 * @param unfinished the command that began the present epoch and has not seen it through, or else empty
 * @param moving the nodes that it adds or removes
 * @param formerSizes what old proofs are judged by
 * @param keyEnds for keys that have left, in hexadecimal, the last stamp that each may have signed
 * @param from what the nodes run under until the command tells them, or null if the file does not say
 */
public record Changes(
        String unfinished,
        List<Integer> moving,
        List<FormerSize> formerSizes,
        Map<String, Long> keyEnds,
        @Nullable Topology from) {
    private static final String FROM = "unfinished_from";
    private static final String KEY_ENDS = "signed_until";

    public static final Changes NONE = new Changes("", List.of(), List.of());

    public Changes(String unfinished, List<Integer> moving, List<FormerSize> formerSizes) {
        this(unfinished, moving, formerSizes, Map.of(), null);
    }

    /**
     * So many replicas of a group may have certified a block that is stamped no later than {@code untilStamp}.
     *
     * @param afterStamp for those stamped after this, no smaller majority can have. It is noted when a group shrinks
     */
    public record FormerSize(int voting, long afterStamp, long untilStamp) {
        public FormerSize(int voting, long untilStamp) {
            this(voting, Long.MAX_VALUE, untilStamp);
        }

        public int majority() {
            return voting / 2 + 1;
        }

        boolean isBinding() {
            return afterStamp != Long.MAX_VALUE;
        }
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
                file.tables("former_sizes").stream().map(Changes::size).toList(),
                keyEnds(file.table(KEY_ENDS)),
                file.has(FROM) ? earlier(file.table(FROM), roster.topology()) : null);
    }

    private static Map<String, Long> keyEnds(Fields table) {
        return table.keys().stream().collect(Collectors.toMap(key -> key, key -> table.number(key, 0, Long.MAX_VALUE)));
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
                seats.add(seat.as(Seat.Kind.valueOf(kinds.get(seats.size()))));
            }
            return new Topology(epoch, now.version(), now.foundingGroups(), replicas, voting, seats);
        } catch (IllegalArgumentException | IndexOutOfBoundsException _) {
            throw table.wrong("seats", "as the command wrote it");
        }
    }

    Changes from(@Nullable Topology earlier) {
        return new Changes(unfinished, moving, formerSizes, keyEnds, earlier);
    }

    private static FormerSize size(Fields table) {
        var size = new FormerSize(
                (int) table.number("voting", 1, Topology.MOST_REPLICAS),
                table.has("after") ? table.number("after", 0, Long.MAX_VALUE) : Long.MAX_VALUE,
                table.number("until", 0, Long.MAX_VALUE));
        table.done();
        return size;
    }

    /** What {@code status} says of a command that has begun, and not ended. */
    public static String adviceToRepeat(String command) {
        return "`stillframe " + command + "` has not finished. If it is not running, run it again.";
    }

    Changes doing(String command) {
        return new Changes(command, moving, formerSizes, keyEnds, from);
    }

    Changes moving(List<Integer> nodes) {
        return new Changes(unfinished, nodes, formerSizes, keyEnds, from);
    }

    Changes finished() {
        return new Changes("", List.of(), formerSizes, keyEnds, null);
    }

    Changes withKeyEnds(Map<String, Long> ends) {
        return new Changes(unfinished, moving, formerSizes, Map.copyOf(ends), from);
    }

    Changes endedBy(long stamp) {
        return new Changes(
                unfinished,
                moving,
                formerSizes.stream()
                        .map(size ->
                                new FormerSize(size.voting(), size.afterStamp(), Math.min(size.untilStamp(), stamp)))
                        .toList(),
                keyEnds,
                from);
    }

    /** A size that the cluster had twice is kept once, with its later end. Each span in which one was binding stays. */
    Changes with(FormerSize size) {
        Stream<FormerSize> others = formerSizes.stream()
                .filter(other -> other.voting() != size.voting() || other.isBinding() || size.isBinding());
        return new Changes(
                unfinished, moving, Stream.concat(others, Stream.of(size)).toList(), keyEnds, from);
    }

    String toToml(Topology topology) {
        String nodes = moving.stream()
                .map(topology::nodeName)
                .collect(Collectors.joining("\", \"", "unfinished_nodes = [\"", "\"]\n"));
        String sizes = formerSizes.stream()
                .map(size -> "{voting = " + size.voting() + (size.isBinding() ? ", after = " + size.afterStamp() : "")
                        + ", until = " + size.untilStamp() + "}")
                .collect(Collectors.joining(", ", "former_sizes = [", "] # for checking old proofs\n"));
        String ends = keyEnds.entrySet().stream()
                .map(end -> KEY_ENDS + "." + end.getKey() + " = " + end.getValue() + "\n")
                .sorted()
                .collect(Collectors.joining());
        return (unfinished.isEmpty() ? "" : ClusterFileText.quoted("unfinished", unfinished))
                + (moving.isEmpty() ? "" : nodes)
                + (from == null ? "" : textOf(from))
                + (formerSizes.isEmpty() ? "" : sizes)
                + ends;
    }

    private static String textOf(Topology earlier) {
        String seats = earlier.seats().stream()
                .map(seat -> '"' + seat.kind().name() + '"')
                .collect(Collectors.joining(", "));
        return FROM + " = {epoch = " + earlier.epoch() + ", replicas = " + earlier.replicas() + ", voting = "
                + earlier.voting() + ", seats = [" + seats + "]}\n";
    }
}
