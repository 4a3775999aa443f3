package dev.stillframe.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyLifeTest {
    @ParameterizedTest
    @CsvSource({"1, 5000, 305000", "10000, 5000, 305000", "400000, 5000, 400000", "600000, 900000, 1200000"})
    void aKeyOutlastsAClientsLongestCallAndItsLastAttempt(long asked, long deadline, long kept, @TempDir Path dir) {
        Limits limits = Limits.DEFAULTS.with(Limit.IDEMPOTENCY_MS, asked).with(Limit.MAX_DEADLINE_MS, deadline);
        new ClusterPlan(new Topology(1, 1), 7000, List.of("127.0.0.1"), false, limits).create(dir);

        assertThat(ClusterFolder.open(dir).config().limits().get(Limit.IDEMPOTENCY_MS))
                .isEqualTo(kept);
    }
}
