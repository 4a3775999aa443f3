package dev.stillframe.core.updates.reproduce;

import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.work.Guard;
import dev.stillframe.core.group.work.ServiceJobs;
import dev.stillframe.core.updates.block.BlockRun;

/** Works out a block's state on the service worker. {@code ended} runs just before the block takes it. */
public record ApplyJob(Settings settings, AppliedBlock block, AppliedBlock.Application application, Runnable ended)
        implements ServiceJobs.Job<AppliedBlock.Outcome> {
    @Override
    public AppliedBlock.Outcome run(Guard guard) {
        return application.run(BlockRun.isRoomy(settings, application.base()));
    }

    @Override
    public void done(AppliedBlock.Outcome outcome) {
        ended.run();
        block.take(outcome);
    }
}
