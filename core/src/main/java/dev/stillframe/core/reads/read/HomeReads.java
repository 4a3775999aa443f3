package dev.stillframe.core.reads.read;

import dev.stillframe.core.runtime.call.Request;
import java.util.HashMap;
import java.util.Map;

/** Learns which methods read only this node's own group. To run those costs a voter less than to relay them. */
final class HomeReads {
    private static final int MOST_METHODS = 4096;

    /** A sharded service's calls come home by chance too, but seldom this often in a row. */
    private static final int STREAK = 8;

    private record Method(String service, String name) {}

    private final Map<Method, Integer> streaks = new HashMap<>();

    boolean staysHome(Request call) {
        return !streaks.isEmpty() && streaks.getOrDefault(methodOf(call), 0) >= STREAK;
    }

    /** Hears where a call that has a result went. Only methods that exist have results. */
    void learn(Request call, boolean stayedHome) {
        if (streaks.size() == MOST_METHODS) {
            streaks.clear();
        }
        if (stayedHome) {
            streaks.merge(methodOf(call), 1, (streak, _) -> Math.min(STREAK, streak + 1));
        } else if (!streaks.isEmpty()) {
            streaks.remove(methodOf(call));
        }
    }

    private static Method methodOf(Request call) {
        return new Method(call.service(), call.method());
    }
}
