package dev.stillframe.core.across.message;

import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Json;
import dev.stillframe.core.runtime.call.Refusal;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One page of an operator's way through a group's timers, soonest first. A place means the same in every group and after
 * any move, so the operator keeps it, and the group keeps nothing.
 *
 * @param from the sending service or shard. It may be empty for any, as may the receiving service and its method
 * @param id that of the one timer that is meant, or 0
 */
public record TimerQuery(String from, String to, String method, long id, Timer.Place start) {
    public static final int PAGE_TIMERS = 2_000;

    private static final Pattern TEXT = Pattern.compile("(.*)\n(.*)\n(.*)\n(\\d{1,19})\n(-?\\d{1,19})\n(\\d{1,19})");

    /** @param next where to go on, or null at the end */
    public record Page(List<Timer> timers, Timer.@Nullable Place next) {
        public Answer toAnswer(Rows state, Catalog catalog, boolean listed) {
            return new Answer(Json.object(out -> {
                out.writeNumberField("result", timers.size());
                if (next != null) {
                    out.writeNumberField("next_due_micros", next.dueMicros());
                    out.writeNumberField("next_id", next.id());
                }
                out.writeArrayFieldStart("timers");
                for (Timer timer : listed ? timers : List.<Timer>of()) {
                    out.writeStartObject();
                    out.writeNumberField("id", timer.id());
                    out.writeNumberField("due_micros", timer.dueMicros());
                    out.writeStringField("from", timer.channel().from());
                    out.writeStringField("to", addresseeOf(state, catalog, timer));
                    out.writeStringField("method", timer.letter().method());
                    out.writeEndObject();
                }
                out.writeEndArray();
            }));
        }
    }

    public static TimerQuery parse(String text) throws Refusal {
        Matcher parts = TEXT.matcher(text);
        try {
            if (parts.matches()) {
                var start = new Timer.Place(Long.parseLong(parts.group(5)), Long.parseLong(parts.group(6)));
                return new TimerQuery(
                        parts.group(1), parts.group(2), parts.group(3), Long.parseLong(parts.group(4)), start);
            }
        } catch (NumberFormatException _) {
            // It is too large.
        }
        throw new Refusal(Code.BAD_REQUEST, "this is no query of timers: use `stillframe timers`");
    }

    public String toText() {
        return String.join("\n", from, to, method, "" + id, "" + start.dueMicros(), "" + start.id());
    }

    public TimerQuery startingAt(Timer.Place place) {
        return new TimerQuery(from, to, method, id, place);
    }

    /** The shards whose timers it must look at. One that is being handed over may be among them. */
    public List<String> shards(Rows state, Catalog catalog) {
        return Timer.shards(state).stream()
                .filter(shard -> from.isEmpty() || from.equals(shard) || from.equals(serviceOf(state, catalog, shard)))
                .filter(shard -> id == 0 || Timer.find(state, shard, id) != null)
                .toList();
    }

    public Page page(Rows state, Catalog catalog, List<String> shards) {
        List<Timer> seen = id == 0
                ? Timer.first(state, shards, start, PAGE_TIMERS)
                : shards.stream()
                        .flatMap(shard -> Stream.ofNullable(Timer.find(state, shard, id)))
                        .toList();
        Timer.Place next = id != 0 || seen.isEmpty() || seen.getLast().isCall()
                ? null
                : seen.getLast().place().next();
        return new Page(
                seen.stream()
                        .filter(timer -> !timer.isCall())
                        .filter(timer -> to.isEmpty() || to.equals(addresseeOf(state, catalog, timer)))
                        .filter(timer ->
                                method.isEmpty() || method.equals(timer.letter().method()))
                        .toList(),
                next == null || Timer.first(state, shards, next, 1).isEmpty() ? null : next);
    }

    /** A service, since its shard is settled only when the timer is due. */
    private static String addresseeOf(Rows state, Catalog catalog, Timer timer) {
        return serviceOf(state, catalog, timer.channel().to());
    }

    private static String serviceOf(Rows state, Catalog catalog, String shard) {
        return catalog.serviceNameOf(MergedQueues.heirOf(catalog, state, shard));
    }
}
