package dev.stillframe.client;

import static java.util.function.Function.identity;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.client.throttle.ReaderKeys;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A client that picks among the readers a, b, c and d by keys. */
class KeyedNodesTest {
    private long nowMs = 1_000;
    private final Nodes nodes = clientOf("abcd", "");

    @Test
    void everyClientSendsAKeyToTheSameReaderInEitherLanguage() {
        assertThat(String.join("", readersOf(nodes, 16))).isEqualTo("acabbccdddbdbbcb");
        assertThat(readersOf(clientOf("dbca", ""), 16)).isEqualTo(readersOf(clientOf("abcd", ""), 16));
    }

    @Test
    void keysAreSharedByWeight() {
        nodes.learn(List.of(new Nodes.Listed(URI.create("a"), true, 3), new Nodes.Listed(URI.create("b"), true, 1)));

        assertThat(counts(readersOf(nodes, 4_000).stream()).get("a")).isBetween(2_900L, 3_100L);
    }

    @Test
    void aHotKeySpillsAsFarAsItMustAndNoReaderGetsMuchOverItsShare() {
        Map<String, Long> ofHotKey = new HashMap<>();
        Map<String, Long> all = counts(IntStream.range(0, 8_000).mapToObj(read -> {
            String reader = urlOf(nodes.pickFor(read % 5 < 2 ? "hot" : "key" + read));
            ofHotKey.merge(reader, read % 5 < 2 ? 1L : 0, Long::sum);
            return reader;
        }));

        assertThat(all.values()).allMatch(reads -> reads < 2_400);
        assertThat(ofHotKey.values().stream().filter(reads -> reads > 100).count())
                .isBetween(2L, 3L);
        assertThat(counts(Stream.generate(() -> urlOf(nodes.pickFor("hot"))).limit(8_000)))
                .hasSize(4);
    }

    @Test
    void onlyTheKeysOfAReaderThatIsSilentOrFullMoveAndThenComeBack() {
        List<String> usual = readersOf(clientOf("abcd", ""), 40);
        for (boolean silent : List.of(true, false)) {
            Nodes client = clientOf("abcd", "");
            Nodes.Node troubled = client.pick();
            if (silent) {
                client.silent(troubled);
            } else {
                client.refusedRead(troubled);
            }

            List<String> meanwhile = readersOf(client, 40);
            assertThat(meanwhile).doesNotContain("a");
            IntStream.range(0, 40)
                    .filter(key -> !usual.get(key).equals("a"))
                    .forEach(key -> assertThat(meanwhile.get(key)).isEqualTo(usual.get(key)));
            nowMs += 1_000;
            client.served(troubled);
            assertThat(urlOf(client.pickFor(Integer.toString(usual.indexOf("a")))))
                    .isEqualTo("a");
        }
    }

    @Test
    void keysAreSharedWithinItsZoneUnlessAReaderThereIsFull() {
        Nodes client = clientOf("abcd", "ab");
        assertThat(readersOf(client, 100)).containsOnly("a", "b");

        client.refusedRead(client.pick());
        assertThat(readersOf(client, 100)).containsOnly("b", "c", "d");
    }

    @Test
    void aReaderThatHasRestartedGetsItsKeysByDegrees() {
        Nodes.Node restarted = nodes.pick();
        nodes.unreachable(restarted);
        nowMs += 5_000;
        nodes.served(restarted);
        assertThat(counts(readersOf(nodes, 3_200).stream()).get("a")).isBetween(25L, 100L);

        nowMs += 6_000;
        assertThat(counts(readersOf(nodes, 3_200).stream()).get("a")).isBetween(700L, 1_000L);
    }

    @Test
    void withNoReaderLeftAKeyedReadGoesToAnotherNode() {
        IntStream.range(0, 4).forEach(_ -> nodes.silent(nodes.pick()));

        assertThat(urlOf(nodes.pickFor("7"))).isEqualTo("voter");
    }

    @Test
    void aKeyIsTheJsonOfAFieldOrOfTheWholeArgument() {
        var keys = new ReaderKeys(Map.of("shop/page", "item", "shop/find", ""));

        assertThat(keys.keyOf("shop/page", "{\"user\":{\"item\":1},\"item\":42,\"n\":3}"))
                .isEqualTo("42");
        assertThat(keys.keyOf("shop/page", "{\"item\":[\"a\",1]}")).isEqualTo("[\"a\",1]");
        assertThat(keys.keyOf("shop/find", "\"lamp\"")).isEqualTo("\"lamp\"");
        for (String keyless : List.of("{}", "{\"item\":null}", "null", "7", "{\"item\"")) {
            assertThat(keys.keyOf("shop/page", keyless)).isNull();
        }
        assertThat(keys.keyOf("shop/find", "{}")).isNull();
        assertThat(keys.keyOf("shop/other", "{\"item\":42}")).isNull();
    }

    @Test
    void keysOutlastTheListsOfNodesThatHaveRoomForAMinute() {
        nodes.learn(new ReaderKeys(Map.of("shop/page", "item")));
        nowMs += 59_000;
        nodes.learn(ReaderKeys.NONE);
        assertThat(nodes.keys().isEmpty()).isFalse();

        nowMs += 2_000;
        nodes.learn(ReaderKeys.NONE);
        assertThat(nodes.keys().isEmpty()).isTrue();
    }

    private Nodes clientOf(String readers, String near) {
        var client = new Nodes(List.of(URI.create("voter")), 0, () -> nowMs * 1_000_000);
        client.learn(Stream.of(readers.split(""))
                .map(url -> new Nodes.Listed(URI.create(url), true, 1, near.contains(url)))
                .toList());
        return client;
    }

    private static List<String> readersOf(Nodes client, int keys) {
        return IntStream.range(0, keys)
                .mapToObj(key -> urlOf(client.pickFor(Integer.toString(key))))
                .toList();
    }

    private static Map<String, Long> counts(Stream<String> readers) {
        return readers.collect(groupingBy(identity(), counting()));
    }

    private static String urlOf(Nodes.Node node) {
        return node.address.url().toString();
    }
}
