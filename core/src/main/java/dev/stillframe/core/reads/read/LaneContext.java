package dev.stillframe.core.reads.read;

import dev.stillframe.core.group.catalog.LoadedCatalogs;
import dev.stillframe.core.reads.reuse.Reuse;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.host.ServiceLog;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.metrics.Counters;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The code that some lanes run, and all that running it leaves behind. A node's lanes share one. Lanes that rehearse beside them have
 * another, so nothing that they compute, keep or stall can reach a client. All are of the same classes, since the JVM would discard
 * the serving lanes' compiled code at the first sight of a new one.
 *
 * @param oddCode that of the {@code oddGroup}. It differs only while a rehearsal plays the moment of the switch
 */
record LaneContext(
        LoadedCatalogs code,
        LoadedCatalogs oddCode,
        AtomicInteger oddGroup,
        Reuse reuse,
        Watchdog watchdog,
        RecentReads recent,
        Counters counters,
        ServiceLog log) {
    LoadedCatalogs codeOf(int group) {
        return group == oddGroup.getOpaque() ? oddCode : code;
    }

    /** Any thread: what a client is told. */
    Response countResponse(Outcome outcome) {
        Response response = ((Outcome.Replied) outcome).response();
        switch (response) {
            case Failure failure -> counters.failed(failure);
            case Answer _ -> counters.increment(Counter.READS);
        }
        return response;
    }

    StalledCalls stalls() {
        return watchdog.stalls;
    }
}
