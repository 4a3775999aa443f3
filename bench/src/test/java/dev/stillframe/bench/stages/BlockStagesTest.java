package dev.stillframe.bench.stages;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.bench.stages.BlockStages.Work;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class BlockStagesTest {
    @Test
    void eachVoterCountsTowardTheRoleThatItsWorkShows() {
        var text = new StringWriter();

        BlockStages.print(
                List.of(
                        new Work(true, 200_000, 100, 0, 1_000),
                        new Work(false, 90_000, 100, 100, 350),
                        new Work(false, 40_000, 100, 1, 200),
                        new Work(false, 10_000, 100, 1, 20),
                        new Work(false, 12_000, 100, 0, 20)),
                new BlockRoofline(25_000, 100_000),
                new PrintWriter(text));

        assertThat(text.toString().lines().map(line -> line.replaceAll(" +", " ")))
                .contains(
                        "Leading (1.0 nodes) 2000.00 520.00 3.8",
                        "The rest of the quorum (1.0 nodes) 400.00 200.00 2.0",
                        "Outside the quorum (2.0 nodes) 220.00 60.00 3.7",
                        "All 3520.00 1055.00 3.3");
    }
}
