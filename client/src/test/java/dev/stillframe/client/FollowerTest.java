package dev.stillframe.client;

import static dev.stillframe.client.MockNode.HANG_UP;
import static dev.stillframe.client.MockNode.refuse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FollowerTest {
    private static final String TABLE = "shop/all items/";

    private static final String PRICE = "0.10000000000000000001";

    record Item(BigDecimal price) {}

    private MockNode node;
    private StillframeClient client;

    @AfterEach
    void close() {
        client.close();
        node.close();
    }

    @Test
    void itFollowsTheChangesBetweenPagesAndReadsEachPageAtTheirFrame() throws IOException {
        var follower = follow(
                null,
                rows(1, 10, "p2"),
                deletion(2, 10, true),
                deletion(3, 11, false),
                rows(3, 12, null),
                deletion(4, 12, false));

        assertThat(List.of(follower.next(), follower.next(), follower.next(), follower.next()))
                .containsExactly(
                        new Batch<>(true, List.of(row(10)), false, true, new Token(1, "t1"), TABLE + "t1.p2"),
                        new Batch<>(false, List.of(deleted(10)), false, true, new Token(2, "t2"), TABLE + "t2.p2"),
                        new Batch<>(
                                false, List.of(deleted(11), row(12)), true, false, new Token(3, "t3"), TABLE + "t3"),
                        new Batch<>(false, List.of(deleted(12)), true, false, new Token(4, "t4"), TABLE + "t4"));
        assertThat(asked())
                .containsExactly(
                        "rows", "changes?token=t1", "changes?token=t2", "rows?token=t3&page=p2", "changes?token=t3");
        assertThat(client.token()).contains(new Token(4, "t4"));
    }

    @Test
    void itResumesAmongThePagesAndKeepsThemIfOneFrameIsLost() throws IOException {
        var follower = follow(
                TABLE + "t1.p2",
                HANG_UP,
                deletion(2, 10, false),
                refuse("bad_token"),
                deletion(3, 10, false),
                rows(3, 12, null));

        assertThat(follower.next())
                .isEqualTo(new Batch<>(
                        false, List.of(deleted(10), row(12)), true, false, new Token(3, "t3"), TABLE + "t3"));
        assertThat(asked()).endsWith("changes?token=t1", "rows?token=t3&page=p2");
    }

    @Test
    void itBeginsAgainWhenToldToAlsoAfterAFailure() throws IOException {
        var follower =
                follow(TABLE + "t1", refuse("bad_token"), refuse("not_found"), refuse("bad_token"), rows(5, 10, null));

        assertThatThrownBy(follower::next).hasMessageStartingWith("not_found");
        assertThat(follower.next())
                .isEqualTo(new Batch<>(true, List.of(row(10)), true, false, new Token(5, "t5"), TABLE + "t5"));
    }

    @Test
    void aPageThatWasFetchedAheadInVainFailsTheNextCallAndLosesNothing() throws IOException {
        var follower = follow(
                null,
                rows(1, 10, "p2"),
                deletion(2, 10, false),
                refuse("not_found"),
                deletion(3, 10, false),
                rows(3, 12, null));

        assertThat(follower.next().position()).isEqualTo(TABLE + "t1.p2");
        assertThatThrownBy(follower::next).hasMessageStartingWith("not_found");
        assertThat(follower.next().changes()).containsExactly(deleted(10), row(12));
    }

    @ParameterizedTest
    @ValueSource(strings = {"shop/orders/t1", "depot/all items/t1.p2", "t1", "t1.p2"})
    void itBeginsAgainFromAPositionThatDoesNotNameItsTable(String position) throws IOException {
        assertThat(follow(position, rows(5, 10, null)).next().beginsAgain()).isTrue();
        assertThat(asked()).containsExactly("rows");
    }

    @Test
    void textThatIsNoPositionIsRefused() {
        assertThatIllegalArgumentException().isThrownBy(() -> follow("t1&page=x", HANG_UP));
    }

    private Follower<Integer, Item> follow(String position, MockNode.Step... script) throws IOException {
        node = new MockNode(HttpServer.create(), script);
        client = StillframeClient.builder(node.url()).build();
        return client.follow("shop", "all items", Integer.class, Item.class, position);
    }

    private List<String> asked() {
        return node.seen.stream()
                .map(seen -> seen.path().replace("/v1/tables/shop/all%20items/", ""))
                .toList();
    }

    private static Change<Integer, Item> row(int key) {
        return new Change<>("shop-0", key, new Item(new BigDecimal(PRICE)), false);
    }

    private static Change<Integer, Item> deleted(int key) {
        return new Change<>("shop-0", key, null, true);
    }

    private static MockNode.Step rows(int frame, int key, String next) {
        return answer(
                frame,
                "'rows':[{'shard':'shop-0','key':%d,'value':{'price':%s}}],'next':%s"
                        .formatted(key, PRICE, next == null ? null : "'" + next + "'"));
    }

    private static MockNode.Step deletion(int frame, int key, boolean more) {
        return answer(
                frame,
                "'changes':[{'stamp':'1','shard':'shop-0','key':%d,'deleted':true}],'more':%b".formatted(key, more));
    }

    private static MockNode.Step answer(int frame, String fields) {
        return MockNode.reply(
                200,
                "{%s,'frame':'%d','token':'t%d'}"
                        .formatted(fields, frame, frame)
                        .replace('\'', '"'));
    }
}
