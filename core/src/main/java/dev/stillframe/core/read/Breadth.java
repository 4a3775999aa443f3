package dev.stillframe.core.read;

import dev.stillframe.core.call.Consistency;
import dev.stillframe.core.call.Request;
import dev.stillframe.core.cluster.Limit;
import dev.stillframe.core.cluster.Settings;
import java.util.HashMap;
import java.util.Map;

/** Learns which reads are <em>wide</em>: those whose method usually touches enough groups to repay the trip to a runner. */
final class Breadth {
    private static final int MOST_METHODS = 4096;
    private static final int MOST_ARGUMENT_BYTES = 4096;
    private static final int MEMORY = 8;

    private record Method(String service, String name) {}

    private static final class Average {
        double groups;
    }

    private final Map<Method, Average> methods = new HashMap<>();
    private final long wideGroups;

    Breadth(Settings settings) {
        // On a grid the pool's members are not each other's neighbours.
        this.wideGroups =
                settings.hasGrid() ? Long.MAX_VALUE : settings.limits().get(Limit.POOLED_READ_GROUPS);
    }

    boolean isWide(Request request) {
        Average average = mayTravel(request) ? methods.get(methodOf(request)) : null;
        return average != null && Math.round(average.groups) >= wideGroups;
    }

    /** Whether a read could be wide, and this node has never run its method. */
    boolean isUnknown(Request request) {
        return mayTravel(request) && !methods.containsKey(methodOf(request));
    }

    /** Hears how many groups an answer touched. Only methods that exist have answers. */
    void answered(Request request, int groups) {
        Average average = averageOf(request);
        average.groups += average.groups == 0 ? groups : (groups - average.groups) / MEMORY;
    }

    /** Hears that a runner has found a method narrow. */
    void narrowed(Request request) {
        averageOf(request).groups = 0;
    }

    private Average averageOf(Request request) {
        if (methods.size() == MOST_METHODS) {
            methods.clear();
        }
        return methods.computeIfAbsent(methodOf(request), _ -> new Average());
    }

    /** A read that asks for more than a frame stays where it arrived. */
    private static boolean mayTravel(Request request) {
        return request.consistency() == Consistency.FRAME
                && !request.proof()
                && !request.trace()
                && request.argument().length <= MOST_ARGUMENT_BYTES;
    }

    private static Method methodOf(Request request) {
        return new Method(request.service(), request.method());
    }
}
