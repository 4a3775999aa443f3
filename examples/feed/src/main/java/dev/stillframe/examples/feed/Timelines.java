package dev.stillframe.examples.feed;

import dev.stillframe.api.Exposed;
import dev.stillframe.api.Pending;
import dev.stillframe.api.Read;
import dev.stillframe.api.Service;
import dev.stillframe.api.ShardKey;
import dev.stillframe.examples.feed.Posts.Body;
import dev.stillframe.examples.feed.Posts.Heading;
import dev.stillframe.examples.feed.Posts.Latest;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Puts timelines together. It stores nothing. */
@Service(name = "timelines", shards = 4)
public final class Timelines {
    static final int LENGTH = 20;

    /** So that one busy author cannot fill a timeline. */
    static final int MOST_OF_ONE_AUTHOR = 3;

    public record Entry(Posts.Id id, String author, Instant at, String text, int likes) {}

    private Timelines() {}

    /** The newest posts of those whom a user follows, newest first. */
    @Exposed
    public static List<Entry> home(Read cx, @ShardKey long user) {
        List<Latest> asks = cx.call(People::followed, user).stream()
                .map(author -> new Latest(author, MOST_OF_ONE_AUTHOR))
                .toList();
        List<Heading> newest = cx.askEach(Posts::latest, asks).get().stream()
                .flatMap(List::stream)
                .sorted(Comparator.comparing(Heading::at).reversed())
                .limit(LENGTH)
                .toList();
        List<Posts.Id> ids = newest.stream().map(Heading::id).toList();
        Pending<List<String>> askedNames =
                cx.askEach(People::nameOf, ids.stream().map(Posts.Id::author).toList());
        List<Body> bodies = cx.askEach(Posts::body, ids).get();
        List<String> names = askedNames.get();
        return IntStream.range(0, ids.size())
                .mapToObj(i -> new Entry(
                        ids.get(i),
                        names.get(i),
                        newest.get(i).at(),
                        bodies.get(i).text(),
                        bodies.get(i).likes()))
                .toList();
    }
}
