package dev.stillframe.core.group.catalog;

import dev.stillframe.core.app.ServiceMethod;
import org.jspecify.annotations.Nullable;

/**
 * A method of a shard, and an argument of that release's own type.
 *
 * @param byNumber whether the caller of a read named the shard, and did not leave it to the shard key
 */
public record Invocation(
        Shard shard, ServiceMethod method, @Nullable Object argument, boolean byNumber) {
    public Invocation(Shard shard, ServiceMethod method, @Nullable Object argument) {
        this(shard, method, argument, false);
    }
}
