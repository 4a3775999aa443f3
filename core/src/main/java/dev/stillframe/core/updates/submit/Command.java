package dev.stillframe.core.updates.submit;

import dev.stillframe.core.across.change.Change;
import dev.stillframe.core.across.change.Eviction;
import dev.stillframe.core.across.change.Wish;
import dev.stillframe.core.across.message.Triage;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.HeapBytes;
import dev.stillframe.core.group.catalog.Consent;
import dev.stillframe.core.group.catalog.Leftovers;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.runtime.call.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Something that only a group's leader can do. */
public sealed interface Command {
    /**
     * A client's update, addressed to one shard.
     *
     * @param namesShard whether the client named that shard, and not only its service
     */
    record Call(Request request, @Nullable Parsed parsed, boolean namesShard) implements Command {
        public Call(Request request) {
            this(request, null, true);
        }
    }

    /**
     * Asks for the reply to a keyed update if it has run, and otherwise is a {@link Barrier}.
     *
     * @param layout if given, it is refused unless the group has this release and these shards of the service
     */
    record Recall(Request request, @Nullable String layout) implements Command {}

    /**
     * Commits a block, so that its stamp is later than every update acknowledged so far.
     *
     * @param testifies whether its answer says when the group was down
     */
    record Barrier(boolean testifies) implements Command {
        public Barrier() {
            this(false);
        }
    }

    /** The first half of a deployment. */
    record Install(Release release, byte[] jar, Consent consent) implements Command {
        /** Ends the refusal of a group that is still reading its rows. */
        public static final String UNFINISHED = " with this jar; deploy it again to get the verdict";

        public Install(Release release, byte[] jar) {
            this(release, jar, Consent.NONE);
        }
    }

    /** Ends the reading of a group's rows for a deployment that another group has refused. */
    record StopReading(Release release, Consent consent) implements Command {
        /** The refusal of a group that has stopped. */
        public static final String STOPPED = "another group has refused it";
    }

    /** Ends a deployment whose first half has failed. */
    record Withdraw(Release release) implements Command {}

    /** Comes before that, but only where this try's first half succeeded: elsewhere the reservation may be an earlier try's. */
    record Abandon(Release release, boolean refused, List<Long> attempts) implements Command {}

    /**
     * The second half, once every group has the jar.
     *
     * @param anyRuns whether some group said in the first half that it runs an application
     */
    record Activate(Release release, boolean anyRuns, Consent consent) implements Command {
        public Activate(Release release) {
            this(release, false, Consent.NONE);
        }
    }

    /** Asks for an answer once the group has taken all erased fields out of its rows. */
    record AwaitSweep() implements Command {}

    /** Gives a new group one of an older group's jars, or at last all of its shared rows. */
    record Equip(List<Entry> rows, boolean last) implements Command {}

    /** Reserves a group for a drop. */
    record Reserve(String holder) implements Command {}

    /** Prolongs the reservation of a deployment or a drop. */
    record Renew(String holder) implements Command {}

    /** Ends it. */
    record Unreserve(String holder) implements Command {}

    /** Marks a removed table or service as dropped. {@code named} has it if it is a service. */
    record Condemn(String name, Leftovers named) implements Command {}

    /** Deletes what is left of it, once every group has marked it. */
    record Drop(String name) implements Command {}

    /** An operator's request about waiting and failed messages. */
    record Messages(Triage triage) implements Command {}

    /**
     * Begins to move a shard to a group, or asks how far that has come.
     *
     * @param follows whether it only asks, and neither begins nor undoes anything
     */
    record MoveShard(String shard, int group, boolean follows) implements Command {
        public MoveShard(String shard, int group) {
            this(shard, group, false);
        }
    }

    /** Readies a group to be removed by the change that follows an epoch, or asks how far that has come. */
    record RetireGroup(long epoch) implements Command {}

    /**
     * Has a group vouch that another, which cannot be asked, holds nothing, and give it nothing until an epoch ends.
     *
     * @param dropMessages whether it need not vouch for the messages that the other may have kept after a loss
     */
    record WriteOff(int group, long epoch, boolean dropMessages) implements Command {
        public WriteOff(int group, long epoch) {
            this(group, epoch, false);
        }
    }

    /** An operator's wish for other nodes, groups or replicas. */
    record MakeWish(Wish wish) implements Command {}

    /** The controller's next revision of the change for a wish. */
    record AdvanceChange(long wishId, Change next) implements Command {}

    /** Passes a change that removes the first group to the next. */
    record InheritChange(Change change, boolean held) implements Command {}

    /** Begins or ends a maintenance hold, during which no repair begins. */
    record HoldRepairs(boolean held) implements Command {}

    /** Has a group do without one replica's disk. It is sent only from cluster version 7 on. */
    record Evict(Eviction eviction) implements Command {}

    /** Asks where a service's shards lie. */
    record DescribeShards(String service) implements Command {}

    /** Begins to change a service's number of shards, or asks how far that has come. */
    record ReshardService(String service, int shards) implements Command {}

    /** Ends a group's updates, messages and timers for good. */
    record Stop() implements Command {}

    static Command read(Decoder in) {
        return switch (in.below(32)) {
            case 0 -> new Call(Request.parse(in), in.bool() ? Parsed.read(in) : null, in.bool());
            case 1 -> new Barrier(in.bool());
            case 30 -> new Stop();
            case 2 -> new Install(Release.read(in), in.bytes(), Consent.read(in));
            case 3 -> new Activate(Release.read(in), in.bool(), Consent.read(in));
            case 23 -> new StopReading(Release.read(in), Consent.read(in));
            case 22 -> new AwaitSweep();
            case 5 -> new Messages(Triage.read(in));
            case 6 -> new MoveShard(in.string(), in.below(Integer.MAX_VALUE));
            case 20 -> new MoveShard(in.string(), in.below(Integer.MAX_VALUE), true);
            case 11 -> new RetireGroup(in.i64());

            case 24 -> new MakeWish(Wish.read(in));
            case 25 -> new AdvanceChange(in.i64(), Change.read(in));
            case 26 -> new InheritChange(Change.read(in), in.bool());
            case 27 -> new Evict(Eviction.read(in));
            case 31 -> new HoldRepairs(in.bool());
            case 13 -> new WriteOff(in.below(Topology.MOST_GROUPS), in.i64(), in.bool());
            case 14 -> new Equip(in.list(_ -> new Entry(in.bytes(), in.bytes())), in.bool());
            case 19 -> new Abandon(Release.read(in), in.bool(), in.list(Decoder::i64));
            case 18 -> new Reserve(in.string());
            case 21 -> new Condemn(in.string(), Leftovers.read(in));
            case 17 -> new Renew(in.string());
            case 16 -> new Unreserve(in.string());
            case 15 -> new Recall(Request.parse(in), in.optionalString());
            case 8 -> new DescribeShards(in.string());
            case 9 -> new ReshardService(in.string(), in.below(Integer.MAX_VALUE));
            case 10 -> new Withdraw(Release.read(in));
            default -> new Drop(in.string());
        };
    }

    default void write(Encoder out) {
        switch (this) {
            case Call call -> {
                call.request().write(out.u8(0));
                out.bool(call.parsed() != null);
                if (call.parsed() != null) {
                    call.parsed().write(out);
                }
                out.bool(call.namesShard());
            }
            case Recall recall -> {
                recall.request().write(out.u8(15));
                out.optionalString(recall.layout());
            }
            case Barrier barrier -> out.u8(1).bool(barrier.testifies());
            case Stop _ -> out.u8(30);
            case Install install -> {
                install.release().write(out.u8(2));
                install.consent().write(out.bytes(install.jar()));
            }
            case Activate activate -> {
                activate.release().write(out.u8(3));
                activate.consent().write(out.bool(activate.anyRuns()));
            }
            case StopReading stop -> {
                stop.release().write(out.u8(23));
                stop.consent().write(out);
            }
            case AwaitSweep _ -> out.u8(22);
            case Equip equip ->
                out.u8(14)
                        .list(equip.rows(), (row, to) -> to.bytes(row.key()).bytes(row.value()))
                        .bool(equip.last());
            case Reserve reserve -> out.u8(18).string(reserve.holder());
            case Renew renew -> out.u8(17).string(renew.holder());
            case Unreserve unreserve -> out.u8(16).string(unreserve.holder());
            case Abandon abandon -> {
                abandon.release().write(out.u8(19));
                out.bool(abandon.refused()).list(abandon.attempts(), (attempt, to) -> to.i64(attempt));
            }
            case Withdraw withdraw -> withdraw.release().write(out.u8(10));
            case Messages messages -> messages.triage().write(out.u8(5));
            case MoveShard move ->
                out.u8(move.follows() ? 20 : 6).string(move.shard()).varint(move.group());
            case RetireGroup retire -> out.u8(11).i64(retire.epoch());
            case MakeWish make -> make.wish().write(out.u8(24));
            case AdvanceChange advance -> advance.next().write(out.u8(25).i64(advance.wishId()));
            case InheritChange inherit -> {
                inherit.change().write(out.u8(26));
                out.bool(inherit.held());
            }
            case Evict evict -> evict.eviction().write(out.u8(27));
            case HoldRepairs hold -> out.u8(31).bool(hold.held());
            case WriteOff off -> out.u8(13).varint(off.group()).i64(off.epoch()).bool(off.dropMessages());
            case DescribeShards survey -> out.u8(8).string(survey.service());
            case ReshardService reshard -> out.u8(9).string(reshard.service()).varint(reshard.shards());
            case Condemn condemn -> condemn.named().write(out.u8(21).string(condemn.name()));
            case Drop drop -> out.u8(4).string(drop.name());
        }
    }

    default int bytes() {
        return switch (this) {
            case Call call -> (int) HeapBytes.of(call.request().argument().length);
            case Recall recall -> (int) HeapBytes.of(recall.request().argument().length);
            case Install install -> install.jar().length;
            case Equip equip ->
                equip.rows().stream().mapToInt(row -> row.value().length).sum();

            case MakeWish make -> make.wish().enrolment().machines().length;
            case Barrier _,
                    AdvanceChange _,
                    InheritChange _,
                    HoldRepairs _,
                    Evict _,
                    Stop _,
                    WriteOff _,
                    Activate _,
                    AwaitSweep _,
                    Reserve _,
                    Renew _,
                    Unreserve _,
                    Withdraw _,
                    StopReading _,
                    Abandon _,
                    Condemn _,
                    Drop _,
                    Messages _,
                    MoveShard _,
                    DescribeShards _,
                    ReshardService _,
                    RetireGroup _ -> 0;
        };
    }
}
