package dev.stillframe.history.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stillframe.history.Block;
import dev.stillframe.history.Call;
import dev.stillframe.history.Circumstance;
import dev.stillframe.history.History;
import dev.stillframe.history.Json;
import dev.stillframe.history.Operation;
import dev.stillframe.history.Reply;
import dev.stillframe.history.Setup;
import dev.stillframe.history.Span;
import dev.stillframe.history.probe.Argument;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Writes a small history in the public JSON, with ' for ". Even cells are in g0, odd ones in g1. Times are in ms. */
final class Story {
    private static final Setup SETUP = new Setup(
            Map.of("cell-0", "g0", "cell-1", "g1", "cell-2", "g0", "cell-3", "g1"), 3, 5, 2, 2_000_000, 10_000);

    final List<Block> blocks = new ArrayList<>();
    final List<Circumstance> circumstances = new ArrayList<>();
    private final List<Supplier<Operation>> operations = new ArrayList<>();
    private final Map<String, Long> heights = new HashMap<>();

    /** Adds a group's next block. Each entry is the fields of a log entry, less its index. */
    void block(String group, long stamp, String... entries) {
        String list = IntStream.range(0, entries.length)
                .mapToObj(index -> "{'index':" + index + "," + entries[index] + "}")
                .collect(Collectors.joining(","));
        long height = heights.merge(group, 1L, Long::sum);
        blocks.add(
                Block.parse(group, json("{'height':%d,'stamp':'%d','updates':[%s]}".formatted(height, stamp, list))));
    }

    /** Adds a group's next block, in which it says where a cell lives. */
    void place(String group, long stamp, String cell, String home) {
        blocks.add(new Block(group, heights.merge(group, 1L, Long::sum), stamp, List.of(), Map.of(cell, home)));
    }

    static String entry(String cell, Argument argument, String more) {
        return "'service':'%s','method':'%s','argument':%s,'outcome':'ok'%s"
                .formatted(cell, argument.method(), new String(Json.write(argument), UTF_8), more);
    }

    static String entry(String cell, Argument argument) {
        return entry(cell, argument, "");
    }

    static Span span(long fromMs, long toMs) {
        return new Span(fromMs * 1000, toMs * 1000);
    }

    Attempt call(String cell, Argument argument, long sentMs, long endedMs) {
        Attempt attempt = new Attempt(SETUP.groupOf(cell) + "-r0");
        operations.add(() -> new Operation(
                new Call(
                        attempt.node,
                        cell,
                        argument,
                        attempt.key,
                        attempt.token,
                        attempt.consistency,
                        attempt.deadlineMs * 1000),
                span(sentMs, endedMs),
                attempt.reply));
        return attempt;
    }

    Verdict check() {
        return Checker.check(
                new History(SETUP, operations.stream().map(Supplier::get).toList(), blocks, circumstances));
    }

    List<Rule> broken() {
        return check().violations().stream().map(Violation::rule).distinct().toList();
    }

    private static byte[] json(String text) {
        return text.replace('\'', '"').getBytes(UTF_8);
    }

    static final class Attempt {
        private String node;
        private String key;
        private String token;
        private String consistency = "frame";
        private long deadlineMs = 1_000;
        private Reply reply;

        Attempt(String node) {
            this.node = node;
        }

        Attempt at(String node) {
            this.node = node;
            return this;
        }

        Attempt key(String key) {
            this.key = key;
            return this;
        }

        /** The token of an answer is "t" and its frame. */
        Attempt token(String token) {
            this.token = token;
            return this;
        }

        Attempt within(long ms) {
            deadlineMs = ms;
            return this;
        }

        Attempt fresh() {
            consistency = "fresh";
            return this;
        }

        void answer(long frame, String heights, String result) {
            reply = Reply.Answered.parse(json("{'result':%s,'heights':{%s},'frame':'%d','token':'t%d'}"
                    .formatted(result, heights, frame, frame)));
        }

        void reject(long frame, String heights) {
            answer(frame, heights, "null");
            reply = new Reply.Failed("rejected", "", reply.position());
        }

        void fail(String code) {
            fail(code, "");
        }

        void fail(String code, String message) {
            reply = new Reply.Failed(code, message);
        }
    }
}
