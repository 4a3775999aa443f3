package dev.stillframe.core.reads.export;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One request, while the groups are asked. It is answered as soon as the parts at hand are shown to be the whole, and
 * refused once no replica that is left could fill the gap. Which groups this node knows of decides only whom it asks.
 */
final class Gathering {
    /**
     * Parts that are the whole of what was asked for.
     *
     * @param upTo for changes, the stamp through which they are all
     * @param groups those that have held the table meanwhile
     */
    record Whole(List<Exported> parts, long upTo, List<Integer> groups) {}

    private final Node node;
    private final Informants informants;
    private final Map<Integer, GroupPart> parts = new TreeMap<>();
    private AskExport ask;
    private boolean anyGroupVouches;
    private long deadlineAt;
    private boolean news = true;
    private @Nullable Whole whole;

    /** The last stamp up to which the parts cover the whole table. */
    private long reach;

    /** @param anyGroupVouches whether a group that lacks a page's shard may say that its table has lasted since the page before */
    Gathering(Node node, Informants informants, AskExport ask, boolean anyGroupVouches, long deadlineAt) {
        this.anyGroupVouches = anyGroupVouches;
        this.node = node;
        this.informants = informants;
        this.ask = ask;
        this.deadlineAt = deadlineAt;
        this.reach = ask.frame();
    }

    long id() {
        return ask.id();
    }

    long bytes() {
        return parts.values().stream().mapToLong(GroupPart::bytes).sum();
    }

    /** Changes beyond {@code mostBytes} wait for a later request, except for those of the first stamp, which cannot be parted. */
    void receive(int from, Exported answer, long mostBytes) {
        GroupPart part = parts.get(node.topology().groupOf(from));
        if (part != null) {
            part.receive(from, answer);
            news = true;
            if (answer.outcome() != Exported.Outcome.NOT_NOW && !part.isSlow(from)) {
                informants.answered(from);
            }
            if (ask.page() == null) {
                trim(mostBytes);
            }
        }
    }

    void arriving(int peer) {
        GroupPart part = parts.get(node.topology().groupOf(peer));
        if (part != null) {
            part.arriving(peer);
            if (part.isSlow(peer)) {
                informants.passOver(peer);
            }
        }
    }

    boolean isOnItsWay() {
        return parts.values().stream().anyMatch(GroupPart::isOnItsWay);
    }

    void resume(long laterDeadlineAt) {
        deadlineAt = laterDeadlineAt;
        parts.values().forEach(GroupPart::tryAnother);
    }

    private void trim(long mostBytes) {
        while (bytes() > mostBytes) {
            // A reason for lacking a row has no stamp, and ends the request anyway.
            LongSummaryStatistics stamps = parts.values().stream()
                    .flatMapToLong(GroupPart::stamps)
                    .filter(stamp -> stamp > ask.frame())
                    .summaryStatistics();
            if (stamps.getMin() >= stamps.getMax()) {
                return;
            }
            long middle = stamps.getMin() + (stamps.getMax() - stamps.getMin() + 1) / 2;
            // The token must lie beside a block, and not in an outage, where it would look lost.
            long first = parts.values().stream()
                    .flatMapToLong(GroupPart::stamps)
                    .filter(stamp -> stamp >= middle)
                    .min()
                    .orElseThrow();
            parts.values().forEach(part -> part.dropFrom(first));
        }
    }

    /** Asks for what is lacking, and returns null until nothing is. */
    @Nullable
    Whole advance() throws Refusal {
        takeAnotherGroupsWord();
        // An answer brings its sender's topology along, so a group that was handed a shard is known by now.
        List<GroupPart> present = node.topology().groupNumbers().stream()
                .map(group -> parts.computeIfAbsent(group, _ -> new GroupPart(node, group, informants.firstOf(group))))
                .toList();
        whole = news ? assemble() : whole;
        news = false;
        if (whole != null) {
            return pursueFirstBlock(whole.upTo()) ? null : whole;
        }
        List<GroupPart> hopeful =
                present.stream().filter(part -> part.mayAddAfter(reach)).toList();
        if (hopeful.isEmpty()) {
            throw new Refusal(
                    present.stream().allMatch(part -> part.said(Exported.Outcome.ABSENT))
                            ? ScanParts.notFound(ask)
                            : ScanParts.beginAgain(
                                    ask, present.stream().anyMatch(part -> part.forgot(reach)), node.limits()));
        }
        if (node.timers().isDue(deadlineAt)) {
            throw new Refusal(
                    Code.UNAVAILABLE,
                    "no replica of " + Topology.groupName(hopeful.getFirst().group)
                            + " could give its part of the table");
        }
        hopeful.forEach(part -> part.pursue(ask));
        return null;
    }

    /** A follower must go on through a group that is younger than its last page. No table is dropped while any group runs it. */
    private void takeAnotherGroupsWord() {
        if (anyGroupVouches
                && parts.values().stream().anyMatch(part -> part.said(Exported.Outcome.ELSEWHERE))
                && parts.values().removeIf(part -> part.forgot(reach))) {
            ask = ask.unchecked();
            anyGroupVouches = false;
        }
    }

    /** If the next change is in a block of which only pieces have come, asks for the rest and returns true. */
    private boolean pursueFirstBlock(long upTo) throws Refusal {
        List<GroupPart> unfinished = parts.values().stream()
                .filter(part -> part.isUnfinishedAfter(upTo))
                .toList();
        if (unfinished.isEmpty() || parts.values().stream().anyMatch(part -> part.hasChangeUpTo(upTo))) {
            return false;
        }
        if (node.timers().isDue(deadlineAt)) {
            throw new Refusal(ScanParts.tooMuchInABlock(ask, "arrives in the time of a request"));
        }
        if (unfinished.stream().mapToLong(GroupPart::jsonBytes).sum() > Exported.MOST_JSON_BYTES) {
            throw new Refusal(
                    ScanParts.tooMuchInABlock(ask, "fits in " + (Exported.MOST_JSON_BYTES >> 20) + " MiB of JSON"));
        }
        unfinished.forEach(part -> part.pursueRest(ask));
        return true;
    }

    private @Nullable Whole assemble() throws Refusal {
        List<Exported> answers = parts.values().stream()
                .map(GroupPart::answer)
                .filter(Objects::nonNull)
                .toList();
        for (Exported answer : answers) {
            if (answer.outcome() == Exported.Outcome.LACKING) {
                throw new Refusal(ScanParts.lacking(ask, answer));
            } else if (answer.outcome() == Exported.Outcome.ALL && ask.page() != null) {
                // While a shard is handed over, two groups have the same rows of it.
                return new Whole(
                        List.of(answer),
                        ask.frame(),
                        Objects.requireNonNull(answer.custody()).groups());
            }
        }
        if (ask.page() != null) {
            return null;
        }
        List<Exported> holders =
                answers.stream().filter(answer -> !answer.tenures().isEmpty()).toList();
        reach = Tenure.reach(
                holders.stream().flatMap(holder -> holder.tenures().stream()).toList(), ask.frame());
        return !holders.isEmpty() && reach >= leastUpTo(holders) ? withBorrowers(holders) : null;
    }

    /** Null unless each group that has borrowed rows of the table has given all its changes too. */
    private @Nullable Whole withBorrowers(List<Exported> holders) {
        Set<Integer> groups = new TreeSet<>(holdingGroups());
        holders.forEach(
                holder -> groups.addAll(Objects.requireNonNull(holder.custody()).groups()));
        List<Exported> all = new ArrayList<>();
        for (int group : groups) {
            GroupPart part = parts.get(group);
            Exported answer = part == null ? null : part.answer();
            if (answer == null
                    || answer.custody() == null
                    || (answer.since() > ask.frame() && borrowedBefore(answer.since(), group, holders))) {
                reach = ask.frame();
                return null;
            }
            all.add(answer);
        }
        return new Whole(all, leastUpTo(all), List.copyOf(groups));
    }

    private static boolean borrowedBefore(long stamp, int group, List<Exported> holders) {
        return holders.stream()
                .flatMap(holder -> Objects.requireNonNull(holder.custody()).writers().stream())
                .anyMatch(writer -> writer.group() == group && writer.after() < stamp);
    }

    private List<Integer> holdingGroups() {
        return parts.values().stream()
                .filter(GroupPart::hasHeld)
                .map(part -> part.group)
                .toList();
    }

    private static long leastUpTo(List<Exported> answers) {
        return answers.stream().mapToLong(Exported::upTo).min().orElseThrow();
    }
}
