package dev.stillframe.core.codec;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The account of the values that one run finds in unknown fields, and of those that it leaves. Nothing in a new record
 * says which old one it stands for, so only its place does. A value is in doubt whenever the run has made a record of its type
 * for which that could be wrong: if the value is gone; if it has left its place, and the new record has taken no other's; or
 * if the new record has taken it over, while the old one lives on elsewhere. A stored record that lacks the field may have been
 * made by an earlier run, so the value is in doubt too if one is brought to the place that it has left, or anywhere if it is gone. For
 * the same reason it is in doubt once the run has read it, and made a record of its type in a new place outside its row or in a
 * message. So it is if that is in another table, or in a row that the run has not read, unless the value has moved as it is.
 */
public final class HiddenValues {
    private record Value(Class<?> record, int tag, ByteBuffer bytes) {}

    /** @param place where in its row the value's record is, and {@code region} the same with no list's indexes */
    private record Located(Value value, int place, int region) {
        Located anywhereInItsLists() {
            return new Located(value, region, region);
        }
    }

    /** From a place to one inside it, by a field's tag, a map's key or a list's index. */
    private record Step(int from, Object by) {}

    /** A record's type, and the unknown fields that it has. */
    private record Brought(Class<?> record, Set<Integer> tags) {}

    private record InRow(ByteBuffer row, Located at) {
        Value value() {
            return at.value();
        }
    }

    private record Reading(String table, InRow source) {}

    private static final ByteBuffer NO_ROW = ByteBuffer.allocate(0);

    /** Numbers the places from 1. The whole row is 0. */
    private final Map<Step, Integer> places = new HashMap<>();

    /** How many more copies the run has taken out of rows than it has stored or sent. */
    private final Map<Value, Integer> taken = new HashMap<>();

    private final Set<Value> received = new HashSet<>();
    private final Set<Value> left = new HashSet<>();

    /** Those that are no longer at the place in a row where they were. */
    private final Set<Value> displaced = new HashSet<>();

    /** The old records that a changed one has succeeded, and the bytes of those that were stored or sent as they are. */
    private final List<StoredValue> succeeded = new ArrayList<>();

    private final Set<ByteBuffer> kept = new HashSet<>();

    /** The records that are at a place where they were not, and the values that have left a place to one which lacks them. */
    private final Set<Brought> brought = new HashSet<>();

    private final Set<Value> ousted = new HashSet<>();

    private final Set<Integer> mayBeZeroed = new HashSet<>();

    private final Set<Class<?>> made = new HashSet<>();

    /** The types of the records that have no place in the value that is being stored or sent. */
    private final Set<Class<?>> justMade = new HashSet<>();

    /** For each type of which a record was made without a place, the values that every row which got one had. */
    private final Map<Class<?>, Set<Value>> besideAllMade = new HashMap<>();

    private final Set<Reading> read = new HashSet<>();

    /** Those that have left their place and its list, with their rows, since equal values elsewhere may have stayed. */
    private final Set<InRow> moved = new HashSet<>();

    /** As {@link #justMade}, for the records that have taken another's place. */
    private final Set<Class<?>> justPlaced = new HashSet<>();

    /** For each type, the rows in which a record was made without a place. A message is a row with an empty key. */
    private final Map<Class<?>, Set<ByteBuffer>> madeInRows = new HashMap<>();

    /** For each type, the tables in which a record has taken another's place, and those of their rows that were not read. */
    private final Map<Class<?>, Set<String>> placedInTables = new HashMap<>();

    private final Map<Class<?>, Set<ByteBuffer>> placedUnseen = new HashMap<>();

    private ByteBuffer writtenRow = NO_ROW;

    /** Empty for a message. */
    private String writtenTable = "";

    private boolean writtenRowSeen;

    /** Notes a row that the run has read. */
    public void read(String table, byte[] key, Codec codec, byte[] row) {
        locate(codec, row, found -> read.add(new Reading(table, new InRow(ByteBuffer.wrap(key), found))));
    }

    /** Notes where the next value is stored, and whether the run has read that row. */
    public void writesTo(String table, byte[] key, boolean seen) {
        writtenRow = ByteBuffer.wrap(key);
        writtenTable = table;
        writtenRowSeen = seen;
    }

    boolean isSending() {
        return writtenTable.isEmpty();
    }

    boolean isRewriting() {
        return !isSending() && writtenRowSeen;
    }

    /** Notes a row that is deleted or overwritten. */
    public void take(Codec codec, byte @Nullable [] row) {
        forEach(codec, row, value -> taken.merge(value, 1, Integer::sum));
    }

    /** Notes the message that the run uses up. A row may have the same value already. */
    public void receive(Codec codec, byte[] bytes) {
        forEach(codec, bytes, received::add);
    }

    /** Notes what has become of a row, which is null if it stays deleted. */
    public void replace(Codec codec, byte @Nullable [] before, byte @Nullable [] after) {
        Map<Located, Integer> stayed = new HashMap<>();
        Set<Located> near = new HashSet<>();
        locate(codec, after, found -> {
            stayed.merge(found, 1, Integer::sum);
            near.add(found.anywhereInItsLists());
        });
        moved.removeIf(
                back -> back.row().equals(writtenRow) && near.contains(back.at().anywhereInItsLists()));
        locate(codec, before, found -> {
            if (stayed.merge(found, -1, Integer::sum) < 0) {
                displaced.add(found.value());
            }
            if (!near.contains(found.anywhereInItsLists())) {
                moved.add(new InRow(writtenRow, found));
            }
        });
        for (Class<?> record : justMade) {
            Set<Value> own = new HashSet<>();
            forEach(codec, before, own::add);
            besideAllMade.computeIfAbsent(record, _ -> own).retainAll(own);
            madeInRows.computeIfAbsent(record, _ -> new HashSet<>()).add(writtenRow);
        }
        for (Class<?> record : justPlaced) {
            placedInTables.computeIfAbsent(record, _ -> new HashSet<>()).add(writtenTable);
            if (!writtenRowSeen) {
                placedUnseen.computeIfAbsent(record, _ -> new HashSet<>()).add(writtenRow);
            }
        }
        justMade.clear();
        justPlaced.clear();
        writtenTable = "";
        writtenRow = NO_ROW;
        Map<Integer, List<StoredValue>> old = recordsByPlace(codec, before);
        recordsByPlace(codec, after).forEach((place, now) -> compare(old.getOrDefault(place, List.of()), now));
    }

    private void compare(List<StoredValue> before, List<StoredValue> after) {
        Map<ByteBuffer, Integer> old = new HashMap<>();
        before.forEach(record -> old.merge(ByteBuffer.wrap(record.toBytes(true)), 1, Integer::sum));
        Map<Value, Integer> stayed = new HashMap<>();
        Set<Brought> come = new HashSet<>();
        for (StoredValue each : after) {
            valuesOf(each).forEach(value -> stayed.merge(value, 1, Integer::sum));
            RecordCodec record = each.record;
            if (record != null && old.merge(ByteBuffer.wrap(each.toBytes(true)), -1, Integer::sum) < 0) {
                come.add(new Brought(record.type, Set.copyOf(each.unknown.keySet())));
            }
        }
        brought.addAll(come);
        for (Value value : before.stream().flatMap(HiddenValues::valuesOf).toList()) {
            if (stayed.merge(value, -1, Integer::sum) < 0
                    && come.stream().anyMatch(record -> !record.tags().contains(value.tag()))) {
                ousted.add(value);
            }
        }
    }

    /** Here a list's items share a place, since to shift one brings nothing. */
    private Map<Integer, List<StoredValue>> recordsByPlace(Codec codec, byte @Nullable [] row) {
        Map<Integer, List<StoredValue>> records = new HashMap<>();
        StoredValue whole = row == null ? null : UnknownFields.ifReadable(codec, row);
        if (whole != null) {
            gather(whole, 0, records);
        }
        return records;
    }

    private void gather(StoredValue stored, int place, Map<Integer, List<StoredValue>> records) {
        if (stored.record != null) {
            records.computeIfAbsent(place, _ -> new ArrayList<>()).add(stored);
        }
        partsOf(stored).forEach((by, part) -> gather(part, regionIn(stored, place, by), records));
    }

    private int regionIn(StoredValue holder, int region, Object by) {
        return holder.record != null || holder.isMap ? inside(region, by) : region;
    }

    /** @param placed whether it has taken the unknown fields of the record whose place it has */
    void noteMade(Class<?> record, boolean placed) {
        made.add(record);
        if (!placed) {
            justMade.add(record);
        } else {
            justPlaced.add(record);
        }
    }

    /** Notes an old record whose place another has taken, which differs from it. */
    void noteSucceeded(StoredValue old) {
        succeeded.add(old);
    }

    /** Notes fields that a record has taken over, though its sender may have set them to 0. */
    void noteDoubt(Set<Integer> tags) {
        mayBeZeroed.addAll(tags);
    }

    void noteKept(StoredValue old) {
        kept.add(ByteBuffer.wrap(old.toBytes(true)));
    }

    /** Notes what is stored or sent. */
    public void leave(Codec codec, byte[] bytes) {
        forEach(codec, bytes, value -> {
            taken.merge(value, -1, Integer::sum);
            left.add(value);
        });
    }

    public Set<Integer> doubtfulTags() {
        Set<Value> gone = new HashSet<>(received);
        gone.removeAll(left);
        taken.forEach((value, copies) -> {
            if (copies > 0) {
                gone.add(value);
            }
        });
        return Stream.of(
                        gone.stream().filter(value -> made.contains(value.record()) || isBroughtWithout(value)),
                        ousted.stream(),
                        Stream.concat(displaced.stream(), received.stream())
                                .filter(value -> besideAllMade.containsKey(value.record())),
                        read.stream()
                                .filter(this::mayHaveACopyElsewhere)
                                .map(reading -> reading.source().value()),
                        succeeded.stream()
                                .filter(old -> kept.contains(ByteBuffer.wrap(old.toBytes(true))))
                                .flatMap(HiddenValues::valuesOf)
                                .filter(value -> taken.getOrDefault(value, 0) < 0))
                .flatMap(values -> values)
                .map(Value::tag)
                .collect(Collectors.toCollection(() -> new HashSet<>(mayBeZeroed)));
    }

    private boolean mayHaveACopyElsewhere(Reading reading) {
        InRow source = reading.source();
        Class<?> record = source.value().record();
        boolean placedElsewhere = hasOtherThan(placedInTables.get(record), reading.table())
                || hasOtherThan(placedUnseen.get(record), source.row());
        return hasOtherThan(madeInRows.get(record), source.row()) || (placedElsewhere && !moved.contains(source));
    }

    private static <T> boolean hasOtherThan(@Nullable Set<T> places, T own) {
        return places != null && !Set.of(own).containsAll(places);
    }

    private boolean isBroughtWithout(Value value) {
        return brought.stream()
                .anyMatch(
                        each -> each.record() == value.record() && !each.tags().contains(value.tag()));
    }

    private void forEach(Codec codec, byte @Nullable [] bytes, Consumer<Value> action) {
        locate(codec, bytes, found -> action.accept(found.value()));
    }

    private void locate(Codec codec, byte @Nullable [] bytes, Consumer<Located> action) {
        StoredValue whole = bytes == null ? null : UnknownFields.withUnknown(codec, bytes);
        if (whole != null) {
            locate(whole, 0, 0, action);
        }
    }

    private void locate(StoredValue stored, int place, int region, Consumer<Located> action) {
        valuesOf(stored).forEach(value -> action.accept(new Located(value, place, region)));
        partsOf(stored).forEach((by, part) -> locate(part, inside(place, by), regionIn(stored, region, by), action));
    }

    private static Map<?, StoredValue> partsOf(StoredValue stored) {
        return stored.isMap ? stored.entries() : stored.parts;
    }

    /** Not those of its parts. */
    private static Stream<Value> valuesOf(StoredValue stored) {
        return Stream.ofNullable(stored.record)
                .flatMap(record -> stored.unknown.entrySet().stream()
                        .map(field -> new Value(
                                record.type,
                                field.getKey(),
                                ByteBuffer.wrap(field.getValue().toBytes(true)))));
    }

    private int inside(int place, Object by) {
        return places.computeIfAbsent(new Step(place, by), _ -> places.size() + 1);
    }
}
