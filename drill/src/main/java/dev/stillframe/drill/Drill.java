package dev.stillframe.drill;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.cluster.AdminClient;
import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.ClusterPlan;
import dev.stillframe.cluster.FreePorts;
import dev.stillframe.cluster.Installation;
import dev.stillframe.cluster.LocalCluster;
import dev.stillframe.cluster.Member;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.ReaderChoice;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.history.Circumstance;
import dev.stillframe.history.History;
import dev.stillframe.history.Operation;
import dev.stillframe.history.Reply;
import dev.stillframe.history.Setup;
import dev.stillframe.history.Span;
import dev.stillframe.history.check.Checker;
import dev.stillframe.history.check.Rule;
import dev.stillframe.history.check.Verdict;
import dev.stillframe.history.check.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One run from start to verdict: deploy, a load under faults, recovery, an audit, and the checker. */
public final class Drill implements AutoCloseable {
    /** The share of a call's time that goes to HTTP, and to scheduling on a busy machine. */
    private static final long GRACE_MICROS = 1_000_000;

    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);
    private static final Duration DELIVERY_WAIT = Duration.ofSeconds(1);
    private static final int MOST_DELIVERY_WAITS = 30;

    /**
     * @param seed fixes the choice of faults, but not the timing of real processes
     * @param patience how long to wait for anything that must happen, such as a replica's return
     * @param progress takes a line for each step
     */
    public record Options(int callsPerSecond, long seed, Duration patience, Consumer<String> progress) {}

    private final ClusterConfig config;
    private final Options options;
    private final AdminClient admin;
    private final Recorder recorder;
    private final Setup setup;
    private final Load load;
    private final LogWatch logs;
    private final Expectations expectations;
    private final List<Circumstance> circumstances = new ArrayList<>();
    private final List<Violation> violations = new ArrayList<>();
    private final long termsBefore;

    private Drill(ClusterFolder folder, Options options) {
        this.options = options;
        config = folder.config();
        admin = new AdminClient(folder);
        recorder = new Recorder(folder);
        awaitEveryNode();
        admin.deploy(Installation.current().application("probe"), 1);
        setup = readSetup();
        Random random = new Random(options.seed());
        Workload workload = new Workload("%08x-".formatted(new Random().nextInt()), random);
        load = new Load(config, setup, workload, recorder, random);
        logs = new LogWatch(config, admin, workload::owns);
        expectations = new Expectations(setup);
        termsBefore = terms();
    }

    /** A cluster on this machine with readers of both kinds. */
    public static ClusterPlan plan(int groups, int replicas, int sharedNodes) {
        List<String> loopback = List.of("127.0.0.1");
        Topology voters = ClusterPlan.shape(groups, replicas).onSharedNodes(sharedNodes);
        Topology topology = ReaderChoice.addFollowers(voters, 2, _ -> loopback);
        return new ClusterPlan(
                        topology,
                        FreePorts.find(2 * (topology.processes().size() + 1)),
                        loopback,
                        false,
                        Limits.DEFAULTS)
                .withReaderHosts(loopback);
    }

    /** Plays a script of faults on a cluster whose nodes allow them. */
    public static Report of(LocalCluster cluster, Script script, Options options) {
        try (Drill drill = new Drill(cluster.folder(), options)) {
            var payers = new Payers(drill.admin, drill.config, options.patience());
            Stage stage = new Stage(cluster, drill.load, drill.expectations, options);
            Span span = drill.play(() -> payers.payDuring(() -> script.play(stage, new Random(options.seed()))));
            drill.recovers(payers::audit);
            options.progress().accept(payers.payments() + " atomic payments were made");
            drill.violations.addAll(payers.violations());
            drill.circumstances.addAll(stage.circumstances(span));
            return drill.conclude(span, stage::crashes);
        }
    }

    /** Plays only the load, while an operator applies faults. Not knowing those, it demands no answer until they end. */
    public static Report underOperator(ClusterFolder folder, Duration length, Options options) {
        try (Drill drill = new Drill(folder, options)) {
            Span span = drill.play(() -> drill.narrate(length));
            folder.config()
                    .processes()
                    .forEach(member -> drill.circumstances.add(new Circumstance.Freeze(member.id(), span)));
            return drill.conclude(span, List::of);
        }
    }

    private Span play(Runnable faults) {
        options.progress().accept("the load has started");
        long fromMicros = Time.nowMicros();
        recovers(() -> load.playDuring(options.callsPerSecond(), faults));
        options.progress().accept("the load has ended");
        options.progress().accept("the nodes that are up have relayed " + relayedReads() + " reads since they started");
        return new Span(fromMicros, Time.nowMicros());
    }

    private void narrate(Duration length) {
        int seen = 0;
        for (Duration left = length; left.isPositive(); left = left.minus(PROGRESS_INTERVAL)) {
            Time.pass(Collections.min(List.of(left, PROGRESS_INTERVAL)));
            List<Operation> operations = recorder.operations();
            List<Operation> recent = operations.subList(seen, operations.size());
            long answered = recent.stream()
                    .filter(operation -> operation.reply() instanceof Reply.Answered)
                    .count();
            options.progress().accept(answered + " calls answered, " + (recent.size() - answered) + " failed");
            seen = operations.size();
        }
    }

    private Report conclude(Span span, Supplier<List<Violation>> crashes) {
        if (violations.isEmpty()) {
            recovers(this::audit);
        }
        History history = history();
        Verdict verdict = Checker.check(history);
        for (int waits = 0;
                violations.isEmpty() && awaitsOnlyMessages(verdict) && waits < MOST_DELIVERY_WAITS;
                waits++) {
            Time.pass(DELIVERY_WAIT);
            history = history();
            verdict = Checker.check(history);
        }
        violations.addAll(verdict.violations());
        violations.addAll(logs.violations());
        violations.addAll(crashes.get());
        List<Operation> operations = history.operations();
        return new Report(
                history,
                span,
                List.copyOf(violations),
                expectations.unmet(operations),
                expectations.outagesMillis(operations),
                terms() - termsBefore);
    }

    private void audit() {
        awaitEveryNode();
        Time.pass(Duration.ofMillis(Impairments.SETTLE_MICROS / 1000));
        long fromMicros = Time.nowMicros();
        load.audit();
        circumstances.addAll(new Impairments(config.topology()).calms(new Span(fromMicros, Time.nowMicros())));
        long newestFrame = newestFrame();
        for (Member member : config.voters()) {
            Time.await(
                    member.id() + "'s log to catch up", options.patience(), () -> logs.hasPassed(member, newestFrame));
        }
    }

    /** A cluster that never gets there has broken a promise, and what was recorded until then is still checked. */
    private void recovers(Runnable steps) {
        try {
            steps.run();
        } catch (ClusterException e) {
            List<String> unready = admin.status().stream()
                    .filter(status -> !status.isReady())
                    .map(status -> status.member().id() + " is " + status.role() + " " + status.warnings())
                    .toList();
            violations.add(new Violation(Rule.RECOVERS, e.getMessage() + ". Not ready: " + unready));
            // The logs that can still be read must reach the last answers, or those would look lost.
            Time.pass(DELIVERY_WAIT);
        }
    }

    private void awaitEveryNode() {
        for (Member member : config.members()) {
            Time.await(member.id() + " to be ready", options.patience(), () -> admin.isReady(member.node()));
        }
    }

    private Setup readSetup() {
        Map<String, String> placement = new TreeMap<>();
        for (Member member : config.members()) {
            Time.await(member.id() + " to load probe", options.patience(), () -> {
                JsonNode services = admin.status(member.node()).json().path("services");
                services.forEachEntry((name, group) -> placement.put(name, Topology.groupName(group.asInt())));
                return services.has("cell-0");
            });
        }
        Limits limits = config.limits();
        return new Setup(
                placement,
                (int) limits.get(Limit.CALL_DEPTH),
                (int) limits.get(Limit.SUB_READS),
                (int) limits.get(Limit.QUEUED_MESSAGES),
                limits.micros(Limit.STALENESS_MS),
                GRACE_MICROS);
    }

    private long newestFrame() {
        return recorder.operations().stream()
                .mapToLong(operation -> operation.reply() instanceof Reply.Answered answer
                        ? answer.frame().stamp()
                        : 0)
                .max()
                .orElse(0);
    }

    private History history() {
        return new History(setup, recorder.operations(), logs.blocks(newestFrame()), circumstances);
    }

    private long relayedReads() {
        return admin.status().stream()
                .mapToLong(status ->
                        status.json().path("counters").path("reads_relayed").asLong())
                .sum();
    }

    private long terms() {
        Map<Integer, Long> terms = new HashMap<>();
        admin.status()
                .forEach(status ->
                        terms.merge(config.topology().groupOf(status.member().node()), status.term(), Math::max));
        return terms.values().stream().mapToLong(Long::longValue).sum();
    }

    private static boolean awaitsOnlyMessages(Verdict verdict) {
        return !verdict.violations().isEmpty()
                && verdict.violations().stream().allMatch(violation -> violation.rule() == Rule.RECOVERS);
    }

    @Override
    public void close() {
        logs.close();
        recorder.close();
        admin.close();
    }
}
