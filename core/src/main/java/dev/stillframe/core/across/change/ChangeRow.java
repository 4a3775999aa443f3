package dev.stillframe.core.across.change;

import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Transition;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Json;
import dev.stillframe.core.runtime.call.Refusal;
import java.util.List;

/** The ways in which a block may write the row of the {@link Change}, and the one that holds repairs back. Each may be repeated. */
public final class ChangeRow {
    static final Answer DONE = new Answer(Json.object(out -> out.writeBooleanField("result", true)));

    private ChangeRow() {}

    /** Takes a wish in the place of the last one, or refuses it and changes nothing. */
    public static Answer wish(WritableRows state, Topology now, int group, Wish wish) throws Refusal {
        Change last = Change.of(state);
        if (last != null && (last.wish().id() == wish.id() || last.wish().id() == Change.sequelOf(wish.id()))) {
            return DONE;
        }
        Change begun = last != null && last.hasBegun() && !last.isOvertakenBy(now) ? last : null;
        if (begun != null && !begun.mayBeFollowedBy(wish.goal(), wish.from())) {
            throw new Refusal(Code.CONFLICT, begun.whyNoOther());
        }
        Step pending = begun == null ? null : begun.pendingAt(now);
        Topology base = pending == null ? now : pending.topology();
        boolean goesOn = begun != null && wish.goal().isGradual();
        if (group != Change.groupOf(now)
                || !(isSame(wish.from(), base) || (goesOn && wish.from().epoch() < base.epoch()))) {
            throw new Refusal(Code.CONFLICT, "the cluster's nodes have changed meanwhile. Run the command again");
        }
        requireSafe(wish, base);
        new Change(
                        wish,
                        last == null ? 0 : last.revision() + 1,
                        true,
                        base.epoch(),
                        begun == null ? null : begun.step(),
                        begun == null ? List.of() : begun.joining(),
                        last == null ? null : last.running() && !goesOn ? displaced(last, wish) : last.refused())
                .store(state);
        return DONE;
    }

    private static Change.Refused displaced(Change last, Wish wish) {
        return new Change.Refused(last.wish().id(), Change.displacedBy(wish));
    }

    private static boolean isSame(Topology one, Topology other) {
        return one.epoch() == other.epoch() && new Transition(one, other).keepsSeats();
    }

    private static void requireSafe(Wish wish, Topology base) throws Refusal {
        Topology next = wish.goal().next(base);
        String danger = next == null ? null : new Transition(base, next).whyUnsafe();
        if (danger == null && next != null && wish.goal() instanceof Goal.OneEpoch) {
            var step = new Transition(base, next);
            if (step.changesVotes()
                    || next.replicas() != base.replicas()
                    || !step.moved().isEmpty()
                    || step.leaving().stream().anyMatch(base::isVoter)) {
                danger = "replicas come, go and move only by the commands for that";
            }
        }
        if (wish.goal() instanceof Goal.Size(int replicas)
                && replicas > NextEpoch.mostReplicasAfter(wish.signers().fewestVotes(base))) {
            danger = "old disks could serve as a minority of " + replicas + " replicas";
        }
        if (danger != null) {
            throw new Refusal(Code.BAD_REQUEST, "`" + wish.command() + "` is not safe: " + danger);
        }
    }

    /** The controller's next revision. It is dropped if the row is no longer the one that the controller read, or if it begins a repair during a hold. */
    public static Answer advance(WritableRows state, long wishId, Change next) {
        Change last = Change.of(state);
        boolean held =
                next.wish().goal().isRepair() && next.hasBegun() && last != null && !last.hasBegun() && isHeld(state);
        if (last != null && last.wish().id() == wishId && last.revision() + 1 == next.revision() && !held) {
            next.store(state);
        }
        return DONE;
    }

    /** Takes over the change that removes the group before this one, whose nodes will not be there to finish it. */
    public static Answer inherit(WritableRows state, Topology now, Change change, boolean held) {
        Change last = Change.of(state);
        if (change.pendingAt(now) != null && (last == null || last.epoch() < change.epoch())) {
            change.store(state);
            storeHold(state, held);
        }
        return DONE;
    }

    /** Whether an operator has asked that no repair begin. */
    public static boolean isHeld(Rows state) {
        return state.get(PlatformRow.REPAIR_HOLD.key().toBytes()) != null;
    }

    public static Answer hold(WritableRows state, Topology now, int group, boolean held) throws Refusal {
        Change last = Change.of(state);
        Step pending = last == null ? null : last.pendingAt(now);
        if (group != Change.groupOf(pending == null ? now : pending.topology())) {
            throw new Refusal(Code.CONFLICT, "the first group is being removed. Run the command again");
        }
        storeHold(state, held);
        return DONE;
    }

    private static void storeHold(WritableRows state, boolean held) {
        if (held) {
            state.put(PlatformRow.REPAIR_HOLD.key().toBytes(), new byte[] {1});
        } else {
            state.delete(PlatformRow.REPAIR_HOLD.key().toBytes());
        }
    }
}
