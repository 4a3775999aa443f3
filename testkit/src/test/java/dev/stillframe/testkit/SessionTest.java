package dev.stillframe.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.runtime.call.Answer;
import java.util.List;
import org.junit.jupiter.api.Test;

class SessionTest {
    @Test
    void aResultIsGivenAsItCameWhateverKeysItsMapsHave() {
        for (String key : List.of("\\uD83D", "é\\\\ud83d\\uDE00", "k".repeat(60_000))) {
            String result = "{\"" + key + "\":1}";
            byte[] answer = ("{\"result\":" + result + ",\"frame\":\"5\",\"token\":\"t\"}").getBytes(UTF_8);

            assertThat(new Session("client", false).accept(new Answer(answer)))
                    .asString(UTF_8)
                    .isEqualTo(result);
        }
    }
}
