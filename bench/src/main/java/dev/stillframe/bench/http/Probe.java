package dev.stillframe.bench.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;

/** Asks a shunned node whether it is ready, so that no page is spent on finding out. */
record Probe(Standing standing) implements Exchange {
    /** Such a reader takes calls, and the clients, which try it with a call, would find that. */
    private static final String WARMING = "\"reason\":\"warming\"";

    @Override
    public String requestLine() {
        return "GET /v1/ready HTTP/1.1\r\n";
    }

    @Override
    public void writeRest(ByteBuf out) {
        out.writeByte('\r').writeByte('\n');
    }

    @Override
    public long patienceNanos() {
        return 1_000_000_000L;
    }

    @Override
    public boolean isQuick() {
        return false;
    }

    @Override
    public boolean answered(int status, byte[] body, int length, long now) {
        // A server with no such endpoint has at least shown that it answers.
        standing.probed(status < 500 || new String(body, 0, length, UTF_8).contains(WARMING), now);
        return true;
    }

    @Override
    public void lost(long now) {
        standing.probed(false, now);
    }
}
