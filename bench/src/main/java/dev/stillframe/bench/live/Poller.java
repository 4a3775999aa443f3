package dev.stillframe.bench.live;

import dev.stillframe.bench.http.Fleet;
import dev.stillframe.bench.load.Reply;
import dev.stillframe.bench.market.Call;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Reads each of some pages once a second, evenly spread. Its event loop owns it until that has stopped. */
final class Poller {
    private static final long TICK_MICROS = 500;

    /** One that falls further behind skips some. */
    private static final int BURST = 128;

    record Poll(Call.Page page, Reply.Answer answer, long atMicros) {}

    final List<Poll> answered = new ArrayList<>();

    private final List<Call.Page> pages;
    private final EventLoop loop;
    private final Fleet fleet;
    private final long originNanos;
    private long next;

    Poller(List<Call.Page> pages, EventLoop loop, Fleet fleet, long originNanos) {
        this.pages = pages;
        this.loop = loop;
        this.fleet = fleet;
        this.originNanos = originNanos;
    }

    void play(int fromS, int toS) {
        next = (long) fromS * pages.size();
        var _ = loop.schedule(
                () -> {
                    fleet.open();
                    tick((long) toS * pages.size());
                },
                originNanos + fromS * 1_000_000_000L - System.nanoTime(),
                TimeUnit.NANOSECONDS);
    }

    private void tick(long end) {
        long now = System.nanoTime();
        long due = Math.min(end, (long) ((double) (now - originNanos) / 1e9 * pages.size()));
        for (next = Math.max(next, due - BURST); next < due; next++) {
            Call.Page page = pages.get(Math.floorMod(next, pages.size()));
            fleet.send(
                    new Posted(
                            page, "", (answer, at) -> answered.add(new Poll(page, answer, (at - originNanos) / 1000))),
                    now);
        }
        if (next < end) {
            var _ = loop.schedule(() -> tick(end), TICK_MICROS, TimeUnit.MICROSECONDS);
        }
    }
}
