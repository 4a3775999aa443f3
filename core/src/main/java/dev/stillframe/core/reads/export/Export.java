package dev.stillframe.core.reads.export;

import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Heights;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.frame.Frames;
import dev.stillframe.core.runtime.frame.Tokens;
import dev.stillframe.core.runtime.frame.Verdict;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One request, which is answered only with a state that the table really had. Where its groups did not hear each other, their
 * stamps may be out of order. So rows inside such a doubt are refused, and changes are gathered on until they are past it.
 */
final class Export {
    /** Changes that are past this at the deadline would not all arrive in another try either. */
    private static final long MANY_BYTES = 1 << 20;

    private static final long PAUSE_MICROS = 5_000;

    private final Node node;
    private final Informants informants;
    private final Frames frames;
    private final Tokens tokens;
    private final AskExport ask;
    private final boolean judged;
    private final List<Exported.Line> changes = new ArrayList<>();
    private final Set<Integer> groups = new TreeSet<>();
    private Gathering gathering;
    private Gathering.@Nullable Whole whole;
    private long deadlineAt;
    private long changeBytes;
    private long changeHeapBytes;

    /** The part of that which the gathering holds too. */
    private long takenBytes;

    private boolean more;
    private long seekAt;
    private long gatherAt;

    /** @param judged whether the frame of a page is already known to be in order */
    Export(
            Node node,
            Informants informants,
            Frames frames,
            Tokens tokens,
            AskExport ask,
            boolean judged,
            long deadlineAt) {
        this.node = node;
        this.informants = informants;
        this.frames = frames;
        this.tokens = tokens;
        this.ask = ask;
        this.judged = judged;
        this.deadlineAt = deadlineAt;
        this.gathering = new Gathering(node, informants, ask, ask.page() != null && !judged, deadlineAt);
    }

    /** That of the messages which it waits for. */
    long id() {
        return gathering.id();
    }

    /** What it holds of the heap. */
    long bytes() {
        return whole == null ? gathering.bytes() + changeHeapBytes : gathering.bytes() + changeHeapBytes - takenBytes;
    }

    /** Keeps within {@code roomBytes}, and within one answer, as far as changes can be left for a later request. */
    void receive(int from, Exported part, long roomBytes) {
        if (whole == null) {
            gathering.receive(
                    from, part, Math.min(roomBytes - changeHeapBytes, Exported.MOST_JSON_BYTES - changeBytes));
        }
    }

    void arriving(int peer) {
        gathering.arriving(peer);
    }

    /** Whether a part is still crossing a slow link. */
    boolean isOnItsWay() {
        return gathering.isOnItsWay();
    }

    boolean asksTheSameAs(Export other) {
        return judged == other.judged && ask.isSameAs(other.ask);
    }

    long deadlineAt() {
        return deadlineAt;
    }

    /** Goes on for a request that repeats this one. */
    void resume(long laterDeadlineAt) {
        deadlineAt = laterDeadlineAt;
        gathering.resume(laterDeadlineAt);
    }

    Failure tooLarge() {
        return ScanParts.tooLarge(ask);
    }

    /** Null until there is a response. */
    @Nullable
    Response advance() {
        if (more && changeBytes > MANY_BYTES && node.timers().isDue(deadlineAt)) {
            return ScanParts.outOfOrder(ask);
        }
        try {
            Gathering.Whole found = whole == null ? take(gathering.advance()) : whole;
            if (found != null
                    && !judged
                    && changes.isEmpty()
                    && found.parts().stream().allMatch(Export::isLast)) {
                return Deployment.onceStopped(found.groups().getFirst());
            }
            return found == null ? null : ask.page() == null ? judgeChanges(found.upTo()) : judgeRows(found);
        } catch (Refusal e) {
            return e.failure();
        }
    }

    /** A follower gets all the changes of a stopped cluster, and is then told that none will follow. */
    private static boolean isLast(Exported part) {
        Exported.Custody custody = part.custody();
        return custody != null && custody.stopped() && part.lines().isEmpty() && part.outcome() == Exported.Outcome.ALL;
    }

    private Gathering.@Nullable Whole take(Gathering.@Nullable Whole found) {
        if (found == null) {
            return null;
        }
        whole = found;
        seekAt = node.now();
        gatherAt = node.now() + PAUSE_MICROS;
        groups.addAll(found.groups());
        if (ask.page() == null) {
            more = found.parts().stream().anyMatch(part -> part.outcome() == Exported.Outcome.SOME);
            List<Exported.Line> lines = found.parts().stream()
                    .flatMap(part -> part.lines().stream())
                    .filter(line -> line.stamp() <= found.upTo())
                    .sorted(Comparator.comparingLong(Exported.Line::stamp))
                    .toList();
            changes.addAll(lines);
            changeBytes += Exported.jsonBytesOf(lines);
            takenBytes = Exported.heapBytesOf(lines);
            changeHeapBytes += takenBytes;
        }
        return found;
    }

    private @Nullable Response judgeRows(Gathering.Whole page) throws Refusal {
        Verdict verdict = judged ? Verdict.STAND : frames.orders(ask.frame(), touched());
        if (verdict == Verdict.WAIT) {
            await(ask.frame());
            return null;
        }
        return verdict == Verdict.STAND
                ? ScanParts.ofRows(
                        ask, page.parts().getFirst(), tokens, node.memory().answerBytes())
                : ScanParts.outOfOrder(ask);
    }

    /** The table is the same from its last change on, so either end of that stretch may vouch for it. */
    private @Nullable Response judgeChanges(long upTo) throws Refusal {
        Verdict verdict = changes.isEmpty() || frames.orders(changes.getLast().stamp(), touched()) == Verdict.STAND
                ? Verdict.STAND
                : frames.orders(upTo, touched());
        if (verdict == Verdict.STAND) {
            return ScanParts.ofChanges(
                    ask, changes, upTo, more, tokens, node.memory().answerBytes());
        }
        if (verdict == Verdict.RUN && changeBytes > Exported.MOST_JSON_BYTES) {
            return ScanParts.outOfOrder(ask);
        }
        await(upTo);
        if (verdict == Verdict.RUN && (more || node.timers().isDue(gatherAt))) {
            whole = null;
            long id = node.host().random().nextLong();
            gathering = new Gathering(
                    node, informants, new AskExport(id, ask.service(), ask.table(), upTo, null, 0), false, deadlineAt);
            node.timers().wakeIn(0);
        }
        return null;
    }

    private void await(long frame) throws Refusal {
        if (node.timers().isDue(deadlineAt)) {
            throw new Refusal(
                    Code.UNAVAILABLE,
                    "the table's groups have not heard each other, so the order of their changes is unknown");
        }
        if (node.timers().isDue(seekAt)) {
            seekAt = node.now() + 10 * PAUSE_MICROS;
            frames.seek(frame, touched());
        }
        node.timers().wakeIn(PAUSE_MICROS);
    }

    private Heights touched() {
        Heights touched = new Heights(0);
        groups.stream().filter(node.topology()::hasGroup).forEach(group -> touched.add(group, 0));
        return touched;
    }
}
