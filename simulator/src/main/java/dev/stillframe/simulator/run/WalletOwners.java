package dev.stillframe.simulator.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.history.Json;
import dev.stillframe.history.check.Rule;
import dev.stillframe.history.check.Violation;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Clients of whichever version of the wallets runs. They hold it to every acknowledged amount that was not erased, to none that was, and to rows that can be read. */
final class WalletOwners {
    private static final int WALLETS = 6;
    private static final int NOTES = 2;
    private static final long GAP_MICROS = 25_000;
    private static final long HURRIED_GAP_MICROS = 3_000;
    private static final int MOST_HURRIED = 100;
    private static final long RETRY_MICROS = 200_000;

    private final SimulatedCluster cluster;
    private final Coverage coverage;
    private final Dice dice;
    private final Consumer<Violation> violations;
    private final int[] granted = new int[WALLETS];
    private final @Nullable String[] tokens = new String[WALLETS];
    private int lastAmount;
    private int audited;

    /** Those of all acknowledged grants, in the order of their answers. */
    private final List<Integer> acknowledged = new ArrayList<>();

    /** So many of those are erased, from the frame of {@link #erasedToken} on. */
    private int erased;

    private @Nullable String erasedToken;

    /** The amounts up to this one may have been erased. */
    private int doubtful;

    /** Whether some group may yet run, or be running, a version that erases what the others grant. */
    private boolean erasing;

    private boolean stopped;

    WalletOwners(SimulatedCluster cluster, Coverage coverage, Dice dice, Consumer<Violation> violations) {
        this.cluster = cluster;
        this.coverage = coverage;
        this.dice = dice;
        this.violations = violations;
    }

    void start() {
        cluster.timeline().after((long) (dice.random().nextDouble(2) * GAP_MICROS), () -> {
            if (!stopped) {
                call(dice.between(0, WALLETS - 1));
                start();
            }
        });
    }

    void stop() {
        stopped = true;
    }

    /** Grants in quick turn for a while, so that some gift meets a group that has yet to switch to the amounts. */
    void hurry(BooleanSupplier deploying) {
        hurry(deploying, MOST_HURRIED);
    }

    private void hurry(BooleanSupplier deploying, int left) {
        cluster.timeline().after(HURRIED_GAP_MICROS, () -> {
            if (left > 0 && !stopped && deploying.getAsBoolean()) {
                grant(dice.between(0, WALLETS - 1), ++lastAmount);
                hurry(deploying, left - 1);
            }
        });
    }

    /** A deployment that erases the amounts begins. Returns what to tell of its answer, if it succeeds. */
    Consumer<JsonNode> beginErasing() {
        erasing = true;
        doubtful = lastAmount;
        int count = acknowledged.size();
        return answer -> {
            if (count > erased) {
                erased = count;
                erasedToken = answer.required("token").asText();
            }
        };
    }

    /** All groups have switched to one version since the last deployment that erases has ended. */
    void endErasing() {
        erasing = false;
    }

    /** The second version must be running. */
    void audit() {
        for (int id = 0; id < WALLETS; id++) {
            auditUntilAnswered(id);
        }
        cluster.await("the audit of the wallets", () -> audited == WALLETS);
    }

    private void call(int id) {
        switch (dice.oneOf(0, 1, 1, 2, 3, 3, 3, 3)) {
            case 0 -> grant(id, ++lastAmount);
            case 1 -> update("login", id, _ -> coverage.add("logins", 1));
            case 2 -> audit(id, _ -> {});
            // Each version refuses some of these, and so they keep it out for a moment.
            default -> {
                String note = "{'id': %d, 'mark': %d, 'mood': '%s'}"
                        .formatted(id % NOTES, dice.oneOf(-1, 0, 1, 2), dice.chance(0.2) ? "CROSS" : "CALM");
                update("note", note, _ -> {});
            }
        }
    }

    private void grant(int id, int amount) {
        String grant = "{'id': %d, 'amount': %d, 'friend': %d}".formatted(id, amount, dice.between(0, WALLETS - 1));
        doubtful = erasing ? amount : doubtful;
        update("grant", grant, answer -> {
            acknowledged.add(amount);
            if (amount > granted[id]) {
                granted[id] = amount;
                tokens[id] = answer.required("token").asText();
            }
        });
    }

    private void auditUntilAnswered(int id) {
        audit(id, response -> {
            if (response instanceof Failure failure && failure.code() != Code.SERVICE_ERROR) {
                cluster.timeline().after(RETRY_MICROS, () -> auditUntilAnswered(id));
            } else {
                audited++;
            }
        });
    }

    private void audit(int id, Consumer<Response> done) {
        int least = granted[id];
        List<Integer> gone = List.copyOf(acknowledged.subList(0, erased));
        String token = least > doubtful ? tokens[id] : erasedToken;
        send(Request.read("wallet", "audit", json(id), token), done, answer -> {
            JsonNode audit = answer.required("result");
            if ((least > doubtful && audit.required("least").asInt() < least)
                    || numbers(audit, "emptiedGifts").anyMatch(serial -> serial > doubtful)) {
                violations.accept(new Violation(
                        Rule.NO_FIELD_IS_LOST, "wallet " + id + " was granted " + least + ", but shows " + audit));
            }
            if (numbers(audit, "amounts").anyMatch(gone::contains)) {
                violations.accept(new Violation(
                        Rule.ERASED_STAYS_ERASED, gone + " were erased, but wallet " + id + " shows " + audit));
            }
        });
    }

    private static IntStream numbers(JsonNode audit, String name) {
        JsonNode list = audit.required(name);
        return IntStream.range(0, list.size()).map(place -> list.get(place).asInt());
    }

    private void update(String method, Object argument, Consumer<JsonNode> answered) {
        send(Request.update("wallet", method, json(argument), null), _ -> {}, answered);
    }

    private void send(Request request, Consumer<Response> done, Consumer<JsonNode> answered) {
        cluster.submit(dice.pick(cluster.machines()).node(), request, response -> {
            switch (response) {
                case Answer answer -> answered.accept(Json.parse(answer.json()));
                case Failure failure
                when failure.code() == Code.SERVICE_ERROR || failure.message().contains("the running jar lacks") ->
                    violations.accept(new Violation(Rule.ROWS_STAY_READABLE, failure.message()));
                case Failure failure ->
                    coverage.add("updates_fenced", failure.message().contains("is being deployed") ? 1 : 0);
            }
            done.accept(response);
        });
    }

    private static byte[] json(Object text) {
        return text.toString().replace('\'', '"').getBytes(UTF_8);
    }
}
