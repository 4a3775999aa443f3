package dev.stillframe.core.across.backfill;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.BackfillStep;
import dev.stillframe.core.app.BackfillStep.Progress;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.runtime.call.Failure;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackfillDriverTest {
    private static final long[] ROWS = {3000, 10};

    /** Two shards, each in its own group, that only count their rows. */
    private static final class Shards implements BackfillDriver.Port {
        final Queue<Runnable> events = new ArrayDeque<>();
        final long[] passes = new long[ROWS.length];
        final long[] visited = new long[ROWS.length];

        @Override
        public long nowMicros() {
            return 0;
        }

        @Override
        public void after(long micros, Runnable action) {
            events.add(action);
        }

        @Override
        public void send(
                String shard, String method, BackfillStep step, Consumer<Progress> answered, Consumer<Failure> failed) {
            int index = shard.equals(Shard.nameOf("kv", 1)) ? 1 : 0;
            if (!step.onlyLook()) {
                passes[index] = step.pass();
                visited[index] = Math.min(ROWS[index], visited[index] + step.rows());
            }
            var progress = new Progress(
                    "t", index, 0, ROWS.length, passes[index], visited[index], visited[index] == ROWS[index], null);
            events.add(() -> answered.accept(progress));
        }
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "1, 4"})
    void aFinishedShardThatLosesItsStepsIsVisitedBeforeTheEnd(long keptPass, long keptRows) {
        var shards = new Shards();
        var driver = new BackfillDriver(shards, "kv", "visit", new BackfillDriver.Options(false, Long.MAX_VALUE, 1));
        driver.start();
        while (driver.finishedShards() == 0) {
            shards.events.remove().run();
        }
        assertThat(shards.visited[0]).isLessThan(ROWS[0]);
        shards.passes[1] = keptPass;
        shards.visited[1] = keptRows;

        while (!driver.isOver()) {
            shards.events.remove().run();
        }

        assertThat(driver.failure()).isNull();
        assertThat(shards.visited).isEqualTo(ROWS);
        assertThat(driver.visited()).isEqualTo(ROWS[0] + ROWS[1]);
    }
}
