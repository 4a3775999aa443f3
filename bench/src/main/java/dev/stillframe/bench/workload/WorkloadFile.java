package dev.stillframe.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.Toml;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Reads a workload file, and refuses whatever the format does not define. */
public final class WorkloadFile {
    private static final int MAX_BYTES = 1 << 20;
    private static final int MAX_SECONDS = 86_400;
    private static final int MAX_COUNT = 1_000_000_000;
    private static final int MAX_ITEMS = 500;
    private static final int MAX_STALLED = 10_000;
    private static final List<String> SERVICES = List.of("auth", "catalog", "pricing", "inventory", "reputation");
    private static final List<String> FAULT_GROUPS =
            Stream.concat(Stream.of(Fault.ALL_GROUPS), SERVICES.stream()).toList();
    private static final EnumSet<Fault.Who> LISTED_VICTIMS = EnumSet.complementOf(EnumSet.of(Fault.Who.EVERY));
    private static final EnumSet<Fault.Who> DRAWN_VICTIMS =
            EnumSet.complementOf(EnumSet.of(Fault.Who.EVERY, Fault.Who.ZONE));
    private static final EnumSet<Fault.Kind> DRAWN_KINDS = EnumSet.range(Fault.Kind.KILL, Fault.Kind.OUTAGE);
    private static final String[] PHASE_KEYS = """
            seconds pages updates page_mix update_mix items product_skew user_skew drift_s hot_writes anonymous
            read_after_write runaway latency_ms stale_ms update_ms good good_second good_updates stalled""".split("\\s", -1);

    private WorkloadFile() {}

    public static Workload read(Path file) {
        try (InputStream in = Files.newInputStream(file)) {
            byte[] bytes = in.readNBytes(MAX_BYTES + 1);
            if (bytes.length > MAX_BYTES) {
                throw new ClusterException(file + " is over 1 MiB, so it is not a workload file");
            }
            return parse(file.toString(), new String(bytes, UTF_8));
        } catch (NoSuchFileException e) {
            throw new ClusterException("there is no workload file " + file, e);
        } catch (IOException e) {
            throw new ClusterException("cannot read %s: %s".formatted(file, e.getMessage()), e);
        }
    }

    public static Workload parse(String name, String text) {
        Section top = new Section(name, tree(name, text))
                .allowing("seed", "warmup_s", "data", "phase", "fault", "random_faults");
        JsonNode seed = top.value("seed");
        if (!seed.isIntegralNumber() || !seed.canConvertToLong()) {
            throw top.error("seed must be a whole number of 64 bits, not " + seed);
        }
        List<Phase> phases = phases(top);
        long seconds = phases.stream().mapToLong(Phase::seconds).sum();
        if (seconds > MAX_SECONDS) {
            throw top.error("the phases last %d s in all, and the most is %d".formatted(seconds, MAX_SECONDS));
        }
        List<Fault> faults = new ArrayList<>();
        for (JsonNode table : top.repeated("fault")) {
            faults.add(fault(new Section(name + ": fault " + (faults.size() + 1), table), seconds));
        }
        int warmupS = top.has("warmup_s") ? top.whole("warmup_s", 0, MAX_SECONDS) : 0;
        RandomFaults random = top.has("random_faults") ? randomFaults(top.section("random_faults")) : null;
        return new Workload(seed.longValue(), warmupS, data(top.section("data")), phases, List.copyOf(faults), random);
    }

    private static JsonNode tree(String name, String text) {
        try {
            return Toml.parse(text, new ObjectMapper()::readTree);
        } catch (IOException | ClusterException e) {
            throw ClusterException.of(name, e);
        }
    }

    private static Data data(Section data) {
        data.allowing("products", "users", "sellers", "stock");
        return new Data(
                data.whole("products", 1, MAX_COUNT),
                data.whole("users", 1, MAX_COUNT),
                data.whole("sellers", 1, MAX_COUNT),
                data.whole("stock", 0, MAX_COUNT));
    }

    private static List<Phase> phases(Section top) {
        List<Phase> phases = new ArrayList<>();
        ObjectNode carried = JsonNodeFactory.instance.objectNode();
        for (JsonNode table : top.repeated("phase")) {
            String where = top.where() + ": phase " + (phases.size() + 1);
            carried.setAll(
                    (ObjectNode) new Section(where, table).allowing(PHASE_KEYS).table());
            phases.add(phase(new Section(where, carried)));
        }
        if (phases.isEmpty()) {
            throw top.error("there is no [[phase]]");
        }
        return List.copyOf(phases);
    }

    private static Phase phase(Section phase) {
        double pages = phase.number("pages", 0, 1000);
        double updates = phase.number("updates", 0, 1000);
        JsonNode items = phase.value("items");
        if (!(items.isArray() && items.size() == 2 && items.valueStream().allMatch(JsonNode::isInt))
                || items.get(0).intValue() < 1
                || items.get(0).intValue() > items.get(1).intValue()
                || items.get(1).intValue() > MAX_ITEMS) {
            throw phase.error("items must be [lo, hi] with 1 <= lo <= hi <= %d, not %s".formatted(MAX_ITEMS, items));
        }
        var traffic = new Phase.Traffic(
                mix(phase.section("page_mix"), EnumSet.allOf(PageKind.class), pages),
                mix(phase.section("update_mix"), EnumSet.allOf(UpdateKind.class), updates),
                items.get(0).intValue(),
                items.get(1).intValue(),
                phase.number("product_skew", 0, 2),
                phase.number("user_skew", 0, 2),
                phase.number("drift_s", 0, MAX_SECONDS),
                phase.share("hot_writes"),
                phase.share("anonymous"),
                phase.share("read_after_write"),
                phase.share("runaway"));
        var goals = new Phase.Goals(
                phase.number("latency_ms", 0, MAX_COUNT),
                phase.number("stale_ms", 0, MAX_COUNT),
                phase.number("update_ms", 0, MAX_COUNT),
                phase.share("good"),
                phase.share("good_second"),
                phase.share("good_updates"));
        int stalled = phase.has("stalled") ? phase.whole("stalled", 0, MAX_STALLED) : 0;
        return new Phase(phase.whole("seconds", 1, MAX_SECONDS), pages, updates, stalled, traffic, goals);
    }

    private static <K extends Enum<K> & Labelled> Map<K, Double> mix(Section mix, EnumSet<K> kinds, double rate) {
        mix.allowing(kinds.stream().map(kind -> kind.label()).toArray(String[]::new));
        Map<K, Double> weights = new TreeMap<>();
        for (K kind : kinds) {
            weights.put(kind, mix.has(kind.label()) ? mix.number(kind.label(), 0, MAX_COUNT) : 0);
        }
        if (rate > 0 && weights.values().stream().allMatch(weight -> weight == 0)) {
            throw mix.error("some weight must be above 0");
        }
        return weights;
    }

    private static RandomFaults randomFaults(Section table) {
        table.allowing("every_s", "shortest_s", "longest_s", "kind_mix", "who_mix", "lag_ms");
        Map<Fault.Kind, Double> kinds = mix(table.section("kind_mix"), DRAWN_KINDS, 1);
        Map<Fault.Who, Double> victims = mix(table.section("who_mix"), DRAWN_VICTIMS, 1);
        if (victims.getOrDefault(Fault.Who.TENTH, 0.0) > 0) {
            throw table.error("a random fault strikes one group, so who_mix cannot have tenth");
        }
        double shortestS = table.number("shortest_s", 0, MAX_SECONDS);
        return new RandomFaults(
                table.number("every_s", 1, MAX_SECONDS),
                shortestS,
                table.number("longest_s", shortestS, MAX_SECONDS),
                kinds,
                victims,
                kinds.getOrDefault(Fault.Kind.LAG, 0.0) > 0 ? table.whole("lag_ms", 1, MAX_COUNT) : 0);
    }

    private static Fault fault(Section fault, long runSeconds) {
        fault.allowing("at_s", "for_s", "kind", "who", "group", "lag_ms", "percent", "bad_seconds");
        Fault.Kind kind = fault.oneOf("kind", Fault.Kind.values());
        String named = "kind = \"" + kind.label() + "\"";
        Fault.Who who = takes(fault, "who", kind.takesWho(), named)
                ? fault.oneOf("who", LISTED_VICTIMS.toArray(Fault.Who[]::new))
                : Fault.Who.EVERY;
        boolean isLate = kind == Fault.Kind.LATE;
        boolean hasGroup = kind.takesWho()
                ? takes(fault, "group", who.takesGroup(), "who = \"" + who.label() + "\"")
                : takes(fault, "group", isLate, named);
        return new Fault(
                fault.number("at_s", 0, (double) runSeconds),
                fault.number("for_s", 0, MAX_SECONDS),
                kind,
                who,
                hasGroup ? fault.oneOf("group", isLate ? SERVICES : FAULT_GROUPS) : Fault.ALL_GROUPS,
                takes(fault, "lag_ms", isLate || kind == Fault.Kind.LAG, named)
                        ? fault.whole("lag_ms", 1, MAX_COUNT)
                        : 0,
                takes(fault, "percent", kind == Fault.Kind.LOSSY, named) ? fault.whole("percent", 1, 100) : 0,
                fault.has("bad_seconds") ? fault.whole("bad_seconds", 0, MAX_SECONDS) : Fault.UNJUDGED);
    }

    /** Returns {@code wanted}, and refuses a key that is not. */
    private static boolean takes(Section fault, String key, boolean wanted, String setting) {
        if (!wanted && fault.has(key)) {
            throw fault.error(setting + " takes no " + key);
        }
        return wanted;
    }
}
