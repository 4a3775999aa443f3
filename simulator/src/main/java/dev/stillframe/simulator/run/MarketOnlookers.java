package dev.stillframe.simulator.run;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.history.check.Rule;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.Observer;
import dev.stillframe.simulator.market.Deal;
import dev.stillframe.simulator.market.Deed;
import dev.stillframe.simulator.market.Deed.Found;
import dev.stillframe.simulator.market.Deed.Seen;
import dev.stillframe.simulator.market.Items;
import dev.stillframe.simulator.market.Items.Place;
import dev.stillframe.simulator.market.Step;
import dev.stillframe.simulator.market.Step.Verb;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Clients who read, watch and follow the items, and now and then compare the indexes with the whole table. */
final class MarketOnlookers implements Observer {
    static final Request CENSUS = survey(Consistency.FRESH, Verb.ALL);
    static final Request AUDIT =
            survey(Consistency.FRESH, Verb.ALL, Verb.BY_SHELF, Verb.BY_CODE, Verb.OWN_SHELF, Verb.OWN_CODE);

    /** By how much the manual lets a group's time of day be wrong. */
    private static final long TIME_ERROR_MS = 250;

    /** By how much it lets a fresh read's frame precede the read. */
    private static final long FRESH_LAG_MS = 250;

    /** A replica that runs takes turns more often than this. */
    private static final long ABSENCE_MICROS = 400_000;

    private static final int READS_ON_RETURN = 6;

    private final MarketScene scene;
    private final MarketDeals deals;
    private final Dice dice;
    private final List<TableFollower> followers = new ArrayList<>();
    private final List<WatchingClient> watchers = new ArrayList<>();
    private final Map<List<String>, Found> followedRows = new HashMap<>();
    private final Map<Machine, Long> lastTurnMicros = new HashMap<>();
    private boolean asksTheTime;
    private boolean stopped;

    MarketOnlookers(MarketScene scene, MarketDeals deals, Dice dice) {
        this.scene = scene;
        this.deals = deals;
        this.dice = dice;
    }

    void start(boolean rightClocks) {
        asksTheTime = rightClocks;
        scene.cluster.observe(this);
        readLater(dice.duration(15, 100));
        for (int each = 0; each < 2; each++) {
            follow();
            watch();
        }
    }

    /** Clients come back the moment that a node does, before it can have heard what it missed. */
    @Override
    public void turned(Machine machine) {
        long now = scene.cluster.timeline().nowMicros();
        Long last = lastTurnMicros.put(machine, now);
        if (!stopped && last != null && now - last > ABSENCE_MICROS) {
            for (int each = 0; each < READS_ON_RETURN; each++) {
                scene.after(dice.chance(0.5) ? 0 : dice.duration(1, 200), () -> read(machine, anyRead()));
            }
        }
    }

    /** Waits until all who follow or watch have come to a frame. */
    void stopAt(long frame) {
        stopped = true;
        long now = scene.cluster.timeline().nowMicros();
        scene.cluster.await(
                "every follower to catch up", () -> followers.stream().allMatch(each -> each.hasReached(frame)));
        scene.cluster.await("every watcher to hear", () -> watchers.stream().allMatch(each -> each.hasHeardSince(now)));
        watchers.forEach(WatchingClient::stop);
        followers.forEach(TableFollower::stop);
        followers.stream()
                .flatMap(each -> each.faults((_, _) -> null))
                .forEach(fault -> scene.broke(Rule.COPY_IS_EXACT, fault));
    }

    /** Takes a read's answer. Indexes must agree with their table even where a forced election leaves the model in doubt. */
    Deed take(Answer answer) {
        Deed deed = JsonCalls.resultOf(answer, Deed.class);
        scene.truth.saw(deed, scene.at(JsonCalls.frameOf(answer)), Rule.READ_MATCHES_FRAME);
        List<Step> steps = deed.deal().steps();
        for (int index = 1; index < steps.size() && steps.getFirst().verb() == Verb.ALL; index++) {
            scene.coverage.add("indexes_audited", 1);
            Step scan = steps.get(index);
            List<Found> found = unmarked(deed.seen().get(index));
            String fault = MarketModel.difference(
                    found, MarketModel.select(scan, unmarked(deed.seen().getFirst()).stream()));
            if (fault == null
                    && (scan.verb() == Verb.BY_CODE || scan.verb() == Verb.OWN_CODE)
                    && !sharingCodes(found).isEmpty()) {
                fault = "was served though others had the codes of " + sharingCodes(found);
            }
            if (fault != null) {
                scene.broke(
                        Rule.INDEX_MATCHES_TABLE, "at " + JsonCalls.frameOf(answer) + ", " + scan.verb() + " " + fault);
            }
        }
        return deed;
    }

    /** All but the first holder of each code. */
    static List<Found> sharingCodes(List<Found> items) {
        Set<List<Integer>> codes = new HashSet<>();
        return items.stream()
                .filter(item -> item.code() != 0
                        && !codes.add(MarketModel.claimOf(item.place().owner(), item.code())))
                .toList();
    }

    private void readLater(long gapMicros) {
        scene.after(dice.random().nextLong(2 * gapMicros), () -> {
            if (!stopped) {
                read(dice.pick(scene.cluster.machines()), anyRead());
                readLater(gapMicros);
            }
        });
    }

    private Request anyRead() {
        return dice.chance(0.04)
                ? survey(
                        Consistency.FRAME,
                        Verb.ALL,
                        dice.pick(List.of(Verb.BY_SHELF, Verb.BY_CODE, Verb.OWN_SHELF, Verb.OWN_CODE)))
                : JsonCalls.read(
                        MarketScene.SERVICE,
                        asksTheTime && dice.chance(0.5) ? "timed_survey" : "survey",
                        deals.read(),
                        dice.chance(0.3) ? Consistency.FRESH : Consistency.FRAME);
    }

    private void read(Machine machine, Request request) {
        long lagMs = request.consistency() == Consistency.FRESH
                ? FRESH_LAG_MS
                : scene.cluster.limits().get(Limit.STALENESS_MS);
        long oldestMs = machine.clocks().trueWallMicros() / 1000 - lagMs - TIME_ERROR_MS;
        scene.cluster.submit(machine.node(), request, response -> {
            if (response instanceof Answer answer) {
                long timeMs = take(answer).timeMs();
                if (timeMs != 0 && timeMs < oldestMs) {
                    scene.broke(Rule.STALENESS_LIMIT, "a read was told a time " + (oldestMs - timeMs) + " ms too old");
                }
            } else if (response instanceof Failure failure && !JsonCalls.mayPass(failure)) {
                scene.broke(Rule.REFUSED_WHOLE, "a read got " + failure);
            }
        });
    }

    private void follow() {
        var follower =
                new TableFollower(scene.cluster, MarketScene.SERVICE, () -> () -> true, scene.coverage, dice.split());
        Deal all = Deal.of(0, List.of(Step.of(0, 0, Verb.ALL)));
        follower.showCopiesTo((copy, frame) -> {
            List<Found> items = copy.entrySet().stream()
                    .map(row -> followedRows.computeIfAbsent(
                            List.of(row.getKey(), row.getValue()), MarketOnlookers::itemOf))
                    .toList();
            scene.truth.saw(
                    new Deed(all, List.of(new Seen(items, List.of(), 0)), 0), scene.at(frame), Rule.COPY_IS_EXACT);
        });
        follower.hurry();
        follower.forget(0.02);
        follower.start();
        followers.add(follower);
    }

    private void watch() {
        List<Request> reads = Stream.generate(
                        () -> JsonCalls.read(MarketScene.SERVICE, "survey", deals.read(), Consistency.FRAME))
                .limit(dice.between(1, 3))
                .toList();
        var watcher =
                new WatchingClient(scene.cluster, scene.coverage, dice.split(), reads, this::take, scene.violations);
        watcher.expectLossOf(scene.truth::mayBeLost);
        watcher.connect();
        watchers.add(watcher);
    }

    private void take(WatchingClient.View view) {
        for (Response response : view.answers()) {
            if (response instanceof Answer answer) {
                scene.truth.saw(
                        JsonCalls.resultOf(answer, Deed.class),
                        scene.at(view.event().frame()),
                        Rule.WATCH_MISSES_NOTHING);
            } else {
                scene.broke(Rule.REFUSED_WHOLE, "a watch got " + response);
            }
        }
    }

    /** While groups switch jars, a scan of an index may decode a row with other code than a scan of its table does. */
    private static List<Found> unmarked(Seen seen) {
        return seen.found().stream().map(item -> item.withMark(0)).toList();
    }

    static Found itemOf(List<String> keyAndValue) {
        JsonNode item = JsonCalls.parse(keyAndValue.getLast(), JsonNode.class);
        JsonNode since = item.path("since");
        return new Found(
                JsonCalls.parse(keyAndValue.getFirst(), Place.class),
                item.at("/sticker/writer").asInt(),
                item.path("version").asInt(),
                item.path("shelf").asInt(),
                item.path("code").asInt(),
                since.isTextual() ? Instant.parse(since.asText()).toEpochMilli() + Items.LIFETIME_MS : 0,
                item.at("/sticker/mark").asInt());
    }

    private static Request survey(Consistency consistency, Verb... verbs) {
        return JsonCalls.read(
                MarketScene.SERVICE,
                "survey",
                Deal.of(
                        0,
                        Stream.of(verbs)
                                .map(verb -> Step.of(verb == Verb.OWN_CODE ? Step.ANY_OWNER : 0, 0, verb))
                                .toList()),
                consistency);
    }
}
