package dev.stillframe.drill;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.history.Call;
import dev.stillframe.history.Operation;
import dev.stillframe.history.Reply;
import dev.stillframe.history.Setup;
import dev.stillframe.history.Span;
import dev.stillframe.history.probe.Refusals;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;

/** What scenarios know beyond the checker's rules. Each is held against the record once it is whole. Thread-safe. */
final class Expectations {
    private record Expectation(String claim, Predicate<Operation> concerns, Predicate<Operation> holds) {}

    private record Outage(String fault, String group, Span blow) {}

    private final Setup setup;
    private final Queue<Expectation> expectations = new ConcurrentLinkedQueue<>();
    private final Queue<Outage> outages = new ConcurrentLinkedQueue<>();

    Expectations(Setup setup) {
        this.setup = setup;
    }

    /** None of these calls that began in the span was answered within it. */
    void noneAnswered(String claim, Span span, Predicate<Call> calls) {
        expectations.add(new Expectation(
                claim,
                operation -> began(operation, span) && calls.test(operation.call()),
                operation -> operation.reply() instanceof Reply.Failed || !span.contains(operation.span())));
    }

    /** No call that began in the span, reached its node and allowed a fair time, failed unless it had earned it. */
    void noneFailed(String claim, Span span) {
        expectations.add(new Expectation(
                claim,
                operation -> began(operation, span)
                        && !Recorder.wasNeverSent(operation)
                        && operation.call().deadlineMicros() >= Impairments.SETTLE_MICROS
                        && Refusals.of(operation.call().cell(), operation.call().argument(), setup)
                                .isEmpty(),
                operation -> operation.reply() instanceof Reply.Answered));
    }

    /** Measures from the start of a blow until the answer to an update that was sent after its end. */
    void timeOutage(String fault, int group, Span blow) {
        outages.add(new Outage(fault, Topology.groupName(group), blow));
    }

    boolean updates(Call call, int group) {
        return call.argument().updates() && setup.groupOf(call.cell()).equals(Topology.groupName(group));
    }

    /** An expectation that no call put to the test is unmet too. */
    List<String> unmet(List<Operation> operations) {
        List<String> unmet = new ArrayList<>();
        for (Expectation expectation : expectations) {
            List<Operation> concerned =
                    operations.stream().filter(expectation.concerns()).toList();
            List<Operation> against =
                    concerned.stream().filter(expectation.holds().negate()).toList();
            if (concerned.isEmpty()) {
                unmet.add(expectation.claim() + ": no call tested it, so raise the rate");
            } else if (!against.isEmpty()) {
                unmet.add("%s: not so for %d of %d calls, such as %s"
                        .formatted(expectation.claim(), against.size(), concerned.size(), against.getFirst()));
            }
        }
        return unmet;
    }

    Map<String, List<Long>> outagesMillis(List<Operation> operations) {
        Map<String, List<Long>> millis = new TreeMap<>();
        for (Outage outage : outages) {
            operations.stream()
                    .filter(operation -> operation.call().argument().updates()
                            && operation.reply() instanceof Reply.Answered
                            && setup.groupOf(operation.call().cell()).equals(outage.group())
                            && operation.span().fromMicros() > outage.blow().toMicros())
                    .mapToLong(operation -> operation.span().toMicros())
                    .min()
                    .ifPresent(resumedMicros -> millis.computeIfAbsent(outage.fault(), _ -> new ArrayList<>())
                            .add((resumedMicros - outage.blow().fromMicros()) / 1000));
        }
        return millis;
    }

    private static boolean began(Operation operation, Span span) {
        long sentMicros = operation.span().fromMicros();
        return span.contains(new Span(sentMicros, sentMicros));
    }
}
