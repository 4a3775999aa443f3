package dev.stillframe.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;

class SocketStagesTest {
    @Test
    void everyConnectionGetsItsPageAndBothWaysAreReported() throws Exception {
        var printed = new StringWriter();

        SocketStages.run(0, new PrintWriter(printed, true));

        assertThat(printed.toString()).contains("Socket, TLS and HTTP in", "HTTP, TLS and socket out");
    }
}
