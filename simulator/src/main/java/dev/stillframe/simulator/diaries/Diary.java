package dev.stillframe.simulator.diaries;

import dev.stillframe.api.Caller.User;
import dev.stillframe.api.Context;
import dev.stillframe.api.Exposed;
import dev.stillframe.api.Read;
import dev.stillframe.api.Service;
import dev.stillframe.api.ShardKey;
import dev.stillframe.api.Table;
import dev.stillframe.api.Update;

/** Counts each caller's entries in a book. No argument says who calls, so equal calls of two users have different answers. */
@Service(name = "diary", shards = 2, reshardable = true)
public final class Diary {
    public static final String PROGRAM = "a program";

    static final Table<Place, Integer> ENTRIES =
            Table.of("entries", Place.class, Integer.class).shardedBy("book");

    record Place(int book, String author) {}

    /** {@code login} is the user's claim of that name. */
    public record Page(String author, int login, int entries, int padding) {}

    private Diary() {}

    @Exposed(users = true)
    public static Page write(Update cx, @ShardKey int book) {
        Page before = page(cx, book);
        cx.put(ENTRIES, new Place(book, before.author()), before.entries() + 1);
        return page(cx, book);
    }

    @Exposed(users = true)
    public static Page open(Read cx, @ShardKey int book) {
        return page(cx, book);
    }

    /** Not for users, even once a node has kept a program's result. */
    @Exposed
    public static int cover(Read cx, @ShardKey int book) {
        return padding();
    }

    /** Not for users. */
    @Exposed
    public static void burn(Update cx, @ShardKey int book) {
        cx.delete(ENTRIES, new Place(book, PROGRAM));
    }

    public static String nameOf(User user) {
        return user.subject() + " of " + user.key();
    }

    private static Page page(Context cx, int book) {
        String author = cx.caller().user().map(Diary::nameOf).orElse(PROGRAM);
        String login = cx.caller().user().flatMap(user -> user.claim("login")).orElse("0");
        return new Page(
                author,
                Integer.parseInt(login),
                cx.get(ENTRIES, new Place(book, author)).orElse(0),
                padding());
    }

    /** Makes a result worth keeping. */
    private static int padding() {
        int sum = 0;
        for (int i = 0; i < 1500; i++) {
            sum = sum * 31 + i;
        }
        return sum;
    }
}
