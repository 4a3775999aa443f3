package midway;

import dev.stillframe.api.*;
import java.util.*;

/** Counts each update, message, callback, timer and visit under its shard key, for midway.py. */
@Application(name = "midway", services = {Midway.Kv.class, Midway.Peer.class, Midway.Front.class})
public final class Midway {
    public record Op(@ShardKey int key, long id, int other, int delayMs, boolean callback) {}

    public record Mark(int key, String kind, long id) {}

    public record Cell(int puts, int visits) {}

    public record Part(List<Row<Integer, Cell>> cells, List<Row<Mark, Integer>> marks) {}

    static void count(Update cx, Table<Mark, Integer> table, Op op, String kind) {
        var mark = new Mark(op.key(), kind, op.id());
        cx.put(table, mark, cx.get(table, mark).orElse(0) + 1);
    }

    static Op turned(Op op) {
        return new Op(op.other(), op.id(), op.key(), 0, false);
    }

    @Service(name = "kv", shards = 12)
    public static final class Kv {
        static final Table<Integer, Cell> CELLS = Table.of("cells", Integer.class, Cell.class).shardedByKey();
        static final Index<Integer, Integer, Cell> BY_PUTS = CELLS.index("by_puts", Integer.class, Cell::puts);
        static final Table<Mark, Integer> MARKS = Table.of("marks", Mark.class, Integer.class).shardedBy("key");

        @Exposed
        public static void reset(Update cx, @ShardKey Integer key) {
            cx.put(CELLS, key, new Cell(0, 0));
            cx.scanPrefix(MARKS, 10_000, key).forEach(row -> cx.delete(MARKS, row.key()));
        }

        @Exposed
        public static long put(Update cx, Op op) {
            cx.get(CELLS, op.key()).ifPresent(cell -> cx.put(CELLS, op.key(), new Cell(cell.puts() + 1, cell.visits())));
            count(cx, MARKS, op, "put");
            cx.send(Peer::take, turned(op));
            cx.send(Kv::pass, turned(op));
            cx.sendAt(cx.now().plusMillis(op.delayMs()), Kv::ring, op);
            return cx.newId();
        }

        public static void pass(Update cx, Op op) {
            count(cx, MARKS, op, "passed");
        }

        public static void ring(Update cx, Op op) {
            count(cx, MARKS, op, "rung");
        }

        public static Integer take(Update cx, Op op) {
            count(cx, MARKS, op, "in");
            return 1;
        }

        @Backfill("cells")
        public static void visit(Update cx, Row<Integer, Cell> row) {
            cx.put(CELLS, row.key(), new Cell(row.value().puts(), row.value().visits() + 1));
        }

        @Exposed
        public static List<Row<Integer, Cell>> ranked(Read cx, @ShardKey Integer any) {
            return cx.scan(BY_PUTS.all(), 1_000).rows();
        }

        @Exposed
        public static int has(Read cx, Op op) {
            return cx.get(MARKS, new Mark(op.key(), "put", op.id())).orElse(0);
        }

        public static Part part(Read cx, Boolean marks) {
            return new Part(cx.scan(CELLS, null, null, 10_000), marks ? cx.scan(MARKS, null, null, 50_000) : List.of());
        }
    }

    @Service(name = "peer", shards = 3)
    public static final class Peer {
        static final Table<Mark, Integer> MARKS = Table.of("marks", Mark.class, Integer.class).shardedBy("key");

        @Exposed
        public static void reset(Update cx, @ShardKey Integer key) {
            cx.scanPrefix(MARKS, 10_000, key).forEach(row -> cx.delete(MARKS, row.key()));
        }

        @Exposed
        public static long put(Update cx, Op op) {
            count(cx, MARKS, op, "put");
            if (op.callback()) {
                cx.send(Kv::take, turned(op), Peer::heard, op);
            } else {
                cx.send(Kv::take, turned(op));
            }
            return cx.newId();
        }

        public static void heard(Update cx, Op op, Outcome<Integer> outcome) {
            count(cx, MARKS, op, outcome instanceof Outcome.Done ? "heard" : "failed");
        }

        public static void take(Update cx, Op op) {
            count(cx, MARKS, op, "out");
        }

        public static Part part(Read cx, Boolean marks) {
            return new Part(List.of(), cx.scan(MARKS, null, null, 50_000));
        }
    }

    @Service(name = "front")
    public static final class Front {
        @Exposed
        public static List<Part> kv(Read cx, Boolean marks) {
            return cx.askAll(Kv::part, marks).get();
        }

        @Exposed
        public static List<Part> peer(Read cx, Boolean marks) {
            return cx.askAll(Peer::part, marks).get();
        }
    }
}
