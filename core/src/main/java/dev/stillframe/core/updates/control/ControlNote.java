package dev.stillframe.core.updates.control;

import dev.stillframe.core.base.cluster.Software;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** What the controller and the other seats tell each other. */
public sealed interface ControlNote extends LinkMessage
        permits Standing,
                ControlNote.Call,
                ControlNote.Stop,
                ControlNote.Leave,
                ControlNote.Found,
                ControlNote.Founded,
                ControlNote.Ping,
                ControlNote.Silent,
                ControlNote.Copy,
                ControlNote.Copied {
    /**
     * Asks for a {@link Standing}.
     *
     * @param suspect a silent process, or {@link Topology#NO_NODE}
     * @param shun whether to drop that one's messages for the next few seconds
     */
    record Call(long askedAt, int suspect, boolean shun) implements ControlNote {}

    /** Asks whether a process is there, or answers that it is. */
    record Ping(boolean answer) implements ControlNote {}

    /** Tells the controller's siblings how many rounds each silent process has missed, so that a new leader need not count anew. */
    record Silent(Map<Integer, Integer> missedRounds) implements ControlNote {}

    /**
     * Has a spare copy the state of each replica of a process. It gives up unless this is repeated.
     *
     * @param request differs whenever the controller wants a copy that is newer than its question
     * @param sources one for each of those replicas
     */
    record Copy(long epoch, int process, long request, List<Source> sources) implements ControlNote {}

    /** The least height of a copy, and the replica that is too busy to be asked first. */
    record Source(long height, int leader) {}

    /**
     * A spare's answer.
     *
     * @param groups how many of the groups it has copied once
     * @param request the last for which it has brought all of them up to date, or 0
     */
    record Copied(int process, int groups, long request) implements ControlNote {}

    private static int readNode(Decoder in) {
        return in.below(Integer.MAX_VALUE) + Topology.NO_NODE;
    }

    private static Encoder writeNode(int node, Encoder out) {
        return out.varint(node - Topology.NO_NODE);
    }

    /** Stops a process whose replicas are to move in the epoch after this one. */
    record Stop(long epoch) implements ControlNote {}

    /** Has a process turn its clients away, since the epoch after this one leaves it out. */
    record Leave(long epoch) implements ControlNote {}

    /** Gives a shared node the first state of its replica of a new group. */
    record Found(int group, byte[] founding) implements ControlNote {}

    record Founded(int group) implements ControlNote {}

    static ControlNote read(Decoder in) {
        return switch (in.below(10)) {
            case 0 -> new Call(in.i64(), readNode(in), in.bool());
            case 1 ->
                new Standing(
                        in.i64(),
                        in.bool(),
                        in.bool(),
                        in.i64(),
                        in.varint(),
                        in.i64(),
                        readNode(in),
                        readNode(in),
                        Software.read(in),
                        in.below(Integer.MAX_VALUE));
            case 2 -> new Stop(in.i64());
            case 3 -> new Leave(in.i64());
            case 4 -> new Found(in.below(Topology.MOST_GROUPS), in.bytes());
            case 6 ->
                new Silent(in.list(_ -> Map.entry(readNode(in), in.below(Integer.MAX_VALUE))).stream()
                        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Math::min)));
            case 7 -> new Copy(in.i64(), readNode(in), in.i64(), in.list(_ -> new Source(in.varint(), readNode(in))));
            case 8 -> new Copied(readNode(in), in.below(Topology.MOST_GROUPS + 1), in.i64());
            case 9 -> new Ping(in.bool());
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
            case Call call ->
                writeNode(call.suspect(), out.u8(0).i64(call.askedAt())).bool(call.shun());
            case Ping ping -> out.u8(9).bool(ping.answer());
            case Silent silent ->
                out.u8(6)
                        .list(
                                new TreeMap<>(silent.missedRounds()).entrySet(),
                                (each, to) -> writeNode(each.getKey(), to).varint(each.getValue()));
            case Copy copy ->
                writeNode(copy.process(), out.u8(7).i64(copy.epoch()))
                        .i64(copy.request())
                        .list(copy.sources(), (each, to) -> writeNode(each.leader(), to.varint(each.height())));
            case Copied copied ->
                writeNode(copied.process(), out.u8(8)).varint(copied.groups()).i64(copied.request());
            case Standing standing -> {
                out.u8(1)
                        .i64(standing.askedAt())
                        .bool(standing.ready())
                        .bool(standing.leads())
                        .i64(standing.settledEpoch())
                        .varint(standing.height())
                        .i64(standing.clockMicros());
                writeNode(standing.shunned(), writeNode(standing.missing(), out));
                standing.software().write(out).varint(standing.version());
            }
            case Stop stop -> out.u8(2).i64(stop.epoch());
            case Leave leave -> out.u8(3).i64(leave.epoch());
            case Found found -> out.u8(4).varint(found.group()).bytes(found.founding());
            case Founded founded -> out.u8(5).varint(founded.group());
        }
    }
}
