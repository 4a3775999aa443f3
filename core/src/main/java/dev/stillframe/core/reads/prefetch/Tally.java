package dev.stillframe.core.reads.prefetch;

import dev.stillframe.core.app.ServiceType;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.codec.Codec;
import dev.stillframe.core.codec.FieldPath;
import dev.stillframe.core.group.catalog.Invocation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Counts, over some lessons, how often each clue was equal to each part of each row's key. */
final class Tally {
    private static final int MOST_SLOTS = 64;

    /** A guess must have been right this often to be worth a look in memory, and this often to be worth a fetch. */
    private static final int LIKELY_PERCENT = 50;

    private static final int SURE_PERCENT = 90;

    /** The votes for one row. Clues are in the order in which they were first seen, so the argument's win a tie. */
    private static final class Votes {
        final List<FieldPath> parts;
        final List<Map<Clue, Integer>> byPart = new ArrayList<>();
        final Map<Clue, Integer> forShard = new LinkedHashMap<>();
        final Map<Integer, Integer> forIndex = new TreeMap<>();
        int forOwnShard;

        Votes(Sought sought) {
            parts = FieldPath.in(sought.key());
            parts.forEach(_ -> byPart.add(new LinkedHashMap<>()));
        }
    }

    private final Map<Slot, Votes> votes = new LinkedHashMap<>();
    private final Map<Codec, List<FieldPath>> paths = new HashMap<>();
    private int lessons;

    /** Returns how many lessons it has had. */
    int add(Lesson lesson) {
        Map<Clue, Object> known = new LinkedHashMap<>();
        for (FieldPath path : pathsIn(lesson.call.method().argument())) {
            note(known, new Clue(null, path), path.follow(lesson.call.argument()));
        }
        for (Lesson.Row row : lesson.rows) {
            if (votes.size() < MOST_SLOTS || votes.containsKey(row.slot())) {
                vote(votes.computeIfAbsent(row.slot(), slot -> new Votes(slot.sought())), row, known, lesson.call);
            }
            byte[] value = row.value();
            if (value != null && row.slot().sought() instanceof Sought.Rows(TableType table)) {
                for (FieldPath path : pathsIn(table.value())) {
                    note(known, new Clue(row.slot(), path), path.follow(value, 0, value.length));
                }
            }
        }
        return ++lessons;
    }

    /** A guess for each row whose whole key and shard follow from the argument, and from the rows guessed before it. */
    Plan plan() {
        Plan.Builder plan = new Plan.Builder();
        votes.forEach((slot, cast) -> guess(slot, cast, plan));
        return plan.build();
    }

    private void guess(Slot slot, Votes cast, Plan.Builder plan) {
        List<Clue> key = new ArrayList<>();
        int right = lessons;
        boolean mayEndOpen = slot.sought() instanceof Sought.Results && cast.parts.size() > 1;
        for (Map<Clue, Integer> part : cast.byPart) {
            Clue best = best(part, plan::canFollow);
            int percent = mayEndOpen && key.size() == cast.parts.size() - 1 ? SURE_PERCENT : LIKELY_PERCENT;
            if (best == null || !isOften(part.getOrDefault(best, 0), percent)) {
                break;
            }
            right = Math.min(right, part.getOrDefault(best, 0));
            key.add(best);
        }
        boolean endsOpen = mayEndOpen && key.size() == cast.parts.size() - 1;
        // The leading parts of a scan's first key lead near enough to it.
        if (key.isEmpty() || (key.size() < cast.parts.size() && !slot.scans() && !endsOpen)) {
            return;
        }
        Clue shardKey = best(cast.forShard, plan::canFollow);
        int index = Objects.requireNonNull(best(cast.forIndex, _ -> true));
        int byKey = shardKey == null ? 0 : cast.forShard.getOrDefault(shardKey, 0);
        int byIndex = cast.forIndex.getOrDefault(index, 0);
        int byPlace = Math.max(byIndex, cast.forOwnShard);
        right = Math.min(right, Math.max(byKey, byPlace));
        if (isOften(right, LIKELY_PERCENT)) {
            plan.add(
                    slot,
                    key,
                    endsOpen,
                    byKey >= byPlace ? shardKey : null,
                    cast.forOwnShard >= byIndex ? Plan.OWN_SHARD : index,
                    isOften(right, SURE_PERCENT) && !slot.scans());
        }
    }

    private boolean isOften(int times, int percent) {
        return 100 * times >= percent * lessons;
    }

    private static void vote(Votes cast, Lesson.Row row, Map<Clue, Object> known, Invocation call) {
        ServiceType service = row.slot().sought().service();
        cast.forOwnShard += row.shard() == call.shard() ? 1 : 0;
        cast.forIndex.merge(row.shard().index(), 1, Integer::sum);
        List<Object> parts = new ArrayList<>();
        for (Decoder key = new Decoder(row.key(), Long.BYTES, row.key().length - Long.BYTES);
                key.remaining() > 0 && parts.size() < cast.parts.size(); ) {
            parts.add(cast.parts.get(parts.size()).leaf().read(key));
        }
        known.forEach((clue, value) -> {
            for (int part = 0; part < parts.size(); part++) {
                if (value.equals(parts.get(part))) {
                    cast.byPart.get(part).merge(clue, 1, Integer::sum);
                }
            }
            if (service.isSharded()
                    && service.shardOf(
                                    clue.path().leaf().shardHash(value),
                                    row.shard().count())
                            == row.shard().index()) {
                cast.forShard.merge(clue, 1, Integer::sum);
            }
        });
    }

    private static <T> @Nullable T best(Map<T, Integer> cast, Predicate<T> usable) {
        T best = null;
        int most = 0;
        for (Map.Entry<T, Integer> each : cast.entrySet()) {
            if (each.getValue() > most && usable.test(each.getKey())) {
                best = each.getKey();
                most = each.getValue();
            }
        }
        return best;
    }

    private static void note(Map<Clue, Object> known, Clue clue, @Nullable Object value) {
        if (value != null && Plan.fitsInKey(value)) {
            known.put(clue, value);
        }
    }

    private List<FieldPath> pathsIn(Codec type) {
        return paths.computeIfAbsent(type, FieldPath::in);
    }
}
