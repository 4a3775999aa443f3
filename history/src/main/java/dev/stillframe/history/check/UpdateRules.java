package dev.stillframe.history.check;

import dev.stillframe.history.Block;
import dev.stillframe.history.Call;
import dev.stillframe.history.Entry;
import dev.stillframe.history.Frame;
import dev.stillframe.history.History;
import dev.stillframe.history.Operation;
import dev.stillframe.history.Reply;
import dev.stillframe.history.Span;
import dev.stillframe.history.probe.Argument;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Pairs the updates in the logs with the attempts that clients made, leaving nothing over on either side. */
final class UpdateRules {
    private record Intent(
            String cell, Argument argument, @Nullable String key) {}

    private record Logged(Block block, Entry entry) {
        long frame() {
            Frame reads = entry.reads();
            return reads == null ? block.stamp() : reads.stamp();
        }

        boolean explains(Operation attempt) {
            return attempt.reply() instanceof Reply.Answered answer
                    && answer.frame().equals(new Frame(block.stamp(), Map.of(block.group(), block.height())))
                    && answer.result().equals(entry.result())
                    && Objects.equals(answer.reads(), entry.reads());
        }
    }

    private final Tokens tokens;
    private final Verdict verdict;

    /** The attempts that may have run and are not paired yet, oldest first. */
    private final Map<Intent, List<Operation>> unpaired = new LinkedHashMap<>();

    UpdateRules(History history, Tokens tokens, Verdict verdict) {
        this.tokens = tokens;
        this.verdict = verdict;
        history.operations().stream()
                .filter(operation -> operation.call().argument().updates() && operation.mayHaveRun())
                .sorted(Comparator.comparingLong(operation -> operation.span().fromMicros()))
                .forEach(operation -> {
                    Call call = operation.call();
                    attemptsAt(new Intent(call.cell(), call.argument(), call.idempotencyKey()))
                            .add(operation);
                });
    }

    List<Execution> match(Logs logs) {
        List<Execution> executions = new ArrayList<>();
        Set<List<String>> usedKeys = new HashSet<>();
        for (Logged logged : inOrderOfEffect(logs)) {
            Block block = logged.block();
            Entry entry = logged.entry();
            if (entry.idempotencyKey() != null && !usedKeys.add(List.of(entry.cell(), entry.idempotencyKey()))) {
                verdict.broke(Rule.KEY_RUNS_ONCE, "%s runs again in %s".formatted(entry, block));
                continue;
            }
            List<Operation> causes = takeCauses(logged);
            if (causes.isEmpty()) {
                verdict.broke(Rule.LOGGED_WAS_SENT, "%s in %s".formatted(entry, block));
                continue;
            }
            if (causes.stream().allMatch(cause -> tokens.frameOf(cause.call()) >= block.stamp())) {
                verdict.broke(Rule.CAUSE_BEFORE_EFFECT, "%s is in %s".formatted(causes.getFirst(), block));
            }
            executions.add(new Execution(block, entry, spanOf(causes)));
        }
        executions.sort(Comparator.comparingLong(execution -> execution.block().stamp()));
        unpaired.values().stream()
                .flatMap(List::stream)
                .filter(UpdateRules::isAnswered)
                .forEach(attempt -> verdict.broke(Rule.ACKNOWLEDGED_IS_LOGGED, attempt.toString()));
        return executions;
    }

    /** Clients' updates by the frame that they saw, since one that was sent first and read first may commit last. */
    private static List<Logged> inOrderOfEffect(Logs logs) {
        return logs.inOrder().stream()
                .flatMap(block -> block.entries().stream()
                        .filter(entry -> entry.sender() == null)
                        .map(entry -> new Logged(block, entry)))
                .sorted(Comparator.comparingLong(Logged::frame))
                .toList();
    }

    /** With a key, any attempt may have been the one that ran. Without, one attempt accounts for one entry. */
    private List<Operation> takeCauses(Logged logged) {
        Entry entry = logged.entry();
        List<Operation> attempts = attemptsAt(new Intent(entry.cell(), entry.argument(), entry.idempotencyKey()));
        List<Operation> causes = attempts.stream()
                .filter(attempt -> logged.explains(attempt) || !isAnswered(attempt))
                .toList();
        if (entry.idempotencyKey() == null && !causes.isEmpty()) {
            causes = List.of(likeliest(causes, logged));
        }
        causes.forEach(attempts::remove);
        return causes;
    }

    /** Of equal attempts that were all left in doubt, the oldest whose token the block obeys. */
    private Operation likeliest(List<Operation> attempts, Logged logged) {
        return attempts.stream()
                .filter(logged::explains)
                .findFirst()
                .or(() -> attempts.stream()
                        .filter(attempt ->
                                tokens.frameOf(attempt.call()) < logged.block().stamp())
                        .findFirst())
                .orElse(attempts.getFirst());
    }

    private List<Operation> attemptsAt(Intent intent) {
        return unpaired.computeIfAbsent(intent, _ -> new ArrayList<>());
    }

    private static Span spanOf(List<Operation> causes) {
        long acknowledgedMicros = causes.stream()
                .filter(UpdateRules::isAnswered)
                .mapToLong(cause -> cause.span().toMicros())
                .min()
                .orElse(Long.MAX_VALUE);
        return new Span(causes.getFirst().span().fromMicros(), acknowledgedMicros);
    }

    private static boolean isAnswered(Operation attempt) {
        return attempt.reply() instanceof Reply.Answered;
    }
}
