import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The clients of reuse-changes-no-answer: {@code ReuseLoad.java STOP-FILE KEY-FILE URL...}. Each writes only its own rows, so no answer about
 * those changes and changes back between two of its reads. A traced read reuses nothing, and so says what a plain one must answer.
 */
public final class ReuseLoad {
    private static final int CLIENTS = 8;
    private static final int IDS_EACH = 3;
    private static final int KINDS = 11;
    private static final Pattern TOKEN = Pattern.compile("\"token\":\"([^\"]+)\"");
    private static final Pattern VARYING = Pattern.compile("(?<=\"g\\d\"):\\d+|,\"(frame|token)\":\"[^\"]*\"");
    private static final Map<String, Long> COUNTS = new ConcurrentSkipListMap<>();

    private final List<String> urls;
    private final String traceKey;
    private final int client;
    private final Random random;
    private String token;

    private ReuseLoad(List<String> urls, String traceKey, int client) {
        this.urls = urls;
        this.traceKey = traceKey;
        this.client = client;
        this.random = new Random(client);
    }

    public static void main(String[] args) throws IOException, InterruptedException {
        System.setProperty("http.maxConnections", "" + CLIENTS);
        List<String> urls = List.of(args).subList(2, args.length);
        String key = Files.readString(Path.of(args[1])).strip();
        List<Thread> threads = IntStream.range(0, CLIENTS)
                .mapToObj(client -> Thread.ofPlatform().start(() -> new ReuseLoad(urls, key, client).run(Path.of(args[0]))))
                .toList();
        for (Thread thread : threads) {
            thread.join();
        }
        System.out.println(COUNTS);
    }

    private void run(Path stop) {
        while (!Files.exists(stop)) {
            try {
                int choice = random.nextInt(100);
                if (choice < 5) {
                    write(stop);
                } else if (choice < 6) {
                    requireAgreement("update/" + (random.nextBoolean() ? "front" : "data") + "/audit");
                } else if (choice < 30) {
                    compareWithTraced();
                } else {
                    requireAgreement("read/front/check");
                }
            } catch (IOException _) {
                LockSupport.parkNanos(10_000_000);
            }
        }
    }

    private void write(Path stop) {
        int id = random.nextInt(IDS_EACH);
        String path = random.nextInt(3) == 0 ? "update/bank/transfer" : "update/data/write";
        String body = "{\"id\":%d,\"other\":%d,\"kind\":%d,\"n\":%d,\"value\":%d}"
                .formatted(
                        client * IDS_EACH + id,
                        client * IDS_EACH + (id + 1) % IDS_EACH,
                        random.nextInt(8),
                        random.nextInt(4),
                        random.nextInt(1_000_000));
        String key = UUID.randomUUID().toString();
        while (!Files.exists(stop)) {
            try {
                call(path, body, "Idempotency-Key", key);
                count("updates");
                return;
            } catch (IOException _) {
                LockSupport.parkNanos(50_000_000);
            }
        }
    }

    /** The service compares a call with a twin that cannot be reused. The rows are anyone's, and with no token the frame may be older. */
    private void requireAgreement(String path) throws IOException {
        String answer = call(path, query(random.nextInt(CLIENTS)), "Stillframe-Token", null);
        if (!answer.startsWith("{\"result\":\"\"")) {
            System.out.println("WRONG: " + path + " gave " + answer);
        }
        count(path);
    }

    private void compareWithTraced() throws IOException {
        String query = query(client);
        String before = call("read/pages/page", query, "Stillframe-Trace", "true");
        List<String> plain = List.of(plainPage(query), plainPage(query), plainPage(query));
        if (plain.stream().anyMatch(answer -> !answer.equals(before))
                && before.equals(call("read/pages/page", query, "Stillframe-Trace", "true"))) {
            System.out.println("WRONG: " + query + " gave " + plain + ", and traced " + before);
        }
        count("compared");
    }

    private String plainPage(String query) throws IOException {
        return call("read/pages/page", query, "Stillframe-Consistency", "frame");
    }

    private String query(int owner) {
        return "{\"id\":%d,\"kind\":%d,\"n\":%d}".formatted(owner * IDS_EACH, random.nextInt(KINDS), random.nextInt(3));
    }

    /** The result or rejection, the groups and the count of calls. Any other failure is thrown. */
    private String call(String path, String body, String header, String value) throws IOException {
        URI uri = URI.create(urls.get(random.nextInt(urls.size())) + "/v1/" + path);
        var http = (HttpURLConnection) uri.toURL().openConnection();
        http.setConnectTimeout(500);
        http.setReadTimeout(path.startsWith("read") ? 500 : 3000);
        if (token != null && value != null) {
            http.setRequestProperty("Stillframe-Token", token);
        }
        if (value != null) {
            http.setRequestProperty(header, value);
        }
        if (header.equals("Stillframe-Trace")) {
            http.setRequestProperty("Authorization", "Bearer " + traceKey);
        }
        http.setDoOutput(true);
        http.getOutputStream().write(body.getBytes(StandardCharsets.UTF_8));
        String answer;
        try (InputStream in = http.getResponseCode() == 200 ? http.getInputStream() : http.getErrorStream()) {
            answer = new String(in.readAllBytes(), StandardCharsets.UTF_8);
        }
        Matcher next = TOKEN.matcher(answer);
        if (!next.find()) {
            token = answer.contains("bad_token") ? null : token;
            count(answer.replaceAll(".*\"code\":\"(\\w+).*", "$1"));
            throw new IOException(answer);
        }
        if (answer.contains("service_error")) {
            System.out.println("WRONG: " + path + " gave " + answer);
        }
        token = value == null ? token : next.group(1);
        int trace = answer.indexOf(",\"trace\"");
        return VARYING.matcher(answer.substring(0, trace < 0 ? answer.length() - 1 : trace))
                .replaceAll("");
    }

    private static void count(String what) {
        COUNTS.merge(what, 1L, Long::sum);
    }
}
