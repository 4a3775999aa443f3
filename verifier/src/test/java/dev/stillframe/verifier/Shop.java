package dev.stillframe.verifier;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Signers;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.simulator.SimulatedCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** A simulated cluster of three groups with a little shop on it, and a node that will sign anything. */
final class Shop {
    static final ObjectMapper JSON = new ObjectMapper();

    /** {@code front} is in g0, {@code stock-0} in g1 and {@code stock-1} in g2. */
    private static final String SOURCE = """
            @Application(name = "shop", services = {Front.class, Stock.class}) class Shop {}

            record Item(@ShardKey String name, int count) {}

            record Page(String edition, String caller, List<Integer> counts, List<String> names, double share) {}

            @Service(name = "front") class Front {
                @Exposed public static Page page(Read cx, List<String> wanted) {
                    var names = cx.askAll(Stock::names, 100);
                    var counts = cx.askEach(Stock::count, wanted).get();
                    var all = names.get().stream().flatMap(List::stream).sorted().toList();
                    return new Page("EDITION", cx.caller().toString(), counts, all, 1e10 / 3);
                }

                @Exposed public static int careful(Read cx, String name) {
                    try {
                        return cx.call(Stock::careful, name);
                    } catch (Throwable e) {
                        return -1;
                    }
                }

                @Exposed public static String time(Read cx) { return cx.now().toString(); }

                @Exposed public static int refuse(Read cx) { throw new Rejected("closed"); }

                @Exposed public static int heavy(Read cx, int blobs) {
                    return cx.askAll(Stock::weigh, blobs).get().stream().mapToInt(size -> size).sum();
                }

                @Exposed public static int wide(Read cx, int keys) { return cx.askShard(0, Stock::probe, keys).get(); }
            }

            @Service(name = "stock", shards = 2) class Stock {
                static final Table<String, Integer> COUNTS = Table.of("counts", String.class, Integer.class).perShard();
                static final Table<Integer, String> BLOBS = Table.of("blobs", Integer.class, String.class).perShard();

                @Exposed public static void put(Update cx, Item item) { cx.put(COUNTS, item.name(), item.count()); }

                @Exposed public static void blob(Update cx, int key) { cx.put(BLOBS, key, "x".repeat(1 << 20)); }

                @Exposed public static int count(Read cx, @ShardKey String name) {
                    return cx.get(COUNTS, name).orElse(0);
                }

                @Exposed public static int which(Read cx, @ShardKey String anywhere) { return cx.shard(); }

                public static int careful(Read cx, @ShardKey String name) {
                    try {
                        return cx.get(COUNTS, name).orElse(0);
                    } catch (Throwable e) {
                        return -1;
                    }
                }

                public static List<String> names(Read cx, int most) {
                    return cx.scan(COUNTS, null, null, most).stream().map(row -> row.key() + "/EDITION").toList();
                }

                public static int weigh(Read cx, int most) {
                    return cx.scan(BLOBS, null, null, most).stream().mapToInt(row -> row.value().length()).sum();
                }

                public static int probe(Read cx, int keys) {
                    return (int) IntStream.range(0, keys).filter(key -> cx.get(BLOBS, -key - 1).isEmpty()).count();
                }
            }
            """;

    static final byte[] FIRST = TestJars.compile(SOURCE.replace("EDITION", "first"));
    static final byte[] SECOND = TestJars.compile(SOURCE.replace("EDITION", "second"));

    final SimulatedCluster cluster;

    Shop(long seed, int spread) {
        cluster = SimulatedCluster.start(new Topology(3, 3), Limits.DEFAULTS, seed);
        cluster.deploy(FIRST, spread);
        put("ink", 41);
        put("nib", 42);
        put("quill", 43);
        put("wax", 44);
    }

    void put(String name, int count) {
        update("stock", "put", "{\"name\": \"" + name + "\", \"count\": " + count + "}");
    }

    void update(String service, String method, String argument) {
        Response response = cluster.call(0, Request.update(service, method, argument.getBytes(UTF_8), null));
        assertThat(response).isInstanceOf(Answer.class);
        cluster.timeline().runFor(20_000);
    }

    static Request request(String service, String method, String argument) {
        return new Request(
                false,
                service,
                method,
                argument.getBytes(UTF_8),
                null,
                0,
                Consistency.FRAME,
                null,
                true,
                false,
                "ada",
                false);
    }

    Response ask(int node, String service, String method, String argument) {
        return cluster.call(node, request(service, method, argument));
    }

    ObjectNode prove(int node, String service, String method, String argument) {
        return tree(ask(node, service, method, argument));
    }

    /** A page with a row, an absence and ranges in it. */
    ObjectNode page(int node) {
        return prove(node, "front", "page", "[\"ink\", \"vellum\"]");
    }

    static ObjectNode tree(Response response) {
        assertThat(response).isInstanceOf(Answer.class);
        return tree(((Answer) response).json());
    }

    static ObjectNode tree(byte[] json) {
        try {
            return (ObjectNode) JSON.readTree(json);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static byte[] bytes(JsonNode answer) {
        return answer.toString().getBytes(UTF_8);
    }

    byte[] publicKey(int node) {
        return Forger.of(cluster).publicKey(node);
    }

    PublicKeys keys() {
        return keysOf(cluster);
    }

    static PublicKeys keysOf(SimulatedCluster cluster) {
        return keysOf(cluster, cluster.topology());
    }

    static PublicKeys keysOf(SimulatedCluster cluster, Topology later) {
        return new Forger(later, Forger.of(cluster).signingKeys()).publicKeys(Signers.NONE);
    }

    Verifier verifier(byte[]... jars) {
        return new Verifier(keys(), Limits.DEFAULTS, List.of(jars));
    }

    byte[] signedByALiar(ObjectNode answer) throws InvalidProof {
        return Forger.of(cluster).signedAfresh(answer);
    }
}
