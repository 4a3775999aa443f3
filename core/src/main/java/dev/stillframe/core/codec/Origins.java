package dev.stillframe.core.codec;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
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

    /** @param field the tag of its holder's field in which it lies */
    private record Placed<T>(int field, T part) {
        Placed<Look> with(Look look) {
            return new Placed<>(field, look);
        }
    }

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

    /** Where reading has changed something, a value's records may no longer lie where their bytes do. */
    private void pair(Held now, StoredValue old) {
        if (lookOf(now).equals(storedLookOf(old))) {
            add(new Held(now.codec(), now.value(), old));
            return;
        }
        if (old.record != null) {
            origins.put(now.value(), old);
        }
        List<Placed<Held>> nows = new ArrayList<>();
        now.parts()
                .forEach((label, part) ->
                        part.outermost().forEach(each -> nows.add(new Placed<>(fieldOf(old, label), each))));
        List<Placed<StoredValue>> olds = new ArrayList<>();
        old.contents()
                .forEach((label, part) ->
                        outermost(part).forEach(each -> olds.add(new Placed<>(fieldOf(old, label), each))));
        pairByLooks(nows, olds, true);
    }

    private static int fieldOf(StoredValue holder, int label) {
        return holder.record == null ? 0 : label;
    }

    /** @param inOrder whether those that look alike in one field have kept their order. The records in what finds no partner are tried together */
    private void pairByLooks(List<Placed<Held>> nows, List<Placed<StoredValue>> olds, boolean inOrder) {
        List<Placed<Look>> news =
                nows.stream().map(now -> now.with(lookOf(now.part()))).toList();
        Set<Look> present = news.stream().map(Placed::part).collect(Collectors.toSet());
        List<Placed<Look>> stored = olds.stream()
                .map(old -> old.with(
                        present.contains(storedLookOf(old.part()))
                                ? storedLookOf(old.part())
                                : lookOnceRead(old.part())))
                .toList();
        Map<Integer, Integer> partners = new TreeMap<>();
        if (inOrder) {
            match(
                    placesOf(news, Set.of()),
                    news::get,
                    placesOf(stored, Set.of()),
                    stored::get,
                    Integer.MAX_VALUE,
                    partners);
        }
        match(
                freeIn(nows, partners),
                now -> news.get(now).part(),
                placesOf(olds, partners.values()),
                old -> stored.get(old).part(),
                1,
                partners);
        if (!freeIn(nows, partners).isEmpty() && partners.size() < olds.size()) {
            // A constructor has remade some, so one that looks like another place's may do so by chance.
            partners.entrySet().removeIf(each -> !each.getKey().equals(each.getValue()));
        }
        partners.forEach((now, old) -> pair(nows.get(now).part(), olds.get(old).part()));
        List<Placed<StoredValue>> left = placesOf(olds, partners.values()).stream()
                .flatMap(old -> inside(olds.get(old).part()))
                .map(old -> new Placed<>(0, old))
                .toList();
        if (!left.isEmpty()) {
            List<Placed<Held>> free = freeIn(nows, partners).stream()
                    .flatMap(now -> nows.get(now).part().nextRecords())
                    .map(now -> new Placed<>(0, now))
                    .toList();
            pairByLooks(free, left, false);
        }
    }

    /** Pairs the places that have a key, in order, if there are as many on both sides and not too many. */
    private static void match(
            List<Integer> nows,
            Function<Integer, Object> keyOfNow,
            List<Integer> olds,
            Function<Integer, Object> keyOfOld,
            int mostAlike,
            Map<Integer, Integer> partners) {
        Map<Object, List<Integer>> places = nows.stream().collect(Collectors.groupingBy(keyOfNow));
        olds.stream().collect(Collectors.groupingBy(keyOfOld)).forEach((key, alike) -> {
            List<Integer> found = places.getOrDefault(key, List.of());
            if (found.size() == alike.size() && alike.size() <= mostAlike) {
                IntStream.range(0, alike.size()).forEach(i -> partners.put(found.get(i), alike.get(i)));
            }
        });
    }

    private static List<Integer> placesOf(List<?> parts, Collection<Integer> taken) {
        Set<Integer> left = Set.copyOf(taken);
        return IntStream.range(0, parts.size())
                .boxed()
                .filter(place -> !left.contains(place))
                .toList();
    }

    /** A record that a constructor has put in several places counts once. */
    private static List<Integer> freeIn(List<Placed<Held>> nows, Map<Integer, Integer> partners) {
        Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        partners.keySet().forEach(now -> seen.add(nows.get(now).part().value()));
        return IntStream.range(0, nows.size())
                .boxed()
                .filter(now -> seen.add(nows.get(now).part().value()))
                .toList();
    }

    private static Look lookOf(Held now) {
        return new Look(now.codec(), ByteBuffer.wrap(now.stored().toBytes(false)));
    }

    private static Look storedLookOf(StoredValue old) {
        return new Look(Objects.requireNonNull(old.codec), ByteBuffer.wrap(old.toBytes(false)));
    }

    /** It runs the value's constructors. */
    private static Look lookOnceRead(StoredValue old) {
        Codec codec = Objects.requireNonNull(old.codec);
        return new Look(codec, ByteBuffer.wrap(codec.toBytes(codec.fromBytes(old.toBytes(false)))));
    }

    private static Stream<StoredValue> outermost(StoredValue old) {
        return old.record != null ? Stream.of(old) : inside(old);
    }

    private static Stream<StoredValue> inside(StoredValue old) {
        return old.contents().values().stream().flatMap(Origins::outermost);
    }
}
