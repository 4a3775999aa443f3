package dev.stillframe.core.reads.chain;

import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.app.ServiceType;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.catalog.Placement;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.reads.prefetch.Habit;
import dev.stillframe.core.reads.reuse.Reuse;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One thread's {@link Callee}s in one placement, and what it has learnt of their methods. Each is made at its first use. */
final class LinkedCode {
    /** By the time that results are sought, calls are so many that lessons can lie this far apart. */
    private static final int LESSON_SPACING = 13;

    private final CompiledRun run;
    private final Placement placement;
    private final Reuse.@Nullable Scope scope;
    private @Nullable Map<String, Integer> groups;
    private boolean seeksResults;

    // By the number of the method.
    private final @Nullable Experience[] experiences;
    private final Callee[] @Nullable [] callees;

    LinkedCode(CompiledRun run, Placement placement) {
        int reads = placement.program().services().stream()
                .mapToInt(ServiceType::readCount)
                .sum();
        this.run = run;
        this.placement = placement;
        this.scope = run.scopeOf(placement);
        this.experiences = new Experience[reads];
        this.callees = new Callee[reads][];
    }

    Experience experienceOf(ServiceMethod method) {
        Experience known = experiences[method.number()];
        if (known == null) {
            known = new Experience(method, scope, run.keyBuffers, this::forgetPlans);
            experiences[method.number()] = known;
            if (known.asValue != null && known.asValue.gains().keepsAll()) {
                forgetPlans();
            } else if (seeksResults) {
                known.compiledHabit = new Habit(LESSON_SPACING);
            }
        }
        return known;
    }

    /** Of a method that has been called. */
    ServiceMethod methodOf(int number) {
        return Objects.requireNonNull(experiences[number]).method;
    }

    /** By shard. */
    Callee[] calleesOf(ServiceMethod method) {
        return calleesOf(method, method.number());
    }

    /** The same for compiled code, in which the method's number is a constant. */
    Callee[] calleesOf(ServiceMethod method, int number) {
        Callee[] known = callees[number];
        return known != null ? known : link(method);
    }

    Callee calleeOf(ServiceMethod method, Shard shard) {
        return calleesOf(method)[shard.index()];
    }

    /** Of a shard by its name. None if it is another application's. */
    int groupOf(String shard) {
        if (groups == null) {
            groups = placement.shards().collect(Collectors.toMap(Shard::name, Shard::group));
        }
        return groups.getOrDefault(shard, Topology.NO_GROUP);
    }

    private void forgetPlans() {
        seeksResults = true;
        for (Experience known : experiences) {
            if (known != null) {
                known.compiledHabit = new Habit(LESSON_SPACING);
            }
        }
    }

    private Callee[] link(ServiceMethod method) {
        Callee[] linked = placement.shardsOf(method.service()).stream()
                .map(shard -> new Callee(run, this, shard, method))
                .toArray(Callee[]::new);
        callees[method.number()] = linked;
        return linked;
    }
}
