package dev.stillframe.simulator.run;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.reads.watch.WatchEvent;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.history.Call;
import dev.stillframe.history.Json;
import dev.stillframe.history.Operation;
import dev.stillframe.history.Reply;
import dev.stillframe.history.Sighting;
import dev.stillframe.history.Span;
import dev.stillframe.history.check.Violation;
import dev.stillframe.history.probe.Step;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** P13: in some runs, clients watch walks of {@code probe} through the storm. The checker judges all that they have after each event. */
final class Watchers {
    private static final double SHARE_OF_RUNS = 0.4;

    private final SimulatedCluster cluster;
    private final Coverage coverage;
    private final Dice dice;
    private final Consumer<Violation> violations;
    private final List<WatchingClient> clients = new ArrayList<>();
    private final List<Sighting> sightings = new ArrayList<>();

    /** Its dice are its own, so the runs without it do not depend on it. */
    Watchers(SimulatedCluster cluster, Coverage coverage, long seed, Consumer<Violation> violations) {
        this.cluster = cluster;
        this.coverage = coverage;
        this.dice = new Dice(new SplittableRandom(Long.rotateLeft(seed, 13)));
        this.violations = violations;
    }

    /** With {@code tallies}, a service that is being resharded is watched too. */
    void start(Optional<TallyKeepers> tallies) {
        if (!dice.chance(SHARE_OF_RUNS)) {
            return;
        }
        var arguments = new Arguments(dice, (int) cluster.limits().get(Limit.CALL_DEPTH));
        List<String> cells = Arguments.ALL_CELLS.subList(
                0, Math.clamp(cluster.topology().groupBound(), 2, Arguments.ALL_CELLS.size()));
        // So few that streams share some.
        List<Step> walks =
                IntStream.range(0, 5).mapToObj(_ -> arguments.watched(cells)).toList();
        for (int left = dice.between(2, 5); left > 0; left--) {
            watch(dice.some(walks, dice.oneOf(1, 1, 2, 3)));
        }
        tallies.ifPresent(keepers -> {
            var check = new TallyWatchers(keepers, violations);
            add(TallyWatchers.READS, check::check);
        });
    }

    /** Once the faults are over, every client must hear again. */
    void audit() {
        long calmAt = cluster.timeline().nowMicros();
        cluster.await("every watcher to hear", () -> clients.stream().allMatch(client -> client.hasHeardSince(calmAt)));
        clients.forEach(WatchingClient::stop);
    }

    List<Sighting> sightings() {
        return sightings;
    }

    private void watch(List<Step> walks) {
        Operation[] answers = new Operation[walks.size()];
        List<Request> reads = walks.stream()
                .map(walk -> Request.read(walk.service(), walk.walk().method(), Json.write(walk.walk()), null))
                .toList();
        add(reads, view -> {
            for (WatchEvent.Change change : view.event().changes()) {
                Step walk = walks.get(change.index());
                Reply reply = switch (change.response()) {
                    case Answer answer -> Reply.Answered.parse(answer.json());
                    case Failure failure -> new Reply.Failed(failure.code().label(), failure.message());
                };
                var call = new Call(view.node(), walk.service(), walk.walk(), null, null, "frame", 0);
                answers[change.index()] = new Operation(call, new Span(view.atMicros(), view.atMicros()), reply);
            }
            for (Operation answer : answers) {
                sightings.add(
                        new Sighting(answer, view.event().frame(), new Span(view.atMicros(), view.freshUntilMicros())));
            }
        });
    }

    private void add(List<Request> reads, Consumer<WatchingClient.View> views) {
        var client = new WatchingClient(cluster, coverage, dice.split(), reads, views, violations);
        clients.add(client);
        client.connect();
    }
}
