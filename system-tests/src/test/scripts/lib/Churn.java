import java.net.URI;
import java.net.http.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.regex.*;

/** Arguments: a file whose appearance ends the run, the port for updates, the ports for reads. Checks every answer against a model of each bucket's versions. */
public final class Churn {
    static final int BUCKETS = 12;
    static final int KEYS = 10_000;
    static final int WRITERS = 4;
    static final int READERS = 8;
    static final String[] SERVICES = {"pairs", "longs"};
    static final Pattern REPLY = Pattern.compile("\\{\"result\":\"([^\"]*)\".*\"token\":\"([^\"]*)\".*", Pattern.DOTALL);
    static final HttpClient HTTP = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    static final Map<String, LongAdder> COUNTS = new ConcurrentSkipListMap<>();
    static final List<Bucket> ALL = new ArrayList<>();
    static final AtomicInteger WRONG = new AtomicInteger();
    static volatile boolean stopping;

    record Ack(int version, String token) {}

    static final class Bucket {
        final int service = ALL.size() % 2;
        final int number = ALL.size() / 2;
        /** By version, the version that wrote each key, or 0. */
        final ConcurrentSkipListMap<Integer, short[]> states = new ConcurrentSkipListMap<>(Map.of(0, new short[KEYS]));
        volatile Ack ack = new Ack(0, "");
    }

    public static void main(String[] args) throws Exception {
        while (ALL.size() < 2 * BUCKETS) ALL.add(new Bucket());
        var loaded = new CountDownLatch(WRITERS);
        for (int i = 0; i < WRITERS; i++) {
            int writer = i;
            spawn(() -> {
                var random = new Random(writer);
                for (int b = writer; b < ALL.size(); b += WRITERS)
                    for (int from = 0; from < KEYS; from += 1000) write(args[1], ALL.get(b), from, 1, 1000, false);
                loaded.countDown();
                while (!stopping) {
                    Bucket bucket = ALL.get(writer + WRITERS * random.nextInt(ALL.size() / WRITERS));
                    int kind = random.nextInt(8);
                    int stride = kind == 0 || kind == 2 ? 1 : kind == 3 ? 97 : 1 + random.nextInt(200);
                    write(args[1], bucket, key(random), stride, 1 + random.nextInt(kind < 2 ? 1500 : 20), random.nextInt(3) == 0);
                    Thread.sleep(60);
                }
                return null;
            });
        }
        loaded.await();
        System.out.println("loaded");
        for (int i = 0; i < READERS; i++) {
            var random = new Random(100 + i);
            spawn(() -> {
                while (!stopping) read(args[2 + random.nextInt(args.length - 2)], random);
                return null;
            });
        }
        while (!new java.io.File(args[0]).exists()) Thread.sleep(200);
        stopping = true;
        COUNTS.forEach((what, count) -> System.out.println(count + " " + what));
        System.exit(WRONG.get() > 0 ? 1 : 0);
    }

    static void spawn(Callable<Void> work) {
        Thread.ofPlatform().start(() -> {
            try { work.call(); } catch (Exception e) { e.printStackTrace(); System.exit(2); }
        });
    }

    /** Half are hot. */
    static int key(Random random) { return random.nextBoolean() ? 97 * random.nextInt(30) : random.nextInt(KEYS); }

    static void write(String port, Bucket bucket, int from, int stride, int count, boolean deletes) throws Exception {
        int version = bucket.ack.version + 1;
        short[] state = bucket.states.get(version - 1).clone();
        for (int i = 0; i < count; i++) state[(from + i * stride) % KEYS] = (short) (deletes ? 0 : version);
        bucket.states.put(version, state);
        bucket.states.remove(version - 300);
        String body = "{\"bucket\":%d,\"version\":%d,\"from\":%d,\"stride\":%d,\"count\":%d,\"deletes\":%b}"
                .formatted(bucket.number, version, from, stride, count, deletes);
        Matcher reply;
        while ((reply = call(port, "update", SERVICES[bucket.service] + "/write", body)) == null) {}
        if (!reply.group(1).equals("" + version)) wrong(body + " gave " + reply.group(1));
        bucket.ack = new Ack(version, reply.group(2));
    }

    static void read(String port, Random random) throws Exception {
        Bucket bucket = ALL.get(random.nextInt(ALL.size()));
        String method = List.of("gets", "asks", "asks", "up", "down", "asks_up").get(random.nextInt(6));
        boolean scans = !method.equals("gets") && !method.equals("asks");
        int from = key(random);
        int stride = random.nextBoolean() ? 97 : 1 + random.nextInt(3000);
        int count = random.nextBoolean() ? 10 : 1 + random.nextInt(scans && random.nextInt(10) == 0 ? 2000 : 30);
        Ack ack = bucket.ack;
        boolean withToken = random.nextInt(4) == 0;
        String body = "{\"bucket\":%d,\"version\":0,\"from\":%d,\"stride\":%d,\"count\":%d,\"deletes\":%b}"
                .formatted(bucket.number, from, stride, count, random.nextBoolean());
        String path = (method.startsWith("asks") ? "front/" + SERVICES[bucket.service] + "_" : SERVICES[bucket.service] + "/") + method;
        Matcher reply = withToken ? call(port, "read", path, body, "Stillframe-Token", ack.token) : call(port, "read", path, body);
        if (reply == null) return;
        String answer = reply.group(1);
        int version = Integer.parseInt(answer.split(" ", 2)[0]);
        short[] state = bucket.states.get(version);
        if (state == null || (withToken && version < ack.version)) {
            wrong(port + " " + path + body + " is at version " + version + ", after " + ack.version);
            return;
        }
        if (version < ack.version) count("answers were of an older frame");
        var expected = new StringBuilder().append(version);
        for (int i = 0, found = 0; scans ? i < stride && found < count : i < count; i++) {
            int n = !scans ? (from + i * stride) % KEYS : method.equals("down") ? from + stride - 1 - i : from + i;
            if (n < KEYS && state[n] != 0) {
                expected.append(Texts.show(n, Texts.text(bucket.number, n, state[n])));
                found++;
            }
        }
        if (!answer.contentEquals(expected)) wrong(port + " " + path + body + "\n gave " + answer + "\n  not " + expected);
    }

    /** Null if the call failed. */
    static Matcher call(String port, String kind, String path, String body, String... headers) throws Exception {
        var request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/v1/" + kind + "/" + path))
                .timeout(Duration.ofSeconds(8)).POST(HttpRequest.BodyPublishers.ofString(body));
        if (headers.length > 0) request.headers(headers);
        String reply;
        try { reply = HTTP.send(request.build(), HttpResponse.BodyHandlers.ofString()).body(); } catch (java.io.IOException e) { reply = e.toString(); }
        Matcher matcher = REPLY.matcher(reply);
        if (matcher.matches()) {
            count(kind + "s were answered");
            return matcher;
        }
        count(kind + "s got " + reply.substring(0, Math.min(170, reply.length())).replaceAll("[0-9]+", "N").strip());
        Thread.sleep(50);
        return null;
    }

    static void count(String what) { COUNTS.computeIfAbsent(what, _ -> new LongAdder()).increment(); }

    static void wrong(String what) {
        count("WRONG");
        if (WRONG.incrementAndGet() < 6) System.out.println(java.time.LocalTime.now() + " WRONG " + what);
    }
}
