package dev.stillframe.simulator.run;

import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.simulator.market.Deal;
import dev.stillframe.simulator.market.Deed;
import dev.stillframe.simulator.market.Deed.Found;
import dev.stillframe.simulator.market.Items.Place;
import dev.stillframe.simulator.market.Step;
import dev.stillframe.simulator.market.Step.Verb;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Draws deals on few enough items that they keep meeting. An owner's item in slot 0 is never deleted, so its version only rises. */
final class MarketDeals {
    static final int SHELVES = 4;
    static final int CODES = 16;
    private static final int OWN_CODES = 2;
    private static final int SLOTS = 3;

    private record Known(int version, long stamp) {}

    private final MarketTruth truth;
    private final Dice dice;
    private final int owners;
    private final double indexShare;
    private final double errandShare;
    private final Map<Place, Known> acknowledged = new HashMap<>();

    MarketDeals(MarketTruth truth, Dice dice) {
        this.truth = truth;
        this.dice = dice;
        owners = dice.oneOf(3, 6, 11);
        indexShare = dice.oneOf(0, 2, 10, 30) / 100.0;
        errandShare = dice.oneOf(2, 20, 40) / 100.0;
    }

    /** Later deals rely on what it has put. */
    void acknowledged(Deed deed, long stamp) {
        lastingPutsOf(deed).forEach(item -> acknowledged.put(item.place(), new Known(item.version(), stamp)));
    }

    Deal update(boolean atomic) {
        int number = truth.nextNumber();
        List<Step> steps = new ArrayList<>(steps(number, atomic));
        int home = atomic ? owner() : steps.getFirst().owner();
        if (dice.chance(0.01)) {
            steps.add(new Step(home, 0, Verb.GET, number, 0, 0, false, Integer.MAX_VALUE));
        }
        List<Deal.Errand> errands = Stream.generate(this::errand)
                .limit(dice.chance(errandShare) ? dice.between(1, 3) : 0)
                .toList();
        return new Deal(home, number, steps, errands, dice.chance(0.05));
    }

    /** One put, of an owner whom few other deals meet. */
    Deal lonePut() {
        int number = truth.nextNumber();
        var put = new Step(dice.between(0, 3 * owners), 0, Verb.PUT, number, 1, Step.SAME_CODE, false, 0);
        return new Deal(owner(), number, List.of(put), List.of(), false);
    }

    /** A plain update that relies at once on what a deed has put, which may still be lent. */
    Optional<Deal> sequelOf(Deed deed, long stamp) {
        return lastingPutsOf(deed)
                .filter(_ -> !truth.mayBeLost(stamp))
                .findFirst()
                .map(item -> Deal.of(
                        truth.nextNumber(),
                        List.of(new Step(item.place().owner(), 0, Verb.GET, 0, 0, 0, false, item.version()))));
    }

    Deal read() {
        return Deal.of(
                0,
                Stream.generate(() -> look(owner(), true))
                        .limit(dice.between(1, 5))
                        .toList());
    }

    /** The refusal that the model gives it, if any. */
    static @Nullable Code refusalOf(Deal deal) {
        if (deal.steps().getLast().leastVersion() == Integer.MAX_VALUE) {
            return Code.OVER_BUDGET;
        }
        return deal.repents() ? Code.REJECTED : null;
    }

    private static Stream<Found> lastingPutsOf(Deed deed) {
        return deed.seen().stream()
                .flatMap(seen -> seen.put().stream())
                .filter(item -> item.place().slot() == 0);
    }

    private Deal.Errand errand() {
        int number = truth.nextNumber();
        boolean atomic = dice.chance(0.4);
        return new Deal.Errand(number, steps(number, atomic), atomic, dice.chance(0.6) ? 0 : dice.between(1, 1_000));
    }

    private List<Step> steps(int writer, boolean atomic) {
        int home = owner();
        return Stream.generate(() -> step(atomic ? owner() : home, writer, atomic))
                .limit(dice.between(1, atomic ? 4 : 2))
                .toList();
    }

    private Step step(int owner, int writer, boolean atomic) {
        if (dice.chance(0.25)) {
            return look(owner, atomic);
        }
        int slot = dice.between(0, SLOTS - 1);
        Verb verb = dice.pick(List.of(
                Verb.GET,
                Verb.PUT,
                Verb.PUT,
                Verb.PUT,
                slot > 0 ? Verb.DELETE : Verb.PUT,
                atomic && dice.chance(0.4) ? Verb.FUMBLE : Verb.PUT));
        int code = atomic && dice.chance(indexShare) ? dice.between(1, CODES) : dice.chance(0.1) ? 0 : Step.SAME_CODE;
        code = dice.chance(indexShare) ? Step.SAME_CODE - dice.between(1, OWN_CODES) : code;
        Known known = acknowledged.get(new Place(owner, slot));
        int least = known == null || truth.mayBeLost(known.stamp()) ? 0 : known.version();
        return new Step(owner, slot, verb, writer, dice.between(0, SHELVES), code, slot > 0 && dice.chance(0.4), least);
    }

    private Step look(int owner, boolean anywhere) {
        Verb verb = dice.pick(
                anywhere && dice.chance(indexShare)
                        ? List.of(Verb.BY_SHELF, Verb.BY_CODE)
                        : dice.chance(indexShare)
                                ? List.of(Verb.OWN_SHELF, Verb.OWN_CODE)
                                : List.of(Verb.GET, Verb.LIST));
        return new Step(
                owner, dice.between(0, SLOTS - 1), verb, 0, dice.between(1, SHELVES), dice.between(1, CODES), false, 0);
    }

    /** The rare ones' items are left alone for long enough to expire. */
    private int owner() {
        return dice.between(0, dice.chance(0.1) ? 3 * owners : owners - 1);
    }
}
