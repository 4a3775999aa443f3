package dev.stillframe.core.chain;

import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.call.Code;
import dev.stillframe.core.call.Refusal;
import dev.stillframe.core.catalog.Catalog;
import dev.stillframe.core.catalog.Invocation;
import dev.stillframe.core.catalog.Shard;
import dev.stillframe.core.cluster.Limits;
import dev.stillframe.core.run.Arguments;
import dev.stillframe.core.run.Budget;
import dev.stillframe.core.wire.Decoder;
import dev.stillframe.core.wire.Encoder;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A call of a read, in a form that can be sent, and compared with another. */
public record Question(String shard, String method, byte[] argument) {
    public static Question read(Decoder in) {
        return new Question(in.string(), in.string(), in.bytes());
    }

    /** This runs the accessors of the argument's records, and throws what they do. */
    static Question of(Invocation call, Limits limits) {
        byte[] argument = call.shard()
                .program()
                .metered(
                        Budget.of(limits).allowance(),
                        () -> call.method().argument().toBytes(call.argument()));
        return new Question(call.shard().name(), call.method().name(), argument);
    }

    public void write(Encoder out) {
        out.string(shard).string(method).bytes(argument);
    }

    public Invocation bind(Catalog catalog, Limits limits) throws Refusal {
        Shard callee;
        ServiceMethod read;
        try {
            callee = catalog.shard(shard);
            read = callee.method(method, ServiceMethod.Kind.READ);
        } catch (Refusal e) {
            // The caller's own release has this method, so the two groups are in the middle of an upgrade.
            throw new Refusal(Code.UNAVAILABLE, "a group runs another release in this frame: " + e.getMessage());
        }
        return Arguments.convert(
                callee,
                limits,
                Code.SERVICE_ERROR,
                () -> new Invocation(callee, read, read.argument().fromBytes(argument)));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Question that
                && shard.equals(that.shard)
                && method.equals(that.method)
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
