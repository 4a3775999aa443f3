package dev.stillframe.core.across.change;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Why the controller does not take its next step.
 *
 * @param what follows the words "waiting for"
 * @param on the nodes or groups, or their own reasons
 * @param passing whether it ends by itself within seconds, so that no command gives up over it
 */
public record Wait(String what, List<String> on, boolean passing) {
    /** For the moment between two steps. */
    public static final Wait NEXT_STEP = new Wait("the first group", List.of("it is taking the next step"), true);

    /** The command answers this one with a wish that brings the machines. */
    public static final Wait NEW_MACHINES =
            new Wait("the command", List.of("run it again, to make the folders of the new nodes"));

    /** The controller has told them to. */
    public static final String NODES_TO_STOP = "these nodes to stop";

    /** It takes as long as the state is large. */
    public static final String COPYING = "the spare to copy the groups' states";

    private static final int MOST_NAMED = 8;

    public Wait(String what, List<String> on) {
        this(what, on, false);
    }

    /** The same, marked as one that ends by itself. */
    public static @Nullable Wait briefly(@Nullable Wait wait) {
        return wait == null ? null : new Wait(wait.what, wait.on, true);
    }

    /** Goes through some conditions in order, as far as the first that is not met. */
    public static @Nullable Wait first(Condition... conditions) {
        for (Condition condition : conditions) {
            Wait wait = condition.unmet();
            if (wait != null) {
                return wait;
            }
        }
        return null;
    }

    @FunctionalInterface
    public interface Condition {
        @Nullable
        Wait unmet();
    }

    /** A few of them, for a message. */
    public static String some(List<String> names) {
        return names.size() <= MOST_NAMED
                ? String.join(", ", names)
                : String.join(", ", names.subList(0, MOST_NAMED)) + " and " + (names.size() - MOST_NAMED) + " more";
    }

    @Override
    public String toString() {
        return what + ": " + some(on);
    }
}
