package dev.stillframe.examples.studio;

import dev.stillframe.api.Exposed;
import dev.stillframe.api.Read;
import dev.stillframe.api.Rejected;
import dev.stillframe.api.Service;
import dev.stillframe.api.ShardKey;
import dev.stillframe.api.Table;
import dev.stillframe.api.Update;
import java.util.Optional;

/** Who has each name. A name lies in its own shard, wherever its member does. */
@Service(name = "names", shards = 4)
public final class Names {
    /** A member's wish for a name. */
    public record Claim(@ShardKey String name, long member) {}

    static final Table<String, Long> HOLDERS =
            Table.of("holders", String.class, Long.class).shardedByKey();

    private Names() {}

    public static void take(Update cx, Claim claim) {
        if (cx.get(HOLDERS, claim.name()).isPresent()) {
            throw new Rejected("the name " + claim.name() + " is taken");
        }
        cx.put(HOLDERS, claim.name(), claim.member());
    }

    public static void release(Update cx, @ShardKey String name) {
        cx.delete(HOLDERS, name);
    }

    @Exposed
    public static Optional<Long> holder(Read cx, @ShardKey String name) {
        return cx.get(HOLDERS, name);
    }
}
