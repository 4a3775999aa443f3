package dev.stillframe.simulator.run;

import dev.stillframe.history.check.Rule;
import dev.stillframe.simulator.market.Deal;
import dev.stillframe.simulator.market.Deed;
import dev.stillframe.simulator.market.Deed.Found;
import dev.stillframe.simulator.market.Deed.Seen;
import dev.stillframe.simulator.run.MarketModel.Moment;
import dev.stillframe.simulator.run.MarketModel.Period;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * All that the logs say was done to the items, and all that anybody saw of them. In the order of their stamps, the {@link MarketModel} must
 * explain both. The only excuse is a forced election, from the survivor's last block until the first census afterwards.
 */
final class MarketTruth {
    /** An update in a log, after so many forced elections. */
    record Logged(Deed deed, Moment moment, int elections) {
        long stamp() {
            return moment.stamp();
        }
    }

    private record Sight(Deed deed, Moment moment, Rule rule) {}

    private record Passed(Deal deal, long stamp) {}

    private final List<Passed> passed = new ArrayList<>();
    private final List<Logged> log = new ArrayList<>();
    private final Map<Integer, List<Logged>> runs = new HashMap<>();
    private final List<Sight> sights = new ArrayList<>();
    private final List<Period> erasures = new ArrayList<>();
    private final List<Period> bareJars = new ArrayList<>();
    private final List<Period> losses = new ArrayList<>();
    private final NavigableMap<Long, List<Found>> survivals = new TreeMap<>();
    private int deals;

    /** How many deals had been drawn at the last census. */
    private int doubtfulDeals;

    /** That of a cluster which is restored from a frame. */
    MarketTruth upTo(long frame) {
        var past = new MarketTruth();
        log.stream().filter(each -> each.stamp() <= frame).forEach(past::logged);
        passed.stream().filter(each -> each.stamp() <= frame).forEach(past.passed::add);
        past.erasures.addAll(asOf(erasures, frame));
        past.bareJars.addAll(asOf(bareJars, frame));
        losses.stream().filter(each -> each.from() <= frame).forEach(past.losses::add);
        past.survivals.putAll(survivals.headMap(frame));
        past.deals = deals;
        past.doubtfulDeals = doubtfulDeals;
        return past;
    }

    int nextNumber() {
        return ++deals;
    }

    boolean precedesACensus(Deal deal) {
        return deal.number() <= doubtfulDeals;
    }

    boolean mayRelyOnLostUpdate(Deal deal) {
        return precedesACensus(deal) && deal.steps().stream().anyMatch(step -> step.leastVersion() > 0);
    }

    void logged(Logged update) {
        log.add(update);
        runs.computeIfAbsent(update.deed().deal().number(), _ -> new ArrayList<>())
                .add(update);
    }

    /** A message that a shard has passed on since the forced election must run, whenever it was sent. */
    void passedOn(Deal deal, long stamp) {
        passed.add(new Passed(deal, stamp));
    }

    void saw(Deed deed, Moment moment, Rule rule) {
        sights.add(new Sight(deed, moment, rule));
    }

    void erasing(long from) {
        begin(erasures, from);
        begin(bareJars, from);
    }

    void erased(long frame) {
        end(erasures, frame);
    }

    /** Every group runs a jar with marks at this frame. */
    void marked(long frame) {
        if (isOpen(bareJars)) {
            end(bareJars, frame);
        }
    }

    boolean mayLackMarksBetween(long from, long until) {
        return bareJars.stream().anyMatch(period -> period.from() <= until && from <= period.until());
    }

    void losing(long from) {
        begin(losses, from);
        doubtfulDeals = Integer.MAX_VALUE;
    }

    void survived(List<Found> items, long frame) {
        end(losses, frame);
        survivals.put(frame, items);
        doubtfulDeals = deals;
    }

    boolean isInDoubt(long stamp) {
        return losses.stream().anyMatch(loss -> loss.has(stamp));
    }

    boolean followsALoss(long stamp) {
        return !losses.isEmpty() && stamp >= losses.getFirst().from();
    }

    /** Whether a forced election may have undone, since, what was true at this stamp. */
    boolean mayBeLost(long stamp) {
        return !losses.isEmpty() && stamp <= losses.getLast().until();
    }

    List<Logged> runsOf(int deal) {
        return runs.getOrDefault(deal, List.of());
    }

    /** The messages and timers that must still run. */
    List<Deal> owed() {
        Stream<Deal> sent = log.stream()
                .filter(each -> !mayBeLost(each.stamp()))
                .flatMap(each -> each.deed().deal().errands().stream())
                .map(Deal.Errand::deal);
        return Stream.concat(sent, passed.stream().map(Passed::deal))
                .filter(deal -> runsOf(deal.number()).isEmpty() && !mayRelyOnLostUpdate(deal))
                .toList();
    }

    LongStream ids() {
        return log.stream()
                .flatMap(each -> each.deed().seen().stream())
                .mapToLong(Seen::id)
                .filter(id -> id != 0);
    }

    void judge(BiConsumer<Rule, String> broke) {
        replay(broke);
        Set<Long> ids = new HashSet<>();
        ids().filter(id -> !ids.add(id))
                .limit(1)
                .forEach(id -> broke.accept(Rule.IDS_ARE_UNIQUE, id + " was given twice"));
        Map<List<Integer>, Logged> lastHandled = new HashMap<>();
        for (Logged update :
                log.stream().sorted(Comparator.comparingLong(Logged::stamp)).toList()) {
            Deal deal = update.deed().deal();
            if (runsOf(deal.number()).stream()
                            .filter(run -> run.elections() == update.elections())
                            .count()
                    > 1) {
                broke.accept(
                        Rule.KEY_RUNS_ONCE,
                        deal + " ran at "
                                + runsOf(deal.number()).stream()
                                        .map(Logged::stamp)
                                        .toList());
            }
            for (Deal.Errand errand : deal.errands()) {
                runsOf(errand.number()).stream()
                        .filter(run -> senderOf(run, deal).equals(update))
                        .limit(1)
                        .forEach(run -> judgeErrand(update, errand, run, lastHandled, broke));
            }
        }
    }

    /** A deal runs again, and sends its errands again, if a forced election has lost its idempotency key. */
    private Logged senderOf(Logged errand, Deal deal) {
        List<Logged> senders = runsOf(deal.number());
        return senders.stream()
                .filter(sender -> sender.stamp() <= errand.stamp())
                .max(Comparator.comparingLong(Logged::stamp))
                .orElse(senders.getFirst());
    }

    private void judgeErrand(
            Logged sender,
            Deal.Errand errand,
            Logged run,
            Map<List<Integer>, Logged> lastHandled,
            BiConsumer<Rule, String> broke) {
        if (errand.delayMs() > 0) {
            if (runsOf(sender.deed().deal().number()).stream()
                    .allMatch(set -> run.deed().timeMs() < set.deed().timeMs() + errand.delayMs())) {
                broke.accept(
                        Rule.TIMER_IS_NOT_EARLY,
                        errand + " ran at " + run.deed().timeMs());
            }
        } else if (runsOf(sender.deed().deal().number()).stream().noneMatch(sent -> isInDoubt(sent.stamp()))) {
            Logged before = lastHandled.put(
                    List.of(sender.deed().deal().home(), errand.deal().home()), run);
            if (before != null
                    && (before.stamp() == run.stamp()
                            ? log.indexOf(before) > log.indexOf(run)
                            : before.stamp() > run.stamp())) {
                broke.accept(
                        Rule.KEY_KEEPS_ORDER,
                        errand + " overtook " + before.deed().deal());
            }
        }
    }

    private void replay(BiConsumer<Rule, String> broke) {
        var model = new MarketModel(erasures, bareJars);
        var censuses = new TreeMap<>(survivals);
        Stream<Sight> updates =
                log.stream().map(each -> new Sight(each.deed(), each.moment(), Rule.ATOMIC_UPDATES_ARE_SERIAL));
        for (Sight sight : Stream.concat(updates, sights.stream())
                .sorted(Comparator.comparingLong(each -> each.moment().stamp()))
                .toList()) {
            while (!censuses.isEmpty() && censuses.firstKey() < sight.moment().stamp()) {
                Map.Entry<Long, List<Found>> census = censuses.pollFirstEntry();
                model.reset(census.getValue(), census.getKey());
            }
            String fault = isInDoubt(sight.moment().stamp()) ? null : model.run(sight.deed(), sight.moment());
            if (fault != null) {
                broke.accept(sight.rule(), fault);
                return;
            }
        }
    }

    private static List<Period> asOf(List<Period> periods, long frame) {
        return periods.stream()
                .filter(each -> each.from() <= frame)
                .map(each -> each.has(frame) ? new Period(each.from(), Long.MAX_VALUE) : each)
                .toList();
    }

    private static boolean isOpen(List<Period> periods) {
        return !periods.isEmpty() && periods.getLast().until() == Long.MAX_VALUE;
    }

    private static void begin(List<Period> periods, long from) {
        if (!isOpen(periods)) {
            periods.add(new Period(from, Long.MAX_VALUE));
        }
    }

    private static void end(List<Period> periods, long until) {
        periods.add(new Period(periods.removeLast().from(), until));
    }
}
