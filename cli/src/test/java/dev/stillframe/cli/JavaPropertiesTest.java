package dev.stillframe.cli;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Properties;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JavaPropertiesTest {
    @ParameterizedTest
    @CsvSource({
        "stillframe.lane, 2, there is no Java property",
        "Stillframe.lanes, 2, there is no Java property",
        "stillframe.lanes, 0, must be a whole number",
        "stillframe.stuckThreads, many, must be a whole number",
        "stillframe.log, warning, must be error"
    })
    void oneThatWouldBeIgnoredIsRefused(String name, String value, String complaint) {
        assertThatThrownBy(() -> check(name, value)).hasMessageContaining(name).hasMessageContaining(complaint);
    }

    @ParameterizedTest
    @CsvSource({"stillframe.lanes, 2", "stillframe.log, DEBUG", "stillframe.home, /a b", "io.netty.x, y"})
    void othersPass(String name, String value) {
        assertThatNoException().isThrownBy(() -> check(name, value));
    }

    private static void check(String name, String value) {
        var given = new Properties();
        given.setProperty(name, value);
        JavaProperties.refuseIdle(given);
    }
}
