package dev.stillframe.core.across.change;

import dev.stillframe.core.base.cluster.Sharing;
import dev.stillframe.core.base.cluster.Signers;
import dev.stillframe.core.base.cluster.Spread;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Transition;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * What a command asks of the cluster.
 *
 * @param id is drawn at random, so that a wish which is sent again is known
 * @param command as an operator would type it, such as {@code replicas 5}
 * @param from the topology for which the command checked it
 * @param signers those of the command's cluster file, which may go further back than any node's
 */
public record Wish(
        long id, String command, Goal goal, Topology from, Signers signers, Enrolment enrolment, Sharing allowed) {
    public static final String ADD_GROUPS = "group add";
    public static final String ADD_READERS = "reader add";
    public static final String ADD_SPARES = "spare add";

    /** Begins what stands for a command in the controller's own wishes. */
    public static final String REPAIR = "the repair of ";

    /** The same, for one that takes back an addition which is in a repair's way. */
    public static final String UNDOING = "the undoing of ";

    /** One that must keep the rules for hosts and zones. */
    public Wish(long id, String command, Goal goal, Topology from, Signers signers, Enrolment enrolment) {
        this(id, command, goal, from, signers, enrolment, Sharing.NOTHING);
    }

    /** For a message. */
    public String title() {
        return command.startsWith(REPAIR) || command.startsWith(UNDOING) ? command : "`stillframe " + command + "`";
    }

    /** Whether the cluster has moved on, and has the shape that it asks for. */
    public boolean isMetBy(Topology now) {
        if (now.epoch() <= from.epoch() || goal.next(now) != null || goal instanceof Goal.Upgrade) {
            return false;
        }
        return !(goal instanceof Goal.OneEpoch(Topology wanted))
                || (now.nodes() >= wanted.nodes()
                        && IntStream.range(0, wanted.nodes())
                                .filter(node -> node >= from.nodes()
                                        || !from.seats()
                                                .get(node)
                                                .equals(wanted.seats().get(node)))
                                .allMatch(node -> now.seats()
                                        .get(node)
                                        .equals(wanted.seats().get(node))));
    }

    /** Looks at its next step, and at all that follow without new machines, so that it is not refused half way. */
    public Optional<Spread.Harm> harmAhead(Spread now, Spread next) {
        Spread last = now;
        for (Spread step = next; ; ) {
            Optional<Spread.Harm> harm = step.harmSince(last, allowed);
            Topology later = goal.next(step.topology());
            if (harm.isPresent()
                    || (later != null
                            && !new Transition(step.topology(), later)
                                    .newProcesses()
                                    .isEmpty())) {
                return harm;
            } else if (later == null) {
                return step.harmSince(now, allowed);
            }
            last = step;
            step = step.under(later);
        }
    }

    public byte[] toBytes() {
        var out = new Encoder();
        write(out);
        return out.toBytes();
    }

    public static Wish read(Decoder in) {
        return new Wish(
                in.i64(),
                in.string(),
                Goal.read(in),
                Topology.read(in),
                Signers.read(in),
                Enrolment.read(in),
                in.oneOf(Sharing.values()));
    }

    public void write(Encoder out) {
        goal.write(out.i64(id).string(command));
        from.write(out);
        signers.write(out);
        enrolment.write(out);
        out.u8(allowed.ordinal());
    }
}
