package dev.stillframe.server.lane;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.server.http.Particulars;
import io.netty.buffer.ByteBuf;
import java.net.URLEncoder;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * What a rehearsal's connections send. The JVM compiles only the branches that it has seen taken, and starts again at any other. So this
 * does what clients do: it sends tokens and deadlines or none, now and then asks for a frame that the feed has yet to bring, and now and
 * then needs the general engine. For one thread.
 */
final class RehearsalScript {
    /** Of a reply's two ends. It does without a parser, which would have to be compiled too. */
    static final int SEARCHED_BYTES = 400;

    /** Often enough that each method meets it before it is compiled. A fresh read costs the leaders a message. */
    private static final int UNUSUAL_ONE_IN = 128;

    private static final String TOKEN = "\"token\":\"";

    record Call(String method, String path, Map<String, String> headers, byte[] body) {}

    static final Call PROBE = new Call("GET", "/v1/health", Map.of(), new byte[0]);

    final SplittableRandom random = new SplittableRandom();

    private final String authorization;
    private final Runnable counted;
    private List<Request> reads;
    private String token = "";
    private int answers;

    /** {@code counted} is run for each answer. */
    RehearsalScript(List<Request> reads, String key, Runnable counted) {
        this.reads = reads;
        this.authorization = "Bearer " + key;
        this.counted = counted;
    }

    /** Goes on with these. Returns false if there are none. */
    boolean renew(List<Request> sample) {
        reads = sample.isEmpty() ? reads : sample;
        return !sample.isEmpty();
    }

    int answers() {
        return answers;
    }

    Call next() {
        Request read = reads.get(random.nextInt(reads.size()));
        Map<String, String> headers = new LinkedHashMap<>();
        headers.put("authorization", authorization);
        if (!token.isEmpty() && random.nextBoolean()) {
            headers.put(nameOf(Particulars.TOKEN), token);
        }
        if (read.deadlineMs() != 0) {
            headers.put(nameOf(Particulars.DEADLINE), Integer.toString(read.deadlineMs()));
        }
        switch (random.nextInt(2 * UNUSUAL_ONE_IN)) {
            case 0 -> headers.put("stillframe-consistency", "fresh");
            case 1 -> headers.put("stillframe-trace", "true");
            default -> {}
        }
        headers.put("accept-encoding", "identity");
        headers.put("content-length", Integer.toString(read.argument().length));
        String path =
                "/v1/read/" + URLEncoder.encode(read.service(), UTF_8) + "/" + URLEncoder.encode(read.method(), UTF_8);
        return new Call("POST", path, headers, read.argument());
    }

    /** Hears of a reply, whose last bytes are the {@code length} before {@code end}. */
    void answered(ByteBuf in, int end, int length) {
        counted.run();
        if (answers++ % UNUSUAL_ONE_IN == 0) {
            int searched = Math.min(length, SEARCHED_BYTES);
            String tail = in.toString(end - searched, searched, US_ASCII);
            int from = tail.lastIndexOf(TOKEN) + TOKEN.length();
            int to = tail.indexOf('"', from);
            token = from >= TOKEN.length() && to > from ? tail.substring(from, to) : token;
        }
    }

    private static String nameOf(CharSequence header) {
        return header.toString().toLowerCase(Locale.ROOT);
    }
}
