package dev.stillframe.core.reads.watch;

import dev.stillframe.core.base.cluster.Memory;
import dev.stillframe.core.codec.JsonOutput;
import dev.stillframe.core.group.catalog.LostTime;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Heights;
import dev.stillframe.core.runtime.call.Json;
import dev.stillframe.core.runtime.call.Response;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gathers what each of a stream's watches comes to at one frame. It runs only those that cannot be carried over. */
final class Move implements Runs.Waiter {
    /** An answer that differs from the one that the client has. */
    private record Changed(int index, Response content, Heights heights) {}

    final long frame;
    final Summary[] summaries;

    private final Watches watches;
    private final @Nullable Summary[] shown;
    private final Runnable gathered;
    private final List<Changed> changed = new ArrayList<>(1);
    private @Nullable Failure refusal;
    private List<LostTime> lostByRefusers = List.of();
    private int awaited;
    private long heldBytes;
    private boolean unrecorded;
    private boolean closed;

    /** {@code gathered} is called when the last run has ended, if any were needed. */
    Move(Watches watches, long frame, @Nullable Summary[] shown, Runnable gathered) {
        this.watches = watches;
        this.frame = frame;
        this.shown = shown;
        this.gathered = gathered;
        this.summaries = new Summary[shown.length];
    }

    /** {@code groups} are those of the answers that were shown. Returns whether it has every answer already. */
    @SuppressWarnings("ReferenceEquality") // The very run that was shown has the same groups and result.
    boolean begin(List<Watch> members, Heights groups) {
        boolean reached = anyIsTracked(members) && watches.tracker().hasReached(groups, frame);
        for (int i = 0; i < summaries.length; i++) {
            Watch watch = members.get(i);
            Summary latest = watch.latest;
            if (latest != null && latest == shown[i] && reached && watch.isUnchangedAt(frame)) {
                summaries[i] = latest;
            } else if (latest == null || !takeOver(i, watch, latest)) {
                awaited++;
                watches.runs.ask(watch, frame, this, i);
            }
        }
        return awaited == 0;
    }

    @Override
    public void ended(int index, Observation observation, boolean first) {
        Summary summary = observation.summary();
        summaries[index] = summary;
        unrecorded |= observation.footprint() == null;
        if (observation.content() instanceof Failure failure && !observation.isAnAnswer()) {
            refusal = failure;
            lostByRefusers = LostTime.union(lostByRefusers, summary.lost());
        } else if (!closed && refusal == null && !summary.hasResultOf(shown[index])) {
            changed.add(new Changed(index, observation.content(), summary.heights()));
            hold(first ? Observation.bytesOf(observation.content()) : 0);
        }
        arrived();
    }

    @Override
    public void refused(Failure why) {
        refusal = refusal == null ? why : refusal;
        arrived();
    }

    @Override
    public boolean hasLeft() {
        return closed;
    }

    /** Why the stream cannot move to this frame, if it cannot. */
    @Nullable
    Failure refusal() {
        long bytes = 0;
        for (Changed each : changed) {
            bytes += each.content() instanceof Answer answer ? answer.json().length : 0;
        }
        if (refusal == null
                && !Memory.isSmall(bytes)
                && bytes > watches.node.memory().answerBytes()) {
            return Json.tooLong("these watches", watches.node.memory().answerBytes());
        }
        return refusal;
    }

    /** The lost times of the groups whose code has refused a read for good. */
    List<LostTime> lostByRefusers() {
        return lostByRefusers;
    }

    /** Whether a run has left no record of what it depends on. */
    boolean isUnrecorded() {
        return unrecorded;
    }

    boolean mayBeToldTime() {
        return Arrays.stream(summaries).anyMatch(Summary::toldTime);
    }

    /** The groups that its answers touched, which are {@code before} itself unless some answer's have changed. */
    @SuppressWarnings("ReferenceEquality")
    Heights groups(Heights before) {
        boolean same = true;
        for (int i = 0; same && i < summaries.length; i++) {
            Summary old = shown[i];
            same = old == summaries[i]
                    || (old != null && old.staysWithin(summaries[i].heights()) && summaries[i].staysWithin(before));
        }
        if (same) {
            return before;
        }
        Heights all = new Heights(0);
        for (Summary summary : summaries) {
            Heights own = summary.heights();
            for (int group = own.next(0); group >= 0; group = own.next(group + 1)) {
                all.add(group, 0);
            }
        }
        return all;
    }

    boolean staysWithin(Heights groups) {
        return Arrays.stream(summaries).allMatch(summary -> summary.staysWithin(groups));
    }

    List<LostTime> lost() {
        List<LostTime> lost = List.of();
        for (Summary summary : summaries) {
            lost = LostTime.union(lost, summary.lost());
        }
        return lost;
    }

    /** Each as a read at this frame would give it, with a token that has this mark. */
    List<WatchEvent.Change> changes(long mark) {
        List<WatchEvent.Change> changes = new ArrayList<>(changed.size());
        changed.sort(Comparator.comparingInt(Changed::index));
        for (Changed each : changed) {
            JsonOutput.Text position = out -> watches.tokens.writeJson(each.heights(), frame, 0, mark, out);
            Response response = switch (each.content()) {
                case Failure failure -> failure.at(position);
                case Answer result ->
                    new Answer(Json.result(result.json(), out -> {
                        position.write(out);
                        out.bare(",\"sub_reads\":");
                        out.number(summaries[each.index()].subReads());
                    }));
            };
            changes.add(new WatchEvent.Change(each.index(), response));
        }
        return changes;
    }

    /** Gives back its memory. Runs that are still under way then count for nothing here. */
    void close() {
        closed = true;
        changed.clear();
        watches.pool.add(-heldBytes);
        heldBytes = 0;
    }

    /** Takes a watch's latest run, which another stream may have asked for, if that holds at this frame. */
    private boolean takeOver(int index, Watch watch, Summary latest) {
        if (!watch.isUnchangedAt(frame)) {
            return false;
        }
        Heights heights =
                latest.frame() == frame ? latest.heights() : watches.tracker().heightsAt(latest.heights(), frame);
        // The tracker may have just found a change.
        if (heights == null || !watch.isUnchangedAt(frame)) {
            return false;
        }
        if (!latest.hasResultOf(shown[index])) {
            if (watch.content == null) {
                return false;
            }
            changed.add(new Changed(index, watch.content, heights));
        }
        summaries[index] = latest;
        return true;
    }

    private void hold(long bytes) {
        heldBytes += bytes;
        watches.pool.add(bytes);
        if (watches.isOverfull()) {
            refusal = Watches.NO_MEMORY;
        }
    }

    private void arrived() {
        if (--awaited == 0 && !closed) {
            gathered.run();
        }
    }

    /** To ask of a group makes the store follow it, which a node that passes its reads on should not. */
    private static boolean anyIsTracked(List<Watch> members) {
        for (Watch watch : members) {
            if (!watch.isPolled()) {
                return true;
            }
        }
        return false;
    }
}
