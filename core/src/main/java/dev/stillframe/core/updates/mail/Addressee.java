package dev.stillframe.core.updates.mail;

import dev.stillframe.core.across.message.Letter;
import dev.stillframe.core.across.message.MergedQueues;
import dev.stillframe.core.across.message.Message;
import dev.stillframe.core.across.message.Salvage;
import dev.stillframe.core.across.message.Timer;
import dev.stillframe.core.app.RowOwner;
import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Leftovers;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.run.Arguments;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.work.Subject;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.updates.lead.BlockBuilder;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The shard that a letter is for today. A timer's may be another than when it was set, since it outlives reshardings.
 *
 * @param guessed whether nothing could say where its key belongs, so that this is only where it was addressed
 */
record Addressee(String shard, int group, boolean guessed) {
    /** Null if it cannot be told yet. This may run service code. */
    static @Nullable Addressee of(
            BlockBuilder builder, Limits limits, String addressed, int addressedGroup, Letter letter) {
        Catalog catalog = builder.run().catalog();
        String name = MergedQueues.heirOf(catalog, builder.run().state(), addressed);
        if (catalog.reshardedAs(name) != null && letter.callback() == null && letter.reply() == null) {
            Subject subject = new Subject(name, letter.method(), letter.argument());
            try {
                if (!builder.admits(subject)) {
                    return null;
                }
                name = ownerOf(builder, limits, subject).name();
            } catch (Refusal _) {
                return new Addressee(name, catalog.groupOf(name, addressedGroup), true);
            }
        }
        return new Addressee(name, catalog.groupOf(name, addressedGroup), false);
    }

    static @Nullable Addressee of(BlockBuilder builder, Limits limits, Timer timer) {
        Catalog catalog = builder.run().catalog();
        Shard first = catalog.reshardedAs(timer.channel().to());
        // The hash serves while the code lacks the handler or cannot read the argument, and the receiver's group may.
        String addressed = first == null || timer.keyHash().isEmpty()
                ? timer.channel().to()
                : Shard.nameOf(
                        first.service().name(),
                        first.service().shardOf(timer.keyHash().getAsLong(), first.count()));
        return of(builder, limits, addressed, timer.toGroup(), timer.letter());
    }

    /**
     * A callback has no shard key, so one from before a lost split shows where it belongs only by failing on a row. It is passed on
     * once at most. Null for any other message or failure.
     */
    static @Nullable Addressee ofSalvagedCallback(Catalog catalog, Message message, Failure failure) {
        String tried = message.channel().to();
        if (message.letter().reply() == null
                || !Salvage.isKeeper(message.channel().from())
                || catalog.reshardedAs(tried) == null) {
            return null;
        }
        return catalog.shards().stream()
                .filter(shard -> RowOwner.sendsOn(failure.message(), tried, shard.name()))
                .filter(shard -> shard.service().name().equals(catalog.serviceNameOf(tried)))
                .map(shard -> new Addressee(shard.name(), shard.group(), false))
                .findFirst()
                .orElse(null);
    }

    /** Whether a shard is of a resharded service that a rollback has removed. Only its code can tell where each timer for it belongs. */
    static boolean awaitsCode(Catalog catalog, Rows state, String shard) {
        if (catalog.isShard(shard)) {
            return false;
        }
        Leftovers leftovers = Leftovers.of(state);
        Leftovers.Service removed = leftovers.serviceOf(shard);
        return (removed == null || !removed.dropped())
                && catalog.homes().generationOf(leftovers.serviceNameOf(shard)) != 0;
    }

    /** A timer names no shard. One with no shard key blocks a split, unless the code then lacked its handler or release 0.4.0 ran. */
    static void requireAllRowsFor(BlockBuilder builder, Limits limits, Message message) throws Refusal {
        Catalog catalog = builder.run().catalog();
        Shard first = message.letter().wasTimer()
                ? catalog.reshardedAs(message.channel().to())
                : null;
        ServiceMethod handler =
                first == null || !first.name().equals(message.channel().to())
                        ? null
                        : first.service().method(message.letter().method());
        if (first != null
                && handler != null
                && first.count() > 1
                && !hasShardKey(builder, limits, first, handler, message.letter())) {
            throw new Refusal(
                    Code.SERVICE_ERROR,
                    "this timer was set while " + first.service() + " had one shard, and its call of " + handler
                            + " has no shard key, so it would get only a part of the rows. Do its work in each shard, and drop it");
        }
    }

    private static boolean hasShardKey(
            BlockBuilder builder, Limits limits, Shard first, ServiceMethod handler, Letter letter) throws Refusal {
        return handler.hasShardKey()
                && builder.guarded(
                        new Subject(first.name(), letter.method(), letter.argument()),
                        () -> Arguments.ownerOf(first, handler, letter.argument(), limits) != null);
    }

    private static Shard ownerOf(BlockBuilder builder, Limits limits, Subject subject) throws Refusal {
        Shard addressed = builder.run().catalog().shard(subject.shard());
        ServiceMethod handler = addressed.method(subject.method(), ServiceMethod.Kind.UPDATE);
        return builder.guarded(
                subject,
                () -> Objects.requireNonNullElse(
                        Arguments.ownerOf(addressed, handler, subject.argument(), limits), addressed));
    }
}
