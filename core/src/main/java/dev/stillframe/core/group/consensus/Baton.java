package dev.stillframe.core.group.consensus;

import static dev.stillframe.core.group.log.Slice.readNumber;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.log.Log;

/**
 * What lets one later process go on as the one that stopped.
 *
 * @param joined where that one had joined
 */
record Baton(LogPosition joined, Stored stored) {
    /** All that a replica has promised. Two logs that end in the same position are the same. */
    record Stored(long term, long campaign, LogPosition last) {
        static Stored in(Log log) {
            return new Stored(
                    log.vote().term(),
                    log.vote().campaign(),
                    new LogPosition(log.entries().lastIndex(), log.entries().lastTerm()));
        }

        void write(Encoder out) {
            last.write(out.varint(term).i64(campaign));
        }

        static Stored read(Decoder in) {
            return new Stored(readNumber(in), in.i64(), LogPosition.read(in));
        }
    }

    void write(Encoder out) {
        joined.write(out);
        stored.write(out);
    }

    static Baton read(Decoder in) {
        return new Baton(LogPosition.read(in), Stored.read(in));
    }
}
