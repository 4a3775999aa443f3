package dev.stillframe.simulator.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.history.Json;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.Observer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** What the table of notes held at each frame, by the groups' logs and the operator's word. It knows nothing of shards. */
final class NotesTruth implements Observer {
    private static final int POLL_BYTES = 16 << 20;

    private record Write(long stamp, int id, int version) {}

    /** From a frame on, every group ran one of these. */
    private final TreeMap<Long, List<NotesRelease>> releases = new TreeMap<>(Map.of(0L, List.of(NotesRelease.NONE)));

    private final TreeSet<Long> drops = new TreeSet<>(List.of(0L));
    private final List<Write> writes = new ArrayList<>();
    private final Map<Integer, Long> unseenHeights = new HashMap<>();
    private final Map<Integer, Long> lastStamps = new HashMap<>();
    private final Map<Machine, Long> certifiedCounts = new HashMap<>();
    private long newestStamp;

    @Override
    public void turned(Machine machine) {
        long count = machine.replica().counters().get(Counter.BLOCKS_CERTIFIED);
        if (count > 0 && !Objects.equals(certifiedCounts.put(machine, count), count)) {
            byte[] lines = machine.replica().log(unseenHeights.getOrDefault(machine.group(), 0L), POLL_BYTES);
            new String(lines, UTF_8).lines().forEach(line -> take(machine.group(), Json.parse(line.getBytes(UTF_8))));
        }
    }

    @Override
    public void stopping(Machine machine) {
        certifiedCounts.remove(machine);
    }

    long newestStamp() {
        return newestStamp;
    }

    /** A group that was out of touch may stamp the deployment as early as its last block. */
    void deploying(NotesRelease next, List<Integer> groups) {
        long from = groups.stream()
                .mapToLong(group -> lastStamps.getOrDefault(group, 0L))
                .min()
                .orElseThrow();
        Map.Entry<Long, List<NotesRelease>> last = releases.lastEntry();
        releases.put(Math.max(from, last.getKey()) + 1, List.of(last.getValue().getLast(), next));
    }

    void deployed(NotesRelease release, long frame) {
        releases.put(Math.max(frame, releases.lastKey() + 1), List.of(release));
    }

    /** The rows that the last deployment left behind are being dropped. */
    void dropping() {
        drops.add(releases.lastKey());
    }

    /** Rises when a deployment begins, and when it ends. */
    int deploymentSteps() {
        return releases.size();
    }

    /** Whether every group has had the table ever since {@link #deploymentSteps} gave this number. */
    boolean hasHadTableSince(int steps) {
        return releases.values().stream().skip(steps - 1L).noneMatch(each -> each.contains(NotesRelease.NONE));
    }

    /** Whether every group had one and the same table at a frame. */
    boolean hadTableAt(long frame) {
        List<NotesRelease> running = releases.floorEntry(frame).getValue();
        return running.size() == 1 && running.getFirst() != NotesRelease.NONE;
    }

    /** A test of whether the table has been there ever since. */
    BooleanSupplier hasTableFromNow() {
        int steps = deploymentSteps();
        return () -> hasHadTableSince(steps);
    }

    /** How a copy, of JSON by key, differs from the table at a frame. Null if it is exact. */
    @Nullable
    String faultOf(SortedMap<String, String> json, long frame) {
        SortedMap<Integer, String> copy = new TreeMap<>();
        json.forEach((key, value) -> copy.put(Integer.valueOf(key), value));
        long droppedAt = Objects.requireNonNullElse(drops.lower(frame), 0L);
        SortedMap<Integer, Integer> rows = new TreeMap<>();
        writes.sort(Comparator.comparingLong(Write::stamp));
        writes.stream()
                .filter(write -> write.stamp() > droppedAt && write.stamp() <= frame)
                .forEach(write -> rows.put(write.id(), write.version()));
        rows.values().removeIf(version -> version == 0);
        List<NotesRelease> running = releases.floorEntry(frame).getValue();
        boolean exact = rows.keySet().equals(copy.keySet())
                && rows.entrySet().stream()
                        .allMatch(row -> running.stream()
                                .anyMatch(
                                        release -> release.json(row.getValue()).equals(copy.get(row.getKey()))));
        return exact
                ? null
                : "at frame %d under %s the notes were %s, and not %s".formatted(frame, running, rows, copy);
    }

    private void take(int group, JsonNode block) {
        long stamp = block.path("stamp").asLong();
        unseenHeights.put(group, block.path("height").asLong() + 1);
        lastStamps.put(group, stamp);
        newestStamp = Math.max(newestStamp, stamp);
        for (JsonNode update : block.path("updates")) {
            String[] edit = update.path("result").asText().split("=", -1);
            if (update.path("method").asText().equals("edit") && edit.length == 2) {
                writes.add(new Write(stamp, Integer.parseInt(edit[0]), Integer.parseInt(edit[1])));
            }
        }
    }
}
