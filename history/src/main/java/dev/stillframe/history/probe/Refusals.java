package dev.stillframe.history.probe;

import dev.stillframe.history.Reply;
import dev.stillframe.history.Setup;
import java.util.Set;
import java.util.TreeSet;

/** The refusals that a call has earned by its shape alone. If it has earned several, it may get any of them. */
public final class Refusals {
    private Refusals() {}

    public static Set<String> of(String cell, Argument argument, Setup setup) {
        return switch (argument) {
            case Argument.Spin _ -> Set.of("over_budget");
            case Argument.Walk walk -> ofChain(Step.of(cell, walk), 0, setup);
            case Argument.Recording record -> {
                Set<String> codes = ofChain(record.call(), 1, setup);
                if (record.call().cells().anyMatch(cell::equals)) {
                    codes.add("cycle");
                }
                yield codes;
            }
            case Argument.Relay relay when relay.to().contains(Step.NOWHERE) -> Set.of(Reply.Failed.REJECTED);
            default -> Set.of();
        };
    }

    private static Set<String> ofChain(Step first, int callsAbove, Setup setup) {
        Set<String> codes = new TreeSet<>();
        if (first.cells().anyMatch(Step.NOWHERE::equals)) {
            codes.add(Reply.Failed.REJECTED);
        }
        if (first.hasCycle()) {
            codes.add("cycle");
        }
        if (callsAbove + first.depth() > setup.callDepth()) {
            codes.add("too_deep");
        }
        if (first.cells().count() > setup.subReads()) {
            codes.add("over_budget");
        }
        return codes;
    }
}
