package dev.stillframe.core.updates.block;

import dev.stillframe.api.Caller;
import dev.stillframe.api.Outcome;
import dev.stillframe.core.across.message.Letter;
import dev.stillframe.core.across.message.Message;
import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.codec.Version1;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Invocation;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.run.Arguments;
import dev.stillframe.core.group.work.Subject;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.call.Result;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * An update that is ready to run.
 *
 * @param outcome what a callback is told
 * @param forClient whether its result is wanted as JSON
 * @param shardKeyHash what the rows that it writes are marked with
 * @param letter the message that it handles, if any
 */
public record Task(
        Invocation invocation,
        Caller caller,
        @Nullable Outcome<?> outcome,
        boolean forClient,
        OptionalLong shardKeyHash,
        @Nullable Letter letter) {
    /** Makes a task from the code that a block runs. That runs the constructors of its records. */
    public interface Maker {
        Subject subject();

        Task make(Catalog catalog, Limits limits) throws Refusal;

        default @Nullable Message message() {
            return null;
        }
    }

    private record CallMaker(Subject subject, String caller) implements Maker {
        @Override
        public Task make(Catalog catalog, Limits limits) throws Refusal {
            return of(subject.shard(), subject.method(), subject.argument(), caller, catalog, limits);
        }
    }

    private record MessageMaker(Message message) implements Maker {
        @Override
        public Subject subject() {
            return subjectOf(message);
        }

        @Override
        public Task make(Catalog catalog, Limits limits) throws Refusal {
            return of(message, catalog, limits);
        }
    }

    public static Maker makerOf(Subject call, String caller) {
        return new CallMaker(call, caller);
    }

    public static Maker makerOf(Message message) {
        return new MessageMaker(message);
    }

    public static Subject subjectOf(Message message) {
        return new Subject(
                message.channel().to(),
                message.letter().method(),
                message.letter().argument());
    }

    static Task of(Item.Update item, Catalog catalog, Limits limits) throws Refusal {
        return switch (item) {
            case Item.Call call -> of(call.shard(), call.method(), call.argument(), call.caller(), catalog, limits);
            case Item.Delivery delivery -> of(delivery.message(), catalog, limits);
        };
    }

    /** A client's update. Each run decodes the argument anew, as every replica will. */
    private static Task of(
            String shardName, String methodName, byte[] argument, String caller, Catalog catalog, Limits limits)
            throws Refusal {
        Shard shard = catalog.shard(shardName);
        ServiceMethod method = shard.method(methodName, ServiceMethod.Kind.UPDATE);
        return Arguments.convert(
                shard,
                limits,
                Version1.isReplaying(),
                Code.BAD_REQUEST,
                () -> decode(shard, method, argument, new Caller.Outside(caller), null));
    }

    private static Task of(Message message, Catalog catalog, Limits limits) throws Refusal {
        Letter letter = message.letter();
        Shard shard = catalog.shard(message.channel().to());
        ServiceMethod method = shard.method(letter.method(), letter.kind());
        return Arguments.convert(
                shard,
                limits,
                Version1.isReplaying(),
                Code.SERVICE_ERROR,
                () -> decode(shard, method, letter.argument(), new Caller.Inside(letter.sender()), letter));
    }

    private static Task decode(
            Shard shard, ServiceMethod method, byte[] encoded, Caller caller, @Nullable Letter letter) {
        Object argument = method.argument().fromBytes(encoded);
        return new Task(
                new Invocation(shard, method, argument),
                caller,
                letter == null ? null : outcomeOf(letter.reply(), method),
                caller instanceof Caller.Outside,
                method.shardKeyHash(argument),
                letter);
    }

    @SuppressWarnings("NullAway") // A handler may return null.
    private static @Nullable Outcome<?> outcomeOf(@Nullable Result reply, ServiceMethod callback) {
        return switch (reply) {
            case null -> null;
            case Failure failure -> new Outcome.Failed<>(failure.label(), failure.message());
            case Result.Value value -> new Outcome.Done<>(callback.reply().fromBytes(value.bytes()));
        };
    }
}
