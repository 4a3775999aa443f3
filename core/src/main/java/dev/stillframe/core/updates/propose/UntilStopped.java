package dev.stillframe.core.updates.propose;

import dev.stillframe.core.across.backup.FinalStop;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.host.KeyRights;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.deploy.RepeatedDeployment;
import dev.stillframe.core.updates.lead.BlockBuilder;
import dev.stillframe.core.updates.lead.Job;
import dev.stillframe.core.updates.lead.LeaderContext;
import dev.stillframe.core.updates.lead.Ticket;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.core.updates.submit.Forward;
import org.jspecify.annotations.Nullable;

/**
 * Work on messages or timers, or an operator's change, that must end at the {@link FinalStop}, which a backup may follow. A client's
 * command also ends with its key.
 */
final class UntilStopped implements Job {
    private final Job job;
    private final @Nullable Ticket ticket;
    private final Node node;
    private final boolean endsAtStop;
    private boolean mayHaveBegun;

    private UntilStopped(Job job, @Nullable Ticket ticket, Node node, boolean endsAtStop, boolean mayHaveBegun) {
        this.job = job;
        this.ticket = ticket;
        this.node = node;
        this.endsAtStop = endsAtStop;
        this.mayHaveBegun = mayHaveBegun;
    }

    /** Its messages and timers stay in the state, for the restored cluster. */
    static Job ofMail(LeaderContext leading, Job job) {
        return new UntilStopped(job, null, leading.node(), true, false);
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
        return changes || endsWithKey(ticket)
                ? new UntilStopped(
                        job, ticket, leading.node(), changes, leading.replies().mayHaveRun(ticket))
                : job;
    }

    /** What only clears up after a deployment that has failed goes on. */
    private static boolean endsWithKey(Ticket ticket) {
        return switch (ticket.forward().command()) {
            case Command.Call _, Command.Abandon _, Command.Unreserve _, Command.Withdraw _ -> false;
            default -> ticket.forward().keyMark() != KeyRights.NO_MARK;
        };
    }

    static Job unwrapped(Job job) {
        return job instanceof UntilStopped wrapper ? wrapper.job : job;
    }

    @Override
    public boolean attempt(BlockBuilder builder) {
        Failure end = endIn(builder);
        if (end == null) {
            mayHaveBegun = true;
            return job.attempt(builder);
        }
        if (ticket != null) {
            builder.refuse(
                    ticket,
                    mayHaveBegun
                            ? new Failure(Code.OUTCOME_UNKNOWN, "this may have begun, and then " + end.message())
                            : end);
        }
        return true;
    }

    private @Nullable Failure endIn(BlockBuilder builder) {
        if (ticket != null && endsWithKey(ticket) && !hasRight(ticket.forward(), builder)) {
            return new Failure(Code.UNAUTHORIZED, "the key of this command has been revoked or changed");
        }
        return endsAtStop && FinalStop.isIn(builder.run().state()) && !repeatsDeployment(builder)
                ? Deployment.onceStopped(node.group())
                : null;
    }

    private boolean hasRight(Forward forward, BlockBuilder builder) {
        return forward.command() instanceof Command.Recall recall
                ? CallJob.hasRight(node, forward.keyMark(), recall.request(), builder)
                : node.host().keyRights().allow(forward.keyMark(), null);
    }

    /** That changes nothing here, and another group that has lost the deployment needs it before it can be backed up. */
    private boolean repeatsDeployment(BlockBuilder builder) {
        return ticket != null
                && switch (ticket.forward().command()) {
                    case Command.Install install ->
                        RepeatedDeployment.changesNothing(
                                builder, install.release(), install.consent().erased());
                    case Command.Activate activate ->
                        RepeatedDeployment.changesNothing(
                                builder, activate.release(), activate.consent().erased());
                    default -> false;
                };
    }

    @Override
    public boolean runsServiceCode() {
        return job.runsServiceCode();
    }

    @Override
    public boolean hasMovedOnIn(BlockBuilder builder) {
        return job.hasMovedOnIn(builder);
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
