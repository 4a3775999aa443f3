package dev.stillframe.core.reads.chain;

import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.group.catalog.Placement;
import dev.stillframe.core.group.catalog.Shard;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One thread's {@link Callee}s in one placement, and what it has learnt of their methods. Each is made at its first use. */
final class LinkedCode {
    private final CompiledRun run;
    private final Placement placement;

    // By the number of the method.
    private final @Nullable Experience[] experiences;
    private final Callee[] @Nullable [] callees;

    LinkedCode(CompiledRun run, Placement placement) {
        int reads = (int) placement.program().services().stream()
                .flatMap(service -> service.methods().stream())
                .filter(method -> method.kind() == ServiceMethod.Kind.READ)
                .count();
        this.run = run;
        this.placement = placement;
        this.experiences = new Experience[reads];
        this.callees = new Callee[reads][];
    }

    Experience experienceOf(ServiceMethod method) {
        Experience known = experiences[method.number()];
        if (known == null) {
            known = new Experience(method);
            experiences[method.number()] = known;
        }
        return known;
    }

    /** Of a method that has been called. */
    ServiceMethod methodOf(int number) {
        return Objects.requireNonNull(experiences[number]).method;
    }

    /** By shard. */
    Callee[] calleesOf(ServiceMethod method) {
        Callee[] known = callees[method.number()];
        return known != null ? known : link(method);
    }

    Callee calleeOf(ServiceMethod method, Shard shard) {
        return calleesOf(method)[shard.index()];
    }

    private Callee[] link(ServiceMethod method) {
        Callee[] linked = placement.shardsOf(method.service()).stream()
                .map(shard -> new Callee(run, this, shard, method))
                .toArray(Callee[]::new);
        callees[method.number()] = linked;
        return linked;
    }
}
