package dev.stillframe.core.reads.prefetch;

import dev.stillframe.core.app.ServiceType;
import dev.stillframe.core.codec.FieldPath;
import dev.stillframe.core.group.catalog.Placement;
import dev.stillframe.core.reads.store.TableHandle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a method's call will probably read, by level. The keys of the first level follow from the argument, and
 * those of each later one from rows of the levels before. Clues are numbered, so that one call's values fit in an array.
 */
public final class Plan {
    static final Plan NONE = new Builder().build();
    static final int NO_CLUE = -1;
    static final int OWN_SHARD = -1;

    private static final int MOST_LEVELS = 3;
    private static final int MOST_KEY_CHARS = 200;

    /**
     * One row.
     *
     * @param key the clue for each part of its key
     * @param endsOpen whether it is of kept results, and lacks the last part, which the first call of a list will show
     * @param shard the clue for its shard key, or {@link #NO_CLUE}
     * @param index without that clue, the number of its shard, or {@link #OWN_SHARD} for the call's
     * @param sure whether it is nearly always read
     * @param yields the clues that are fields of this row
     */
    record Guess(
            Sought sought,
            ServiceType service,
            boolean scans,
            int[] key,
            boolean endsOpen,
            int shard,
            int index,
            boolean sure,
            int[] yields,
            Handles handles) {}

    /** A guess's table in each of its service's shards. */
    static final class Handles {
        private @Nullable Placement placement;
        private TableHandle[] byShard = {};

        TableHandle[] in(Placement wanted, Sought sought) {
            return placement == wanted ? byShard : link(wanted, sought);
        }

        private TableHandle[] link(Placement wanted, Sought sought) {
            placement = wanted;
            byShard = wanted.shardsOf(sought.service()).stream()
                    .map(shard -> new TableHandle(shard.group(), sought.prefixIn(shard)))
                    .toArray(TableHandle[]::new);
            return byShard;
        }
    }

    final FieldPath[] clues;
    final int[] fromArgument;
    final Guess[][] levels;
    private final int rows;

    private Plan(FieldPath[] clues, int[] fromArgument, Guess[][] levels) {
        this.clues = clues;
        this.fromArgument = fromArgument;
        this.levels = levels;
        this.rows = Stream.of(levels).mapToInt(level -> level.length).sum();
    }

    /** How many rows it guesses for each call. */
    public int rows() {
        return rows;
    }

    /** Guessing is not metered, so it leaves long texts alone. */
    static boolean fitsInKey(Object value) {
        return !(value instanceof String text) || text.length() <= MOST_KEY_CHARS;
    }

    static final class Builder {
        private record Row(Slot slot, int[] key, boolean endsOpen, int shard, int index, boolean sure) {}

        private final List<Clue> clues = new ArrayList<>();
        private final List<Row> rows = new ArrayList<>();
        private final Map<Slot, Integer> levels = new HashMap<>();

        boolean canFollow(Clue clue) {
            return levelAfter(clue) < MOST_LEVELS;
        }

        void add(Slot slot, List<Clue> key, boolean endsOpen, @Nullable Clue shard, int index, boolean sure) {
            rows.add(new Row(
                    slot,
                    key.stream().mapToInt(this::number).toArray(),
                    endsOpen,
                    shard == null ? NO_CLUE : number(shard),
                    index,
                    sure));
            levels.put(
                    slot,
                    Stream.concat(key.stream(), Stream.ofNullable(shard))
                            .mapToInt(this::levelAfter)
                            .max()
                            .orElse(0));
        }

        Plan build() {
            Guess[][] guesses = new Guess
                    [levels.values().stream().mapToInt(level -> level + 1).max().orElse(0)][];
            Arrays.setAll(
                    guesses,
                    level -> rows.stream()
                            .filter(row -> levels.getOrDefault(row.slot(), 0) == level)
                            .map(row -> new Guess(
                                    row.slot().sought(),
                                    row.slot().sought().service(),
                                    row.slot().scans(),
                                    row.key(),
                                    row.endsOpen(),
                                    row.shard(),
                                    row.index(),
                                    row.sure(),
                                    cluesOf(row.slot()),
                                    new Handles()))
                            .toArray(Guess[]::new));
            return new Plan(clues.stream().map(Clue::path).toArray(FieldPath[]::new), cluesOf(null), guesses);
        }

        private int levelAfter(Clue clue) {
            return clue.row() == null ? 0 : 1 + levels.getOrDefault(clue.row(), MOST_LEVELS);
        }

        private int number(Clue clue) {
            if (!clues.contains(clue)) {
                clues.add(clue);
            }
            return clues.indexOf(clue);
        }

        private int[] cluesOf(@Nullable Slot row) {
            return IntStream.range(0, clues.size())
                    .filter(number -> Objects.equals(clues.get(number).row(), row))
                    .toArray();
        }
    }
}
