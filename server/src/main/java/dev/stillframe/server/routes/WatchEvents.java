package dev.stillframe.server.routes;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.stillframe.core.reads.watch.WatchEvent;
import dev.stillframe.core.reads.watch.WatchStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** Writes a stream's events as {@code clients/PROTOCOL.md} describes them. No answer's JSON has a line break. */
final class WatchEvents {
    private static final String OPEN = "event: open\ndata: {\"heartbeat_ms\":" + WatchStream.HEARTBEAT_MICROS / 1000
            + ",\"silence_ms\":" + WatchStream.SILENCE_MICROS / 1000;

    private WatchEvents() {}

    /**
     * @param listed whether the client sent a list of watches
     * @param bodies gives what the client may see of an answer
     */
    static byte[] of(WatchEvent event, boolean first, boolean listed, Function<WatchEvent.Change, byte[]> bodies) {
        List<byte[]> parts = new ArrayList<>();
        Consumer<String> text = ascii -> parts.add(ascii.getBytes(US_ASCII));
        String sent = ",\"sent_ms\":" + event.sentMicros() / 1000;
        if (first) {
            text.accept(OPEN + sent + "}\n\n");
        }
        if (event.changes().isEmpty()) {
            text.accept("event: heartbeat\ndata: {" + positionOf(event));
        } else if (listed) {
            String before = "event: answers\ndata: {\"answers\":{";
            for (WatchEvent.Change change : event.changes()) {
                text.accept(before + "\"" + change.index() + "\":");
                parts.add(bodies.apply(change));
                before = ",";
            }
            text.accept("}," + positionOf(event));
        } else {
            byte[] body = bodies.apply(event.changes().getFirst());
            text.accept("event: answer\ndata: ");
            parts.add(Arrays.copyOf(body, body.length - 1));
        }
        text.accept(sent + ",\"fresh_ms\":" + event.freshMicros() / 1000 + "}\n\n");
        ByteBuffer joined =
                ByteBuffer.allocate(parts.stream().mapToInt(part -> part.length).sum());
        parts.forEach(joined::put);
        return joined.array();
    }

    private static String positionOf(WatchEvent event) {
        return "\"frame\":\"" + event.frame() + "\",\"token\":\"" + event.token() + "\"";
    }
}
