package dev.stillframe.drill;

import dev.stillframe.history.Block;
import dev.stillframe.history.Circumstance;
import dev.stillframe.history.History;
import dev.stillframe.history.Json;
import dev.stillframe.history.Operation;
import dev.stillframe.history.Reply;
import dev.stillframe.history.Span;
import dev.stillframe.history.check.Violation;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * What a drill found.
 *
 * @param load when the load was playing
 * @param violations the rules that the record breaks
 * @param unmet what a scenario expected and did not see
 * @param outages for each kind of fault, the milliseconds from each one until its group next acknowledged an update
 * @param terms how many terms began, in all groups together. Each is an election or a handover
 */
public record Report(
        History history,
        Span load,
        List<Violation> violations,
        List<String> unmet,
        Map<String, List<Long>> outages,
        long terms) {
    private static final int SHOWN_OF_A_KIND = 3;
    private static final int SHOWN_CHARACTERS = 1_500;

    public boolean passed() {
        return violations.isEmpty() && unmet.isEmpty();
    }

    public void print(Consumer<String> out) {
        Map<String, Long> outcomes = history.operations().stream()
                .collect(Collectors.groupingBy(
                        operation -> operation.reply() instanceof Reply.Failed failed ? failed.code() : "answered",
                        TreeMap::new,
                        Collectors.counting()));
        out.accept(history.operations().size() + " calls " + outcomes + ", "
                + history.blocks().size() + " blocks");
        outages.forEach((fault, millis) -> out.accept("updates resumed after " + fault + " in "
                + millis.stream().sorted().toList() + " ms"));
        out.accept("longest wait for an acknowledged update, in ms: " + longestGapsMillis());
        out.accept("elections and handovers (terms begun): " + terms);
        violations.stream()
                .collect(Collectors.groupingBy(Violation::rule, TreeMap::new, Collectors.toList()))
                .forEach((rule, found) -> {
                    out.accept("BROKEN " + found.size() + " times: " + rule.statement());
                    found.stream().limit(SHOWN_OF_A_KIND).forEach(one -> out.accept("    " + clip(one.evidence())));
                });
        unmet.forEach(expectation -> out.accept("UNMET: " + clip(expectation)));
        out.accept(passed() ? "every promise held" : "FAILED");
    }

    /** Writes each call with its reply, then each spell in which answers were owed, and then each block, as JSON lines. */
    public void save(Path file) throws IOException {
        try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(file))) {
            for (Operation operation : history.operations()) {
                out.write(
                        Json.write(Map.of("method", operation.call().argument().method(), "operation", operation)));
                out.write('\n');
            }
            for (Circumstance.Calm calm : history.circumstances(Circumstance.Calm.class)) {
                out.write(Json.write(Map.of("calm", calm)));
                out.write('\n');
            }
            for (Block block : history.blocks().stream()
                    .sorted(Comparator.comparingLong(Block::stamp))
                    .toList()) {
                out.write(Json.write(block));
                out.write('\n');
            }
        }
    }

    private Map<String, Long> longestGapsMillis() {
        Map<String, Long> lastMicros = new HashMap<>();
        Map<String, Long> longest = new TreeMap<>();
        history.operations().stream()
                .filter(operation ->
                        operation.call().argument().updates() && operation.reply() instanceof Reply.Answered)
                .filter(update -> load.contains(update.span()))
                .sorted(Comparator.comparingLong(operation -> operation.span().toMicros()))
                .forEach(update -> {
                    String group = history.setup().groupOf(update.call().cell());
                    long atMicros = update.span().toMicros();
                    longest.merge(group, (atMicros - lastMicros.getOrDefault(group, atMicros)) / 1000, Math::max);
                    lastMicros.put(group, atMicros);
                });
        return longest;
    }

    private static String clip(String text) {
        return text.length() <= SHOWN_CHARACTERS ? text : text.substring(0, SHOWN_CHARACTERS) + "...";
    }
}
