package dev.stillframe.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stillframe.client.CallException;
import dev.stillframe.client.Code;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.core.app.DryRun;
import dev.stillframe.core.app.RowChange;
import dev.stillframe.core.app.RowMethods;
import dev.stillframe.core.codec.JsonParts;
import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.Writer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes an admin's changes of one table. It first has the cluster check all of them, so that a bad file changes nothing. No two may
 * touch the same field of a row, so their order does not matter, and a second run does just what the first left undone.
 */
final class ChangeRun {
    private static final int CHECKED_AT_ONCE = 250;
    private static final int CHECKED_BYTES = 256 << 10;
    private static final int SIDE_BY_SIDE = 64;
    private static final long REPORT_NANOS = 5_000_000_000L;

    /** These say something of one change, and any other of the cluster. */
    private static final Set<Code> OF_ONE =
            EnumSet.of(Code.REJECTED, Code.SERVICE_ERROR, Code.OVER_BUDGET, Code.BAD_REQUEST);

    /** {@code place} is empty for the one change of a command line. */
    @SuppressWarnings("ArrayRecordComponent")
    record Line(String place, byte[] json) {
        Line(String place, Map<String, byte[]> members) {
            this(place, JsonParts.objectOf(members));
        }
    }

    /** A field of a row that a line changes, and the others of that row. */
    private record Touch(
            String field, String place, @Nullable Touch earlier) {}

    /** A change that may have an effect, as one line of the spool. */
    private record Planned(String name, String shard, String json) {
        static Planned parse(String line) {
            String[] parts = line.split("\t", 3);
            return new Planned(parts[0], parts[1], parts[2]);
        }

        @Override
        public String toString() {
            return name + "\t" + shard + "\t" + json;
        }
    }

    private record Made(
            Planned change, boolean changed, @Nullable CallException refusal) {}

    private final TableCalls calls;
    private final boolean dryRun;
    private final Map<UUID, Touch> touched = new HashMap<>();
    private long checked;
    private long changed;
    private long unchanged;
    private long refused;
    private long reportedAt = System.nanoTime();

    ChangeRun(TableCalls calls, boolean dryRun) {
        this.calls = calls;
        this.dryRun = dryRun;
    }

    /** Returns whether every row is now as wanted, or would be. */
    boolean run(Iterator<Line> lines) throws IOException {
        try (FileChannel spool = FileChannel.open(
                Files.createTempFile("stillframe-changes", ""),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE)) {
            Writer plan = new BufferedWriter(Channels.newWriter(spool, UTF_8));
            while (lines.hasNext()) {
                check(batchOf(lines), plan);
                report("checked " + checked);
            }
            plan.flush();
            touched.clear();
            make(new BufferedReader(Channels.newReader(spool.position(0), UTF_8))
                    .lines()
                    .map(Planned::parse));
        }
        System.out.println(summary());
        return refused == 0;
    }

    private static List<Line> batchOf(Iterator<Line> lines) {
        List<Line> batch = new ArrayList<>();
        for (long bytes = 0; lines.hasNext() && batch.size() < CHECKED_AT_ONCE && bytes < CHECKED_BYTES; ) {
            batch.add(lines.next());
            bytes += batch.getLast().json().length;
        }
        return batch;
    }

    private void check(List<Line> batch, Writer plan) throws IOException {
        List<byte[]> outcomes;
        try {
            outcomes = JsonParts.elementsOf(TableCalls.resultOf(calls.read(
                    RowMethods.CHECK,
                    JsonParts.arrayOf(batch.stream().map(Line::json).toList()))));
        } catch (CallException e) {
            if (batch.size() == 1 || !OF_ONE.contains(e.code())) {
                throw unbegun(
                        OF_ONE.contains(e.code()) ? batch.getFirst().place() : "", String.valueOf(e.getMessage()));
            }
            check(batch.subList(0, batch.size() / 2), plan);
            check(batch.subList(batch.size() / 2, batch.size()), plan);
            return;
        }
        for (int place = 0; place < batch.size(); place++) {
            judge(batch.get(place), JsonParts.membersOf(outcomes.get(place)), plan);
        }
    }

    private void judge(Line line, Map<String, byte[]> found, Writer plan) throws IOException {
        String outcome = textOf(found, "outcome");
        if (outcome.equals(DryRun.INVALID)) {
            throw unbegun(line.place(), textOf(found, "message"));
        }
        String key = new String(found.get("key"), UTF_8);
        String shard = textOf(found, "shard");
        claim(calls.isPerShard() ? key + " of " + shard : key, textOf(found, "field"), line.place());
        checked++;
        String name = (line.place().isEmpty() ? "" : line.place() + ", ") + "key " + key;
        if (outcome.equals(RowChange.UNCHANGED)) {
            unchanged++;
        } else if (!dryRun) {
            plan.write(new Planned(name, shard, new String(line.json(), UTF_8)) + "\n");
        } else if (outcome.equals(RowChange.CHANGED)) {
            changed++;
            System.out.println("Would change " + name + ": " + effectOf(line));
        } else {
            refuse(name, textOf(found, "message"));
        }
    }

    private static String effectOf(Line line) {
        Map<String, byte[]> change = new LinkedHashMap<>(JsonParts.membersOf(line.json()));
        change.keySet().retainAll(List.of("field", "was", "value", "delete"));
        return new String(JsonParts.objectOf(change), UTF_8);
    }

    private void claim(String row, String field, String place) {
        UUID id = UUID.nameUUIDFromBytes(row.getBytes(UTF_8));
        Touch last = touched.get(id);
        for (Touch other = last; other != null; other = other.earlier()) {
            if (holds(field, other.field()) || holds(other.field(), field)) {
                throw unbegun(
                        place,
                        other.place() + " changes the same " + (field.isEmpty() ? "row" : "field") + ", at the key "
                                + row + ". Give one change for it, from its present value to its final one");
            }
        }
        touched.put(id, new Touch(field.intern(), place, last));
    }

    private static boolean holds(String outer, String inner) {
        return outer.isEmpty() || (inner + ".").startsWith(outer + ".");
    }

    /** One change may free the unique key that another wants, so those that found theirs taken are tried until none gets further. */
    private void make(Stream<Planned> plan) {
        List<Made> waiting = makeEach(plan, SIDE_BY_SIDE);
        for (int before = Integer.MAX_VALUE; changed > 0 && !waiting.isEmpty() && waiting.size() < before; ) {
            before = waiting.size();
            waiting = makeEach(waiting.stream().map(Made::change), 1);
        }
        waiting.forEach(this::refuse);
    }

    /** Returns those whose unique key was taken. */
    private List<Made> makeEach(Stream<Planned> plan, int sideBySide) {
        List<Made> waiting = new ArrayList<>();
        plan.gather(Gatherers.mapConcurrent(sideBySide, this::makeOne)).forEach(made -> {
            CallException refusal = made.refusal();
            if (refusal == null) {
                changed += made.changed() ? 1 : 0;
                unchanged += made.changed() ? 0 : 1;
            } else if (!OF_ONE.contains(refusal.code())) {
                throw new ClusterException("stopped at " + made.change().name() + ", after " + changed
                        + " changes or more: " + refusal.getMessage() + ". Run the command again to go on");
            } else if (refusal.rejectionCode().equals(DryRun.KEY_TAKEN)) {
                waiting.add(made);
            } else {
                refuse(made);
            }
            report("done " + (changed + unchanged + refused) + " of " + checked);
        });
        return waiting;
    }

    private Made makeOne(Planned change) {
        try {
            return new Made(change, calls.change(change.shard(), change.json().getBytes(UTF_8)), null);
        } catch (CallException e) {
            return new Made(change, false, e);
        }
    }

    private void refuse(Made made) {
        refuse(made.change().name(), Objects.requireNonNull(made.refusal()).reason());
    }

    private void refuse(String name, String reason) {
        refused++;
        System.out.println((dryRun ? "Would refuse " : "Refused ") + name + ": "
                + reason.lines().findFirst().orElse(""));
    }

    private String summary() {
        return (dryRun ? "Dry run: would change " : "Changed ") + changed + ", found " + unchanged
                + " as wanted already, and " + (dryRun ? "would refuse " : "refused ") + refused + ".";
    }

    private void report(String progress) {
        if (System.nanoTime() - reportedAt > REPORT_NANOS) {
            reportedAt = System.nanoTime();
            System.err.println(progress);
        }
    }

    private static String textOf(Map<String, byte[]> members, String name) {
        return JsonParts.textOf(Objects.requireNonNull(members.get(name)));
    }

    private static ClusterException unbegun(String place, String reason) {
        return new ClusterException("nothing was changed: " + (place.isEmpty() ? "" : place + ": ") + reason);
    }
}
