package dev.stillframe.bench.model;

import com.carrotsearch.hppc.LongArrayList;
import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.bench.market.Layout;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** One group's stamp at every height that its log shows, and where it believed the shards to lie. One thread writes it, and then many read. */
public final class GroupHistory {
    public static final long NO_STAMP = -1;

    private final LongArrayList heights = new LongArrayList();
    private final LongArrayList stamps = new LongArrayList();
    private final TreeMap<Long, Layout> layouts = new TreeMap<>();

    GroupHistory(Layout first) {
        layouts.put(Long.MIN_VALUE, first);
    }

    /** Takes the group's new word on the shards, if the block that has just begun has one. */
    public void hear(JsonNode block) {
        if (block.has("placement")) {
            Map<String, Integer> moved = new HashMap<>();
            Map<String, Integer> resharded = new HashMap<>();
            block.path("placement")
                    .forEachEntry((shard, group) ->
                            moved.put(shard, Integer.parseInt(group.asText().substring(1))));
            block.path("resharded").forEachEntry((service, count) -> resharded.put(service, count.asInt()));
            layouts.put(
                    stamps.get(stamps.size() - 1),
                    layouts.firstEntry().getValue().changed(moved, resharded));
        }
    }

    Layout layoutAt(long stamp) {
        return layouts.floorEntry(stamp).getValue();
    }

    /** Moves on to a block.  */
    public void begin(long height, long stamp) {
        boolean rises = stamps.isEmpty() || stamp > stamps.get(stamps.size() - 1);
        heights.add(height);
        stamps.add(stamp);
        if (!rises) {
            throw new Wrong(Flaw.BROKEN_LOG, "the stamp " + stamp + " is no later than the one before");
        }
    }

    /** The height before that of the block with this stamp. */
    long heightBefore(long stamp) {
        return heights.get(Arrays.binarySearch(stamps.buffer, 0, stamps.size(), stamp)) - 1;
    }

    public long stampAt(long height) {
        int index = Arrays.binarySearch(heights.buffer, 0, heights.size(), height);
        return index < 0 ? NO_STAMP : stamps.get(index);
    }
}
