package dev.stillframe.bench.live;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import dev.stillframe.bench.http.EventConnection;
import dev.stillframe.bench.http.Target;
import dev.stillframe.bench.load.Body;
import dev.stillframe.bench.load.Reply;
import dev.stillframe.bench.market.Call;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One stream of watched pages, with all that it was sent. It resumes when the stream ends. Its event loop owns it until that has stopped. */
final class Tab {
    private static final JsonFactory JSON = new JsonFactory();
    private static final long RESUME_MILLIS = 500;

    /**
     * @param atMicros when it arrived, from the end of the warm-up
     * @param answers for each page, its new answer or null
     */
    @SuppressWarnings("ArrayRecordComponent")
    record Event(long frame, long atMicros, long freshMicros, Reply.@Nullable Answer[] answers) {}

    /** A stream that ended though it was not closed. */
    record Break(long atMicros, String why) {}

    final List<Call.Page> pages;
    final List<Event> events = new ArrayList<>();
    final List<Break> breaks = new ArrayList<>(0);
    final List<String> malformed = new ArrayList<>(0);

    private final EventLoop loop;
    private final Target target;
    private final long originNanos;
    private @Nullable Channel channel;
    private String error = "";
    private boolean closed;

    Tab(List<Call.Page> pages, EventLoop loop, Target target, long originNanos) {
        this.pages = pages;
        this.loop = loop;
        this.target = target;
        this.originNanos = originNanos;
    }

    /** The times are in seconds from the end of the warm-up. */
    void keepOpen(double fromS, double toS) {
        at(fromS, this::connect);
        at(toS, () -> {
            closed = true;
            if (channel != null) {
                var _ = channel.close();
            }
        });
    }

    private void at(double second, Runnable action) {
        var _ = loop.schedule(action, originNanos + (long) (second * 1e9) - System.nanoTime(), TimeUnit.NANOSECONDS);
    }

    private void connect() {
        if (!closed) {
            String body = pages.stream()
                    .map(page ->
                            "{\"service\":\"storefront\",\"method\":\"product\",\"argument\":" + page.argument() + "}")
                    .collect(Collectors.joining(",", "{\"watches\":[", "]}"));
            channel = EventConnection.open(loop, target, "/v1/watch", body, this::hear, this::ended);
        }
    }

    private void ended(String rest) {
        if (!closed) {
            breaks.add(new Break(nowMicros(), error + rest));
            error = "";
            var _ = loop.schedule(this::connect, RESUME_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void hear(byte[] data) {
        long atMicros = nowMicros();
        long frame = 0;
        long freshMs = 0;
        var answers = new Reply.Answer[pages.size()];
        try (JsonParser in = JSON.createParser(data)) {
            in.nextToken();
            for (String field = in.nextFieldName(); field != null; field = in.nextFieldName()) {
                in.nextToken();
                switch (field) {
                    case "frame" -> frame = Long.parseLong(in.getText());
                    case "fresh_ms" -> freshMs = in.getLongValue();
                    case "answers" -> readAnswers(in, data, answers);
                    case "error" -> error = new String(data, StandardCharsets.UTF_8);
                    default -> {}
                }
                in.skipChildren();
            }
        } catch (IOException | NumberFormatException | IndexOutOfBoundsException e) {
            malformed.add(e.getMessage() + ": " + new String(data, StandardCharsets.UTF_8));
        }
        if (frame > 0) {
            events.add(new Event(frame, atMicros, freshMs * 1000, answers));
        }
    }

    private static void readAnswers(JsonParser in, byte[] data, Reply.Answer[] answers) throws IOException {
        for (String index = in.nextFieldName(); index != null; index = in.nextFieldName()) {
            in.nextToken();
            int start = (int) in.currentTokenLocation().getByteOffset();
            byte[] body = Arrays.copyOfRange(
                    data, start, (int) in.skipChildren().currentLocation().getByteOffset());
            if (!(new Body(body, body.length).reply(200, false) instanceof Reply.Answer answer)) {
                throw new IOException("a page has no result");
            }
            answers[Integer.parseInt(index)] = answer;
        }
    }

    private long nowMicros() {
        return (System.nanoTime() - originNanos) / 1000;
    }
}
