package dev.stillframe.simulator.run;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.stillframe.core.replica.Status;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.history.Json;
import dev.stillframe.history.check.Rule;
import dev.stillframe.history.check.Violation;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.Observer;
import dev.stillframe.simulator.SimulatedBackup;
import dev.stillframe.simulator.SimulatedCluster;
import dev.stillframe.simulator.market.Deal;
import dev.stillframe.simulator.market.Deed;
import dev.stillframe.simulator.market.Market;
import dev.stillframe.simulator.run.MarketModel.Moment;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A cluster that runs {@link Market}, and what all who act on it share. It copies the groups' logs to the truth. */
final class MarketScene implements Observer {
    static final String SERVICE = "items";
    private static final int POLL_BYTES = 16 << 20;

    final SimulatedCluster cluster;
    final MarketTruth truth;
    final Coverage coverage;
    final Consumer<Violation> violations;

    private final Map<Integer, Long> unseenHeights = new HashMap<>();
    private final Map<Integer, Long> lastStamps = new HashMap<>();
    private final Map<Machine, Long> certifiedCounts = new HashMap<>();
    private final Map<Machine, Long> oldLeadersHeights = new HashMap<>();
    private final Set<Deed> oldLeadersDeeds = new HashSet<>();
    private Consumer<JsonNode> blockWatcher = _ -> {};
    private List<Machine> absent = List.of();
    private JsonNode deployment = MissingNode.getInstance();
    private JsonNode census = MissingNode.getInstance();
    private int elections;
    private long latestMicros;

    MarketScene(SimulatedCluster cluster, MarketTruth truth, Coverage coverage, Consumer<Violation> violations) {
        this.cluster = cluster;
        this.truth = truth;
        this.coverage = coverage;
        this.violations = violations;
        cluster.observe(this);
    }

    /** The restored cluster's clocks go on from this one's. */
    MarketScene restore(SimulatedBackup backup, long seed) {
        var restored = new MarketScene(
                truth.followsALoss(backup.frame()) ? backup.restoreAfterLoss(1, seed) : backup.restore(1, seed),
                truth.upTo(backup.frame()),
                coverage,
                violations);
        restored.elections = elections;
        restored.latestMicros = latestMicros;
        restored.agreeOnTheTime();
        return restored;
    }

    @Override
    public void turned(Machine machine) {
        latestMicros = Math.max(
                latestMicros,
                machine.clocks().trueWallMicros() + machine.clocks().aheadMicros());
        long count = machine.replica().counters().get(Counter.BLOCKS_CERTIFIED);
        if (count == 0 || Objects.equals(certifiedCounts.put(machine, count), count)) {
            return;
        }
        if (isPresent(machine)) {
            blocksOf(machine, unseenHeights.getOrDefault(machine.group(), 0L)).forEach(block -> take(machine, block));
        } else {
            blocksOf(machine, oldLeadersHeights.getOrDefault(machine, 0L)).forEach(block -> {
                oldLeadersHeights.put(machine, block.path("height").asLong() + 1);
                deedsIn(block).forEach(oldLeadersDeeds::add);
            });
        }
    }

    @Override
    public void stopping(Machine machine) {
        certifiedCounts.remove(machine);
    }

    /** The groups of these replicas go on without them, from an earlier height. */
    void forceElectionsWithout(List<Machine> replicas) {
        elections++;
        absent = replicas;
        replicas.forEach(each ->
                oldLeadersHeights.put(each, Objects.requireNonNullElse(unseenHeights.remove(each.group()), 0L)));
    }

    /** A leader that is cut off may still certify a block that its group loses. */
    boolean wasCertifiedByOldLeader(Deed deed) {
        return oldLeadersDeeds.contains(deed);
    }

    /** Each certified block is shown once. */
    void showBlocksTo(Consumer<JsonNode> watcher) {
        blockWatcher = watcher;
    }

    void welcomeBack() {
        absent = List.of();
    }

    /** Sets every wall clock to the latest time that any has shown, so that whatever was set for that time falls due. */
    void agreeOnTheTime() {
        cluster.machines()
                .forEach(each -> each.clocks()
                        .misset(Math.max(0, latestMicros - each.clocks().trueWallMicros())));
    }

    List<Machine> presentOf(List<Machine> machines) {
        return machines.stream().filter(this::isPresent).toList();
    }

    boolean isPresent(Machine machine) {
        return !absent.contains(machine);
    }

    void deployed(Answer answer) {
        deployment = Json.parse(answer.json());
    }

    boolean mayHaveLostADeployment() {
        return truth.mayBeLost(deployment.path("frame").asLong());
    }

    /** The census that ends the doubt after a forced election. */
    void counted(Answer answer) {
        census = Json.parse(answer.json());
    }

    /** With the token of the last deployment, or of the census that followed it, so that no node denies the methods which it has added. */
    Request afterDeployment(Request call) {
        JsonNode latest = mayHaveLostADeployment() ? census : deployment;
        boolean inDoubt =
                mayHaveLostADeployment() && truth.mayBeLost(census.path("frame").asLong() + 1);
        String token = inDoubt ? null : latest.path("token").textValue();
        return new Request(
                call.update(),
                call.service(),
                call.method(),
                call.argument(),
                token,
                0,
                call.consistency(),
                null,
                false,
                false,
                Request.ANONYMOUS,
                true);
    }

    int elections() {
        return elections;
    }

    Moment at(long stamp) {
        return new Moment(stamp, latestMicros / 1000);
    }

    /** No group stamps anything earlier from now on, even if it is out of touch. */
    long earliestStamp() {
        return cluster.topology().groupNumbers().stream()
                .mapToLong(group -> lastStamps.getOrDefault(group, Long.MAX_VALUE))
                .min()
                .orElseThrow();
    }

    /** Those of the leaders. */
    List<Status> statuses() {
        return cluster.topology().groupNumbers().stream()
                .flatMap(group -> cluster.leader(group).stream())
                .map(leader -> leader.replica().status())
                .toList();
    }

    boolean warnsOf(String words) {
        return statuses().stream()
                .flatMap(status -> status.warnings().stream())
                .anyMatch(warning -> warning.contains(words));
    }

    void send(Dice dice, Request request, Consumer<Response> done) {
        cluster.submit(dice.pick(cluster.machines()).node(), request, done);
    }

    void after(long micros, Runnable action) {
        cluster.timeline().after(micros, action);
    }

    void note(Supplier<String> line) {
        cluster.trace().note(line);
    }

    void broke(Rule rule, String how) {
        note(() -> "BROKEN: " + how);
        violations.accept(new Violation(rule, how));
    }

    private void judgeFailure(JsonNode failed, long stamp) {
        Deal deal = JsonCalls.parse(failed.path("argument").toString(), Deal.class);
        String error = failed.path("error").asText();
        if (error.startsWith("passed on to ") && elections > 0 && truth.precedesACensus(deal)) {
            truth.passedOn(deal, stamp);
        } else if (failed.path("outcome").asText().equals("over_budget")
                ? !truth.mayRelyOnLostUpdate(deal)
                : !(error.startsWith("it may have run already") && truth.precedesACensus(deal))) {
            broke(Rule.REFUSED_WHOLE, "a message has failed: " + failed);
        }
    }

    private void take(Machine from, JsonNode block) {
        int group = from.group();
        long stamp = block.path("stamp").asLong();
        boolean known = stamp <= lastStamps.getOrDefault(group, 0L);
        // A page ends where code must be loaded, so known blocks are passed too. An old leader's may be lost ones.
        if (!known || !oldLeadersHeights.containsKey(from)) {
            unseenHeights.put(group, block.path("height").asLong() + 1);
        }
        if (known) {
            return;
        }
        lastStamps.put(group, stamp);
        blockWatcher.accept(block);
        for (JsonNode message : block.path("messages")) {
            if (message.has("error")) {
                judgeFailure(message, stamp);
            }
        }
        deedsIn(block).forEach(deed -> {
            note(() -> "g" + group + " has done at " + stamp + ": " + deed);
            truth.logged(new MarketTruth.Logged(deed, at(stamp), elections));
        });
    }

    private static Stream<JsonNode> blocksOf(Machine machine, long fromHeight) {
        return new String(machine.replica().log(fromHeight, POLL_BYTES), StandardCharsets.UTF_8)
                .lines()
                .map(line -> Json.parse(line.getBytes(StandardCharsets.UTF_8)));
    }

    private static Stream<Deed> deedsIn(JsonNode block) {
        return Stream.concat(
                        block.path("updates").valueStream(),
                        block.path("messages").valueStream())
                .sorted(Comparator.comparingInt(each -> each.path("index").asInt()))
                .map(update -> update.path("result"))
                .filter(result -> result.has("deal"))
                .map(result -> JsonCalls.parse(result.toString(), Deed.class));
    }
}
