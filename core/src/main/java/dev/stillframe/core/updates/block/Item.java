package dev.stillframe.core.updates.block;

import dev.stillframe.core.across.message.Channel;
import dev.stillframe.core.across.message.Message;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.catalog.Homes;
import dev.stillframe.core.group.catalog.Leftovers;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.group.ledger.Regime;
import dev.stillframe.core.group.work.Subject;
import org.jspecify.annotations.Nullable;

/** One of a block's {@link Commands}. */
public sealed interface Item {
    /** An item that runs a method of a service. */
    sealed interface Update extends Item {
        Inputs inputs();

        Subject subject();

        Update with(Inputs other);
    }

    /** A client's update. */
    record Call(String shard, String method, byte[] argument, String caller, Identity identity, Inputs inputs)
            implements Update {
        @Override
        public Subject subject() {
            return new Subject(shard, method, argument);
        }

        @Override
        public Update with(Inputs other) {
            return new Call(shard, method, argument, caller, identity, other);
        }
    }

    /** The handling of the next message of a channel. */
    record Delivery(Message message, Inputs inputs) implements Update {
        @Override
        public Subject subject() {
            return Task.subjectOf(message);
        }

        @Override
        public Update with(Inputs other) {
            return new Delivery(message, other);
        }
    }

    /** Forgets sent messages that have arrived. */
    record Prune(Channel channel, long upTo) implements Item {}

    /** Stores a jar, so that this group's nodes can run it when any group has activated it. */
    record Install(Release release, byte[] jar) implements Item {}

    /** Makes an installed release the one that this group runs. It is the last item of its block. */
    record Activate(Release release) implements Item {}

    /** Notes the version that the next item's release replaces. Logs of 0.1.0 have none, and must replay as they ran. */
    record Retire(Release next) implements Item {}

    /**
     * Says that the block's stamp has leapt, and for how much running time no attempt expires. It is the first item of its
     * block. Logs of 0.1.0 have none, and must replay as they ran.
     */
    record Grace(long micros) implements Item {}

    /** Replaces the group's record of removed tables and services. */
    record Leave(Leftovers leftovers) implements Item {}

    /** Deletes the first rows of a dropped table. */
    record Purge(long prefix, int rows) implements Item {}

    /** Sets one of the platform's own rows, or deletes it. */
    record Write(byte[] key, byte @Nullable [] value) implements Item {}

    /** Makes sure that the group hands out no id up to a number again. */
    record RaiseIds(long ids) implements Item {}

    /** Changes the regime, from this block on. */
    record Enter(Regime regime) implements Item {}

    /** Stores the value of a row of a moved shard's keyed {@link ReceiptTable}. It serves retries from the next block on. */
    record Adopt(String shard, byte[] bundle) implements Item {}

    /** As {@link Adopt}, for keys that another shard of this group had. They keep their remaining time. */
    record Inherit(String shard, byte[] bundle) implements Item {}

    /** Replaces a row of a keyed {@link ReceiptTable} by the part that its shard still needs. */
    record Thin(byte[] key, byte[] bundle) implements Item {}

    /** Deletes a row of the keyed {@link ReceiptTable} that no shard of this group needs. */
    record Disown(byte[] key) implements Item {}

    /** Replaces the group's word on where shards lie. */
    record Place(Homes homes) implements Item {}

    static Item read(Decoder in) {
        return switch (in.below(17)) {
            case 0 -> new Call(in.string(), in.string(), in.bytes(), in.string(), Identity.read(in), Inputs.read(in));
            case 1 -> new Delivery(Message.read(in), Inputs.read(in));
            case 2 -> new Prune(Channel.read(in), in.varint());
            case 3 -> new Install(Release.read(in), in.bytes());
            case 4 -> new Activate(Release.read(in));
            case 5 -> new Retire(Release.read(in));
            case 6 -> new Grace(in.varint());
            case 7 -> new Leave(Leftovers.read(in));
            case 9 -> new Write(in.bytes(), in.optionalBytes());
            case 10 -> new RaiseIds(in.varint());
            case 11 -> new Enter(Regime.read(in));
            case 12 -> new Adopt(in.string(), in.bytes());
            case 13 -> new Disown(in.bytes());
            case 14 -> new Place(Homes.read(in));
            case 15 -> new Inherit(in.string(), in.bytes());
            case 16 -> new Thin(in.bytes(), in.bytes());
            default -> new Purge(in.i64(), in.below(Integer.MAX_VALUE));
        };
    }

    static void write(Item item, Encoder out) {
        switch (item) {
            case Call call ->
                call.identity()
                        .write(out.u8(0)
                                .string(call.shard())
                                .string(call.method())
                                .bytes(call.argument())
                                .string(call.caller()));
            case Delivery delivery -> delivery.message().write(out.u8(1));
            case Prune prune -> prune.channel().write(out.u8(2)).varint(prune.upTo());
            case Install install -> {
                install.release().write(out.u8(3));
                out.bytes(install.jar());
            }
            case Activate activate -> activate.release().write(out.u8(4));
            case Retire retire -> retire.next().write(out.u8(5));
            case Grace grace -> out.u8(6).varint(grace.micros());
            case Leave leave -> leave.leftovers().write(out.u8(7));
            case Write write -> out.u8(9).bytes(write.key()).optionalBytes(write.value());
            case RaiseIds raise -> out.u8(10).varint(raise.ids());
            case Enter enter -> enter.regime().write(out.u8(11));
            case Adopt adopt -> out.u8(12).string(adopt.shard()).bytes(adopt.bundle());
            case Disown disown -> out.u8(13).bytes(disown.key());
            case Place place -> place.homes().write(out.u8(14));
            case Inherit inherit -> out.u8(15).string(inherit.shard()).bytes(inherit.bundle());
            case Thin thin -> out.u8(16).bytes(thin.key()).bytes(thin.bundle());
            case Purge purge -> out.u8(8).i64(purge.prefix()).varint(purge.rows());
        }
        if (item instanceof Update update) {
            update.inputs().write(out);
        }
    }
}
