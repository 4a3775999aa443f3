package dev.stillframe.simulator.alarms;

import dev.stillframe.api.Context;
import dev.stillframe.api.Exposed;
import dev.stillframe.api.Read;
import dev.stillframe.api.Row;
import dev.stillframe.api.Service;
import dev.stillframe.api.ShardKey;
import dev.stillframe.api.Table;
import dev.stillframe.api.Update;
import java.util.List;

/** Notes each message that it gets, in order for each key. */
@Service(name = "bell", shards = 2)
public final class Bell {
    /** A row of one key's list. */
    public record Line(int key, int number) {}

    /** For one key, from a line of the desk's. */
    public record Alarm(@ShardKey int key, Line from) {}

    public record Rung(Line from, long atMs) {}

    static final Table<Line, Rung> RUNG =
            Table.of("rung", Line.class, Rung.class).shardedBy("key");

    private Bell() {}

    public static void ring(Update cx, Alarm alarm) {
        note(cx, RUNG, alarm);
    }

    @Exposed
    public static List<Rung> rung(Read cx, @ShardKey int key) {
        return listOf(cx, RUNG, key);
    }

    static void note(Update cx, Table<Line, Rung> table, Alarm alarm) {
        cx.put(
                table,
                nextLine(cx, table, alarm.key()),
                new Rung(alarm.from(), cx.now().toEpochMilli()));
    }

    static <V> Line nextLine(Update cx, Table<Line, V> table, int key) {
        List<Row<Line, V>> last = cx.scanBackward(table, new Line(key, 0), new Line(key + 1, 0), 1);
        return new Line(key, last.isEmpty() ? 0 : last.getFirst().key().number() + 1);
    }

    static <V> List<V> listOf(Context cx, Table<Line, V> table, int key) {
        return cx.scan(table, new Line(key, 0), new Line(key + 1, 0), 10_000).stream()
                .map(Row::value)
                .toList();
    }
}
