package dev.stillframe.core.codec;

import java.nio.ByteBuffer;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The stored bytes that each record of a run was read from, by the record's identity. */
final class Origins {
    /** What a value looks like to the running version, once it has been read. */
    private record Look(Codec codec, ByteBuffer bytes) {}

    /** A value that reading has changed, and what was stored. */
    private record Unpaired(Held now, StoredValue old) {}

    private final IdentityHashMap<Object, StoredValue> origins = new IdentityHashMap<>(1);

    /** By each of their records. Pairing runs constructors, so it waits until one is put or sent. */
    private final IdentityHashMap<Object, Unpaired> unpaired = new IdentityHashMap<>(1);

    /** Adds a value that gives the very bytes from which it was read. */
    void add(Held read) {
        read.forEachRecord(record -> origins.put(record.value(), record.stored()));
    }

    void addChanged(Held now, StoredValue old) {
        var row = new Unpaired(now, old);
        now.forEachRecord(record -> unpaired.put(record.value(), row));
    }

    /** To be called before {@link #get} is asked of a value's records. */
    void findFor(Held value) {
        if (!unpaired.isEmpty()) {
            value.forEachRecord(this::pairRowOf);
        }
    }

    /** Null if it was made anew. */
    @Nullable
    StoredValue get(Object record) {
        return origins.get(record);
    }

    private void pairRowOf(Held record) {
        Unpaired row = unpaired.get(record.value());
        if (row != null) {
            row.now().forEachRecord(each -> unpaired.remove(each.value()));
            pair(row.now(), row.old());
        }
    }

    /** Reading has changed something, so a value's parts may no longer lie where their bytes do. */
    private void pair(Held now, StoredValue old) {
        if (old.record != null) {
            origins.put(now.value(), old);
        }
        pairByLooks(
                now.inside().toList(),
                inside(old).toList(),
                now.stored().record != null || looksOf(old).equals(looksOf(now)));
    }

    /** @param inOrder whether those that look alike have kept their order. The parts of what finds no partner are tried together */
    private void pairByLooks(List<Held> nows, List<StoredValue> olds, boolean inOrder) {
        Map<Look, List<Integer>> places = placesOf(nows, Origins::looksOf);
        Map<Integer, Integer> partners = new TreeMap<>();
        placesOf(olds, Origins::looksOf).forEach((look, alike) -> {
            List<Integer> found = places.getOrDefault(look, List.of());
            for (int i = 0; found.size() == alike.size() && (inOrder || alike.size() == 1) && i < alike.size(); i++) {
                partners.put(found.get(i), alike.get(i));
            }
        });
        if (partners.size() < Math.min(nows.size(), olds.size())) {
            // A constructor has remade some, so one that looks like another place's may do so by chance.
            partners.entrySet().removeIf(each -> !each.getKey().equals(each.getValue()));
        }
        partners.forEach((now, old) -> pair(nows.get(now), olds.get(old)));
        List<StoredValue> left = without(olds, Set.copyOf(partners.values()))
                .flatMap(Origins::inside)
                .toList();
        if (!left.isEmpty()) {
            pairByLooks(without(nows, partners.keySet()).flatMap(Held::inside).toList(), left, false);
        }
    }

    private static <T> Map<Look, List<Integer>> placesOf(List<T> parts, Function<T, Look> looks) {
        return IntStream.range(0, parts.size())
                .boxed()
                .collect(Collectors.groupingBy(place -> looks.apply(parts.get(place))));
    }

    private static <T> Stream<T> without(List<T> parts, Set<Integer> places) {
        return IntStream.range(0, parts.size())
                .filter(place -> !places.contains(place))
                .mapToObj(parts::get);
    }

    private static Look looksOf(Held now) {
        return new Look(now.codec(), ByteBuffer.wrap(now.stored().toBytes(false)));
    }

    private static Look looksOf(StoredValue old) {
        Codec codec = Objects.requireNonNull(old.codec);
        return new Look(codec, ByteBuffer.wrap(codec.toBytes(codec.fromBytes(old.toBytes(false)))));
    }

    private static Stream<StoredValue> inside(StoredValue old) {
        return old.contents().values().stream().filter(part -> part.codec != null);
    }
}
