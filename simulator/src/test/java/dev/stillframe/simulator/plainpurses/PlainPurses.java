package dev.stillframe.simulator.plainpurses;

import dev.stillframe.api.Application;
import dev.stillframe.api.Exposed;
import dev.stillframe.api.Read;
import dev.stillframe.api.Service;
import dev.stillframe.api.ShardKey;
import dev.stillframe.api.Table;

@Application(name = "purses", services = PlainPurses.class)
@Service(name = "purse", shards = 3)
public final class PlainPurses {
    static final Table<Integer, Long> COINS =
            Table.of("coins", Integer.class, Long.class).shardedByKey();

    private PlainPurses() {}

    @Exposed
    public static long coins(Read cx, @ShardKey int owner) {
        return cx.get(COINS, owner).orElse(0L);
    }
}
