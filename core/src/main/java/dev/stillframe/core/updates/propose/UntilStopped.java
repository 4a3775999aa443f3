package dev.stillframe.core.updates.propose;

import dev.stillframe.core.across.backup.FinalStop;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.updates.deploy.RepeatedDeployment;
import dev.stillframe.core.updates.lead.BlockBuilder;
import dev.stillframe.core.updates.lead.Job;
import dev.stillframe.core.updates.lead.LeaderContext;
import dev.stillframe.core.updates.lead.Ticket;
import dev.stillframe.core.updates.submit.Command;
import org.jspecify.annotations.Nullable;

/** Work on messages or timers, or an operator's change, that must end at the {@link FinalStop}, which a backup may follow. */
final class UntilStopped implements Job {
    private final Job job;
    private final @Nullable Ticket ticket;
    private final int group;
    private boolean mayHaveBegun;

    private UntilStopped(Job job, @Nullable Ticket ticket, int group, boolean mayHaveBegun) {
        this.job = job;
        this.ticket = ticket;
        this.group = group;
        this.mayHaveBegun = mayHaveBegun;
    }

    /** Its messages and timers stay in the state, for the restored cluster. */
    static Job ofMail(LeaderContext leading, Job job) {
        return new UntilStopped(job, null, leading.node().group(), false);
    }

    /**
     * A client's update refuses itself, once it has looked for its receipt. Changes of the nodes go on, since the backup may
     * have to do without a group.
     */
    static Job ofCommand(LeaderContext leading, Ticket ticket, Job job) {
        boolean changes = switch (ticket.forward().command()) {
            case Command.Install _,
                    Command.Activate _,
                    Command.Reserve _,
                    Command.Condemn _,
                    Command.Drop _,
                    Command.MoveShard _,
                    Command.ReshardService _ -> true;
            case Command.Messages messages -> !messages.triage().onlyLists();
            default -> false;
        };
        return changes
                ? new UntilStopped(
                        job, ticket, leading.node().group(), leading.replies().mayHaveRun(ticket))
                : job;
    }

    static Job unwrapped(Job job) {
        return job instanceof UntilStopped wrapper ? wrapper.job : job;
    }

    @Override
    public boolean attempt(BlockBuilder cut) {
        if (!FinalStop.isIn(cut.run().state()) || repeatsDeployment(cut)) {
            mayHaveBegun = true;
            return job.attempt(cut);
        }
        if (ticket != null) {
            Failure stopped = FinalStop.refusalOf(group);
            cut.refuse(
                    ticket,
                    mayHaveBegun
                            ? new Failure(Code.OUTCOME_UNKNOWN, "this may have begun, and then " + stopped.message())
                            : stopped);
        }
        return true;
    }

    /** That changes nothing here, and another group that has lost the deployment needs it before it can be backed up. */
    private boolean repeatsDeployment(BlockBuilder cut) {
        return ticket != null
                && switch (ticket.forward().command()) {
                    case Command.Install install ->
                        RepeatedDeployment.changesNothing(
                                cut, install.release(), install.consent().erased());
                    case Command.Activate activate ->
                        RepeatedDeployment.changesNothing(
                                cut, activate.release(), activate.consent().erased());
                    default -> false;
                };
    }

    @Override
    public boolean runsServiceCode() {
        return job.runsServiceCode();
    }

    @Override
    public boolean hasMovedOnIn(BlockBuilder cut) {
        return job.hasMovedOnIn(cut);
    }

    @Override
    public boolean isStalled() {
        return job.isStalled();
    }

    @Override
    public long frame() {
        return job.frame();
    }

    @Override
    public long heldBytes() {
        return job.heldBytes();
    }
}
