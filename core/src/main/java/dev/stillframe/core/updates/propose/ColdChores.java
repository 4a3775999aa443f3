package dev.stillframe.core.updates.propose;

import dev.stillframe.core.group.state.PageMiss;
import dev.stillframe.core.group.work.PageLoads;
import dev.stillframe.core.updates.lead.BlockBuilder;
import dev.stillframe.core.updates.lead.Job;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Chores run on the replica's thread, which never waits for the disk. One that misses a page may have done half of its work, so its
 * block is discarded, as any block may be. The next is made at once without that chore, which returns when its pages are loaded.
 */
final class ColdChores {
    private final JobQueue chores;
    private final PageLoads loads;
    private final Runnable loaded;
    private final Set<Job> waiting = Collections.newSetFromMap(new IdentityHashMap<>());
    private @Nullable Job last;

    ColdChores(JobQueue chores, PageLoads loads, Runnable loaded) {
        this.chores = chores;
        this.loads = loads;
        this.loaded = loaded;
    }

    /** A new block, which has been offered to some of the chores. */
    BlockBuilder attempt(Supplier<BlockBuilder> blocks, Predicate<Job> which) {
        while (true) {
            BlockBuilder builder = blocks.get();
            try {
                chores.attempt(builder, job -> {
                    last = job;
                    return which.test(job) && !waiting.contains(job);
                });
                return builder;
            } catch (PageMiss miss) {
                Job cold = Objects.requireNonNull(last);
                waiting.add(cold);
                loads.load(List.of(miss), () -> {
                    waiting.remove(cold);
                    loaded.run();
                });
                var _ = chores.settle(builder);
                builder.discarded();
            } finally {
                last = null;
            }
        }
    }
}
