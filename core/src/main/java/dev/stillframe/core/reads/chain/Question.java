package dev.stillframe.core.reads.chain;

import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.codec.StoredFields;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Invocation;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.run.Arguments;
import dev.stillframe.core.group.run.Budget;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Refusal;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A call of a read, in a form that can be sent, and compared with another.
 *
 * @param shards how many the caller takes the service to have
 * @param byNumber whether the caller chose the shard itself, as {@code askAll} does, so that no other may answer for it
 */
public record Question(String shard, String method, byte[] argument, int shards, boolean byNumber) {
    /** Added to the number of shards as it is sent. */
    private static final int BY_NUMBER = 1 << 30;

    /** A step of a path, which is only compared. */
    public Question(String shard, String method, byte[] argument) {
        this(shard, method, argument, 0, false);
    }

    public static Question read(Decoder in) {
        String shard = in.string();
        String method = in.string();
        byte[] argument = in.bytes();
        int shards = in.below(Integer.MAX_VALUE);
        return new Question(shard, method, argument, shards % BY_NUMBER, shards >= BY_NUMBER);
    }

    /** This runs the accessors of the argument's records, and throws what they do. */
    static Question of(Invocation call, Limits limits) {
        byte[] argument = call.shard()
                .program()
                .metered(
                        Budget.of(limits).allowance(),
                        () -> call.method().argument().toBytes(call.argument()));
        return new Question(
                call.shard().name(),
                call.method().name(),
                argument,
                call.shard().count(),
                call.byNumber());
    }

    /** The same for a call that will run on an argument which is rebuilt from this. */
    static Question toSend(Invocation call, Limits limits) throws Refusal {
        Question question = of(call, limits);
        Arguments.convert(
                call.shard(),
                limits,
                Code.SERVICE_ERROR,
                () -> call.shard().program().requireFaithful(call.method().argument(), question.argument));
        return question;
    }

    public void write(Encoder out) {
        out.string(shard).string(method).bytes(argument).varint(byNumber ? shards + BY_NUMBER : shards);
    }

    public Invocation bind(Catalog catalog, Limits limits) throws Refusal {
        return bind(catalog, limits, true);
    }

    /** @param strict as {@link Source#isStrict} */
    Invocation bind(Catalog catalog, Limits limits, boolean strict) throws Refusal {
        // While a service is resharded, a caller and its callee may disagree about which shards there are.
        Shard callee;
        ServiceMethod read;
        try {
            callee = catalog.shardOrFirst(shard, shards);
            read = callee.method(method, ServiceMethod.Kind.READ);
        } catch (Refusal e) {
            // The caller's own release has this method, so the two groups are in the middle of an upgrade.
            throw new Refusal(Code.UNAVAILABLE, "a group runs another release in this frame: " + e.getMessage());
        }
        Invocation bound = Arguments.<@Nullable Invocation>convert(callee, limits, Code.SERVICE_ERROR, () -> {
            if (strict) {
                StoredFields.requireKnown(read.argument(), argument);
            }
            Object value = read.argument().fromBytes(argument);
            Shard owner = callee.count() == shards
                    ? callee
                    : wasPickedByKey(read, value) ? callee.siblingFor(read, value) : null;
            return owner == null ? null : new Invocation(owner, read, value, byNumber);
        });
        if (bound == null) {
            throw new Refusal(Code.UNAVAILABLE, callee.service() + " is being resharded in this frame");
        }
        return bound;
    }

    private boolean wasPickedByKey(ServiceMethod read, @Nullable Object value) {
        return !byNumber
                && shards > 0
                && shard.equals(Shard.nameOf(read.service().name(), read.shardOf(value, shards)));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Question that
                && shard.equals(that.shard)
                && method.equals(that.method)
                && byNumber == that.byNumber
                && Arrays.equals(argument, that.argument);
    }

    @Override
    public int hashCode() {
        return 31 * Objects.hash(shard, method) + Arrays.hashCode(argument);
    }

    @Override
    public String toString() {
        return shard + "." + method;
    }
}
