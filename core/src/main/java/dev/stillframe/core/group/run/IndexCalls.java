package dev.stillframe.core.group.run;

import dev.stillframe.api.Context;
import dev.stillframe.api.Pending;
import dev.stillframe.api.Update;
import dev.stillframe.core.app.IndexType;
import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.codec.Version4;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.sandbox.Meter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** One run's calls of an index's hidden reads. They are made, charged and recorded as the service's own would be. */
public final class IndexCalls {
    private final Run run;
    private final IndexType index;

    public IndexCalls(Run run, IndexType index) {
        this.run = run;
        this.index = index;
    }

    /** Whether the run reads these shards' part of the index itself, with no call. */
    boolean readsItself(List<Shard> shards) {
        return index.isLocal() && shards.size() == 1 && shards.getFirst().index() == run.shard.index();
    }

    /** All those of the running service. */
    public List<Shard> shards() {
        return run.shard.placement().shardsOf(run.shard.service());
    }

    /** Those in which another row could have the unique key of one of this shard's. */
    public List<Shard> rivalShards() {
        return index.isLocal() ? List.of(run.shard) : shards();
    }

    /** Whether cluster version 4 may have lost entries of this service, which it did only in reshardings. */
    public boolean mayHaveLostEntries() {
        return run.shard.placement().homes().generationOf(run.shard.service().name()) != 0 && !Version4.rulesApply();
    }

    /** Calls a read in each of some shards, side by side, with the argument for its place among them. Returns the results. */
    public List<@Nullable Object> each(ServiceMethod read, List<Shard> shards, IntFunction<Object> arguments) {
        if (readsItself(shards)) {
            return Collections.singletonList(read.entry().invoke((Context) run, arguments.apply(0), null));
        }
        List<Pending<?>> calls =
                run instanceof Update ? startInUpdate(read, shards, arguments) : run.startEach(read, shards, arguments);
        Object results = run.join(calls).get();
        run.proceed();
        return Run.cast(results);
    }

    private List<Pending<?>> startInUpdate(ServiceMethod read, List<Shard> shards, IntFunction<Object> arguments) {
        List<Pending<?>> calls = new ArrayList<>(shards.size());
        for (int place = 0; place < shards.size(); place++) {
            calls.add(start(read, shards.get(place), arguments.apply(place)));
            run.proceed();
        }
        return calls;
    }

    /** An update reads its own shard itself, and so sees what it has written. */
    private Pending<?> start(ServiceMethod read, Shard shard, Object argument) {
        if (shard.index() != run.shard.index()) {
            return run.start(shard, read, argument, true);
        }
        Object result = read.entry().invoke((Context) run, argument, null);
        return () -> Run.cast(result);
    }

    /** Refuses the whole request, and returns the error that unwinds the run. */
    public Error refuse(Code code, String message) {
        run.proceed();
        run.refuse(new Failure(code, message));
        return Meter.current().abort();
    }

    public Error refuseAsUnfilled() {
        return refuse(
                Code.UNAVAILABLE,
                "the index " + index
                        + " is still being filled or checked: `stillframe status` shows how far it has come");
    }
}
