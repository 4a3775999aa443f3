package dev.stillframe.core.group.run;

import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.group.catalog.Shard;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Picks the shard that one service's call or message goes to. */
public final class Callees {
    private Callees() {}

    /** The shard that the argument picks. Reads with a null shard key are spread by their caller. */
    public static Shard byKey(Shard caller, ServiceMethod target, @Nullable Object argument) {
        List<Shard> shards = caller.placement().shardsOf(target.service());
        if (shards.size() == 1) {
            return shards.getFirst();
        }
        int keyed = target.shardOf(argument, shards.size());
        if (keyed < 0 && !(target.hasShardKey() && target.kind() == ServiceMethod.Kind.READ)) {
            throw new IllegalArgumentException(
                    target.service().name() + " is sharded, and this call of " + target.name() + " has no shard key");
        }
        return shards.get(keyed < 0 ? caller.index() % shards.size() : keyed);
    }

    public static Shard byIndex(Shard caller, ServiceMethod target, int index, @Nullable Object argument) {
        List<Shard> shards = caller.placement().shardsOf(target.service());
        int keyed = target.shardOf(argument, shards.size());
        if (index < 0 || index >= shards.size() || (keyed >= 0 && keyed != index)) {
            throw new IllegalArgumentException(
                    "shard " + index + " of " + target.service().name() + " does not exist, or does not own this key");
        }
        return shards.get(index);
    }
}
