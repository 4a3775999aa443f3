package dev.stillframe.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PolledLoopTest {
    private static final long ENDLESS = 20_000_000;

    private final Transport transport = new Transport();
    private long tasks;
    private boolean flooding = true;

    @Test
    void tasksThatKeepComingDoNotKeepItsOwnerFromOtherWork() {
        transport.loop().execute(this::flood);

        transport.loop().runNow();
        long atFirst = tasks;
        flooding = false;
        transport.loop().runNow();

        assertThat(atFirst).isLessThan(ENDLESS);
        assertThat(tasks).isEqualTo(atFirst + 1);
        Polling.close(transport);
    }

    private void flood() {
        if (++tasks < ENDLESS && flooding) {
            transport.loop().execute(this::flood);
        }
    }
}
