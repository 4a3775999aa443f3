package dev.stillframe.core.group.run;

import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.group.catalog.Shard;
import org.jspecify.annotations.Nullable;

/** Picks the shard that one service's call or message goes to. */
public final class Callees {
    private Callees() {}

    /** The shard that the argument picks. Reads with a null shard key are spread by their caller. */
    public static Shard byKey(Shard caller, ServiceMethod target, @Nullable Object argument) {
        int count = caller.placement().countOf(target.service());
        if (count == 1) {
            return caller.placement().shard(target.service(), 0);
        }
        int keyed = target.shardOf(argument, count);
        if (keyed < 0 && !(target.hasShardKey() && target.kind() == ServiceMethod.Kind.READ)) {
            throw new IllegalArgumentException(
                    target.service().name() + " is sharded, and this call of " + target.name() + " has no shard key");
        }
        return caller.placement().shard(target.service(), keyed < 0 ? caller.index() % count : keyed);
    }

    public static Shard byIndex(Shard caller, ServiceMethod target, int index, @Nullable Object argument) {
        int count = caller.placement().countOf(target.service());
        int keyed = target.shardOf(argument, count);
        if (index < 0 || index >= count || (keyed >= 0 && keyed != index)) {
            throw new IllegalArgumentException(
                    "shard " + index + " of " + target.service().name() + " does not exist, or does not own this key");
        }
        return caller.placement().shard(target.service(), index);
    }
}
