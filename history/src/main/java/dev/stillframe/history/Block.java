package dev.stillframe.history;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * One line of a group's log, with its updates and messages in the order in which they were applied.
 *
 * @param placement the group of each cell that has moved, if this block changed its group's word on that
 */
public record Block(String group, long height, long stamp, List<Entry> entries, Map<String, String> placement) {
    public Block(String group, long height, long stamp, List<Entry> entries) {
        this(group, height, stamp, entries, Map.of());
    }

    public static Block parse(String group, byte[] line) {
        JsonNode json = Json.parse(line);
        List<Entry> entries = Stream.concat(
                        json.path("updates").valueStream(),
                        json.path("messages").valueStream())
                .sorted(Comparator.comparingInt(entry -> entry.required("index").asInt()))
                .filter(entry -> entry.required("service").asText().startsWith("cell-"))
                .map(Entry::parse)
                .toList();
        Map<String, String> placement = new TreeMap<>();
        json.path("placement").forEachEntry((cell, home) -> placement.put(cell, home.asText()));
        return new Block(
                group,
                json.required("height").asLong(),
                Long.parseLong(json.required("stamp").asText()),
                entries,
                placement);
    }

    @Override
    public String toString() {
        return group + " at height " + height + ", stamp " + stamp;
    }
}
