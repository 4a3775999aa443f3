package dev.stillframe.examples.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.stillframe.examples.feed.People.Following;
import dev.stillframe.examples.feed.People.Person;
import dev.stillframe.examples.feed.Posts.Draft;
import dev.stillframe.examples.feed.Posts.Like;
import dev.stillframe.examples.feed.Timelines.Entry;
import dev.stillframe.testkit.StillframeTest;
import dev.stillframe.testkit.TestCluster;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

@StillframeTest(Feed.class)
class FeedTest {
    private static final long READER = 100;

    @Test
    void aTimelineHasWhatIsFollowedWithNamesAndLikes(TestCluster cluster) {
        cluster.update(People::name, new Person(1, "ann"));
        cluster.update(People::follow, new Following(READER, Set.of(1L, 2L)));
        Posts.Id first = cluster.update(Posts::publish, new Draft(1, "first"));
        cluster.update(Posts::publish, new Draft(3, "unfollowed"));
        cluster.update(Posts::publish, new Draft(2, "second"));
        cluster.update(Posts::like, new Like(1, first.number(), READER));
        cluster.update(Posts::like, new Like(1, first.number(), READER));

        assertThat(cluster.read(Timelines::home, READER))
                .extracting(Entry::author, Entry::text, Entry::likes)
                .containsExactly(tuple("user 2", "second", 0), tuple("ann", "first", 1));

        cluster.update(People::unfollow, new Following(READER, Set.of(2L)));
        assertThat(cluster.read(Timelines::home, READER)).extracting(Entry::id).containsExactly(first);
    }

    @Test
    void aTimelineHasTheNewestPostsAndFewOfEachAuthor(TestCluster cluster) {
        cluster.update(People::follow, new Following(READER, authors(8)));
        for (long author = 0; author < 8; author++) {
            for (int post = 1; post <= 4; post++) {
                cluster.update(Posts::publish, new Draft(author, author + "/" + post));
            }
        }
        assertThat(cluster.read(Timelines::home, READER))
                .extracting(Entry::text)
                .hasSize(Timelines.LENGTH)
                .startsWith("7/4", "7/3", "7/2", "6/4")
                .endsWith("1/4", "1/3");
    }

    @Test
    void theFanOutIsBounded(TestCluster cluster) {
        cluster.update(People::follow, new Following(READER, authors(People.MOST_FOLLOWED)));

        assertThat(cluster.read(Timelines::home, READER)).isEmpty();
        assertThatThrownBy(() -> cluster.update(People::follow, new Following(READER, Set.of(-1L))))
                .hasMessageContaining("200 others at most");
    }

    private static Set<Long> authors(int count) {
        return LongStream.range(0, count).boxed().collect(Collectors.toSet());
    }
}
