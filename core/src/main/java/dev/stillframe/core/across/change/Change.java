package dev.stillframe.core.across.change;

import dev.stillframe.core.base.cluster.Epoch;
import dev.stillframe.core.base.cluster.Signers;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Transition;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The latest wish, and how far it has come. It is one row in the first group. It never says that an epoch is in effect: the nodes'
 * own topologies do, which no loss of this row takes back.
 *
 * @param revision rises with each write, so that a write which rests on an older row fails
 * @param epoch the latest that it knows of
 * @param step the latest that was agreed, for this wish or for one whose place it took
 * @param joining the seats that those steps have brought, which must be ready before it ends
 * @param refused the last wish that could not be fulfilled
 */
public record Change(
        Wish wish,
        long revision,
        boolean running,
        long epoch,
        @Nullable Step step,
        List<Integer> joining,
        @Nullable Refused refused) {
    public record Refused(long wishId, String reason) {}

    /** The group whose leader takes wishes, and is the controller. */
    public static int groupOf(Topology topology) {
        return topology.groupNumbers().getFirst();
    }

    /** The id under which an addition goes on, after the wish with this one has undone a part of it. */
    static long sequelOf(long wishId) {
        return ~wishId;
    }

    public static @Nullable Change of(Rows state) {
        byte[] row = state.get(key());
        return row == null ? null : read(new Decoder(row));
    }

    /** Whether the cluster is part of the way, so that no unrelated wish may take this one's place. */
    public boolean hasBegun() {
        return running && step != null;
    }

    /** Whether a step has been agreed for this very wish. */
    public boolean hasOwnStep() {
        return step != null && step.wishId() == wish.id();
    }

    /** Whether its wish has ended, and was not refused. */
    public boolean isFulfilled() {
        return !running && (refused == null || refused.wishId() != wish.id());
    }

    /** Whether a goal redirects or undoes it. Any other would build on an epoch whose new nodes may never have run. */
    public boolean mayBeFollowedBy(Goal other, Topology from) {
        return wish.goal().isGradual() ? wish.goal().getClass() == other.getClass() : other.removesOnly(joining, from);
    }

    /** The refusal of an unrelated wish. */
    public String whyNoOther() {
        return wish.title() + " has not finished. "
                + (wish.goal().isRepair() ? "`stillframe status` says" : "Run it again to see") + " what it waits for";
    }

    /** Whether it has brought this group, and has not ended. */
    public boolean adds(int group, Topology now) {
        return !wish.goal().moves() && joining.containsAll(now.nodesOf(group));
    }

    static String displacedBy(Wish wish) {
        return wish.title() + " has taken its place";
    }

    /**
     * Whether it may not end in this epoch, since groups may hold records that only a later one ends: the evictions for its own move, or
     * the marks of a removal whose place it took.
     */
    public boolean owesEpoch(Topology now) {
        boolean moving = step != null && wish.goal().moves() && wish.goal().next(now) != null;
        boolean displacing = refused != null
                && refused.reason().equals(displacedBy(wish))
                && wish.from().epoch() == now.epoch();
        return pendingAt(now) == null && (moving || displacing);
    }

    /** For one that has ended: it goes on, with no goal, until one last step is in effect. */
    public Change lastly(Topology base, Step last) {
        return new Change(wish, revision - 1, true, epoch, null, List.of(), refused).agreeing(base, last);
    }

    /** Whether its wish brings machines for an epoch that is not agreed yet. */
    public boolean awaitsAgreementOnMachines() {
        return !wish.enrolment().keys().isEmpty() && wish.enrolment().epoch() > epoch;
    }

    /** The step that is agreed, and not yet in effect under this topology. */
    public @Nullable Step pendingAt(Topology now) {
        return step != null && step.epoch().number() > now.epoch() ? step : null;
    }

    /** What the next step builds on. A command's file may name other readers than the nodes' files do, and it stands. */
    public Topology baseAt(Topology now) {
        Step pending = pendingAt(now);
        return pending != null ? pending.topology() : wish.from().epoch() == now.epoch() ? wish.from() : now;
    }

    /** Whether the nodes have an epoch that this row knows nothing of, as when it is from an old disk. */
    public boolean isOvertakenBy(Topology now) {
        return now.epoch() > epoch
                || (step != null && now.epoch() == epoch && !new Transition(step.topology(), now).keepsSeats());
    }

    /** @throws IllegalStateException if the step would be unsafe */
    public Change agreeing(Topology base, Step next) {
        var transition = new Transition(base, next.topology());
        String danger = base.epoch() == epoch ? transition.whyUnsafe() : "it is at epoch " + epoch;
        if (danger != null) {
            throw new IllegalStateException(
                    "`" + wish.command() + "` cannot go on to " + next.topology() + ": " + danger);
        }
        List<Integer> joined = Stream.concat(joining.stream(), transition.joining().stream())
                .distinct()
                .filter(next.topology()::hasNode)
                .toList();
        var agreed = new Change(wish, revision + 1, true, next.epoch().number(), next, joined, refused);
        return isUndoing() && !joined.isEmpty() ? agreed.backToItsAddition(refused) : agreed;
    }

    /** Begun, with no epoch to announce: for an upgrade that is decided, a move that is about to evict disks, and a step whose machines no node can take. */
    public Change withoutStepAt(Topology now) {
        var kept = new Step(
                new Epoch(now, wish.signers(), new byte[0]), new byte[0], step == null ? wish.id() : step.wishId());
        return new Change(
                wish,
                revision + 1,
                true,
                now.epoch(),
                kept,
                joining.stream().filter(now::hasNode).toList(),
                refused);
    }

    public Change refusing(String reason) {
        var refusal = new Refused(wish.id(), reason);
        return isUndoing()
                ? new Change(wish, revision + 1, true, epoch, step, joining, refusal).backToItsAddition(refusal)
                : ended(refusal);
    }

    public Change overtaken() {
        return dropped("the cluster's nodes have changed meanwhile. Run the command again");
    }

    /** Ends all of it, whatever it has begun. */
    public Change dropped(String reason) {
        return ended(new Refused(wish.id(), reason));
    }

    public Change fulfilled() {
        return ended(refused);
    }

    private Change ended(@Nullable Refused last) {
        var bare = new Wish(wish.id(), wish.command(), new Goal.None(), wish.from(), Signers.NONE, Enrolment.NONE);
        return new Change(bare, revision + 1, false, epoch, null, List.of(), last);
    }

    private boolean isUndoing() {
        return !joining.isEmpty() && wish.goal().removesOnly(joining, wish.from());
    }

    /** A removal undoes only its own part of an addition. The rest goes on. */
    private Change backToItsAddition(@Nullable Refused last) {
        int first = joining.getFirst();
        String command = wish.from().isSpare(first)
                ? Wish.ADD_SPARES
                : wish.from().isNonVoting(first) ? Wish.ADD_READERS : Wish.ADD_GROUPS;
        var rest = new Wish(sequelOf(wish.id()), command, new Goal.None(), wish.from(), wish.signers(), Enrolment.NONE);
        return new Change(rest, revision, true, epoch, step, joining, last);
    }

    public void store(WritableRows state) {
        var out = new Encoder();
        write(out);
        state.put(key(), out.toBytes());
    }

    public static Change read(Decoder in) {
        return new Change(
                Wish.read(in),
                in.varint(),
                in.bool(),
                in.i64(),
                in.bool() ? Step.read(in) : null,
                in.list(_ -> in.below(Integer.MAX_VALUE)),
                in.bool() ? new Refused(in.i64(), in.string()) : null);
    }

    public void write(Encoder out) {
        wish.write(out);
        out.varint(revision).bool(running).i64(epoch).bool(step != null);
        if (step != null) {
            step.write(out);
        }
        out.list(joining, (seat, to) -> to.varint(seat)).bool(refused != null);
        if (refused != null) {
            out.i64(refused.wishId()).string(refused.reason());
        }
    }

    public static byte[] key() {
        return PlatformRow.CHANGE.key().toBytes();
    }
}
