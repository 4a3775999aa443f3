package dev.stillframe.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Says how full a group is, and what takes the room. */
final class RoomReport {
    private static final int MOST_NAMED = 4;
    private static final long MIB = 1 << 20;

    private RoomReport() {}

    /** From its leader's status. It says nothing of a group with less than a mebibyte. */
    static Stream<String> linesOf(JsonNode leader) {
        JsonNode gauges = leader.path("gauges");
        if (gauges.path("state_bytes").asLong() < MIB) {
            return Stream.empty();
        }
        Map<String, Long> parts = new TreeMap<>();
        leader.path("shards")
                .forEachEntry((shard, figures) -> figures.path("table_bytes")
                        .forEachEntry((table, bytes) -> parts.put(shard + "." + table, bytes.asLong())));
        parts.put("timers", gauges.path("timer_bytes").asLong());
        parts.put("failed messages", gauges.path("failed_message_bytes").asLong());
        String largest = parts.entrySet().stream()
                .filter(part -> part.getValue() >= MIB)
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .limit(MOST_NAMED)
                .map(part -> part.getKey() + " " + part.getValue() / MIB)
                .collect(Collectors.joining(", "));
        long dataBytes = gauges.path("data_bytes").asLong();
        return Stream.of("  data: %d of %d MiB%s; queues and kept replies: %d of %d MiB"
                .formatted(
                        dataBytes / MIB,
                        gauges.path("data_limit_bytes").asLong() / MIB,
                        largest.isEmpty() ? "" : " (" + largest + ")",
                        (gauges.path("state_bytes").asLong() - dataBytes) / MIB,
                        gauges.path("queue_limit_bytes").asLong() / MIB));
    }
}
