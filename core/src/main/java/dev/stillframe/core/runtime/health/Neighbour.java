package dev.stillframe.core.runtime.health;

import java.util.ArrayDeque;
import java.util.List;

/**
 * What one process has measured of another. A neighbour is <em>late</em> when it is heard, and so runs, although a ping has waited
 * too long for it, or when even the quickest of its latest echoes took too long. One that is only silent is left to the timeouts of consensus, since it may be pausing for its collector.
 */
final class Neighbour {
    private static final long NEVER = Long.MIN_VALUE / 2;
    private static final int MOST_AWAITED = 64;

    /** A link that delivers this many bytes in a microsecond is full and not poor, and would be as full from another node. */
    private static final long FULL_LINK_BYTES = 10;

    /** It is suspected once it has been late twice, this far apart, or an echo has been this much too late. So a hiccup moves no leader. */
    private static final long APART_MICROS = 100_000;

    private static final long SUSPICION_MICROS = 2_000_000;

    /** For how long its own suspicions count. */
    private static final long OPINION_MICROS = 1_000_000;

    private record Sent(long atMicros, long heardBytes) {}

    final int process;
    private final ArrayDeque<Sent> awaited = new ArrayDeque<>();
    private long heardBytes;
    private long tripMicros;

    /** The longest wait that a ping had behind it when this neighbour was heard, since the last {@link #judge}. */
    private long waitedMicros;

    /** The same, for the pings that it has echoed. Others may have been lost while it was down. */
    private long echoedMicros;

    private final Floor floor = new Floor();

    /** The floor, if an echo has come since the last {@link #judge}. */
    private long floorMicros;

    private long stalledMicros;
    private long usualStallMicros;
    private long lateAt = NEVER;
    private long suspectUntil = NEVER;
    private List<Integer> suspects = List.of();
    private long opinionUntil = NEVER;

    Neighbour(int process) {
        this.process = process;
    }

    void pinged(long now) {
        if (awaited.size() == MOST_AWAITED) {
            awaited.remove();
        }
        awaited.add(new Sent(now, heardBytes));
    }

    /** Takes the size of any batch, before its messages. */
    void heard(int bytes, long now) {
        heardBytes += bytes;
        Sent oldest = awaited.peek();
        if (oldest != null) {
            waitedMicros = Math.max(waitedMicros, unexcusedMicros(oldest, now));
        }
    }

    private long unexcusedMicros(Sent sent, long now) {
        return now - sent.atMicros() - (heardBytes - sent.heardBytes()) / FULL_LINK_BYTES;
    }

    void receive(Ping ping, long now) {
        stalledMicros = ping.stalledMicros();
        usualStallMicros = ping.usualStallMicros();
        suspects = ping.suspects();
        opinionUntil = now + OPINION_MICROS;
        while (ping.kind() == Ping.Kind.ECHO
                && !awaited.isEmpty()
                && awaited.element().atMicros() <= ping.sentAt()) {
            Sent sent = awaited.remove();
            if (sent.atMicros() == ping.sentAt()) {
                tripMicros = now - sent.atMicros();
                long unexcusedMicros = unexcusedMicros(sent, now);
                echoedMicros = Math.max(echoedMicros, unexcusedMicros);
                // A link that is only busy has no standing queue, so a leader's traffic excuses none of its floor.
                floor.add(sent.atMicros(), unexcusedMicros > 0 ? tripMicros : 0, now);
                floorMicros = floor.micros();
            }
        }
    }

    /** Its last trip may be from before the links slowed down, so a ping that is still out counts for as long as it has been. */
    long tripMicros(long now) {
        return awaited.isEmpty()
                ? tripMicros
                : Math.max(tripMicros, now - awaited.element().atMicros());
    }

    /** Returns whether it has just been late for the first time in a while. */
    boolean judge(long allowedMicros, long ownStalledMicros, long now) {
        // Any one trip may have met the longest stalls, but not all of them.
        long limitMicros = allowedMicros + ownStalledMicros + 2 * stalledMicros;
        boolean lags = floorMicros > allowedMicros + 2 * usualStallMicros;
        boolean late = (waitedMicros > limitMicros || lags) && now - lateAt >= APART_MICROS;
        boolean again = now - lateAt < SUSPICION_MICROS;
        if ((late && again) || echoedMicros > limitMicros + APART_MICROS) {
            suspectUntil = now + SUSPICION_MICROS;
        }
        lateAt = late ? now : lateAt;
        waitedMicros = 0;
        echoedMicros = 0;
        floorMicros = 0;
        return late && !again;
    }

    boolean isSuspected(long now) {
        return now < suspectUntil;
    }

    boolean suspects(int other, long now) {
        return now < opinionUntil && suspects.contains(other);
    }

    /** Its process may have ended. The next will echo none of the pings that are out, and has yet to say how it stalls. */
    void linkDown() {
        rest();
        stalledMicros = Ping.MOST_STALLED_MICROS;
        usualStallMicros = Ping.MOST_STALLED_MICROS;
    }

    /** The survey is over, so its last pings will be timed no more. */
    void rest() {
        awaited.clear();
        floor.clear();
        tripMicros = 0;
        waitedMicros = 0;
        echoedMicros = 0;
        floorMicros = 0;
    }
}
