package dev.stillframe.core.group.certify;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.node.Node;
import java.util.Arrays;

/**
 * Finds out whether a slow leader is slow because of its own links. Its updates and the newest frames wait for it, so it
 * should then hand over. Nothing is measured while its followers answer promptly.
 */
public final class RoundTrips {
    /** A leader's reach must be this much more than thrice a follower's. */
    static final long SLOW_MICROS = 50_000;

    private static final long UNKNOWN = Long.MAX_VALUE / 4;
    private static final long SURVEY_MICROS = 150_000;
    /** A first survey only has the followers measure their reach, so the one that asks for it need not wait long. */
    private static final long SECOND_SURVEY_MICROS = 25_000;
    /** One pause of a collector moves no leader. */
    private static final int SURVEYS_TO_LOSE = 3;
    /** A group whose replicas are simply far apart is surveyed in bursts of this many, with a rest between. */
    private static final int SURVEYS_IN_A_BURST = 8;

    private static final long REST_MICROS = 5_000_000;

    private final Node node;
    /** By replica: the last round trip to it, and what it said of its own reach. */
    private final long[] trips = new long[Topology.MOST_REPLICAS];

    private final long[] reaches = new long[trips.length];

    /** By replica: when the first ping since its last echo went out. */
    private final long[] awaitedSince = new long[trips.length];

    private long surveyAt;
    private long surveyedAt;
    private int surveys;
    private int lost;

    public RoundTrips(Node node) {
        this.node = node;
        Arrays.fill(awaitedSince, UNKNOWN);
        forget();
    }

    public void receive(int from, Ping ping) {
        if (ping.kind() == Ping.Kind.ECHO) {
            int replica = node.topology().replicaOf(from);
            awaitedSince[replica] = UNKNOWN;
            trips[replica] = Math.clamp(node.now() - ping.sentAt(), 0, UNKNOWN);
            reaches[replica] = Math.clamp(ping.reachMicros(), 0, UNKNOWN);
            return;
        }
        node.send(from, new Ping(Ping.Kind.ECHO, ping.sentAt(), claimedReachMicros()));
        if (ping.kind() == Ping.Kind.SURVEY) {
            pingSiblings(Ping.Kind.ASK);
        }
    }

    /** {@code slow} is whether this replica leads, and its last pulse took long to be echoed by a majority. */
    public void turn(boolean slow) {
        if (!slow) {
            lost = 0;
        } else if (node.timers().isDue(surveyAt)) {
            boolean first = node.now() - surveyedAt > 2 * SURVEY_MICROS;
            if (first) {
                forget();
            }
            long best = Arrays.stream(reaches).min().orElseThrow();
            lost = best != UNKNOWN && reachMicros(trips) > 3 * best + SLOW_MICROS ? lost + 1 : 0;
            long gapMicros = first ? SECOND_SURVEY_MICROS : SURVEY_MICROS;
            surveyedAt = node.now();
            surveyAt = node.now() + (++surveys % SURVEYS_IN_A_BURST == 0 && lost == 0 ? REST_MICROS : gapMicros);
            pingSiblings(Ping.Kind.SURVEY);
        }
    }

    /** Whether some follower has for a while reached a majority far sooner than this leader. */
    public boolean isOutrun() {
        return lost >= SURVEYS_TO_LOSE;
    }

    private void forget() {
        Arrays.fill(trips, UNKNOWN);
        Arrays.fill(reaches, UNKNOWN);
        trips[node.settings().replica()] = 0;
    }

    /** Its last trips may be from before the links slowed down, so a ping that is still out counts for as long as it has been. */
    private long claimedReachMicros() {
        long[] atLeast = new long[trips.length];
        Arrays.setAll(atLeast, replica -> Math.max(trips[replica], node.now() - awaitedSince[replica]));
        return reachMicros(atLeast);
    }

    private long reachMicros(long[] byReplica) {
        long[] sorted = Arrays.copyOf(byReplica, node.topology().voting());
        Arrays.sort(sorted);
        return sorted[node.topology().majority() - 1];
    }

    private void pingSiblings(Ping.Kind kind) {
        for (int sibling : node.topology().nodesOf(node.group())) {
            if (sibling != node.self()) {
                int replica = node.topology().replicaOf(sibling);
                awaitedSince[replica] = Math.min(awaitedSince[replica], node.now());
                node.send(sibling, new Ping(kind, node.now(), 0));
            }
        }
    }
}
