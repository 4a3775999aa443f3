package dev.stillframe.core.updates.lead;

import dev.stillframe.core.app.Program;
import dev.stillframe.core.app.StoredType;
import dev.stillframe.core.codec.FormerFields;
import dev.stillframe.core.codec.StoredFields;
import dev.stillframe.core.group.catalog.DoubtfulKey;
import dev.stillframe.core.group.catalog.Erasures;
import dev.stillframe.core.group.catalog.FieldHistory;
import dev.stillframe.core.group.state.Rows;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Judges stored values by their fields, for a release that is to be deployed: it must have each field that holds data and is not
 * erased, and must not find what is left of one that is. One thread at a time uses this.
 */
public final class FieldCheck {
    /**
     * A field that stands in the way.
     *
     * @param reason goes on from "a row holds"
     * @param erasable whether {@code --erase} would take it out of the way
     */
    public record Finding(String field, String reason, boolean erasable) {}

    private final Rows state;
    private final @Nullable Program running;
    private final Program next;
    private final List<String> erased;
    private final Erasures ended;

    // A fence makes a check for each block, and most need none of these.
    private @Nullable FormerFields former;
    private @Nullable Erasures standing;
    private @Nullable Erasures doubtful;
    private @Nullable List<DoubtfulKey> keys;

    /** {@code erased} are the names that the deployment gives up. */
    FieldCheck(Rows state, @Nullable Program running, Program next, List<String> erased) {
        this.state = state;
        this.running = running;
        this.next = next;
        this.erased = erased;
        this.ended = Erasures.of(state, next.name()).endedBy(next);
    }

    List<Finding> findingsIn(StoredType type, byte[] value) {
        List<Finding> findings = new ArrayList<>(0);
        String returning = ended.heldIn(type.service(), type.slot(), value);
        if (returning != null) {
            findings.add(new Finding(
                    returning,
                    returning
                            + ", which was erased, so this jar would bring back its old value. Wait until `stillframe status`"
                            + " shows no erasing and no waiting messages. Those to a removed service need a jar that has the service and lacks the field."
                            + " If it shows neither, deploy a jar without the field again, with --erase " + returning,
                    false));
        }
        if (StoredFields.holdsUnknown(type.codec(), value)) {
            former = former != null ? former : FieldHistory.lackedBy(next, state, running);
            for (FormerFields.Lacked field :
                    former.lackedIn(type.codec(), standing().strip(type, value))) {
                findings.add(new Finding(field.name(), field.name() + reasonOf(field), field.whyKept() == null));
            }
        }
        return findings;
    }

    /** The name of a {@linkplain Erasures#doubtful doubtful} field that a value or its key would still hold after the erasure, if there is one. */
    @Nullable
    String doubtfulIn(String service, String slot, byte[] value) {
        keys = keys != null ? keys : DoubtfulKey.allFor(erased, next, state, running);
        for (DoubtfulKey key : keys) {
            if (key.service().equals(service) && key.slot().equals(slot)) {
                return key.field();
            }
        }
        doubtful = doubtful != null ? doubtful : Erasures.doubtful(erased, next, state, running);
        return doubtful.isEmpty()
                ? null
                : doubtful.heldIn(service, slot, standing().strip(service, slot, value));
    }

    private Erasures standing() {
        if (standing == null) {
            standing = Erasures.of(state, next.name())
                    .standingUnder(next)
                    .plus(Erasures.named(erased, next, state, running));
        }
        return standing;
    }

    /** What to do about some findings, if anything is to be said. */
    public static List<String> adviceOn(Collection<Finding> findings) {
        String options = findings.stream()
                .filter(Finding::erasable)
                .map(finding -> "--erase " + finding.field())
                .distinct()
                .collect(Collectors.joining(" "));
        return options.isEmpty()
                ? List.of()
                : List.of(
                        "To keep that data, keep the field in its record. To get an older version's logic back, build its code with"
                                + " today's records, and deploy that jar.",
                        "To delete that data for good, deploy this jar with " + options);
    }

    private static String reasonOf(FormerFields.Lacked field) {
        if (field.whyKept() != null) {
            return ", but " + field.whyKept();
        }
        return field.isNamed()
                ? ", which this jar lacks"
                : ", a field that this jar lacks and whose name is not on record";
    }
}
