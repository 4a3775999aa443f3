import com.fasterxml.jackson.databind.*;
import com.fasterxml.jackson.databind.node.*;
import dev.stillframe.client.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.atomic.*;

/**
 * Calls `Billing` through the Java client until its input ends, and prints a line of the record for each call.
 * Arguments: the cluster's folder, the mean pause in ms, the nodes' URLs.
 */
public class Driver {
    static final ObjectMapper JSON = new ObjectMapper();
    static volatile boolean over;

    public static void main(String[] args) throws Exception {
        var threads = new ArrayList<Thread>();
        for (int n = 0; n < 2; n++) {
            var builder = StillframeClient.builder(List.of(args).subList(2, args.length)).key(Files.readString(Path.of(args[0], "client.key")).strip());
            if (args[2].startsWith("https")) {
                builder.authority(Path.of(args[0], "ca.pem"));
            }
            var client = (n == 0 ? builder : builder.zone("a")).build();
            var newest = new AtomicLong();
            for (int i = 0; i < 2; i++) {
                threads.add(Thread.ofPlatform().start(() -> work(client, newest, Integer.parseInt(args[1]))));
            }
        }
        System.in.read();
        over = true;
        for (Thread thread : threads) {
            thread.join();
        }
        System.exit(0);
    }

    static void work(StillframeClient client, AtomicLong newest, int pauseMs) {
        var r = new Random();
        while (!over) {
            int org = r.nextInt(8);
            String key = UUID.randomUUID().toString(), path = r.nextBoolean() ? "update/card/write" : "update/clerk/pair";
            Object body = path.endsWith("write") ? Map.of("org", org, "n", r.nextInt(5), "rank", r.nextInt(-1, 20), "name", -1)
                    : Map.of("a", org, "b", (org + r.nextInt(1, 8)) % 8, "n", r.nextInt(5), "rank", r.nextInt(20));
            if ("outcome_unknown".equals(call(client, newest, path, body, key))) {
                for (int i = 0; i < 30 && call(client, newest, path, body, key) != null; i++) {}
            }
            for (int i = 0; i < 4; i++) {
                call(client, newest, "read/card/list", i == 0 ? org : r.nextInt(8), null);
                java.util.concurrent.locks.LockSupport.parkNanos(r.nextLong(pauseMs * 2_000_000L));
            }
        }
    }

    /** Returns the code of its failure, if any. */
    static String call(StillframeClient client, AtomicLong newest, String path, Object body, String key) {
        String[] words = path.split("/");
        ObjectNode line = JSON.createObjectNode().put("key", key).put("port", 0).put("deadline", 10).put("mode", "frame").put("after", newest.get()).put("sent", System.nanoTime() / 1e9);
        String code = null;
        try {
            var answer = key == null ? client.read(words[1], words[2], body, JsonNode.class) : client.update(words[1], words[2], body, JsonNode.class, Options.DEFAULT.withIdempotencyKey(key));
            var reply = (ObjectNode) JSON.readTree(answer.json());
            newest.accumulateAndGet(reply.get("frame").asLong(), Math::max);
            line.set("reply", reply.without("token"));
        } catch (CallException e) {
            code = e.code().name().toLowerCase(Locale.ROOT);
            line.putObject("reply").putObject("error").put("code", code).put("message", e.reason());
            if (code.equals("bad_token")) { // A forced election voids tokens.
                newest.set(0);
                client.forgetToken();
            }
        } catch (java.io.IOException e) {
            throw new java.io.UncheckedIOException(e);
        }
        line.put("ended", System.nanoTime() / 1e9).putPOJO("body", body).putArray("saw");
        System.out.println("{\"path\": \"" + path + "\"," + line.toString().substring(1));
        return code;
    }
}
