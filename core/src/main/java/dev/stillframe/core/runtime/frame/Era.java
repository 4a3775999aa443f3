package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import java.util.List;

/**
 * A few timekeepers' processes, any two majorities of which meet. Any leader may name an era, and nobody need agree: groups
 * in different eras only cannot be read together.
 *
 * @param number leaders move to the highest that they can reach
 * @param id drawn at random, and never {@link #ALONE}
 * @param draws how often in a row the timekeepers have been drawn away from leaders that they suited
 */
public record Era(long number, long id, List<Keeper> keepers, int draws) {
    /** Stands for an era's id where there is none. */
    static final long ALONE = 0;

    static final int MOST_KEEPERS = 3;
    static final int MOST_DRAWS = 6;
    static final Era NONE = new Era(0, ALONE, List.of(), 0);

    /** One run of a node. After a restart it has forgotten its number, and no longer counts. */
    public record Keeper(int node, long run) {}

    static Era read(Decoder in) {
        var era = new Era(
                in.varint(),
                in.i64(),
                in.list(each -> new Keeper(each.below(Integer.MAX_VALUE), each.i64())),
                in.below(MOST_DRAWS + 1));
        if (era.keepers.size() > MOST_KEEPERS || era.keepers.isEmpty() != (era.id == ALONE)) {
            throw new MalformedException("an era has " + era.keepers.size() + " timekeepers");
        }
        return era.exists() ? era : NONE;
    }

    void write(Encoder out) {
        out.varint(number)
                .i64(id)
                .list(keepers, (keeper, to) -> to.varint(keeper.node()).i64(keeper.run()))
                .varint(draws);
    }

    boolean exists() {
        return id != ALONE;
    }

    int majority() {
        return keepers.size() / 2 + 1;
    }

    boolean isAfter(Era other) {
        return number != other.number ? number > other.number : id > other.id;
    }
}
