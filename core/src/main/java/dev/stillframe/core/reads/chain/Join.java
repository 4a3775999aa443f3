package dev.stillframe.core.reads.chain;

import dev.stillframe.api.Pending;
import dev.stillframe.core.base.cluster.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Calls that their caller waits for together, so that it runs again once and not once for each. */
final class Join implements Pending<List<Object>>, Awaited {
    private final Call.Asker caller;
    private final List<Pending<?>> calls;

    /** Every call before this one has finished. */
    private int next;

    Join(Call.Asker caller, List<Pending<?>> calls) {
        this.caller = caller;
        this.calls = calls;
    }

    @Override
    public boolean isFinished() {
        while (next < calls.size() && calls.get(next) instanceof Call call && call.isFinished()) {
            next++;
        }
        return next == calls.size();
    }

    @Override
    public List<Object> get() {
        if (!isFinished()) {
            return caller.haltFor(this, calls.get(next) instanceof Call call ? call.group() : Topology.NO_GROUP);
        }
        return resultsOf(calls);
    }

    static List<Object> resultsOf(List<Pending<?>> calls) {
        List<Object> values = new ArrayList<>(calls.size());
        for (Pending<?> call : calls) {
            values.add(call.get());
        }
        return Collections.unmodifiableList(values);
    }
}
