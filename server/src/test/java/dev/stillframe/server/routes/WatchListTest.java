package dev.stillframe.server.routes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.server.http.Refusal;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class WatchListTest {
    private static final String ONE = "{'service':'s','method':'m'}";

    @Test
    void anArgumentStaysAsItWasSent() {
        for (String argument : List.of("7", "-1.50e3", "null", "true", "'é\\'}'", "[1, [2]]", "{'a': {'b': 1.10}}")) {
            String first = "{'argument': " + argument + " ,'service':'s','method':'m'}";
            String last = "{'service':'s','method':'m','argument':" + argument + "}";
            assertThat(parse("{'watches': [" + first + "," + last + "]}"))
                    .extracting(item -> new String(item.argument(), UTF_8).replace('"', '\''))
                    .containsExactly(argument, argument);
        }
    }

    @Test
    void aMapsKeysMayBeAnyThatAReadTakes() {
        for (String key : List.of("nice \\ud83d", "\\uDE00!", "\\\\ud83d", "k".repeat(60_000))) {
            String argument = "{'" + key + "': 1}";
            assertThat(parse("{'watches': [{'service':'s','method':'m','argument':" + argument + "}]}"))
                    .extracting(item -> new String(item.argument(), UTF_8).replace('"', '\''))
                    .containsExactly(argument);
        }
    }

    @Test
    void anythingElseIsRefused() {
        assertThat(parse(listOf(256))).hasSize(256);
        for (String body : List.of(
                "",
                "[]",
                "{'watches': [1]}",
                "{'watches': [{'service':'s'}]}",
                "{'watches': [" + ONE,
                "{'watches': [{'service':1,'method':'m'}]}",
                listOf(0),
                listOf(257),
                listOf(1) + "{}")) {
            assertThatThrownBy(() -> parse(body), body).isInstanceOf(Refusal.class);
        }
    }

    private static String listOf(int count) {
        return "{'watches': [" + String.join(",", Collections.nCopies(count, ONE)) + "]}";
    }

    private static List<WatchList.Item> parse(String body) {
        return WatchList.parse(body.replace('\'', '"').getBytes(UTF_8));
    }
}
