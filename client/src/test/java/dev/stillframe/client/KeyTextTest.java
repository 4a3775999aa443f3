package dev.stillframe.client;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyTextTest {
    @ParameterizedTest
    @ValueSource(
            strings = {"# the shop's\nsfk_secret", "sfk_secret\0", "\u201Csfk_secret\u201D", "sfk_secret sfk_secret"})
    void whatIsMoreThanAKeyIsRefusedAndNotQuoted(String text) {
        assertThatIllegalArgumentException()
                .isThrownBy(
                        () -> StillframeClient.builder("http://127.0.0.1:7000").key(text))
                .withMessageNotContaining("secret");
    }
}
