package dev.stillframe.bench.watch;

import dev.stillframe.bench.load.Share;
import dev.stillframe.cluster.AdminClient;
import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.Member;
import dev.stillframe.cluster.NodeStatus;
import dev.stillframe.core.base.cluster.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** The digests that replicas have reported. Any two for one height must be equal, and in the end all must share one. */
public final class Agreement {
    private static final Duration PATIENCE = Duration.ofSeconds(90);
    private static final Duration INTERVAL = Duration.ofMillis(100);

    private final Topology topology;
    private final List<NavigableMap<Long, Claim>> claims;
    private final Map<Integer, String> disputes = new TreeMap<>();

    private record Claim(long stamp, String digest, BitSet replicas) {}

    public Agreement(ClusterConfig config) {

        this.topology = config.topology();
        this.claims = Stream.<NavigableMap<Long, Claim>>generate(TreeMap::new)
                .limit(topology.groupBound())
                .toList();
    }

    synchronized void heard(NodeStatus status) {
        if (!status.isReady() || !topology.isVoter(status.member().node())) {
            return;
        }
        int group = topology.groupOf(status.member().node());
        String digest = status.json().path("digest").asText();
        Claim claim = claims.get(group)
                .computeIfAbsent(
                        status.height(),
                        _ -> new Claim(status.json().path("stamp").asLong(), digest, new BitSet()));
        claim.replicas().set(topology.replicaOf(status.member().node()));
        if (!claim.digest().equals(digest)) {
            String dispute = "%s has the digest %s at height %d, where another replica has %s";
            disputes.putIfAbsent(
                    group, dispute.formatted(status.member().id(), digest, status.height(), claim.digest()));
        }
    }

    public synchronized Map<Long, Long> stamps(int group) {
        Map<Long, Long> stamps = new HashMap<>();
        claims.get(group).forEach((height, claim) -> stamps.put(height, claim.stamp()));
        return stamps;
    }

    /**
     * Waits until the replicas of each of a generator's groups have all reported one height that is no older than now.
     * Returns problems. {@code now} may have them on spares.
     */
    public List<String> awaitConvergence(AdminClient admin, ClusterConfig now, Share generator) {
        long start = System.nanoTime();
        List<String> problems = topology.groupNumbers().stream()
                .filter(generator::owns)
                .gather(Gatherers.mapConcurrent(
                        topology.groupCount(),
                        (Integer group) -> converge(admin.with(now), now.membersOf(group), group, start)))
                .flatMap(List::stream)
                .collect(Collectors.toCollection(ArrayList::new));
        synchronized (this) {
            problems.addAll(disputes.values());
        }
        return problems;
    }

    private List<String> converge(AdminClient admin, List<Member> replicas, int group, long start) {
        List<NodeStatus> statuses = admin.status(replicas);
        long floor = statuses.stream().mapToLong(NodeStatus::height).reduce(0, Math::max);
        while (System.nanoTime() - start < PATIENCE.toNanos()) {
            statuses.forEach(this::heard);
            if (isShared(group, floor)) {
                return List.of();
            }
            LockSupport.parkNanos(Math.max(INTERVAL.toNanos(), (System.nanoTime() - start) / 20));
            statuses = admin.status(replicas);
        }
        String where = statuses.stream()
                .map(status -> status.member().id() + " is " + status.role() + " at " + status.height())
                .collect(Collectors.joining(", "));
        return List.of("g%d has not converged after %d s: %s".formatted(group, PATIENCE.toSeconds(), where));
    }

    private synchronized boolean isShared(int group, long floor) {
        return claims.get(group).tailMap(floor).values().stream()
                .anyMatch(claim -> claim.replicas().cardinality() == topology.replicas());
    }
}
