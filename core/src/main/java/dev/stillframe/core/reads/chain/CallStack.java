package dev.stillframe.core.reads.chain;

import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.codec.Codec;
import dev.stillframe.core.group.catalog.Shard;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The path to the call that compiled code is running, by depth from 0. One thread uses it over and over, and it holds no objects. */
final class CallStack {
    private static final int FIRST_DEPTH = 16;
    private static final int MOST_KEPT_BYTES = 64 << 10;

    /** Each call's method, by its number, and below that the index of its shard. */
    private long[] places = new long[FIRST_DEPTH];

    /** Where each recursive call's argument lies in {@link #arguments}. */
    private int[] starts = new int[FIRST_DEPTH];

    private int[] ends = new int[FIRST_DEPTH];
    private Encoder arguments = new Encoder();

    static long placeOf(ServiceMethod method, Shard shard) {
        return (long) method.number() << Integer.SIZE | shard.index();
    }

    void set(int depth, long place) {
        if (depth >= places.length) {
            places = Arrays.copyOf(places, 2 * depth);
            starts = Arrays.copyOf(starts, 2 * depth);
            ends = Arrays.copyOf(ends, 2 * depth);
        }
        places[depth] = place;
    }

    int methodAt(int depth) {
        return (int) (places[depth] >> Integer.SIZE);
    }

    /** The {@linkplain ServiceMethod#bit bits} of the methods above a depth. */
    int methodsAbove(int depth) {
        int bits = 0;
        for (int above = 0; above < depth; above++) {
            bits |= 1 << methodAt(above);
        }
        return bits;
    }

    /** Notes a recursive call's argument until it is dropped, and returns its length. */
    int pushArgument(int depth, Codec codec, @Nullable Object argument) {
        starts[depth] = arguments.size();
        codec.writeAdmitted(argument, arguments);
        ends[depth] = arguments.size();
        return ends[depth] - starts[depth];
    }

    void dropArgument(int depth) {
        arguments.truncate(starts[depth]);
    }

    int argumentBytes() {
        return arguments.size();
    }

    /** As {@link Paths#closesCycle}, for a recursive call. */
    boolean closesCycle(int depth) {
        byte[] bytes = arguments.buffer();
        for (int above = 0; above < depth; above++) {
            if (places[above] == places[depth]
                    && Arrays.equals(bytes, starts[above], ends[above], bytes, starts[depth], ends[depth])) {
                return true;
            }
        }
        return false;
    }

    void clear() {
        if (arguments.truncate(0).buffer().length > MOST_KEPT_BYTES) {
            arguments = new Encoder();
        }
    }
}
