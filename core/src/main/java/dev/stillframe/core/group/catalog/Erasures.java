package dev.stillframe.core.group.catalog;

import dev.stillframe.core.app.Program;
import dev.stillframe.core.app.ServiceType;
import dev.stillframe.core.app.StoredType;
import dev.stillframe.core.app.TypeHistory;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.codec.Erasure;
import dev.stillframe.core.codec.FormerFields;
import dev.stillframe.core.codec.TypeShape;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The fields of one application that {@code deploy --erase} has given up: the only stored fields that its running code may lack.
 * They are one row of the state, which only an activation writes. Each stands until a release has its field again, and such a
 * release is refused while any stored value holds the field. So nothing depends on how far the {@link Sweep} has come.
 * One thread at a time uses this.
 */
public final class Erasures {
    /** @param deployment the one that erased it, as an {@link ErasureReport} knows it */
    private record Entry(String service, String slot, Erasure erasure, long deployment) {
        Entry by(long other) {
            return new Entry(service, slot, erasure, other);
        }

        boolean isOf(StoredType type) {
            return isOf(type.service(), type.slot());
        }

        boolean isOf(String otherService, String otherSlot) {
            return service.equals(otherService) && slot.equals(otherSlot);
        }
    }

    private final List<Entry> entries;

    /** The latest deployment that has written the row. */
    private final long activated;

    private Erasures(long activated, List<Entry> entries) {
        this.activated = activated;
        this.entries = entries;
    }

    public static Erasures of(Rows state, String application) {
        byte[] row = state.get(keyOf(application));
        if (row == null) {
            return new Erasures(0, List.of());
        }
        var in = new Decoder(row);
        return new Erasures(in.i64(), in.list(_ -> new Entry(in.string(), in.string(), Erasure.read(in), in.i64())));
    }

    /** Whether a deployment has ever made sure that the running code knows every field that this group holds. */
    public static boolean areOnRecord(Rows state, String application) {
        return state.get(keyOf(application)) != null;
    }

    /**
     * Those that some names stand for in a program, and in the tables and methods that it leaves or finds left behind. A name that no
     * version on record has had stands for none.
     */
    public static Erasures named(List<String> names, Program program, Rows state, @Nullable Program running) {
        if (names.isEmpty()) {
            return new Erasures(0, List.of());
        }
        FormerFields former = FieldHistory.lackedBy(program, state, running);
        List<Entry> entries = inLeft(
                names,
                program,
                state,
                running,
                (shapes, name) ->
                        Stream.ofNullable(former.erasureFromLeft(shapes, name)).toList());
        StoredType.allOf(program).forEach(type -> {
            for (String name : names) {
                Erasure erasure = former.erasure(type.codec(), name);
                if (erasure != null) {
                    entries.add(new Entry(type.service(), type.slot(), erasure, 0));
                }
            }
        });
        return new Erasures(0, entries);
    }

    /**
     * Every field for which the names may stand where a program has no code: in what is left behind, and in the parts of a message that
     * its method's type lacks. None may hold data once the {@linkplain #named named} ones are stripped, since that data could return.
     */
    public static Erasures doubtful(List<String> names, Program program, Rows state, @Nullable Program running) {
        if (names.isEmpty()) {
            return new Erasures(0, List.of());
        }
        FormerFields former = FieldHistory.lackedBy(program, state, running);
        List<Entry> entries =
                inLeft(names, program, state, running, (shapes, name) -> former.searches(null, shapes, name));
        for (ServiceType service : program.services()) {
            TypeHistory history = PastTypes.of(state, program.name(), service.name(), running);
            StoredType.allOf(service)
                    .filter(type -> !StoredType.isOfTable(type.slot()))
                    .forEach(type -> names.stream()
                            .flatMap(name -> former.searches(type.codec(), history.shapesOf(type), name).stream())
                            .forEach(search -> entries.add(new Entry(type.service(), type.slot(), search, 0))));
        }
        return new Erasures(0, entries);
    }

    private static List<Entry> inLeft(
            List<String> names,
            Program program,
            Rows state,
            @Nullable Program running,
            BiFunction<List<TypeShape>, String, List<Erasure>> erasuresOf) {
        List<Entry> entries = new ArrayList<>();
        for (String service : PastTypes.services(state, program.name(), running)) {
            PastTypes.of(state, program.name(), service, running)
                    .shapesLackedBy(program.service(service))
                    .forEach((slot, shapes) -> {
                        for (String name : names) {
                            for (Erasure erasure : erasuresOf.apply(shapes, name)) {
                                entries.add(new Entry(service, slot, erasure, 0));
                            }
                        }
                    });
        }
        return entries;
    }

    /** As a deployment that is being activated erases them. */
    public Erasures by(long deployment) {
        return new Erasures(
                deployment, entries.stream().map(entry -> entry.by(deployment)).toList());
    }

    public void store(WritableRows state, String application) {
        Encoder row = new Encoder().i64(activated).list(entries, (entry, out) -> {
            entry.erasure().write(out.string(entry.service()).string(entry.slot()));
            out.i64(entry.deployment());
        });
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

    /** The tables that are left behind under a release and that they concern, each with its slot. */
    public Map<Leftovers.Table, String> leftTables(Leftovers leftovers, Placement release) {
        Map<Leftovers.Table, String> slots = new LinkedHashMap<>();
        for (Entry entry : entries) {
            leftovers.tablesOf(entry.service(), entry.slot(), release).forEach(table -> slots.put(table, entry.slot()));
        }
        return slots;
    }

    /** Whether one program has a table or a method that they concern, and another has not. */
    public boolean concernMoreOf(Program next, Program other) {
        return entries.stream()
                .anyMatch(entry -> StoredType.allOf(next).anyMatch(entry::isOf)
                        && StoredType.allOf(other).noneMatch(entry::isOf));
    }

    /** A field that is erased again stays the first deployment's. */
    public Erasures plus(Erasures more) {
        Map<Entry, Entry> all = new LinkedHashMap<>();
        Stream.concat(entries.stream(), more.entries.stream()).forEach(entry -> all.putIfAbsent(entry.by(0), entry));
        return new Erasures(Math.max(activated, more.activated), List.copyOf(all.values()));
    }

    public ErasureReport reportOn(int group, Program next) {
        List<Entry> ended = endedBy(next).entries;
        long latest = ended.stream().mapToLong(Entry::deployment).max().orElse(0);
        var last = new Erasures(
                activated,
                ended.stream().filter(entry -> entry.deployment() == latest).toList());
        return new ErasureReport(group, activated, latest, last.names());
    }

    /** Those whose fields a program has again. */
    public Erasures endedBy(Program next) {
        return new Erasures(
                activated, entries.stream().filter(entry -> ends(next, entry)).toList());
    }

    /** The others, among them those of tables and methods that it lacks. */
    public Erasures standingUnder(Program next) {
        return new Erasures(
                activated, entries.stream().filter(entry -> !ends(next, entry)).toList());
    }

    /** A stored value without their fields. That is the same array if it holds none. */
    public byte[] strip(StoredType type, byte[] value) {
        return strip(type.service(), type.slot(), value);
    }

    public byte[] strip(String service, String slot, byte[] value) {
        byte[] stripped = value;
        for (Entry entry : entries) {
            stripped = entry.isOf(service, slot) ? entry.erasure().strip(stripped) : stripped;
        }
        return stripped;
    }

    /** The name of one of their fields that a stored value still holds, if there is one. */
    public @Nullable String heldIn(String service, String slot, byte[] value) {
        for (Entry entry : entries) {
            if (entry.isOf(service, slot) && entry.erasure().isHeldIn(value)) {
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
        return PlatformRow.ERASURES.key(application).toBytes();
    }
}
