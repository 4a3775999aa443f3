package dev.stillframe.core.across.change;

import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.base.cluster.NodeSets;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Transition;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The shape that a wish asks for. It says which epoch comes next from wherever the cluster stands, so nothing is counted twice. */
public sealed interface Goal {
    /** Null once there is no step left to take. */
    @Nullable
    Topology next(Topology now);

    /** Whatever is under way, and no more. */
    record None() implements Goal {
        @Override
        public @Nullable Topology next(Topology now) {
            return null;
        }
    }

    /** A change that one epoch makes: new groups, or other readers or addresses. */
    record OneEpoch(Topology wanted) implements Goal {
        @Override
        public @Nullable Topology next(Topology now) {
            return now.epoch() < wanted.epoch() ? wanted : null;
        }
    }

    /** @param dropMessages whether a group that cannot be asked may go with the messages that it kept after a loss */
    record WithoutGroup(int group, boolean dropMessages) implements Goal {
        @Override
        public @Nullable Topology next(Topology now) {
            return now.hasGroup(group) ? NextEpoch.removeGroup(now, group) : null;
        }
    }

    record Size(int replicas) implements Goal {
        @Override
        public @Nullable Topology next(Topology now) {
            return NextEpoch.hasSize(now, replicas) ? null : NextEpoch.resize(now, replicas);
        }
    }

    /**
     * @param sets of shared nodes, or 0 for separate nodes
     * @param replica the number that moves next, for which the wish brings nodes
     */
    record Layout(int sets, int replica) implements Goal {
        @Override
        public @Nullable Topology next(Topology now) {
            List<Integer> left = new NodeSets(now).misplaced(sets);
            return left.isEmpty()
                    ? null
                    : NextEpoch.move(now, left.contains(replica) ? replica : left.getFirst(), sets);
        }
    }

    /**
     * A spare takes the place of a process.
     *
     * @param repair whether the controller has wished for it, because that process is silent
     */
    record Handover(int process, int spare, boolean repair) implements Goal {
        @Override
        public @Nullable Topology next(Topology now) {
            return now.isSpare(spare) && now.processes().contains(process) && !now.isSpare(process)
                    ? NextEpoch.handOver(now, process, spare)
                    : null;
        }

        @Override
        public boolean removesOnly(List<Integer> seats, Topology now) {
            return false;
        }
    }

    /** A later cluster version. It takes no epoch, since a version only rises, and so no two accounts of it can disagree. */
    record Upgrade(int version) implements Goal {
        @Override
        public @Nullable Topology next(Topology now) {
            return null;
        }
    }

    default boolean isRepair() {
        return this instanceof Handover handover && handover.repair();
    }

    /** Whether its steps give replicas other disks. */
    default boolean moves() {
        return this instanceof Layout || this instanceof Handover;
    }

    /** Whether it takes several epochs, between which a goal of its kind may take its place. */
    default boolean isGradual() {
        return this instanceof Size || this instanceof Layout;
    }

    /** Whether its next step only takes away some of these seats. */
    default boolean removesOnly(List<Integer> seats, Topology now) {
        Topology next = isGradual() ? null : next(now);
        if (next == null) {
            return false;
        }
        var step = new Transition(now, next);
        return step.joining().isEmpty() && !step.leaving().isEmpty() && seats.containsAll(step.leaving());
    }

    static Goal read(Decoder in) {
        return switch (in.below(7)) {
            case 0 -> new None();
            case 1 -> new OneEpoch(Topology.read(in));
            case 2 -> new WithoutGroup(in.below(Topology.MOST_GROUPS), in.bool());
            case 3 -> new Size(1 + in.below(Topology.MOST_REPLICAS));
            case 5 -> new Handover(in.below(Integer.MAX_VALUE), in.below(Integer.MAX_VALUE), in.bool());
            case 6 -> new Upgrade(in.below(Integer.MAX_VALUE));
            default -> new Layout(in.below(Topology.MOST_GROUPS + 1), in.below(Topology.MOST_REPLICAS));
        };
    }

    default void write(Encoder out) {
        switch (this) {
            case None _ -> out.u8(0);
            case Upgrade upgrade -> out.u8(6).varint(upgrade.version());
            case Handover handover ->
                out.u8(5).varint(handover.process()).varint(handover.spare()).bool(handover.repair());
            case OneEpoch one -> one.wanted().write(out.u8(1));
            case WithoutGroup without -> out.u8(2).varint(without.group()).bool(without.dropMessages());
            case Size size -> out.u8(3).varint(size.replicas() - 1);
            case Layout layout -> out.u8(4).varint(layout.sets()).varint(layout.replica());
        }
    }
}
