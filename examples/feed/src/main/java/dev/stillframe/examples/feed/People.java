package dev.stillframe.examples.feed;

import dev.stillframe.api.Exposed;
import dev.stillframe.api.Read;
import dev.stillframe.api.Rejected;
import dev.stillframe.api.Service;
import dev.stillframe.api.ShardKey;
import dev.stillframe.api.Table;
import dev.stillframe.api.Update;
import java.util.List;
import java.util.Set;

/** Users' names, and whom each follows. */
@Service(name = "people", shards = 4)
public final class People {
    static final int MOST_FOLLOWED = 200;

    public record Person(@ShardKey long user, String name) {}

    public record Following(@ShardKey long user, Set<Long> authors) {}

    record Edge(long user, long author) {}

    static final Table<Long, String> NAMES =
            Table.of("names", Long.class, String.class).shardedByKey();
    static final Table<Edge, Boolean> FOLLOWS =
            Table.of("follows", Edge.class, Boolean.class).shardedBy("user");

    private People() {}

    @Exposed
    public static void name(Update cx, Person person) {
        if (person.name() == null || person.name().isBlank() || person.name().length() > 50) {
            throw new Rejected("a name has 1 to 50 characters");
        }
        cx.put(NAMES, person.user(), person.name());
    }

    @Exposed
    public static void follow(Update cx, Following more) {
        more.authors().forEach(author -> cx.put(FOLLOWS, new Edge(more.user(), author), true));
        if (cx.scanPrefix(FOLLOWS, MOST_FOLLOWED + 1, more.user()).size() > MOST_FOLLOWED) {
            throw new Rejected("a user follows " + MOST_FOLLOWED + " others at most");
        }
    }

    @Exposed
    public static void unfollow(Update cx, Following fewer) {
        fewer.authors().forEach(author -> cx.delete(FOLLOWS, new Edge(fewer.user(), author)));
    }

    public static List<Long> followed(Read cx, @ShardKey long user) {
        return cx.scanPrefix(FOLLOWS, MOST_FOLLOWED, user).stream()
                .map(row -> row.key().author())
                .toList();
    }

    public static String nameOf(Read cx, @ShardKey long user) {
        return cx.get(NAMES, user).orElse("user " + user);
    }
}
