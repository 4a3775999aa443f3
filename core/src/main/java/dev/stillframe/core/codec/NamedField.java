package dev.stillframe.core.codec;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A field of a record, or of a record within it, as an operator names it: {@code body}, or {@code address.city}. */
public final class NamedField {
    private record Step(RecordCodec record, Component field) {}

    private final List<Step> steps = new ArrayList<>();
    private final Codec codec;

    /**
     * An empty name stands for the whole value.
     *
     * @throws BadValueException if the type has no such field
     */
    public NamedField(Codec type, String name) {
        Codec at = type;
        for (String part : name.isEmpty() ? new String[0] : name.split("\\.", -1)) {
            if (!(at instanceof RecordCodec record)) {
                throw new BadValueException("there is no field " + BadValueException.quote(part) + ", since "
                        + at.type.getSimpleName() + " is no record: change all of it");
            }
            int place = record.fieldNames().indexOf(part);
            if (place < 0) {
                throw new BadValueException("there is no field " + BadValueException.quote(part) + ": " + record.title
                        + " has " + record.fieldNames());
            }
            steps.add(new Step(record, record.fields().get(place)));
            at = record.fields().get(place).codec();
        }
        this.codec = at;
    }

    public Codec codec() {
        return codec;
    }

    public boolean isWhole() {
        return steps.isEmpty();
    }

    /** False if a record on the way to it is null. */
    public boolean isIn(@Nullable Object value) {
        return isWhole() || follow(value, steps.size() - 1) != null;
    }

    public @Nullable Object in(@Nullable Object value) {
        return follow(value, steps.size());
    }

    /** A value that it {@link #isIn}, with another in this field. This runs constructors, and throws what they do. */
    public @Nullable Object replacedIn(@Nullable Object value, @Nullable Object replacement) {
        Object made = replacement;
        for (int level = steps.size() - 1; level >= 0; level--) {
            Step step = steps.get(level);
            made = step.record().with(Objects.requireNonNull(follow(value, level)), step.field(), made, level + 1);
        }
        return made;
    }

    private @Nullable Object follow(@Nullable Object value, int levels) {
        Object at = value;
        for (int level = 0; level < levels && at != null; level++) {
            at = steps.get(level)
                    .record()
                    .access
                    .get(at, steps.get(level).field().index());
        }
        return at;
    }
}
