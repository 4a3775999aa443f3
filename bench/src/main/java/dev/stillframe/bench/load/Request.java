package dev.stillframe.bench.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.stillframe.bench.http.Exchange;
import dev.stillframe.bench.market.Call;
import dev.stillframe.client.throttle.ReaderKeys;
import dev.stillframe.client.throttle.Sharing;
import dev.stillframe.core.runtime.call.Consistency;
import io.netty.buffer.ByteBuf;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A call on its way. */
final class Request implements Exchange {
    static final int NO_SESSION = -1;

    /** A second more than the default deadlines, by which a node that lives has answered. */
    private static final long READ_PATIENCE_NANOS = 2_000_000_000L;

    private static final long UPDATE_PATIENCE_NANOS = 6_000_000_000L;

    private static final String READS = "/v1/read/";
    private static final Reply HELD_BACK = new Reply.Failure("overloaded", "");

    private final Lane lane;
    private final Call call;
    private final int session;
    private final int serial;
    private final boolean paired;
    private final long dueNanos;
    private final long lateNanos;
    private long tokenFrame;
    private int server;
    private boolean sent;

    /** A request is {@code paired} if it is an update that a page will follow, or is that page. */
    Request(Lane lane, Call call, int session, int serial, boolean paired, long dueNanos, long now) {
        this.lane = lane;
        this.call = call;
        this.session = session;
        this.serial = serial;
        this.paired = paired;
        this.dueNanos = dueNanos;
        this.lateNanos = Math.max(0, now - dueNanos);
    }

    /** A lane that is this far behind catches up only by sending nothing. */
    boolean isTooLate() {
        return lateNanos > UNSENT_NANOS;
    }

    @Override
    public void routed(int server) {
        this.server = server;
    }

    @Override
    public @Nullable String keyBy(ReaderKeys keys) {
        return call instanceof Call.Update ? null : keys.keyOf(call.path().substring(READS.length()), call.argument());
    }

    @Override
    public String requestLine() {
        return "POST " + call.path() + " HTTP/1.1\r\n";
    }

    @Override
    public void writeRest(ByteBuf out) {
        sent = true;
        if (session != NO_SESSION && lane.sessions().hasToken(session)) {
            tokenFrame = lane.sessions().frame(session);
            out.writeCharSequence("Stillframe-Token: ", US_ASCII);
            lane.sessions().writeToken(session, out);
            out.writeCharSequence("\r\n", US_ASCII);
        }
        if (call instanceof Call.Update) {
            out.writeCharSequence("Idempotency-Key: " + lane.keyPrefix() + serial + "\r\n", US_ASCII);
        } else if (lane.consistency() != Consistency.FRAME) {
            String mode = lane.consistency().name().toLowerCase(Locale.ROOT);
            out.writeCharSequence("Stillframe-Consistency: " + mode + "\r\n", US_ASCII);
        }
        String argument = call.argument();
        out.writeCharSequence(
                "Content-Type: application/json\r\nContent-Length: " + argument.length() + "\r\n\r\n" + argument,
                US_ASCII);
    }

    @Override
    public long patienceNanos() {
        return call instanceof Call.Update ? UPDATE_PATIENCE_NANOS : READ_PATIENCE_NANOS;
    }

    @Override
    public boolean isQuick() {
        return call instanceof Call.Page;
    }

    @Override
    public Sharing.Calls sharesWith() {
        return isQuick() ? Sharing.Calls.READS : Sharing.Calls.UPDATES;
    }

    @Override
    public boolean answered(int status, byte[] bytes, int length, long now) {
        Body body = new Body(bytes, length);
        Reply reply = body.reply(status, lane.keepsWhole(call, status == 200));
        if (reply instanceof Reply.Answer answer && session != NO_SESSION) {
            lane.sessions().keep(session, answer.frame(), body);
            if (call instanceof Call.Update update) {
                lane.acknowledged(update, session, body, paired, now);
            }
        }
        end(reply, now);
        // A node that is overloaded is best left to shed its excess, since the others are no better off.
        return status == 200 || status == 429;
    }

    @Override
    public void heldBack(long now) {
        end(HELD_BACK, now);
    }

    @Override
    public void lost(long now) {
        end(sent ? Reply.Failure.LOST : Reply.Failure.UNSENT, now);
    }

    private void end(Reply reply, long now) {
        long dueMicros = Math.floorDiv(dueNanos - lane.originNanos(), 1000);
        long latencyMicros = Math.max(0, now - dueNanos) / 1000;
        boolean afterWrite = paired && call instanceof Call.Page;
        lane.ended(new Visit(
                call, server, serial, afterWrite, dueMicros, lateNanos / 1000, latencyMicros, tokenFrame, reply));
    }
}
