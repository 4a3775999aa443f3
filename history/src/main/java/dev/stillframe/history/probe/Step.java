package dev.stillframe.history.probe;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One call of a walk, with the calls that it makes. */
public record Step(
        String service, List<String> keys, @Nullable Range range, List<Step> calls) {
    /** A name that no cell has, so that the cell that is to call it, or to relay to it, rejects the call. */
    public static final String NOWHERE = "nowhere";

    public static Step of(String cell, Argument.Walk walk) {
        return new Step(cell, walk.keys(), walk.range(), walk.calls());
    }

    public Argument.Walk walk() {
        return new Argument.Walk(keys, range, calls);
    }

    /** The cell of each call in the tree, this one's first. */
    public Stream<String> cells() {
        return Stream.concat(Stream.of(service), calls.stream().flatMap(Step::cells));
    }

    int depth() {
        return 1 + calls.stream().mapToInt(Step::depth).max().orElse(0);
    }

    boolean hasCycle() {
        return calls.stream().anyMatch(call -> call.hasCycle() || call.cells().anyMatch(service::equals));
    }
}
