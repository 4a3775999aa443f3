package dev.stillframe.core.reads.chain;

import dev.stillframe.api.Caller;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What came before a chain's first call: nothing for a client's read, or an update, or the path of a call that moved.
 *
 * @param hops the calls on the path. Only a recursive method's has its argument
 * @param updating the shard whose update is waiting, if coming back into it is a cycle
 * @param forUpdate whether the path begins at an update, which may store what it is told
 */
public record Trail(
        Caller caller, List<Question> hops, @Nullable String updating, boolean forUpdate) {
    public static Trail outside(String key) {
        return new Trail(new Caller.Outside(key), List.of(), null, false);
    }

    public static Trail read(Decoder in) {
        Caller caller = in.bool() ? new Caller.Inside(in.string()) : new Caller.Outside(in.string());
        return new Trail(caller, in.list(Question::read), in.optionalString(), in.bool());
    }

    public void write(Encoder out) {
        switch (caller) {
            case Caller.Inside inside -> out.bool(true).string(inside.service());
            case Caller.Outside outside -> out.bool(false).string(outside.key());
        }
        out.list(hops, Question::write).optionalString(updating).bool(forUpdate);
    }
}
