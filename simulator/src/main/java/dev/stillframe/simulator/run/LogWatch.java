package dev.stillframe.simulator.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.replica.Status;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.history.Block;
import dev.stillframe.history.check.Rule;
import dev.stillframe.history.check.Violation;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.Observer;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Follows every replica's log as an operator would, and holds all that they ever show for a height to be the same. */
final class LogWatch implements Observer {
    private static final long POLL_MICROS = 200_000;
    private static final int POLL_BYTES = 16 << 20;
    private static final int HEIGHT_STARTS = "{\"height\":".length();

    private record Place(int group, long height) {}

    private final SimulatedCluster cluster;
    private final Consumer<Violation> violations;
    private final Map<Place, String> lines = new HashMap<>();
    private final Map<Place, String> digests = new HashMap<>();
    private final List<Block> blocks = new ArrayList<>();
    private final long[] nextHeights;
    private final long[] unseenHeights;
    private final long[] certifiedCounts;
    private boolean stopped;

    LogWatch(SimulatedCluster cluster, Consumer<Violation> violations) {
        this.cluster = cluster;
        this.violations = violations;
        nextHeights = new long[cluster.machine(0).settings().nodeRoom()];
        unseenHeights = new long[cluster.machine(0).settings().groupRoom()];
        certifiedCounts = new long[nextHeights.length];
        cluster.observe(this);
        poll();
    }

    /** A small heap keeps few blocks, so each is taken from the first replica that certifies it. */
    @Override
    public void turned(Machine machine) {
        long count = machine.replica().counters().get(Counter.BLOCKS_CERTIFIED);
        if (count != certifiedCounts[machine.node()]) {
            certifiedCounts[machine.node()] = count;
            if (machine.replica().log(unseenHeights[machine.group()], 1).length > 0) {
                follow(machine);
            }
        }
    }

    @Override
    public void stopping(Machine machine) {
        inspect(machine);
        nextHeights[machine.node()] = 0;
        certifiedCounts[machine.node()] = 0;
    }

    /** Every block that a replica has shown up to now. */
    List<Block> blocks() {
        cluster.machines().stream().filter(Machine::isUp).forEach(this::inspect);
        return List.copyOf(blocks);
    }

    void stop() {
        stopped = true;
    }

    private void poll() {
        cluster.machines().stream().filter(Machine::isUp).forEach(this::follow);
        cluster.timeline().after(POLL_MICROS, this::poll);
    }

    private void inspect(Machine machine) {
        follow(machine);
        Status status = machine.replica().status();
        if (status.height() > 0) {
            isFirst(digests, machine, status.height(), status.digest());
        }
        if (machine.replica().counters().get(Counter.REBUILDS) > 0 && !machine.runsWrongCode()) {
            violations.accept(new Violation(Rule.REPLICAS_AGREE, machine.name() + " disagreed with a certificate"));
        }
    }

    private void follow(Machine machine) {
        if (stopped || !machine.settings().hasGroup()) {
            return;
        }
        String text = new String(machine.replica().log(nextHeights[machine.node()], POLL_BYTES), UTF_8);
        for (int start = 0, end; (end = text.indexOf('\n', start)) >= 0; start = end + 1) {
            String line = text.substring(start, end);
            long height = Long.parseLong(line, HEIGHT_STARTS, line.indexOf(','), 10);
            nextHeights[machine.node()] = height + 1;
            if (isFirst(lines, machine, height, line)) {
                Block block = Block.parse(Topology.groupName(machine.group()), line.getBytes(UTF_8));
                blocks.add(block);
                unseenHeights[machine.group()] = Math.max(unseenHeights[machine.group()], height + 1);
                cluster.trace().note(() -> block.group() + " has logged " + line);
            }
        }
    }

    private boolean isFirst(Map<Place, String> seen, Machine machine, long height, String shown) {
        String earlier = seen.putIfAbsent(new Place(machine.group(), height), shown);
        if (earlier != null && !earlier.equals(shown)) {
            violations.accept(new Violation(
                    Rule.REPLICAS_AGREE,
                    "%s shows %s for height %d, not %s".formatted(machine.name(), shown, height, earlier)));
        }
        return earlier == null;
    }
}
