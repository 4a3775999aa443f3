package dev.stillframe.core.updates.control;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;

/** What the controller and the other seats tell each other. */
public sealed interface ControlNote extends LinkMessage
        permits Standing,
                ControlNote.Call,
                ControlNote.Stop,
                ControlNote.Leave,
                ControlNote.Found,
                ControlNote.Founded {
    /** Asks for a {@link Standing}. */
    record Call(long askedAt) implements ControlNote {}

    /** Stops a process whose replicas are to move in the epoch after this one. */
    record Stop(long epoch) implements ControlNote {}

    /** Has a process turn its clients away, since the epoch after this one leaves it out. */
    record Leave(long epoch) implements ControlNote {}

    /** Gives a shared node the first state of its replica of a new group. */
    record Found(int group, byte[] founding) implements ControlNote {}

    record Founded(int group) implements ControlNote {}

    static ControlNote read(Decoder in) {
        return switch (in.below(6)) {
            case 0 -> new Call(in.i64());
            case 1 -> new Standing(in.i64(), in.bool(), in.bool(), in.i64(), in.varint(), in.i64());
            case 2 -> new Stop(in.i64());
            case 3 -> new Leave(in.i64());
            case 4 -> new Found(in.below(Topology.MOST_GROUPS), in.bytes());
            default -> new Founded(in.below(Topology.MOST_GROUPS));
        };
    }

    @Override
    default Tag tag() {
        return Tag.CONTROL;
    }

    @Override
    default void write(Encoder out) {
        switch (this) {
            case Call call -> out.u8(0).i64(call.askedAt());
            case Standing standing ->
                out.u8(1)
                        .i64(standing.askedAt())
                        .bool(standing.ready())
                        .bool(standing.leads())
                        .i64(standing.settledEpoch())
                        .varint(standing.height())
                        .i64(standing.clockMicros());
            case Stop stop -> out.u8(2).i64(stop.epoch());
            case Leave leave -> out.u8(3).i64(leave.epoch());
            case Found found -> out.u8(4).varint(found.group()).bytes(found.founding());
            case Founded founded -> out.u8(5).varint(founded.group());
        }
    }
}
