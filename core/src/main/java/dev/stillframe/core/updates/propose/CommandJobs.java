package dev.stillframe.core.updates.propose;

import dev.stillframe.core.across.backup.FinalStop;
import dev.stillframe.core.across.change.ChangeRow;
import dev.stillframe.core.across.message.Belongings;
import dev.stillframe.core.across.move.Mover;
import dev.stillframe.core.across.outside.Endpoints;
import dev.stillframe.core.across.reshard.Resharder;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.group.catalog.Equipment;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.block.Item;
import dev.stillframe.core.updates.block.ShardlessTombstones;
import dev.stillframe.core.updates.deploy.DeployJob;
import dev.stillframe.core.updates.deploy.DropJob;
import dev.stillframe.core.updates.deploy.Erasing;
import dev.stillframe.core.updates.deploy.Queueing;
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

    private final Tombstones tombstones;
    private final UserKeyBytes userKeys;
    private final Mail mail;
    private final Mover mover;
    private final Resharder resharder;
    private final Rereads rereads;
    private final Queueing queueing;

    CommandJobs(LeaderContext leading, Tombstones tombstones, Mail mail, Mover mover, Resharder resharder) {
        this.leading = leading;
        this.node = leading.node();

        this.tombstones = tombstones;
        this.userKeys = new UserKeyBytes(
                leading.node().limits().micros(Limit.IDEMPOTENCY_MS),
                leading.node().now());
        this.mail = mail;
        this.mover = mover;
        this.resharder = resharder;
        this.rereads = new Rereads(node);
        this.queueing = new Queueing(node);
    }

    Job of(Ticket ticket) {
        return switch (ticket.forward().command()) {
            case Command.Call call -> new CallJob(leading, tombstones, userKeys, ticket, call);
            case Command.Recall recall -> new RecallJob(node, tombstones, ticket, recall.request(), recall.layout());
            case Command.Install install ->
                new DeployJob(leading, rereads, queueing, ticket, install.release(), install.consent(), install.jar());
            case Command.Activate activate ->
                new DeployJob(leading, rereads, queueing, ticket, activate.release(), activate.consent(), null);
            case Command.AwaitSweep _ -> Erasing.awaitSweep(ticket, node::now);
            case Command.Equip equip
            when ShardlessTombstones.isPage(equip.rows()) ->
                new RequestJob(ticket, builder -> Tombstones.adopt(builder, equip.rows()));
            case Command.Equip equip ->
                new RequestJob(ticket, builder -> {
                    Endpoints own = Endpoints.of(builder.run().state());
                    Answer answer = Equipment.take(
                            builder.writes(),
                            builder.run().catalog(),
                            equip.rows(),
                            equip.last(),
                            homes -> builder.add(new Item.Place(homes)));
                    // A newer revision may have overtaken these rows. And a group on empty volumes awaits none until
                    // there is a deployment.
                    own.offerTo(builder.writes());
                    Endpoints.among(equip.rows()).offerTo(builder.writes());
                    return answer;
                });
            case Command.Reserve reserve ->
                new ReserveJob(ticket, reserve.holder(), new TurnWait(node, queueing, reserve.holder()));
            case Command.Renew renew -> new RenewalJob(ticket, renew.holder(), queueing);
            case Command.Unreserve done -> new RequestJob(ticket, builder -> ReserveJob.end(builder, done.holder()));
            case Command.Abandon abandon ->
                new RequestJob(
                        ticket,
                        builder -> DeployJob.abandon(
                                builder, abandon.release(), abandon.refused(), abandon.attempts(), node.limits()));
            case Command.StopReading stop -> new RequestJob(ticket, _ -> rereads.stop(stop.release(), stop.consent()));
            case Command.Withdraw withdraw ->
                new RequestJob(ticket, builder -> DeployJob.withdraw(builder, withdraw.release()));
            case Command.Condemn condemn ->
                new RequestJob(ticket, builder -> DropJob.condemn(builder, condemn.name(), condemn.named()));
            case Command.Drop drop -> new DropJob(node, leading.courier(), ticket, drop.name());
            case Command.Messages messages -> mail.jobFor(ticket, messages.triage());
            case Command.MoveShard move ->
                new RequestJob(
                        ticket,
                        builder -> mover.request(
                                        builder.writes(),
                                        builder.run().catalog(),
                                        builder.stamp(),
                                        move.shard(),
                                        move.group(),
                                        move.follows())
                                .toAnswer());
            case Command.MakeWish make ->
                new RequestJob(
                        ticket,
                        builder -> ChangeRow.wish(builder.writes(), node.topology(), node.group(), make.wish()));
            case Command.AdvanceChange advance ->
                new RequestJob(
                        ticket, builder -> ChangeRow.advance(builder.writes(), advance.wishId(), advance.next()));
            case Command.InheritChange inherit ->
                new RequestJob(
                        ticket,
                        builder ->
                                ChangeRow.inherit(builder.writes(), node.topology(), inherit.change(), inherit.held()));
            case Command.HoldRepairs hold ->
                new RequestJob(
                        ticket,
                        builder -> ChangeRow.hold(builder.writes(), node.topology(), node.group(), hold.held()));
            case Command.Evict evict ->
                new RequestJob(
                        ticket,
                        builder -> evict.eviction()
                                .record(builder.writes(), builder.run().regime(), node));
            case Command.WriteOff off ->
                new RequestJob(
                        ticket,
                        builder -> mover.writeOff(
                                builder.writes(),
                                builder.run().catalog(),
                                builder.stamp(),
                                off.group(),
                                off.epoch(),
                                off.dropMessages()));
            case Command.RetireGroup retire ->
                new RequestJob(
                        ticket,
                        builder -> mover.retire(
                                builder.writes(),
                                builder.run().catalog(),
                                builder.stamp(),
                                retire.epoch(),
                                Belongings.describe(builder.writes())));
            case Command.DescribeShards survey ->
                new RequestJob(
                        ticket,
                        builder -> Resharder.describe(
                                builder.run().state(), builder.run().catalog(), survey.service()));
            case Command.ReshardService reshard ->
                new RequestJob(
                        ticket,
                        builder -> resharder.request(
                                builder.writes(),
                                builder.run().catalog(),
                                builder.stamp(),
                                reshard.service(),
                                reshard.shards()));
            case Command.Stop _ -> new RequestJob(ticket, builder -> FinalStop.put(builder.writes(), builder.stamp()));
            case Command.Barrier barrier ->
                builder -> {
                    if (barrier.testifies()) {
                        builder.testify(ticket);
                    } else {
                        builder.passBarrier(ticket);
                    }
                    return true;
                };
        };
    }
}
