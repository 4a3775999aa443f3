package dev.stillframe.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.across.message.Timer;
import dev.stillframe.core.across.message.TimerQuery;
import dev.stillframe.core.across.message.Triage;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/** Goes through every group's timers, soonest first. It holds one page of each group at a time. */
public final class TimerAdmin implements AutoCloseable {
    private final ClusterFolder folder;
    private final AdminClient admin;

    public TimerAdmin(ClusterFolder folder) {
        this.folder = folder;
        this.admin = new AdminClient(folder);
    }

    /** Shows each timer to {@code wantsMore} until that returns false. */
    public void list(TimerQuery query, Predicate<JsonNode> wantsMore) {
        inPages(Triage.Verb.LIST_TIMERS, query, (answers, next) -> {
            // A shard that is being handed over is in two groups.
            var inOrder = new TreeMap<Timer.Place, JsonNode>();
            answers.all("timers").forEach(timer -> inOrder.put(placeOf(timer, ""), timer));
            return inOrder.headMap(next).values().stream().allMatch(wantsMore);
        });
    }

    /** Tells how many each page has cancelled, also if a later one fails. */
    public void cancel(TimerQuery query, LongConsumer cancelled) {
        inPages(Triage.Verb.CANCEL_TIMERS, query, (answers, _) -> {
            cancelled.accept(answers.sum("result"));
            return true;
        });
    }

    @Override
    public void close() {
        admin.close();
    }

    /** All groups go on from where the densest has come to, so none misses a shard that has moved meanwhile. */
    private void inPages(Triage.Verb verb, TimerQuery query, BiPredicate<MessageAdmin.Answers, Timer.Place> goesOn) {
        int node = admin.readyForEveryGroup();
        var watch = new ShardWatch(folder.config(), admin);
        for (Timer.Place start = query.start(); start.isBefore(Timer.Place.END); ) {
            MessageAdmin.Answers answers = MessageAdmin.ask(
                    folder,
                    admin,
                    node,
                    watch,
                    new Triage(verb, query.startingAt(start).toText()));
            Timer.Place next = answers.answers().stream()
                    .filter(answer -> answer.has("next_id"))
                    .map(answer -> placeOf(answer, "next_"))
                    .reduce(Timer.Place.END, Timer.Place::orEarlier);
            boolean more = goesOn.test(answers, next);
            answers.requireAll();
            start = more ? next : Timer.Place.END;
        }
    }

    private static Timer.Place placeOf(JsonNode json, String prefix) {
        return new Timer.Place(
                json.path(prefix + "due_micros").asLong(),
                json.path(prefix + "id").asLong());
    }
}
