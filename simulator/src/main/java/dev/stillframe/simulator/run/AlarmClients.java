package dev.stillframe.simulator.run;

import static dev.stillframe.simulator.run.JsonCalls.bytesOf;

import dev.stillframe.core.app.ApplicationJar;
import dev.stillframe.core.group.catalog.Homes;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.history.check.Rule;
import dev.stillframe.history.check.Violation;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.Observer;
import dev.stillframe.simulator.SimulatedCluster;
import dev.stillframe.simulator.alarms.Alarms;
import dev.stillframe.simulator.alarms.Bell.Line;
import dev.stillframe.simulator.alarms.Bell.Rung;
import dev.stillframe.simulator.alarms.Desk;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Sends messages, and sets and cancels timers, beside a run's other clients and under its faults. Meanwhile it moves,
 * reshards and redeploys the services that do so.
 */
final class AlarmClients implements Observer {
    private static final byte[] FIRST = ApplicationJar.of(Alarms.class);
    private static final byte[] SECOND = ProbeJars.changed(FIRST, "second-version", _ -> new byte[0]);

    private static final int KEYS = 6;
    private static final int MOST_WISHES = 400;
    private static final long WAIT_MICROS = 500_000;
    private static final int MOST_WAITS = 40;

    private final SimulatedCluster cluster;
    private final Coverage coverage;
    private final Dice dice;
    private final long callGapMicros;

    /** For each that has been seen to have run, the time then by the fastest wall clock that the run had had. */
    private final Map<Line, Long> seenByMs = new HashMap<>();

    private long furthestWallMs;
    private long mostAheadMicros;
    private String service = "desk";
    private int wantedShards = 2;
    private int wishes;
    private boolean deploying;
    private boolean stopped;

    private AlarmClients(SimulatedCluster cluster, Coverage coverage, Dice dice) {
        this.cluster = cluster;
        this.coverage = coverage;
        this.dice = dice;
        this.callGapMicros = dice.duration(20, 150);
        cluster.deploy(FIRST, 1);
    }

    /** Deploys the application in some of the runs. */
    static Optional<AlarmClients> draw(SimulatedCluster cluster, Coverage coverage, Dice dice) {
        return dice.chance(0.3) ? Optional.of(new AlarmClients(cluster, coverage, dice)) : Optional.empty();
    }

    void start() {
        cluster.observe(this);
        every(callGapMicros, this::call);
        every(50_000, this::look);
        every(60_000, this::approachShards);
        if (dice.chance(0.5)) {
            every(dice.duration(300, 3_000), () -> move(Shard.nameOf(anyService(), dice.between(0, 3)), anyGroup()));
        }
        if (dice.chance(0.3)) {
            every(dice.duration(1_000, 4_000), () -> {
                if (!deploying) {
                    deploy(dice.chance(0.5) ? FIRST : SECOND);
                }
            });
        }
    }

    @Override
    public void turned(Machine machine) {
        // A clock that is set back counts as running on, since a leader on another machine cannot know of that at once.
        mostAheadMicros = Math.max(mostAheadMicros, machine.clocks().aheadMicros());
        furthestWallMs = (machine.clocks().trueWallMicros() + mostAheadMicros) / 1000;
    }

    void stop() {
        stopped = true;
    }

    /** For a cluster whose faults have ended. */
    List<Violation> audit() {
        cluster.await("the alarms' deployment to finish", () -> !deploying);
        List<Violation> violations = judge();
        for (int waits = 0; waits < MOST_WAITS && mayMend(violations); waits++) {
            cluster.timeline().runFor(WAIT_MICROS);
            violations = judge();
        }
        return violations;
    }

    private static boolean mayMend(List<Violation> violations) {
        return !violations.isEmpty() && violations.stream().allMatch(each -> each.rule() == Rule.MESSAGE_RUNS);
    }

    private void call() {
        int key = dice.between(0, KEYS - 1);
        if (dice.chance(0.3) || wishes >= MOST_WISHES) {
            submit("cancel", new Desk.Cancel(key, dice.between(0, 12)));
            return;
        }
        boolean burst = dice.chance(0.1);
        List<Desk.Wish> some = Stream.generate(() -> wish(key, burst))
                .limit(burst ? dice.between(5, 30) : dice.between(1, 3))
                .toList();
        wishes += some.size();
        submit("send", new Desk.Wishes(key, some));
    }

    /** A handler cannot tell that its timer is early, since it is shown no time before the timer's. */
    private void look() {
        Request read = Request.read(anyService(), "rung", bytesOf(dice.between(0, KEYS - 1)), null);
        cluster.submit(anyNode(), read, response -> {
            if (response instanceof Answer answer) {
                Stream.of(JsonCalls.resultOf(answer, Rung[].class))
                        .forEach(run -> seenByMs.putIfAbsent(run.from(), furthestWallMs));
            }
        });
    }

    private Desk.Wish wish(int key, boolean burst) {
        long afterMs = switch (dice.between(0, 5)) {
            case 0 -> Desk.NEVER_MS;
            case 1 -> -dice.between(0, 3_000);
            default -> dice.between(0, burst ? 300 : 3_000);
        };
        boolean timed = burst || dice.chance(0.6);
        int toKey = dice.chance(0.5) ? key : dice.between(0, KEYS - 1);
        return new Desk.Wish(dice.chance(0.6), toKey, timed, timed ? afterMs : 0);
    }

    private void submit(String method, Object argument) {
        cluster.submit(anyNode(), Request.update("desk", method, bytesOf(argument), null), _ -> {});
    }

    /** As the command does, it brings together the shards that are to be merged. */
    private void approachShards() {
        List<Shard> shards = cluster.leader(anyGroup())
                .map(leader -> leader.replica().catalog().service(service))
                .orElse(List.of());
        if (shards.size() == wantedShards || dice.chance(0.01)) {
            service = anyService();
            wantedShards = dice.oneOf(1, 2, 4, 4, 8);
        } else if (!shards.isEmpty()) {
            shards.stream()
                    .filter(shard -> shard.index() >= wantedShards
                            && shard.group()
                                    != shards.get(shard.index() % wantedShards).group())
                    .findFirst()
                    .ifPresentOrElse(
                            shard -> move(
                                    shard.name(),
                                    shards.get(shard.index() % wantedShards).group()),
                            () -> cluster.administer(
                                    anyNode(),
                                    shards.getFirst().group(),
                                    new Command.ReshardService(service, wantedShards),
                                    _ -> {}));
        }
    }

    private void move(String shard, int to) {
        int node = anyNode();
        cluster.topology()
                .groupNumbers()
                .forEach(group -> cluster.administer(node, group, new Command.MoveShard(shard, to), _ -> {}));
    }

    /** Again and again, since no shard moves while a deployment is half done. */
    private void deploy(byte[] jar) {
        deploying = true;
        DeploymentTry.begin(cluster, dice.pick(cluster.machines()), jar, response -> {
            if (response instanceof Answer) {
                deploying = false;
            } else {
                cluster.timeline().after(WAIT_MICROS, () -> deploy(jar));
            }
        });
    }

    /** The handlers' notes are read first, so that all which they name has been sent. */
    private List<Violation> judge() {
        Map<AlarmRules.Receiver, List<Rung>> rung = new LinkedHashMap<>();
        Map<Line, Desk.Sent> sent = new LinkedHashMap<>();
        for (int key = 0; key < KEYS; key++) {
            for (boolean bell : List.of(true, false)) {
                Request read = Request.read(bell ? "bell" : "desk", "rung", bytesOf(key), null);
                rung.put(new AlarmRules.Receiver(bell, key), List.of(resultOf(read, Rung[].class)));
            }
        }
        for (int key = 0; key < KEYS; key++) {
            for (Desk.Sent one : resultOf(Request.update("desk", "close", bytesOf(key), null), Desk.Sent[].class)) {
                sent.put(new Line(key, one.number()), one);
            }
        }
        List<Violation> violations = AlarmRules.check(sent, rung, seenByMs);
        if (violations.isEmpty()) {
            count(sent.values());
        }
        return violations;
    }

    private void count(Collection<Desk.Sent> sent) {
        coverage.add("alarms_sent", sent.size());
        coverage.add(
                "alarms_cancelled",
                sent.stream().filter(one -> one.fate() == Desk.Fate.CANCELLED).count());
        Homes homes = cluster.awaitLeader(0).replica().catalog().homes();
        coverage.add(
                "alarm_services_resharded",
                Stream.of("desk", "bell")
                        .filter(name -> homes.generationOf(name) > 0)
                        .count());
    }

    private <T> T resultOf(Request request, Class<T> type) {
        return JsonCalls.resultOf(cluster, this::anyNode, request, type);
    }

    private void every(long meanMicros, Runnable action) {
        cluster.timeline().after((long) (dice.random().nextDouble(2) * meanMicros), () -> {
            if (!stopped) {
                action.run();
                every(meanMicros, action);
            }
        });
    }

    private String anyService() {
        return dice.chance(0.6) ? "desk" : "bell";
    }

    private int anyGroup() {
        return dice.pick(cluster.topology().groupNumbers());
    }

    private int anyNode() {
        return dice.pick(cluster.machines()).node();
    }
}
