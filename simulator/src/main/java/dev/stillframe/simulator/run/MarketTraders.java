package dev.stillframe.simulator.run;

import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.history.check.Rule;
import dev.stillframe.simulator.market.Deal;
import dev.stillframe.simulator.market.Deed;
import dev.stillframe.simulator.market.Items.Place;
import dev.stillframe.simulator.market.Step;
import dev.stillframe.simulator.market.Step.Verb;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Clients who update the items. Each insists on a verdict, which must be the model's, and some ask again long after they have had it. */
final class MarketTraders {
    private static final int CLIENTS = 8;
    private static final String BROKERS = "brokers";

    private record Receipt(Request request, Deed deed, long stamp, int elections) {}

    private final MarketScene scene;
    private final MarketDeals deals;
    private final Dice dice;
    private final long gapMicros;
    private final List<Receipt> receipts = new ArrayList<>();
    private int busy;
    private boolean stopped;

    MarketTraders(MarketScene scene, MarketDeals deals, Dice dice) {
        this.scene = scene;
        this.deals = deals;
        this.dice = dice;
        gapMicros = dice.duration(30, 300);
    }

    void start() {
        IntStream.range(0, CLIENTS).forEach(_ -> next());
    }

    void stop() {
        stopped = true;
    }

    boolean isIdle() {
        return busy == 0;
    }

    /** Adds items that no deal changes, so that fills, backfills and copies take a while. */
    void stock(int firstOwner, int count) {
        int number = scene.truth.nextNumber();
        List<Step> steps = IntStream.range(firstOwner, firstOwner + count)
                .mapToObj(owner -> new Step(
                        owner,
                        0,
                        Verb.PUT,
                        number,
                        MarketDeals.SHELVES + 1 + owner % 7,
                        owner % 3 == 0 ? MarketDeals.CODES + owner : 0,
                        false,
                        0))
                .toList();
        insist(Deal.of(number, steps), true, () -> {});
    }

    void clearCode(Place place) {
        int number = scene.truth.nextNumber();
        insist(
                Deal.of(number, List.of(new Step(place.owner(), place.slot(), Verb.PUT, number, 0, 0, false, 0))),
                false,
                () -> {});
    }

    /** Begins a deal at the brokers, whose group may hold none of the items. */
    void broker() {
        Deal deal = deals.lonePut();
        insist(deal, requestOf(BROKERS, deal, true), () -> {});
    }

    /** With no fault and no change under way, no failure is a passing one. */
    void tradeInPeace() {
        for (int client = 0; client < CLIENTS; client++) {
            boolean atomic = dice.chance(0.6);
            Deal deal = deals.update(atomic);
            Request request = requestOf(deal, atomic);
            busy++;
            scene.send(dice, request, response -> conclude(request, deal, scene.elections(), response));
        }
    }

    void audit() {
        for (Receipt receipt : receipts) {
            boolean mayBeLost = scene.truth.isInDoubt(receipt.stamp()) && scene.wasCertifiedByOldLeader(receipt.deed());
            if (!mayBeLost
                    && scene.truth.runsOf(receipt.deed().deal().number()).stream()
                            .noneMatch(run -> run.deed().equals(receipt.deed()))) {
                scene.broke(Rule.ACKNOWLEDGED_IS_LOGGED, "no log had " + receipt.deed());
            }
        }
    }

    private void next() {
        scene.after(dice.random().nextLong(2 * gapMicros), () -> {
            if (stopped) {
                return;
            }
            if (dice.chance(0.3)) {
                repeat(1);
            }
            boolean atomic = dice.chance(0.6);
            // A client that waits for a fill must not leave the table idle meanwhile.
            var wentOn = new AtomicBoolean();
            Runnable goOn = () -> {
                if (!wentOn.getAndSet(true)) {
                    next();
                }
            };
            insist(deals.update(atomic), atomic, goOn);
            if (busy < 4 * CLIENTS) {
                scene.after(300_000, goOn);
            }
        });
    }

    /** Sends some acknowledged updates again. */
    void repeat(int most) {
        List<Receipt> kept = receipts.stream()
                .filter(each -> each.elections() == scene.elections())
                .toList();
        dice.some(kept, most).forEach(this::repeat);
    }

    /** The first updates after a forced election have heights that the old leader knew from the lost history, whenever they were first sent. */
    void repeatFirstSinceTheLoss(int most) {
        receipts.stream()
                .filter(each -> scene.truth.runsOf(each.deed().deal().number()).stream()
                        .anyMatch(run -> run.elections() > 0 && run.deed().equals(each.deed())))
                .limit(most)
                .forEach(this::repeat);
    }

    private void repeat(Receipt receipt) {
        int elections = scene.elections();
        scene.send(dice, receipt.request(), response -> {
            scene.coverage.add("deals_repeated", 1);
            boolean right = switch (response) {
                case Answer answer -> JsonCalls.resultOf(answer, Deed.class).equals(receipt.deed());
                case Failure failure -> JsonCalls.mayPass(failure);
            };
            if (!right && elections == scene.elections()) {
                scene.broke(Rule.KEY_RUNS_ONCE, "a retry was not told " + receipt.deed());
            }
        });
    }

    private void insist(Deal deal, boolean atomic, Runnable then) {
        insist(deal, requestOf(deal, atomic), then);
    }

    private void insist(Deal deal, Request request, Runnable then) {
        busy++;
        int elections = scene.elections();
        insist(request, response -> {
            conclude(request, deal, elections, response);
            then.run();
        });
    }

    private void insist(Request request, Consumer<Response> done) {
        scene.send(dice, request, response -> {
            if (response instanceof Failure failure && JsonCalls.mayPass(failure)) {
                scene.note(() -> request.idempotencyKey() + " gets " + failure);
                scene.after(dice.duration(20, 400), () -> insist(request, done));
            } else {
                done.accept(response);
            }
        });
    }

    private void conclude(Request request, Deal deal, int elections, Response response) {
        busy--;
        Code refusal = response instanceof Failure failure ? failure.code() : null;
        scene.coverage.add(refusal == null ? "deals_done" : "deals_" + refusal.label(), 1);
        boolean reliedOnLostUpdate = refusal == Code.OVER_BUDGET && scene.truth.mayRelyOnLostUpdate(deal);
        if (refusal != MarketDeals.refusalOf(deal) && !reliedOnLostUpdate) {
            scene.broke(Rule.REFUSED_WHOLE, response + " came for " + deal);
        } else if (response instanceof Answer answer) {
            Deed deed = JsonCalls.resultOf(answer, Deed.class);
            receipts.add(new Receipt(request, deed, JsonCalls.frameOf(answer), elections));
            deals.acknowledged(deed, JsonCalls.frameOf(answer));
            if (!stopped && dice.chance(0.2)) {
                deals.sequelOf(deed, JsonCalls.frameOf(answer)).ifPresent(sequel -> insist(sequel, false, () -> {}));
            }
        }
    }

    private static Request requestOf(Deal deal, boolean atomic) {
        boolean brokered = atomic && deal.errands().isEmpty() && deal.number() % 3 == 0;
        return requestOf(brokered ? BROKERS : MarketScene.SERVICE, deal, atomic);
    }

    private static Request requestOf(String service, Deal deal, boolean atomic) {
        return Request.update(service, atomic ? "atomic" : "plain", JsonCalls.bytesOf(deal), "deal " + deal.number());
    }
}
