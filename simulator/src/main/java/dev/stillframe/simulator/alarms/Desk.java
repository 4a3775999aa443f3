package dev.stillframe.simulator.alarms;

import dev.stillframe.api.Exposed;
import dev.stillframe.api.Read;
import dev.stillframe.api.Service;
import dev.stillframe.api.ShardKey;
import dev.stillframe.api.Table;
import dev.stillframe.api.Update;
import dev.stillframe.simulator.alarms.Bell.Alarm;
import dev.stillframe.simulator.alarms.Bell.Line;
import dev.stillframe.simulator.alarms.Bell.Rung;
import java.time.Instant;
import java.util.List;

/** Sends to the bell and to itself, and notes in the same update what it has sent or cancelled. */
@Service(name = "desk", shards = 2)
public final class Desk {
    /** No run lasts this long, whatever its clocks do. */
    public static final long NEVER_MS = 400L * 86_400_000;

    /** @param afterMs of no account unless it is {@code timed} */
    public record Wish(boolean toBell, int toKey, boolean timed, long afterMs) {}

    public record Wishes(@ShardKey int key, List<Wish> wishes) {}

    /** What has come of the tries to cancel a timer. */
    public enum Fate {
        UNTOUCHED,
        CANCELLED,
        TOO_LATE
    }

    /** @param batch the number of the first that its update sent */
    public record Sent(int number, int batch, Wish wish, long dueMs, long timer, Fate fate) {}

    /** @param back how many lines before the last */
    public record Cancel(@ShardKey int key, int back) {}

    static final Table<Line, Sent> SENT =
            Table.of("sent", Line.class, Sent.class).shardedBy("key");
    static final Table<Line, Rung> RUNG =
            Table.of("rung", Line.class, Rung.class).shardedBy("key");

    private Desk() {}

    @Exposed
    public static void send(Update cx, Wishes wishes) {
        int batch = Bell.nextLine(cx, SENT, wishes.key()).number();
        int number = batch;
        for (Wish wish : wishes.wishes()) {
            var alarm = new Alarm(wish.toKey(), new Line(wishes.key(), number));
            long dueMs = wish.timed() ? cx.now().toEpochMilli() + wish.afterMs() : 0;
            long timer = 0;
            if (wish.timed()) {
                timer = cx.sendAt(Instant.ofEpochMilli(dueMs), wish.toBell() ? Bell::ring : Desk::ring, alarm);
            } else {
                cx.send(wish.toBell() ? Bell::ring : Desk::ring, alarm);
            }
            cx.put(SENT, alarm.from(), new Sent(number++, batch, wish, dueMs, timer, Fate.UNTOUCHED));
        }
    }

    @Exposed
    public static void cancel(Update cx, Cancel cancel) {
        int number = Bell.nextLine(cx, SENT, cancel.key()).number() - 1 - cancel.back();
        cx.get(SENT, new Line(cancel.key(), number)).ifPresent(sent -> tryToCancel(cx, cancel.key(), sent));
    }

    /** Cancels the timers that are not due yet, and returns all that a key has sent. */
    @Exposed
    public static List<Sent> close(Update cx, @ShardKey int key) {
        for (Sent sent : Bell.listOf(cx, SENT, key)) {
            if (sent.dueMs() > cx.now().toEpochMilli()) {
                tryToCancel(cx, key, sent);
            }
        }
        return Bell.listOf(cx, SENT, key);
    }

    public static void ring(Update cx, Alarm alarm) {
        Bell.note(cx, RUNG, alarm);
    }

    @Exposed
    public static List<Rung> rung(Read cx, @ShardKey int key) {
        return Bell.listOf(cx, RUNG, key);
    }

    private static void tryToCancel(Update cx, int key, Sent sent) {
        if (sent.wish().timed() && sent.fate() == Fate.UNTOUCHED) {
            Fate fate = cx.cancel(sent.timer()) ? Fate.CANCELLED : Fate.TOO_LATE;
            cx.put(
                    SENT,
                    new Line(key, sent.number()),
                    new Sent(sent.number(), sent.batch(), sent.wish(), sent.dueMs(), sent.timer(), fate));
        }
    }
}
