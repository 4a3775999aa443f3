package dev.stillframe.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stillframe.client.CallException;
import dev.stillframe.client.Code;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.core.app.DryRun;
import dev.stillframe.core.app.RowChange;
import dev.stillframe.core.app.RowMethods;
import dev.stillframe.core.codec.JsonParts;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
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
 *
 * <p>One change may wait for another, which frees its unique key, or sets a field that the row's constructor ties to its own. So they
 * are made in rounds. Each round checks what is left, and makes at most one change of each row.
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

    /** @param remark what the operator should hear of it once it is made, or nothing */
    private record Planned(String place, String name, String shard, String remark, String json) {}

    private record Made(
            Planned change, boolean changed, @Nullable CallException refusal) {}

    /** What a round does with a change that cannot be made as it is written. */
    private enum Hindered {
        WAITS,
        /** Nothing gets further so, and it takes whatever value its constructor gives. That may free others, which still wait. */
        BENDS,
        /** Not even that has changed a row, so it is refused. */
        SETTLES
    }

    private final TableCalls calls;
    private final boolean dryRun;
    private final Map<UUID, Touch> touched = new HashMap<>();
    private final Set<UUID> plannedRows = new HashSet<>();
    private boolean begun;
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
        Hindered hindered = dryRun ? Hindered.SETTLES : Hindered.WAITS;
        Spool left = round(lines, hindered);
        for (long before = 0; ; ) {
            try (Spool waiting = left) {
                if (waiting.isEmpty()) {
                    break;
                }
                hindered = changed > before
                        ? Hindered.WAITS
                        : hindered == Hindered.WAITS ? Hindered.BENDS : Hindered.SETTLES;
                before = changed;
                left = round(
                        waiting.rows()
                                .map(row -> new Line(row[0], row[1].getBytes(UTF_8)))
                                .iterator(),
                        hindered);
            }
        }
        System.out.println(summary());
        return refused == 0;
    }

    /** Returns the lines that are left for the next. */
    private Spool round(Iterator<Line> lines, Hindered hindered) throws IOException {
        var left = new Spool();
        try (var plan = new Spool()) {
            while (lines.hasNext()) {
                List<Line> batch = batchOf(lines);
                List<byte[]> outcomes = check(batch);
                for (int place = 0; place < batch.size(); place++) {
                    judge(batch.get(place), JsonParts.membersOf(outcomes.get(place)), hindered, plan, left);
                }
                report(begun ? progress() : "checked " + checked);
            }
            begun = true;
            touched.clear();
            plannedRows.clear();
            make(plan.rows().map(row -> new Planned(row[0], row[1], row[2], row[3], row[4])), hindered, left);
        }
        return left;
    }

    private static List<Line> batchOf(Iterator<Line> lines) {
        List<Line> batch = new ArrayList<>();
        for (long bytes = 0; lines.hasNext() && batch.size() < CHECKED_AT_ONCE && bytes < CHECKED_BYTES; ) {
            batch.add(lines.next());
            bytes += batch.getLast().json().length;
        }
        return batch;
    }

    private List<byte[]> check(List<Line> batch) {
        try {
            return JsonParts.elementsOf(TableCalls.resultOf(calls.read(
                    RowMethods.CHECK,
                    JsonParts.arrayOf(batch.stream().map(Line::json).toList()))));
        } catch (CallException e) {
            if (batch.size() == 1 || !OF_ONE.contains(e.code())) {
                throw stop(OF_ONE.contains(e.code()) ? batch.getFirst().place() : "", String.valueOf(e.getMessage()));
            }
            return Stream.of(batch.subList(0, batch.size() / 2), batch.subList(batch.size() / 2, batch.size()))
                    .flatMap(half -> check(half).stream())
                    .toList();
        }
    }

    private void judge(Line line, Map<String, byte[]> found, Hindered hindered, Spool plan, Spool left)
            throws IOException {
        String outcome = textOf(found, "outcome");
        if (outcome.equals(DryRun.INVALID)) {
            throw stop(line.place(), textOf(found, "message"));
        }
        String key = new String(found.get("key"), UTF_8);
        String shard = textOf(found, "shard");
        String row = calls.isPerShard() ? key + " of " + shard : key;
        if (!begun) {
            claim(row, textOf(found, "field"), line.place());
            checked++;
        }
        String name = (line.place().isEmpty() ? "" : line.place() + ", ") + "key " + key;
        String json = new String(line.json(), UTF_8);
        byte[] becomes = found.get(DryRun.BECOMES);
        String remark = becomes == null ? "" : "the row's constructor makes the field " + new String(becomes, UTF_8);
        boolean changes = outcome.equals(RowChange.CHANGED);
        boolean asWritten = becomes == null && (changes || outcome.equals(RowChange.UNCHANGED));
        if (plannedRows.contains(idOf(row))
                || !(asWritten || hindered == Hindered.SETTLES || (changes && hindered == Hindered.BENDS))) {
            left.add(line.place(), json);
        } else if (changes && dryRun) {
            changed++;
            System.out.println(
                    "Would change " + name + ": " + effectOf(line) + (remark.isEmpty() ? "" : ", but " + remark));
        } else if (changes) {
            plannedRows.add(idOf(row));
            plan.add(line.place(), name, shard, remark, json);
        } else if (asWritten) {
            unchanged++;
        } else {
            refuse(name, becomes == null ? textOf(found, "message") : remark + ", as it is now");
        }
    }

    private static UUID idOf(String row) {
        return UUID.nameUUIDFromBytes(row.getBytes(UTF_8));
    }

    private static String effectOf(Line line) {
        Map<String, byte[]> change = new LinkedHashMap<>(JsonParts.membersOf(line.json()));
        change.keySet().retainAll(List.of("field", "was", "value", "delete"));
        return new String(JsonParts.objectOf(change), UTF_8);
    }

    private void claim(String row, String field, String place) {
        UUID id = idOf(row);
        Touch last = touched.get(id);
        for (Touch other = last; other != null; other = other.earlier()) {
            if (holds(field, other.field()) || holds(other.field(), field)) {
                throw stop(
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

    private void make(Stream<Planned> plan, Hindered hindered, Spool left) throws IOException {
        Iterator<Made> results = plan.gather(Gatherers.mapConcurrent(SIDE_BY_SIDE, this::makeOne))
                .iterator();
        while (results.hasNext()) {
            Made made = results.next();
            CallException refusal = made.refusal();
            Planned change = made.change();
            if (refusal == null) {
                changed += made.changed() ? 1 : 0;
                unchanged += made.changed() ? 0 : 1;
                if (!change.remark().isEmpty()) {
                    System.out.println("Changed " + change.name() + ", but " + change.remark());
                }
            } else if (hindered != Hindered.SETTLES && refusal.rejectionCode().equals(DryRun.KEY_TAKEN)) {
                // Another row of this round has taken it, perhaps only in passing.
                left.add(change.place(), change.json());
            } else if (OF_ONE.contains(refusal.code())) {
                refuse(change.name(), refusal.reason());
            } else {
                throw stop(change.name(), String.valueOf(refusal.getMessage()));
            }
            report(progress());
        }
    }

    private String progress() {
        return "done " + (changed + unchanged + refused) + " of " + checked;
    }

    private Made makeOne(Planned change) {
        try {
            return new Made(change, calls.change(change.shard(), change.json().getBytes(UTF_8)), null);
        } catch (CallException e) {
            return new Made(change, false, e);
        }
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

    private ClusterException stop(String place, String reason) {
        return new ClusterException(
                begun
                        ? "stopped" + (place.isEmpty() ? "" : " at " + place) + ", after " + changed
                                + " changes or more: " + reason + ". Run the command again to go on"
                        : "nothing was changed: " + (place.isEmpty() ? "" : place + ": ") + reason);
    }
}
