package dev.stillframe.server.routes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.server.http.Reply;
import org.junit.jupiter.api.Test;

class HealthTest {
    private long seconds;
    private final Health health = new Health(() -> seconds * 1_000_000_000);

    @Test
    void aNodeIsUnhealthyWhileItsReplicaTakesNoTurns() {
        seconds = 9;
        assertThat(health.reply()).isSameAs(Reply.OK);

        seconds = 11;
        assertThat(health.reply().status()).isEqualTo(503);

        health.beat();
        assertThat(health.reply()).isSameAs(Reply.OK);
    }
}
