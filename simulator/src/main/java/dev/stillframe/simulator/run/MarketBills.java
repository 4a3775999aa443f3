package dev.stillframe.simulator.run;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.base.cluster.Endpoint;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.host.OutsideReply;
import dev.stillframe.core.runtime.host.OutsideRequest;
import dev.stillframe.history.check.Rule;
import dev.stillframe.simulator.market.Items;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Bills the market's owners through outside calls, and plays a provider that honours idempotency keys but is unreliable. */
final class MarketBills {
    private static final int OWNERS = 8;
    private static final int MOST_BILLS = 60;
    private static final int MOST_MISHAPS = 2;
    private static final long PATIENCE_MICROS = 120_000_000;

    private final MarketScene scene;
    private final Dice dice;
    private final boolean clocksAreRight;
    private final Set<Integer> committed = new TreeSet<>();
    private final Set<Integer> calledBack = new HashSet<>();
    private final Set<Integer> charged = new HashSet<>();

    private final Set<Integer> refusedByGateway = new HashSet<>();

    private final Map<Integer, String> keys = new HashMap<>();
    private final Map<Integer, Integer> mishaps = new HashMap<>();
    private int bills;
    private boolean stopped;

    /** With wrong clocks, a call's time may be up at any moment. */
    MarketBills(MarketScene scene, Dice dice, boolean clocksAreRight) {
        this.scene = scene;
        this.dice = dice;
        this.clocksAreRight = clocksAreRight;
    }

    void start() {
        scene.cluster.setEndpoint(new Endpoint(
                Items.PROVIDER,
                "https://provider.invalid",
                "",
                "",
                "",
                dice.oneOf(100, 500),
                Endpoint.DEFAULT_REPLY_BYTES,
                dice.oneOf(2, 512),
                Endpoint.DEFAULT_GIVE_UP_MS));
        scene.cluster.answerOutsideCallsWith(this::answer);
        scene.showBlocksTo(this::see);
        billLater();
    }

    void stop() {
        stopped = true;
    }

    static void expectNoCall(MarketScene restored) {
        restored.cluster.answerOutsideCallsWith(request -> {
            restored.broke(Rule.RESTORE_PAUSES_CALLS, "it has sent the bill " + request.body());
            return new OutsideReply.Unanswered("it is not expected");
        });
    }

    private void billLater() {
        scene.after(dice.duration(10, 400), () -> {
            if (!stopped && bills < MOST_BILLS) {
                Items.Bill bill = billOf(++bills);
                scene.send(dice, Request.update(MarketScene.SERVICE, "bill", JsonCalls.bytesOf(bill), null), reply -> {
                    if (reply instanceof Failure failure
                            && !JsonCalls.mayPass(failure)
                            && failure.code() != Code.REJECTED
                            && failure.code() != Code.NOT_FOUND) {
                        scene.broke(Rule.REFUSED_WHOLE, bill + " got " + failure);
                    }
                });
                billLater();
            }
        });
    }

    private static Items.Bill billOf(int number) {
        return new Items.Bill(number % OWNERS, number);
    }

    private void see(JsonNode block) {
        block.path("updates")
                .valueStream()
                .map(update -> update.at("/result/number"))
                .filter(JsonNode::isInt)
                .forEach(number -> committed.add(number.asInt()));
        block.path("messages")
                .valueStream()
                // Errands have numbers too, but no owners.
                .filter(message -> message.at("/argument/owner").isInt())
                .map(message -> message.at("/argument/number"))
                .filter(JsonNode::isInt)
                .forEach(number -> calledBack.add(number.asInt()));
    }

    private OutsideReply answer(OutsideRequest request) {
        int number = Integer.parseInt(request.body());
        scene.coverage.add("outside_tries", 1);
        if (!committed.contains(number)) {
            scene.broke(Rule.CALL_FOLLOWS_ITS_COMMIT, "the bill " + number + " was sent, and is not certified");
        }
        if (!keys.computeIfAbsent(number, _ -> request.idempotencyKey()).equals(request.idempotencyKey())
                || Set.copyOf(keys.values()).size() != keys.size()) {
            scene.broke(Rule.CALL_HAS_ONE_KEY, "the bill " + number + " came with " + request.idempotencyKey());
        }
        boolean troubled = dice.chance(0.4) && mishaps.merge(number, 1, Integer::sum) <= MOST_MISHAPS;
        int mishap = troubled ? dice.between(1, 5) : 0;
        if (mishap == 1) {
            return new OutsideReply.Unsent("no connection could be made");
        }
        if (mishap == 2) {
            return new OutsideReply.Answered(429, "", true, 500);
        }
        if (mishap == 3) {
            refusedByGateway.add(number);
            return new OutsideReply.Answered(number % 2 == 0 ? 401 : 402, "a gateway refuses");
        }
        boolean declined = number % 5 == 0;
        if (!declined) {
            charged.add(number);
        }
        return switch (mishap) {
            case 0 -> new OutsideReply.Answered(declined ? 402 : 200, "for " + number);
            case 4 -> new OutsideReply.Answered(502, "");
            default -> new OutsideReply.Unanswered("no reply came");
        };
    }

    void audit() {
        for (long waited = 0; !calledBack.containsAll(committed) && waited < PATIENCE_MICROS; waited += 100_000) {
            scene.cluster.timeline().runFor(100_000);
        }
        for (int number : List.copyOf(committed)) {
            String[] told = JsonCalls.resultOf(
                    scene.cluster,
                    () -> dice.pick(scene.cluster.machines()).node(),
                    JsonCalls.read(MarketScene.SERVICE, "outcomes_of", billOf(number), Consistency.FRESH),
                    String[].class);
            scene.coverage.add("outside_calls_audited", 1);
            if (told.length != 1) {
                scene.broke(Rule.CALLBACK_RUNS_ONCE, "the bill " + number + " was told " + List.of(told));
            } else if (!isTrue(number, told[0])) {
                scene.broke(
                        Rule.CALL_OUTCOME_IS_TRUE,
                        "the bill " + number + " was told " + told[0] + ", and charged: " + charged.contains(number));
            }
        }
    }

    private boolean isTrue(int number, String outcome) {
        // A refusal that follows a try in doubt does not say what became of that.
        boolean refused = refusedByGateway.contains(number) || number % 5 == 0;
        return switch (outcome) {
            case "rejected:401", "rejected:402" -> refused && !charged.contains(number);
            case "outcome_unknown" -> refused || !clocksAreRight;
            case "unavailable" -> !clocksAreRight && !charged.contains(number);
            default -> outcome.equals("for " + number) && charged.contains(number);
        };
    }
}
