package dev.stillframe.core.group.catalog;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.state.WritableRows;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.call.TokenMark;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The frames whose tokens may have seen entries that a group then lost with its majority. That group refuses such tokens.
 * Every other takes them, and passes the frame on as the {@link TokenMark mark} of the token that it gives back.
 *
 * <p>Every group has heard of it by its end. So a token that descends from one of the lost history either lies in it or has a mark.
 *
 * @param seenAfter the last frame that showed nothing of what was lost. It is before {@code after} if rows were lent then
 * @param after the stamp of the last block that was kept
 * @param elsewhere whether this group has only heard of it, and has no shard that it concerns
 * @param byAll whether every group refuses its tokens. Only then can a whole deployment have been lost
 */
public record LostTime(long seenAfter, long after, long until, boolean elsewhere, boolean byAll) {
    /** Comes before one that is {@link #byAll}. No stamp is this far out. */
    private static final long BY_ALL = Long.MIN_VALUE;

    /** What every group of a restored cluster has. */
    public static final LostTime OF_RESTORE = new LostTime(1, 1, 1, true, false);

    public LostTime(long after, long until) {
        this(after, after, until, false, false);
    }

    /** The same, for a group that may also have lost what was written to its rows elsewhere since a stamp. */
    public LostTime lentAt(long stamp) {
        return new LostTime(Math.min(seenAfter, stamp), after, until, elsewhere, byAll);
    }

    public LostTime until(long changed) {
        return new LostTime(seenAfter, after, changed, elsewhere, byAll);
    }

    public LostTime elsewhere(boolean changed) {
        return new LostTime(seenAfter, after, until, changed, byAll && !changed);
    }

    /** The part of this time that all other groups refuse too, given the list of each. Null if there is none. */
    public @Nullable LostTime sharedWith(List<List<LostTime>> lists) {
        long since = after;
        for (List<LostTime> list : lists) {
            since = Math.max(
                    since,
                    own(list).stream()
                            .filter(time -> time.overlaps(after, until))
                            .mapToLong(LostTime::after)
                            .min()
                            .orElse(until));
        }
        return since < until ? new LostTime(since, since, until, false, true) : null;
    }

    /** Refuses a token if its client has been in one of these times. One with a mark may have been in any frame since that. */
    public static void requireKept(List<LostTime> times, long frame, long mark) throws Refusal {
        for (LostTime time : times) {
            if (!time.elsewhere && time.overlaps(mark == TokenMark.NONE ? frame : mark, frame)) {
                throw new Refusal(
                        Code.BAD_TOKEN,
                        "a group lost its majority, and perhaps updates that this token has seen: go on without it");
            }
        }
    }

    /**
     * Those of some times that count against a call which a group's code refuses. The caller may have known a deployment that is lost. But if
     * the service lies wholly in other groups, this one's own loss says nothing of that.
     */
    public static List<LostTime> explainingRefusal(List<LostTime> times, Catalog code, String service, int group) {
        List<Shard> shards = code.service(code.serviceMeantBy(service));
        return shards == null || shards.stream().anyMatch(shard -> shard.group() == group)
                ? times
                : times.stream().filter(LostTime::byAll).toList();
    }

    /** The mark of the token that answers one with this frame and mark. */
    public static long markAfter(List<LostTime> times, long frame, long mark) {
        long since = mark == TokenMark.NONE ? frame : mark;
        for (LostTime time : times) {
            if (time.overlaps(since, frame)) {
                return since;
            }
        }
        return TokenMark.NONE;
    }

    public static List<LostTime> union(List<LostTime> some, List<LostTime> others) {
        if (others.isEmpty()) {
            return some;
        }
        List<LostTime> all = new ArrayList<>(some);
        for (LostTime time : others) {
            if (!time.isAmong(all)) {
                all.removeIf(time::covers);
                all.add(time);
            }
        }
        return all;
    }

    /** Those that concern the group which has this list. */
    public static List<LostTime> own(List<LostTime> times) {
        return times.stream().filter(time -> !time.elsewhere).toList();
    }

    /** The same times, as another group keeps them. */
    public static List<LostTime> asHeard(List<LostTime> times) {
        return times.stream().map(time -> time.elsewhere(true)).toList();
    }

    /** The same, but it refuses the tokens that all other groups do. */
    static List<LostTime> ofNewGroup(List<LostTime> times) {
        return times.stream().map(time -> time.elsewhere(!time.byAll)).toList();
    }

    /** Those of some times that a group with another list has not even heard of. */
    public static List<LostTime> unheard(List<LostTime> times, List<LostTime> known) {
        return asHeard(times).stream().filter(time -> !time.isAmong(known)).toList();
    }

    /** Adds times to those of a state's group, and returns whether any was new. */
    public static boolean add(WritableRows state, List<LostTime> times) {
        Deployment before = Deployment.of(state.get(Deployment.key()));
        if (times.stream().allMatch(time -> time.isAmong(before.lost()))) {
            return false;
        }
        state.put(Deployment.key(), before.lost(union(before.lost(), times)).toBytes());
        return true;
    }

    public boolean spans(long stamp) {
        return after < stamp && stamp <= until;
    }

    public boolean isAmong(List<LostTime> times) {
        return times.stream().anyMatch(time -> time.covers(this));
    }

    /** The end of one that lies elsewhere is stored negated. An earlier {@link #seenAfter} comes first, with its bits inverted. */
    public static LostTime read(Decoder in) {
        long mark = in.i64();
        long first = mark == BY_ALL ? in.i64() : mark;
        long after = first < 0 ? in.i64() : first;
        long until = in.i64();
        return new LostTime(first < 0 ? ~first : first, after, Math.abs(until), until < 0, mark == BY_ALL);
    }

    public void write(Encoder out) {
        if (byAll) {
            out.i64(BY_ALL);
        }
        if (seenAfter < after) {
            out.i64(~seenAfter);
        }
        out.i64(after).i64(elsewhere ? -until : until);
    }

    private boolean overlaps(long firstFrame, long lastFrame) {
        return lastFrame > seenAfter && firstFrame <= until;
    }

    private boolean covers(LostTime other) {
        return seenAfter <= other.seenAfter
                && after <= other.after
                && until >= other.until
                && (other.elsewhere || !elsewhere)
                && (byAll || !other.byAll);
    }
}
