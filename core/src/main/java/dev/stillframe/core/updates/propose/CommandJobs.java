package dev.stillframe.core.updates.propose;

import dev.stillframe.core.across.backup.FinalStop;
import dev.stillframe.core.across.change.ChangeRow;
import dev.stillframe.core.across.message.Belongings;
import dev.stillframe.core.across.move.Mover;
import dev.stillframe.core.across.reshard.Resharder;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.group.catalog.Equipment;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.block.Item;
import dev.stillframe.core.updates.block.ShardlessBars;
import dev.stillframe.core.updates.deploy.DeployJob;
import dev.stillframe.core.updates.deploy.DropJob;
import dev.stillframe.core.updates.deploy.Erasing;
import dev.stillframe.core.updates.deploy.RenewalJob;
import dev.stillframe.core.updates.deploy.Rereads;
import dev.stillframe.core.updates.deploy.ReserveJob;
import dev.stillframe.core.updates.deploy.TurnWait;
import dev.stillframe.core.updates.lead.Job;
import dev.stillframe.core.updates.lead.LeaderContext;
import dev.stillframe.core.updates.lead.RequestJob;
import dev.stillframe.core.updates.lead.Ticket;
import dev.stillframe.core.updates.lead.UserKeyBytes;
import dev.stillframe.core.updates.mail.Mail;
import dev.stillframe.core.updates.submit.Command;

/** Makes the job by which one term's leader carries out each command. */
final class CommandJobs {
    private final LeaderContext leading;
    private final Node node;

    private final Bars bars;
    private final UserKeyBytes userKeys;
    private final Mail mail;
    private final Mover mover;
    private final Resharder resharder;
    private final Rereads rereads;

    CommandJobs(LeaderContext leading, Bars bars, Mail mail, Mover mover, Resharder resharder) {
        this.leading = leading;
        this.node = leading.node();

        this.bars = bars;
        this.userKeys = new UserKeyBytes(
                leading.node().limits().micros(Limit.IDEMPOTENCY_MS),
                leading.node().now());
        this.mail = mail;
        this.mover = mover;
        this.resharder = resharder;
        this.rereads = new Rereads(node);
    }

    Job of(Ticket ticket) {
        return switch (ticket.forward().command()) {
            case Command.Call call -> new CallJob(leading, bars, userKeys, ticket, call);
            case Command.Recall recall -> new RecallJob(node, bars, ticket, recall.request(), recall.layout());
            case Command.Install install ->
                new DeployJob(leading, rereads, ticket, install.release(), install.consent(), install.jar());
            case Command.Activate activate ->
                new DeployJob(leading, rereads, ticket, activate.release(), activate.consent(), null);
            case Command.AwaitSweep _ -> Erasing.awaitSweep(ticket, node::now);
            case Command.Equip equip
            when ShardlessBars.isPage(equip.rows()) -> new RequestJob(ticket, cut -> Bars.adopt(cut, equip.rows()));
            case Command.Equip equip ->
                new RequestJob(
                        ticket,
                        cut -> Equipment.take(
                                cut.writes(),
                                cut.run().catalog(),
                                equip.rows(),
                                equip.last(),
                                homes -> cut.add(new Item.Place(homes))));
            case Command.Reserve reserve ->
                new ReserveJob(ticket, reserve.holder(), new TurnWait(node, reserve.holder()));
            case Command.Renew renew -> new RenewalJob(ticket, renew.holder());
            case Command.Unreserve done -> new RequestJob(ticket, cut -> ReserveJob.end(cut, done.holder()));
            case Command.Abandon abandon ->
                new RequestJob(
                        ticket,
                        cut -> DeployJob.abandon(
                                cut, abandon.release(), abandon.refused(), abandon.attempts(), node.limits()));
            case Command.StopReading stop -> new RequestJob(ticket, _ -> rereads.stop(stop.release(), stop.consent()));
            case Command.Withdraw withdraw ->
                new RequestJob(ticket, cut -> DeployJob.withdraw(cut, withdraw.release()));
            case Command.Condemn condemn ->
                new RequestJob(ticket, cut -> DropJob.condemn(cut, condemn.name(), condemn.named()));
            case Command.Drop drop -> new DropJob(node, leading.courier(), ticket, drop.name());
            case Command.Messages messages -> mail.jobFor(ticket, messages.triage());
            case Command.MoveShard move ->
                new RequestJob(
                        ticket,
                        cut -> mover.request(
                                        cut.writes(),
                                        cut.run().catalog(),
                                        cut.stamp(),
                                        move.shard(),
                                        move.group(),
                                        move.follows())
                                .toAnswer());
            case Command.MakeWish make ->
                new RequestJob(ticket, cut -> ChangeRow.wish(cut.writes(), node.topology(), node.group(), make.wish()));
            case Command.AdvanceChange advance ->
                new RequestJob(ticket, cut -> ChangeRow.advance(cut.writes(), advance.wishId(), advance.next()));
            case Command.InheritChange inherit ->
                new RequestJob(ticket, cut -> ChangeRow.inherit(cut.writes(), node.topology(), inherit.change()));
            case Command.WriteOff off ->
                new RequestJob(
                        ticket,
                        cut -> mover.writeOff(
                                cut.writes(),
                                cut.run().catalog(),
                                cut.stamp(),
                                off.group(),
                                off.epoch(),
                                off.dropMessages()));
            case Command.RetireGroup retire ->
                new RequestJob(
                        ticket,
                        cut -> mover.retire(
                                cut.writes(),
                                cut.run().catalog(),
                                cut.stamp(),
                                retire.epoch(),
                                Belongings.describe(cut.writes())));
            case Command.DescribeShards survey ->
                new RequestJob(
                        ticket,
                        cut -> Resharder.describe(cut.run().state(), cut.run().catalog(), survey.service()));
            case Command.ReshardService reshard ->
                new RequestJob(
                        ticket,
                        cut -> resharder.request(
                                cut.writes(), cut.run().catalog(), cut.stamp(), reshard.service(), reshard.shards()));
            case Command.Stop _ -> new RequestJob(ticket, cut -> FinalStop.put(cut.writes(), cut.stamp()));
            case Command.Barrier barrier ->
                cut -> {
                    if (barrier.testifies()) {
                        cut.testify(ticket);
                    } else {
                        cut.passBarrier(ticket);
                    }
                    return true;
                };
        };
    }
}
