package dev.stillframe.core.group.catalog;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.state.WritableRows;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Refusal;
import java.util.List;
import java.util.stream.Stream;

/**
 * The frames in which a group may have shown entries that it then lost with its majority.
 *
 * @param after the stamp of the last block that it kept
 */
public record LostTime(long after, long until) {
    /** Refuses a token's frame if it lies in any of these times. */
    public static void requireKept(List<LostTime> times, long token) throws Refusal {
        for (LostTime time : times) {
            if (token > time.after && token <= time.until) {
                throw new Refusal(
                        Code.BAD_TOKEN,
                        "a group lost its majority, and perhaps updates that this token has seen: go on without it");
            }
        }
    }

    public static List<LostTime> union(List<LostTime> some, List<LostTime> others) {
        return others.isEmpty()
                ? some
                : Stream.concat(some.stream(), others.stream()).distinct().toList();
    }

    /** Adds times to those of a state's group, and returns whether any was new. */
    public static boolean add(WritableRows state, List<LostTime> times) {
        Deployment before = Deployment.of(state.get(Deployment.key()));
        if (before.lost().containsAll(times)) {
            return false;
        }
        state.put(Deployment.key(), before.lost(union(before.lost(), times)).toBytes());
        return true;
    }

    public static LostTime read(Decoder in) {
        return new LostTime(in.i64(), in.i64());
    }

    public void write(Encoder out) {
        out.i64(after).i64(until);
    }
}
