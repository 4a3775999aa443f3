package dev.stillframe.history.check;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.stillframe.history.Block;
import dev.stillframe.history.Entry;
import dev.stillframe.history.Frame;
import dev.stillframe.history.Setup;
import dev.stillframe.history.probe.Argument;
import dev.stillframe.history.probe.Cells;
import dev.stillframe.history.probe.Refusals;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Runs the logs through the model of a cell, and checks each entry's outcome, frame and messages on the way. */
final class Replay {
    private record Row(String cell, String key) {}

    /** @param frame the stamp of the writer's reads, or 0 */
    private record Write(long stamp, long frame) {}

    private final Setup setup;
    private final Logs logs;
    private final Verdict verdict;
    private final Cells cells = new Cells();
    private final Mail mail;
    private final Map<Row, List<Write>> writes = new HashMap<>();

    Replay(Setup setup, Logs logs, Mail mail, Verdict verdict) {
        this.setup = setup;
        this.logs = logs;
        this.verdict = verdict;
        this.mail = mail;
    }

    Cells run() {
        for (Block block : logs.inOrder()) {
            for (Entry entry : block.entries()) {
                apply(block, entry);
            }
        }
        mail.checkAllDelivered();
        return cells;
    }

    private void apply(Block block, Entry entry) {
        if (entry.sender() != null) {
            mail.deliver(entry.sender(), entry, block);
        }
        boolean refused = !Refusals.of(entry.cell(), entry.argument(), setup).isEmpty();
        if (refused != (entry.error() != null)
                || !logs.holders().at(entry.cell(), block.stamp()).equals(Set.of(block.group()))) {
            verdict.broke(Rule.UPDATE_MATCHES_CODE, "%s in %s".formatted(entry, block));
        } else if (!refused) {
            JsonNode result = execute(block, entry);
            if (!result.equals(entry.result())) {
                verdict.broke(Rule.UPDATE_MATCHES_CODE, "%s in %s should give %s".formatted(entry, block, result));
            }
        }
        if (entry.sender() != null && entry.argument() instanceof Argument.Recording record) {
            mail.send(entry.cell(), entry.sender(), new Argument.Callback(record.key(), !refused), block);
        }
    }

    private JsonNode execute(Block block, Entry entry) {
        switch (entry.argument()) {
            case Argument.Put(String key, String value) -> write(block, entry, key, value);
            case Argument.Remove(String key) -> write(block, entry, key, null);
            case Argument.Append(String key, String value) -> {
                return new TextNode(append(block, entry, key, value));
            }
            case Argument.Callback(String key, boolean succeeded) -> append(block, entry, key, succeeded ? "+" : "-");
            case Argument.Relay(String key, String value, List<String> to) -> {
                write(block, entry, key, value);
                if (!to.isEmpty()) {
                    mail.send(
                            entry.cell(),
                            to.getFirst(),
                            new Argument.Relay(key, value, to.subList(1, to.size())),
                            block);
                }
            }
            case Argument.Delegate delegate ->
                mail.send(
                        entry.cell(),
                        delegate.to(),
                        new Argument.Recording(delegate.key(), delegate.call(), true),
                        block);
            case Argument.Recording record -> {
                return record(block, entry, record);
            }
            case Argument.Walk _, Argument.Spin _ -> throw new IllegalArgumentException("a read was logged: " + entry);
        }
        return NullNode.getInstance();
    }

    private JsonNode record(Block block, Entry entry, Argument.Recording record) {
        Frame reads = entry.reads();
        if (reads == null) {
            verdict.broke(Rule.HEIGHTS_MATCH_FRAME, "%s in %s names no frame".formatted(entry, block));
            return entry.result();
        }
        if (reads.stamp() >= block.stamp()) {
            verdict.broke(Rule.CAUSE_BEFORE_EFFECT, "%s is in %s".formatted(entry, block));
        }
        if (!logs.bearOut(reads, record.reach())) {
            verdict.broke(Rule.HEIGHTS_MATCH_FRAME, "%s in %s".formatted(entry, block));
        }
        for (Write write : writesOf(entry.cell(), record.key())) {
            if (record.guarded() && write.stamp() > reads.stamp() && write.frame() != reads.stamp()) {
                verdict.broke(Rule.NO_LOST_CONFLICT, "%s in %s overlooks %s".formatted(entry, block, write));
            }
        }
        JsonNode result = cells.walk(record.call(), reads.stamp());
        write(block, entry, record.key(), result.toString());
        return result;
    }

    private String append(Block block, Entry entry, String key, String text) {
        String value = cells.read(entry.cell(), key, block.stamp()).orElse("") + text;
        write(block, entry, key, value);
        return value;
    }

    private void write(Block block, Entry entry, String key, @Nullable String value) {
        // A write that leaves the value as it was conflicts with nothing.
        if (!cells.read(entry.cell(), key, block.stamp()).equals(Optional.ofNullable(value))) {
            writesOf(entry.cell(), key)
                    .add(new Write(
                            block.stamp(),
                            entry.reads() == null ? 0 : entry.reads().stamp()));
        }
        cells.write(entry.cell(), key, block.stamp(), value);
    }

    private List<Write> writesOf(String cell, String key) {
        return writes.computeIfAbsent(new Row(cell, key), _ -> new ArrayList<>());
    }
}
