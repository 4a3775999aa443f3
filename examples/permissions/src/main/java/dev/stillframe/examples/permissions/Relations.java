package dev.stillframe.examples.permissions;

import dev.stillframe.api.Exposed;
import dev.stillframe.api.Read;
import dev.stillframe.api.Recursive;
import dev.stillframe.api.Rejected;
import dev.stillframe.api.Service;
import dev.stillframe.api.ShardKey;
import dev.stillframe.api.Table;
import dev.stillframe.api.Update;
import java.util.ArrayList;
import java.util.List;

/** Who has which relation to what. A set is an object and a relation, written as {@code file:plan#viewer}. */
@Service(name = "relations", shards = 8)
public final class Relations {
    static final int MOST_NESTED = 100;
    static final int MOST_LISTED = 2_000;

    /** @param subject a user, or another set */
    public record Grant(@ShardKey String set, String subject) {}

    public record Question(@ShardKey String set, String user) {}

    /** @param path the sets that led here, so that a ring of sets ends */
    public record Search(@ShardKey String set, String user, List<String> path) {}

    static final Table<Grant, Boolean> USERS =
            Table.of("users", Grant.class, Boolean.class).shardedBy("set");
    static final Table<Grant, Boolean> NESTED =
            Table.of("nested", Grant.class, Boolean.class).shardedBy("set");

    private Relations() {}

    @Exposed
    public static void grant(Update cx, Grant grant) {
        if (!isSet(grant.set())) {
            throw new Rejected("a set is an object and a relation, such as file:plan#viewer");
        }
        cx.put(tableOf(grant), grant, true);
        if (isSet(grant.subject())
                && cx.scanPrefix(NESTED, MOST_NESTED + 1, grant.set()).size() > MOST_NESTED) {
            throw new Rejected("a set takes in " + MOST_NESTED + " others at most");
        }
    }

    @Exposed
    public static void load(Update cx, List<Grant> grants) {
        grants.forEach(each -> grant(cx, each));
    }

    @Exposed
    public static void revoke(Update cx, Grant grant) {
        cx.delete(tableOf(grant), grant);
    }

    /** Whether a user is in a set, directly or through others. */
    @Exposed
    public static boolean check(Read cx, Question question) {
        return search(cx, new Search(question.set(), question.user(), List.of()));
    }

    /** The first users who are in a set directly. */
    @Exposed
    public static List<String> members(Read cx, @ShardKey String set) {
        return cx.scanPrefix(USERS, MOST_LISTED, set).stream()
                .map(row -> row.key().subject())
                .toList();
    }

    @Recursive
    public static boolean search(Read cx, Search search) {
        if (cx.get(USERS, new Grant(search.set(), search.user())).isPresent()) {
            return true;
        }
        List<String> path = new ArrayList<>(search.path());
        path.add(search.set());
        List<Search> deeper = cx.scanPrefix(NESTED, MOST_NESTED, search.set()).stream()
                .map(row -> row.key().subject())
                .filter(set -> !path.contains(set))
                .map(set -> new Search(set, search.user(), path))
                .toList();
        return cx.askEach(Relations::search, deeper).get().contains(true);
    }

    private static Table<Grant, Boolean> tableOf(Grant grant) {
        return isSet(grant.subject()) ? NESTED : USERS;
    }

    private static boolean isSet(String name) {
        return name.indexOf('#') > 0;
    }
}
