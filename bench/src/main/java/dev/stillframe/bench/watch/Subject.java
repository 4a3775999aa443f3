package dev.stillframe.bench.watch;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.cluster.AdminClient;
import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.Member;
import dev.stillframe.cluster.NodeStatus;
import dev.stillframe.core.base.cluster.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** A process to watch: a node, through its status, or any process of this machine. */
public final class Subject {
    private final String id;
    private final String node;
    private final String group;
    private final Supplier<Optional<Reading>> reader;

    private Subject(String id, String node, String group, Supplier<Optional<Reading>> reader) {
        this.id = id;
        this.node = node;
        this.group = group;
        this.reader = reader;
    }

    /** A held replica reports none of its node's CPU and memory. */
    public static Subject node(AdminClient admin, ClusterConfig config, Member member, Agreement agreement) {
        Topology topology = config.topology();
        String group = topology.isVoter(member.node())
                ? Topology.groupName(topology.groupOf(member.node()))
                : topology.isShared(member.node()) ? "shared_nodes" : "readers";
        return new Subject(member.id(), config.holderOf(member).id(), group, () -> {
            NodeStatus status = admin.status(member.node());
            agreement.heard(status);
            return status.isDown() ? Optional.empty() : Optional.of(reading(status.json()));
        });
    }

    public static Subject process(long pid) {
        ProcessHandle process =
                ProcessHandle.of(pid).orElseThrow(() -> new ClusterException("there is no process " + pid));
        String id = "pid " + pid;
        return new Subject(
                id,
                id,
                id,
                () -> process.info()
                        .totalCpuDuration()
                        .map(cpu -> new Reading(cpu.toNanos() / 1000, peakMemoryBytes(pid))));
    }

    String id() {
        return id;
    }

    String process() {
        return node;
    }

    String group() {
        return group;
    }

    Optional<Reading> read() {
        return reader.get();
    }

    private static Reading reading(JsonNode status) {
        Map<String, Long> counters = new HashMap<>();
        status.path("counters").forEachEntry((name, value) -> counters.put(name, value.asLong()));
        counters.put("gc_pause_ms", status.path("gc_pause_ms").asLong());
        Map<Resource, Long> held = new EnumMap<>(Resource.class);
        for (Resource resource : Resource.values()) {
            resource.in(status).ifPresent(amount -> held.put(resource, amount));
        }
        return new Reading(
                status.path("cpu_us").asLong(),
                status.path("rss_peak_bytes").asLong(),
                status.path("height").asLong(),
                status.path("term").asLong(),
                status.path("ready").asBoolean(),
                counters,
                held);
    }

    /** Zero where there is no {@code /proc}. */
    private static long peakMemoryBytes(long pid) {
        try {
            return Files.readAllLines(Path.of("/proc", Long.toString(pid), "status")).stream()
                    .filter(line -> line.startsWith("VmHWM:"))
                    .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
                    .sum();
        } catch (IOException _) {
            return 0;
        }
    }
}
