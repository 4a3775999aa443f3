package dev.stillframe.peers;

import dev.stillframe.examples.quillmarket.Data;
import dev.stillframe.peers.market.Market;
import dev.stillframe.peers.mongo.MongoCluster;
import dev.stillframe.peers.mongo.MongoStore;
import dev.stillframe.peers.mongo.Rows;
import dev.stillframe.peers.mongo.Writer;
import dev.stillframe.peers.store.MergedStore;
import dev.stillframe.peers.store.Store;
import dev.stillframe.peers.valkey.ValkeyStore;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.ResourceLeakDetector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** What the {@code run} script starts, once the database's processes are up on loopback. */
@Command(name = "peer", mixinStandardHelpOptions = true)
public final class Peer {
    enum Database {
        MONGO,
        VALKEY
    }

    @Option(names = "--database", required = true)
    private Database database = Database.VALKEY;

    @Option(names = "--shard", required = true, description = "One shard's ports, with commas, the primary's first.")
    private List<String> shards = new ArrayList<>();

    @Option(names = "--config", description = "The port of MongoDB's config server.")
    private int config;

    @Option(names = "--router", description = "The port of mongos.")
    private int router;

    // It spares the peer most of a page's lookups. It is off since the services would then share rows, which
    // Stillframe's do not. Turn it on to compare with the peer's best. See journal/peers.md.
    @Option(names = "--merged", description = "One row for each product, and one for each seller.")
    private boolean merged;

    // It spreads reads over more cores. It is off since a page then costs more CPU (927 µs against 847 in MongoDB).
    // Turn it on once the primary's cores run out. See journal/peers.md.
    @Option(names = "--read-replicas", description = "Let replicas serve reads.")
    private boolean readReplicas;

    @Option(names = "--pace-ms", description = "How long each loop gathers pages.")
    private double paceMs;

    @Option(names = "--write-pace-ms", description = "How long writes to MongoDB are gathered.")
    private double writePaceMs = 20;

    @Option(names = "--reuse-ms", description = "How long a MongoDB snapshot serves older tokens.")
    private int reuseMs;

    public static void main(String[] arguments) {
        ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
        System.exit(new CommandLine(new Peer())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Command(name = "load", description = "Forms the cluster and stores the seeded data.")
    void load(
            @Parameters(paramLabel = "SEED") long seed,
            @Parameters(paramLabel = "PRODUCTS") int products,
            @Parameters(paramLabel = "USERS") int users,
            @Parameters(paramLabel = "SELLERS") int sellers,
            @Parameters(paramLabel = "STOCK") int stock) {
        if (database == Database.MONGO) {
            new MongoCluster(ports(), config, router).form();
        }
        var loop = newLoop();
        new Loader(loop, stores().apply(loop, 0), new Data(seed, products, users, sellers, stock)).load();
    }

    @Command(name = "serve", description = "Serves pages, with one event loop for each port.")
    void serve(@Parameters(paramLabel = "PORT", arity = "1..*") int[] ports) throws InterruptedException {
        var stores = stores();
        for (int number = 0; number < ports.length; number++) {
            var loop = newLoop();
            Http.listen(loop, ports[number], new Market(loop, stores.apply(loop, number), (long) (paceMs * 1e6)));
        }
        Thread.currentThread().join();
    }

    /** Makes the store of a loop, given the loop's number. */
    private BiFunction<EventLoop, Integer, Store> stores() {
        BiFunction<EventLoop, Integer, Store> plain = switch (database) {
            case VALKEY -> (loop, number) -> new ValkeyStore(loop, number, ports(), readReplicas);
            case MONGO -> {
                var rows = new Rows(new MongoCluster(ports(), config, router).connect(), shards.size());
                var writer = Writer.start(rows, (long) (writePaceMs * 1e6));
                yield (loop, _) -> new MongoStore(loop, rows, writer, readReplicas, reuseMs);
            }
        };
        return merged ? plain.andThen(MergedStore::new) : plain;
    }

    private List<List<Integer>> ports() {
        return shards.stream()
                .map(shard -> Arrays.stream(shard.split(",", -1))
                        .map(Integer::valueOf)
                        .toList())
                .toList();
    }

    private static EventLoop newLoop() {
        return new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory()).next();
    }
}
