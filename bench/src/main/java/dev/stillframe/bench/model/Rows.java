package dev.stillframe.bench.model;

import dev.stillframe.bench.market.Service;
import dev.stillframe.bench.market.Shard;
import dev.stillframe.bench.market.Table;

/** One state of the marketplace's changing rows. */
public interface Rows {
    long[] get(Table table, int id);

    /** Hears that the application calls a shard at this point. */
    void called(Shard shard);

    /** The same, of whichever shard has a key. */
    void called(Service service, int key);
}
