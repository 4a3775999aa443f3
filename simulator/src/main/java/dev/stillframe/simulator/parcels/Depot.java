package dev.stillframe.simulator.parcels;

import dev.stillframe.api.Exposed;
import dev.stillframe.api.Outcome;
import dev.stillframe.api.Row;
import dev.stillframe.api.Service;
import dev.stillframe.api.ShardKey;
import dev.stillframe.api.Table;
import dev.stillframe.api.Update;
import java.util.List;

/** Sends parcels from key to key, and notes under each key all that happens there, in order. */
@Service(name = "depot", shards = 4)
public final class Depot {
    public enum Kind {
        PLAIN,
        WITH_CALLBACK,
        TIMED
    }

    public enum Step {
        SENT,
        ARRIVED,
        CALLED_BACK
    }

    /** @param number is given to no other parcel, whatever the cluster forgets */
    public record Parcel(@ShardKey int from, int to, int number, Kind kind) {}

    public record Label(@ShardKey int to, Parcel parcel) {}

    public record Event(Step step, Parcel parcel) {}

    record Line(int key, int number) {}

    static final Table<Line, Event> EVENTS =
            Table.of("events", Line.class, Event.class).shardedBy("key");

    private Depot() {}

    @Exposed
    public static void send(Update cx, Parcel parcel) {
        note(cx, parcel.from(), Step.SENT, parcel);
        var label = new Label(parcel.to(), parcel);
        if (parcel.kind() == Kind.PLAIN) {
            cx.send(Depot::take, label);
        } else if (parcel.kind() == Kind.TIMED) {
            var _ = cx.sendAt(cx.now().plusMillis(100), Depot::take, label);
        } else {
            cx.send(Depot::sign, label, Depot::signed, parcel);
        }
    }

    public static void take(Update cx, Label label) {
        note(cx, label.to(), Step.ARRIVED, label.parcel());
    }

    public static int sign(Update cx, Label label) {
        take(cx, label);
        return label.parcel().number();
    }

    public static void signed(Update cx, Parcel parcel, Outcome<Integer> outcome) {
        note(cx, parcel.from(), Step.CALLED_BACK, parcel);
    }

    /** An update, so that its group's leader answers from its own state. */
    @Exposed
    public static List<Event> events(Update cx, @ShardKey int key) {
        return cx.scan(EVENTS, new Line(key, 0), new Line(key + 1, 0), 10_000).stream()
                .map(Row::value)
                .toList();
    }

    private static void note(Update cx, int key, Step step, Parcel parcel) {
        List<Row<Line, Event>> last = cx.scanBackward(EVENTS, new Line(key, 0), new Line(key + 1, 0), 1);
        cx.put(EVENTS, new Line(key, last.isEmpty() ? 0 : last.getFirst().key().number() + 1), new Event(step, parcel));
    }
}
