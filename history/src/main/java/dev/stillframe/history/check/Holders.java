package dev.stillframe.history.check;

import dev.stillframe.history.Block;
import dev.stillframe.history.Entry;
import dev.stillframe.history.Setup;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Which groups say that they have each cell, by stamp. While one is handed over, two do. */
final class Holders {
    private final Setup setup;

    /** For each cell that has moved, the holders from each stamp on. */
    private final Map<String, NavigableMap<Long, Set<String>>> moved = new HashMap<>();

    /** For each cell that has moved, the stamps of its updates since its first move. */
    private final Map<String, NavigableSet<Long>> updates = new HashMap<>();

    Holders(Setup setup, List<Block> inOrder) {
        this.setup = setup;
        for (Block block : inOrder) {
            block.placement().forEach((cell, home) -> {
                if (setup.placement().containsKey(cell)) {
                    Set<String> holders = new TreeSet<>(at(cell, block.stamp()));
                    if (home.equals(block.group()) ? holders.add(home) : holders.remove(block.group())) {
                        moved.computeIfAbsent(cell, _ -> new TreeMap<>()).put(block.stamp(), holders);
                    }
                }
            });
            block.entries().stream()
                    .map(Entry::cell)
                    .filter(moved::containsKey)
                    .forEach(cell -> noteUpdate(cell, block));
        }
    }

    private void noteUpdate(String cell, Block block) {
        updates.computeIfAbsent(cell, _ -> new TreeSet<>()).add(block.stamp());
    }

    /**
     * Every group that an update of a cell may wait for from a stamp on. The target of a move takes updates only once the source
     * has told it that it has let go. No log shows that word, so the source counts until the cell has been updated again.
     */
    Set<String> neededToUpdate(String cell, long stamp) {
        Long updated =
                updates.getOrDefault(cell, Collections.emptyNavigableSet()).floor(stamp);
        return since(cell, updated == null ? 0 : updated);
    }

    Set<String> at(String cell, long stamp) {
        var since = moved.getOrDefault(cell, Collections.emptyNavigableMap()).floorEntry(stamp);
        return since == null ? Set.of(setup.groupOf(cell)) : since.getValue();
    }

    /** Every group that has had a cell from a stamp on. */
    Set<String> since(String cell, long stamp) {
        Set<String> groups = new TreeSet<>(at(cell, stamp));
        moved.getOrDefault(cell, Collections.emptyNavigableMap())
                .tailMap(stamp)
                .values()
                .forEach(groups::addAll);
        return groups;
    }

    /** Every group that has had a cell. */
    Set<String> ever(String cell) {
        Set<String> groups = new TreeSet<>(Set.of(setup.groupOf(cell)));
        moved.getOrDefault(cell, Collections.emptyNavigableMap()).values().forEach(groups::addAll);
        return groups;
    }
}
