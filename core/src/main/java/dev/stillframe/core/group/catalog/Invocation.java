package dev.stillframe.core.group.catalog;

import dev.stillframe.core.app.ServiceMethod;
import org.jspecify.annotations.Nullable;

/**
 * A method of a shard, and an argument of that release's own type.
 *
 * @param byNumber whether the caller of a read named the shard, and did not leave it to the shard key
 * @param anyShard whether a client left the shard to the node, by giving a read a null key
 * @param json the text that a client gave for the argument, if it is a client's
 */
@SuppressWarnings("ArrayRecordComponent")
public record Invocation(
        Shard shard,
        ServiceMethod method,
        @Nullable Object argument,
        boolean byNumber,
        boolean anyShard,
        byte @Nullable [] json) {
    public Invocation(Shard shard, ServiceMethod method, @Nullable Object argument, boolean byNumber) {
        this(shard, method, argument, byNumber, false, null);
    }

    public Invocation(Shard shard, ServiceMethod method, @Nullable Object argument) {
        this(shard, method, argument, false);
    }
}
