package dev.stillframe.core.group.catalog;

import dev.stillframe.core.app.Program;
import dev.stillframe.core.app.StoredType;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.codec.Erasure;
import dev.stillframe.core.codec.FormerFields;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The fields of one application that {@code deploy --erase} has given up: the only stored fields that its running code may lack.
 * They are one row of the state, which only an activation writes. Each stands until a release has its field again, and such a
 * release is refused while any stored value holds the field. So nothing depends on how far the {@link Sweep} has come.
 * One thread at a time uses this.
 */
public final class Erasures {
    private record Entry(String service, String slot, Erasure erasure) {
        boolean isOf(StoredType type) {
            return service.equals(type.service()) && slot.equals(type.slot());
        }
    }

    private final List<Entry> entries;

    private Erasures(List<Entry> entries) {
        this.entries = entries;
    }

    public static Erasures of(Rows state, String application) {
        byte[] row = state.get(keyOf(application));
        return new Erasures(
                row == null
                        ? List.of()
                        : new Decoder(row).list(in -> new Entry(in.string(), in.string(), Erasure.read(in))));
    }

    /** Whether a deployment has ever made sure that the running code knows every field that this group holds. */
    public static boolean areOnRecord(Rows state, String application) {
        return state.get(keyOf(application)) != null;
    }

    /** Those that some names stand for in a program. A name that no version on record has had stands for none. */
    public static Erasures named(List<String> names, Program program, FormerFields former) {
        List<Entry> entries = new ArrayList<>();
        StoredType.allOf(program).forEach(type -> {
            for (String name : names) {
                Erasure erasure = former.erasure(type.codec(), name);
                if (erasure != null) {
                    entries.add(new Entry(type.service(), type.slot(), erasure));
                }
            }
        });
        return new Erasures(entries);
    }

    public void store(WritableRows state, String application) {
        Encoder row = new Encoder()
                .list(
                        entries,
                        (entry, out) -> entry.erasure()
                                .write(out.string(entry.service()).string(entry.slot())));
        state.put(keyOf(application), row.toBytes());
    }

    public boolean isEmpty() {
        return entries.isEmpty();
    }

    public List<String> names() {
        return entries.stream().map(entry -> entry.erasure().name()).distinct().toList();
    }

    public boolean concern(StoredType type) {
        return entries.stream().anyMatch(entry -> entry.isOf(type));
    }

    /** Whether one program has a table or a method that they concern, and another has not. */
    public boolean concernMoreOf(Program next, Program other) {
        return entries.stream()
                .anyMatch(entry -> StoredType.allOf(next).anyMatch(entry::isOf)
                        && StoredType.allOf(other).noneMatch(entry::isOf));
    }

    public Erasures plus(Erasures more) {
        return new Erasures(Stream.concat(entries.stream(), more.entries.stream())
                .distinct()
                .toList());
    }

    /** Those whose fields a program has again. */
    public Erasures endedBy(Program next) {
        return new Erasures(entries.stream().filter(entry -> ends(next, entry)).toList());
    }

    /** The others, among them those of tables and methods that it lacks. */
    public Erasures standingUnder(Program next) {
        return new Erasures(entries.stream().filter(entry -> !ends(next, entry)).toList());
    }

    /** A stored value without their fields. That is the same array if it holds none. */
    public byte[] strip(StoredType type, byte[] value) {
        byte[] stripped = value;
        for (Entry entry : entries) {
            stripped = entry.isOf(type) ? entry.erasure().strip(stripped) : stripped;
        }
        return stripped;
    }

    /** The name of one of their fields that a stored value still holds, if there is one. */
    public @Nullable String heldIn(StoredType type, byte[] value) {
        for (Entry entry : entries) {
            if (entry.isOf(type) && entry.erasure().strip(value).length < value.length) {
                return entry.erasure().name();
            }
        }
        return null;
    }

    private static boolean ends(Program next, Entry entry) {
        return StoredType.allOf(next)
                .anyMatch(type -> entry.isOf(type) && entry.erasure().isEndedBy(type.codec()));
    }

    /** The lower numbers are those of other rows, or were. */
    private static byte[] keyOf(String application) {
        return StateKeys.Space.PAST_RELEASES.key().string(application).u8(4).toBytes();
    }
}
