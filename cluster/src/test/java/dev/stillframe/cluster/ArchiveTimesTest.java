package dev.stillframe.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArchiveTimesTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "2030-01-31T11:59:00Z",
                "2030-01-31t11:59z",
                "2030-01-31T17:44:00.000+05:45",
                "2030-01-31 12:59:00+01",
                "2030-01-31 03:59:00 -0800",
                "2030-01-31T11:59:00,000000000+00:00"
            })
    void aTimeMayHaveAnyOffset(String text) {
        assertThat(ArchiveFolder.timeOf(text)).isEqualTo(Instant.parse("2030-01-31T11:59:00Z"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"2030-01-31T11:59:00", "2030-01-31 11:59"})
    void oneWithNoneIsRefused(String text) {
        assertThatThrownBy(() -> ArchiveFolder.timeOf(text)).hasMessageContaining("has no offset");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"", "11:59", "2030-01-31", "2030-02-30T11:59Z", "2030-01-31T11:59 CET", "+999999999-01-01T00:00Z"
            })
    void anythingElseIsNoTime(String text) {
        assertThatThrownBy(() -> ArchiveFolder.timeOf(text)).hasMessageContaining("is not a time");
    }
}
