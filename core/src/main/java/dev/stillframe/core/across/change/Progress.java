package dev.stillframe.core.across.change;

import dev.stillframe.core.base.cluster.Epoch;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Transition;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * What the controller tells a command.
 *
 * @param now the topology that it runs under
 * @param change null if its group has never had a wish
 */
public record Progress(Topology now, @Nullable Change change, Wait waiting) {
    /** What has become of a wish that the cluster once took. */
    public sealed interface Fate {
        record UnderWay() implements Fate {}

        record Fulfilled() implements Fate {}

        record Failed(String reason) implements Fate {}

        /** This leader is behind, or its group has lost the row. Stating it again tells which. */
        record Unknown() implements Fate {}
    }

    /** Whether the cluster is part of the way through a change. */
    public boolean hasBegun() {
        return change != null && change.hasBegun();
    }

    /** Whether it has agreed on an epoch that has yet to begin. */
    public boolean hasPendingStep() {
        return change != null && change.pendingAt(now) != null;
    }

    public Fate fateOf(Wish wish) {
        if (change != null && change.refused() != null && change.refused().wishId() == wish.id()) {
            return new Fate.Failed(change.refused().reason());
        }
        if (change != null && change.wish().id() == wish.id()) {
            return change.running() ? new Fate.UnderWay() : new Fate.Fulfilled();
        }
        boolean undone = change != null && change.wish().id() == Change.sequelOf(wish.id());
        if (change != null && undone && (change.pendingAt(now) == null || awaitingNodes() != null)) {
            return new Fate.Fulfilled();
        }
        if (undone
                || (change != null
                        && change.running()
                        && change.wish().command().equals(wish.command())
                        && wish.goal().isGradual())) {
            return new Fate.UnderWay();
        }
        return wish.isMetBy(now) ? new Fate.Fulfilled() : new Fate.Unknown();
    }

    /** The agreed epoch whose new readers or groups must be in place before it can begin, if there is one. A cluster file lists those early. */
    public @Nullable Epoch awaitingNodes() {
        Step step = change == null ? null : change.pendingAt(now);
        if (step == null) {
            return null;
        }
        var transition = new Transition(now, step.topology());
        return transition.awaitedProcesses().isEmpty() && transition.newGroups().isEmpty() ? null : step.epoch();
    }

    public static Progress read(Decoder in) {
        return new Progress(
                Topology.read(in),
                in.bool() ? Change.read(in) : null,
                new Wait(in.string(), in.list(Decoder::string), in.bool()));
    }

    public byte[] toBytes() {
        var out = new Encoder();
        now.write(out);
        out.bool(change != null);
        if (change != null) {
            change.write(out);
        }
        return out.string(waiting.what())
                .list(waiting.on(), (name, to) -> to.string(name))
                .bool(waiting.passing())
                .toBytes();
    }
}
