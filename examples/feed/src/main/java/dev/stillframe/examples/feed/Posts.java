package dev.stillframe.examples.feed;

import dev.stillframe.api.Exposed;
import dev.stillframe.api.Read;
import dev.stillframe.api.Rejected;
import dev.stillframe.api.Row;
import dev.stillframe.api.Service;
import dev.stillframe.api.ShardKey;
import dev.stillframe.api.Table;
import dev.stillframe.api.Update;
import java.time.Instant;
import java.util.List;

/** The posts and their likes. An author's share a shard, in the order of time. */
@Service(name = "posts", shards = 8)
public final class Posts {
    private static final int MOST_CHARS = 280;

    /** An author's posts are numbered from 1. */
    public record Id(@ShardKey long author, long number) {}

    public record Draft(@ShardKey long author, String text) {}

    public record Like(@ShardKey long author, long number, long user) {}

    public record Latest(@ShardKey long author, int count) {}

    /** Enough to choose a post for a timeline, without its text. */
    public record Heading(Id id, Instant at) {}

    public record Body(String text, int likes) {}

    static final Table<Id, Instant> TIMES =
            Table.of("times", Id.class, Instant.class).shardedBy("author");
    static final Table<Id, Body> BODIES =
            Table.of("bodies", Id.class, Body.class).shardedBy("author");
    static final Table<Like, Boolean> LIKES =
            Table.of("likes", Like.class, Boolean.class).shardedBy("author");

    private Posts() {}

    @Exposed
    public static Id publish(Update cx, Draft draft) {
        if (draft.text() == null || draft.text().isBlank() || draft.text().length() > MOST_CHARS) {
            throw new Rejected("a post has 1 to " + MOST_CHARS + " characters");
        }
        List<Row<Id, Instant>> last = cx.scanBackward(TIMES, first(draft.author()), end(draft.author()), 1);
        Id id = new Id(
                draft.author(), last.isEmpty() ? 1 : last.getFirst().key().number() + 1);
        cx.put(TIMES, id, cx.now());
        cx.put(BODIES, id, new Body(draft.text(), 0));
        return id;
    }

    /** A user's second like of a post changes nothing. */
    @Exposed
    public static void like(Update cx, Like like) {
        Id id = new Id(like.author(), like.number());
        Body body = cx.get(BODIES, id).orElseThrow(() -> new Rejected("there is no such post"));
        if (cx.get(LIKES, like).isEmpty()) {
            cx.put(LIKES, like, true);
            cx.put(BODIES, id, new Body(body.text(), body.likes() + 1));
        }
    }

    public static List<Heading> latest(Read cx, Latest ask) {
        return cx.scanBackward(TIMES, first(ask.author()), end(ask.author()), ask.count()).stream()
                .map(row -> new Heading(row.key(), row.value()))
                .toList();
    }

    public static Body body(Read cx, Id id) {
        return cx.get(BODIES, id).orElseThrow();
    }

    private static Id first(long author) {
        return new Id(author, 1);
    }

    private static Id end(long author) {
        return new Id(author, Long.MAX_VALUE);
    }
}
