package dev.stillframe.history.check;

import dev.stillframe.history.Block;
import dev.stillframe.history.Frame;
import dev.stillframe.history.Setup;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The groups' logs as one order, and the heights that a frame stands for. */
final class Logs {
    private final Map<String, NavigableMap<Long, Block>> byStamp = new HashMap<>();
    private final List<Block> inOrder;
    private final Holders holders;

    Logs(Setup setup, List<Block> blocks, Verdict verdict) {
        Map<String, Block> last = new HashMap<>();
        blocks.stream().sorted(Comparator.comparingLong(Block::height)).forEach(block -> {
            Block previous = last.put(block.group(), block);
            if (previous != null && (block.height() != previous.height() + 1 || block.stamp() <= previous.stamp())) {
                verdict.broke(Rule.LOG_IS_WHOLE, block + " follows " + previous);
            }
            byStamp.computeIfAbsent(block.group(), _ -> new TreeMap<>()).put(block.stamp(), block);
        });
        inOrder = blocks.stream().sorted(Comparator.comparingLong(Block::stamp)).toList();
        holders = new Holders(setup, inOrder);
    }

    Holders holders() {
        return holders;
    }

    List<Block> inOrder() {
        return inOrder;
    }

    /** Whether a frame names a holder of each of these cells, and every height that it names is the sealed one for its stamp. */
    boolean bearOut(Frame frame, Stream<String> cells) {
        return cells.allMatch(cell -> holders.at(cell, frame.stamp()).stream().anyMatch(frame.heights()::containsKey))
                && frame.heights().entrySet().stream()
                        .allMatch(named -> heightAt(named.getKey(), frame.stamp()) == named.getValue());
    }

    /** Whether each group that a frame names holds one of these cells in it. */
    boolean namesOnlyHolders(Frame frame, Stream<String> cells) {
        return cells.flatMap(cell -> holders.at(cell, frame.stamp()).stream())
                .collect(Collectors.toSet())
                .containsAll(frame.heights().keySet());
    }

    /** A group's height in a frame, or -1 if its log never sealed the frame. */
    private long heightAt(String group, long stamp) {
        NavigableMap<Long, Block> log = byStamp.getOrDefault(group, Collections.emptyNavigableMap());
        if (log.ceilingKey(stamp) == null) {
            return -1;
        }
        var block = log.floorEntry(stamp);
        return block == null ? 0 : block.getValue().height();
    }
}
