package dev.stillframe.bench.run;

import dev.stillframe.bench.load.Plan;
import dev.stillframe.bench.load.Share;
import dev.stillframe.bench.market.Market;
import dev.stillframe.bench.report.Setup;
import dev.stillframe.bench.workload.Workload;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Consistency;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a user asks of one generator.
 *
 * @param workload as it is to be played, after the scale and the overrides
 * @param start when the warm-up is to start, or null for as soon as it can
 * @param threads the generator's, or 0 to go by the rate
 * @param sharesConnections whether pages may share connections, as they do in the clients
 */
public record Job(
        String file,
        Workload workload,
        Map<String, Long> overrides,
        double rate,
        double scale,
        Consistency consistency,
        Share generator,
        @Nullable Instant start,
        int threads,
        boolean sharesConnections) {

    /** Time to open connections. */
    private static final Duration RUN_UP = Duration.ofMillis(1500);

    Plan plan(Market market) {
        Instant now = Instant.now().truncatedTo(ChronoUnit.MILLIS);
        if (start != null && start.plusSeconds(workload.warmupS()).isBefore(now)) {
            throw new ClusterException("the run was to start at " + start + ", and it is already " + now);
        }
        return new Plan(workload, market, rate, consistency, generator, start == null ? now.plus(RUN_UP) : start);
    }

    Setup setup(Plan plan, Topology topology, boolean anyNode, boolean tls) {
        return new Setup(
                file,
                workload,
                overrides,
                rate,
                scale,
                plan.market().seed(),
                consistency.name().toLowerCase(Locale.ROOT),
                topology.groupBound(),
                topology.replicas(),
                topology.sharedNodes().size(),
                topology.readers().stream().map(topology::nodeName).toList(),
                anyNode,
                plan.market().layout().spread(),
                tls,
                generator.of(),
                plan.start().toString());
    }
}
