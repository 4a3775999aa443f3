package dev.stillframe.bench.live;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.stillframe.bench.http.Exchange;
import dev.stillframe.bench.load.Body;
import dev.stillframe.bench.load.Reply;
import dev.stillframe.bench.market.Call;
import io.netty.buffer.ByteBuf;
import java.util.function.ObjLongConsumer;

/**
 * A plain call with no token. Only an answer is passed on, with the time of its arrival.
 *
 * @param headers any others, each with its line end
 */
record Posted(Call call, String headers, ObjLongConsumer<Reply.Answer> done) implements Exchange {
    private static final long PATIENCE_NANOS = 2_000_000_000L;

    @Override
    public String requestLine() {
        return "POST " + call.path() + " HTTP/1.1\r\n";
    }

    @Override
    public void writeRest(ByteBuf out) {
        String argument = call.argument();
        out.writeCharSequence(headers + "Content-Length: " + argument.length() + "\r\n\r\n" + argument, US_ASCII);
    }

    @Override
    public long patienceNanos() {
        return PATIENCE_NANOS;
    }

    @Override
    public boolean isQuick() {
        return call instanceof Call.Page;
    }

    @Override
    public boolean answered(int status, byte[] body, int length, long now) {
        if (new Body(body, length).reply(status, false) instanceof Reply.Answer answer) {
            done.accept(answer, now);
        }
        return true;
    }

    @Override
    public void lost(long now) {}
}
