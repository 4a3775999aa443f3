package dev.stillframe.bench.run;

import static java.util.function.Function.identity;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.bench.load.Share;
import dev.stillframe.bench.market.Layout;
import dev.stillframe.bench.market.Service;
import dev.stillframe.core.base.cluster.Topology;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FootprintTest {
    @Test
    void everyNodeOfALargeClusterHearsFromFourGeneratorsUnlessItIsSpared() {
        Footprint footprint = new Footprint(Set.of(Service.AUTH), false, false);

        Map<Integer, Long> generators = IntStream.range(0, 30)
                .mapToObj(index -> footprint.nodes(new Topology(120, 7), new Layout(120, 10), new Share(index, 30)))
                .flatMap(nodes -> nodes.stream())
                .collect(groupingBy(identity(), counting()));

        assertThat(generators).hasSize(833).doesNotContainKeys(70, 76);
        assertThat(generators.values()).containsOnly(4L);
    }

    @Test
    void aGeneratorUsesAllOfASmallCluster() {
        assertThat(Footprint.USUAL.nodes(new Topology(12, 7), new Layout(12, 1), new Share(3, 8)))
                .hasSize(84);
    }
}
