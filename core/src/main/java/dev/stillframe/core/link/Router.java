package dev.stillframe.core.link;

import dev.stillframe.core.cluster.Grid;
import dev.stillframe.core.cluster.Settings;
import dev.stillframe.core.link.Neighbour.Health;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Chooses each step across the {@link Grid}, around neighbours that are slow or silent. Where none will do, a message
 * goes straight to its target, so two nodes that can reach each other need no third. A small cluster has no grid, and
 * so no neighbours.
 */
public final class Router {
    private static final Grid.Axis[] AXES = Grid.Axis.values();
    private static final long LONGEST_USUAL_TRIP_MICROS = 100_000;
    private static final int OUTRUN_ROUNDS = 10;

    private final Grid grid;
    private final int self;
    private final @Nullable Neighbour[] byNode;
    private final List<Neighbour> neighbours = new ArrayList<>();
    private long pingAt;
    private long usualMicros;
    private long allowedMicros;
    private int outrunRounds;

    Router(Settings settings) {
        this.grid = Grid.of(settings.topology());
        this.self = settings.self();
        this.byNode = new Neighbour[settings.nodeRoom()];
        for (int node = 0; settings.hasGrid() && node < settings.topology().nodes(); node++) {
            if (grid.areNeighbours(self, node)) {
                Neighbour neighbour = new Neighbour(node);
                byNode[node] = neighbour;
                neighbours.add(neighbour);
            }
        }
    }

    public boolean isNeighbour(int node) {
        return byNode[node] != null;
    }

    /** Whether every step toward a node leads to a neighbour that answers far more slowly than the rest, or never. */
    public boolean isLagging(int node) {
        Neighbour step = byNode[next(node)];
        return step == null ? !neighbours.isEmpty() && node != self : step.health() != Health.PROMPT;
    }

    /**
     * Whether a majority of this node's group has for a while been far better connected. It should not lead then,
     * because every held reply in the cluster would wait for it.
     */
    public boolean isOutrun() {
        return outrunRounds == OUTRUN_ROUNDS;
    }

    public void linkDown(int node) {
        Neighbour neighbour = byNode[node];
        if (neighbour != null) {
            neighbour.linkDown();
            neighbour.judge(allowedMicros);
        }
    }

    long usualMicros() {
        return usualMicros;
    }

    boolean isDeadEnd(int step) {
        return !isNeighbour(step) || healthOf(step) == Health.LOST;
    }

    /** The step itself unless it is slow, or else a prompt neighbour in another group, which has other corners. */
    int aside(int step) {
        for (int i = 0; i < neighbours.size() && healthOf(step) == Health.SLOW; i++) {
            Neighbour other = neighbours.get((step + i) % neighbours.size());
            if (!isSibling(other) && other.health() == Health.PROMPT) {
                return other.node;
            }
        }
        return step;
    }

    /** Each step agrees with the target on one more axis, so no message goes round in a circle. */
    int next(int target) {
        if (neighbours.isEmpty() || isNeighbour(target)) {
            return target;
        }
        int slow = target;
        for (Grid.Axis axis : AXES) {
            int step = grid.step(self, target, axis);
            Health health = step == Grid.NONE ? Health.LOST : healthOf(step);
            if (health == Health.PROMPT) {
                return step;
            }
            slow = health == Health.SLOW && slow == target ? step : slow;
        }
        return slow;
    }

    void echoed(int node, long tripMicros, long itsUsualMicros) {
        Neighbour neighbour = byNode[node];
        if (neighbour != null) {
            neighbour.echoed(tripMicros, itsUsualMicros);
            neighbour.judge(allowedMicros);
        }
    }

    /** Names the neighbours to ping, and returns the time of the next pings that cannot wait for some other turn. */
    long turn(long now, IntConsumer ping) {
        if (now >= pingAt && !neighbours.isEmpty()) {
            pingAt = now + Neighbour.PING_MICROS;
            usualMicros = medianTripMicros();
            // Slowness is relative, or an overloaded cluster would add detours to its load.
            allowedMicros = 3 * Math.min(usualMicros, LONGEST_USUAL_TRIP_MICROS);
            outrunRounds = siblingsAreFaster() ? Math.min(outrunRounds + 1, OUTRUN_ROUNDS) : 0;
            for (Neighbour neighbour : neighbours) {
                if (neighbour.takePingTurn(now)) {
                    ping.accept(neighbour.node);
                }
                neighbour.judge(allowedMicros);
            }
        }
        for (Neighbour neighbour : neighbours) {
            if (neighbour.isWatched()) {
                return pingAt;
            }
        }
        return Long.MAX_VALUE;
    }

    private boolean isSibling(Neighbour neighbour) {
        return grid.topology().groupOf(neighbour.node) == grid.topology().groupOf(self);
    }

    private boolean siblingsAreFaster() {
        return neighbours.stream()
                        .filter(neighbour -> isSibling(neighbour) && neighbour.outruns(usualMicros))
                        .count()
                >= grid.topology().majority();
    }

    private long medianTripMicros() {
        long[] trips = new long[neighbours.size()];
        Arrays.setAll(trips, index -> neighbours.get(index).tripMicros());
        Arrays.sort(trips);
        return trips[trips.length / 2];
    }

    private Health healthOf(int node) {
        Neighbour neighbour = byNode[node];
        return neighbour == null ? Health.PROMPT : neighbour.health();
    }
}
