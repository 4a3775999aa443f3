package dev.stillframe.core.reads.read;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.reads.chain.Conclusion;
import dev.stillframe.core.reads.watch.Observation;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Response;
import java.util.List;

/** How a piece of {@link Work} ended. */
sealed interface Outcome {
    /**
     * A read's response, or the refusal of a whole inquiry.
     *
     * @param onlyGroup the group that the read stayed in, if it touched just one
     */
    record Replied(Response response, int onlyGroup) implements Outcome {}

    /** One conclusion for each of an inquiry's questions. */
    record Concluded(List<Conclusion> conclusions) implements Outcome {}

    /** What a run of a watched read came to. */
    record Observed(Observation observation) implements Outcome {}

    /** Nobody has run it, or not to its end, and another node may do better. */
    record Declined() implements Outcome {}

    /**
     * A reader has stopped waiting for some groups on behalf of an update. Only the leader can tell whether they are late, or the reader is.
     *
     * @param dead whether it takes them for dead. Otherwise they are silent, or it has used up its part of the update's time
     */
    record Stuck(List<Integer> groups, boolean dead) implements Outcome {}

    static Replied refused(Failure failure) {
        return new Replied(failure, Topology.NO_GROUP);
    }

    static Outcome read(Decoder in) {
        return switch (in.below(5)) {
            case 0 -> new Replied(Response.read(in), in.below(Topology.MOST_GROUPS + 1) - 1);
            case 1 -> new Concluded(in.list(Conclusion::read));
            case 2 -> new Declined();
            case 3 -> new Stuck(readGroups(in), in.bool());
            default -> new Observed(Observation.read(in));
        };
    }

    static void write(Outcome outcome, Encoder out) {
        switch (outcome) {
            case Replied replied -> {
                Response.write(replied.response(), out.varint(0));
                out.varint(replied.onlyGroup() + 1);
            }
            case Concluded concluded -> out.varint(1).list(concluded.conclusions(), Conclusion::write);
            case Declined _ -> out.varint(2);
            case Observed observed -> observed.observation().write(out.varint(4));
            case Stuck stuck -> writeGroups(stuck.groups(), out.varint(3)).bool(stuck.dead());
        }
    }

    static List<Integer> readGroups(Decoder in) {
        return in.list(each -> each.below(Topology.MOST_GROUPS));
    }

    static Encoder writeGroups(List<Integer> groups, Encoder out) {
        return out.list(groups, (group, each) -> each.varint(group));
    }
}
