package dev.stillframe.server.routes;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TraceContextTest {
    private static final String TRACE = "0123456789abcdef0123456789abcdef";
    private static final String SPAN = "fedcba9876543210";
    private static final String IDS = "-" + TRACE + "-" + SPAN + "-";

    @ParameterizedTest
    @CsvSource({"00, 01, 01", "00, 00, 00", "00, fc, 00", "00, fe, 02", "07, 03-from-the-future, 03"})
    void aChildKeepsTheTraceAndItsSampling(String version, String rest, String flags) {
        TraceContext child = requireNonNull(TraceContext.childOf(version + IDS + rest));

        assertThat(child.header())
                .matches("00-" + TRACE + "-[0-9a-f]{16}-" + flags)
                .doesNotContain(SPAN);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "ff" + IDS + "01",
                "00" + IDS + "01-more",
                "01" + IDS + "01more",
                "00" + IDS + "1",
                "00" + IDS + "01\r\nx: y",
                "00-0123456789ABCDEF0123456789ABCDEF-" + SPAN + "-01",
                "00-00000000000000000000000000000000-" + SPAN + "-01",
                "00-" + TRACE + "-0000000000000000-01"
            })
    void aMalformedHeaderHasNoChild(String header) {
        assertThat(TraceContext.childOf(header)).isNull();
    }

    @Test
    void aNewTraceCanBeContinued() {
        TraceContext root = TraceContext.start();

        assertThat(requireNonNull(TraceContext.childOf(root.header())).traceId())
                .isEqualTo(root.traceId());
    }
}
