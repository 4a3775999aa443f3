package dev.stillframe.core.updates.outside;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.stillframe.core.across.message.Timer;
import dev.stillframe.core.across.move.Move;
import dev.stillframe.core.across.outside.CallQuery;
import dev.stillframe.core.across.outside.Endpoints;
import dev.stillframe.core.across.outside.OutsideCall;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Json;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.updates.lead.BlockBuilder;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;

/** One group's answers to an operator, about its outside calls. Each takes one block. */
public final class OutsideCommands {
    private static final int PAGE_CALLS = 500;

    /** @param nextId where to go on, or 0 at the end */
    private record Page(List<Timer> calls, long nextId) {
        Answer toAnswer(long count, Json.Writer more) {
            return new Answer(Json.object(out -> {
                out.writeNumberField("result", count);
                out.writeNumberField("next_id", nextId);
                more.write(out);
            }));
        }
    }

    private OutsideCommands() {}

    public static Answer list(BlockBuilder builder, String text) throws Refusal {
        Page page = pageOf(builder.run().state(), understood(() -> CallQuery.parse(text)));
        long history = Endpoints.historyOf(builder.run().state());
        return page.toAnswer(page.calls().size(), out -> {
            out.writeArrayFieldStart("calls");
            for (Timer timer : page.calls()) {
                describe(timer, history, out);
            }
            out.writeEndArray();
        });
    }

    /** Each becomes a new call, with another idempotency key, and its callback runs once more. */
    public static Answer retry(BlockBuilder builder, String text) throws Refusal {
        CallQuery query = understood(() -> CallQuery.parse(text));
        Page page = failedPage(builder, query);
        long history = Endpoints.historyOf(builder.run().state());
        List<Timer> allowed = page.calls().stream()
                .filter(timer -> query.inDoubtToo() || !timer.call().isDoubtedIn(history))
                .toList();
        Endpoints endpoints = Endpoints.of(builder.run().state());
        for (Timer timer : allowed) {
            long micros = Math.max(CallsJob.timeOf(builder), timer.call().madeMicros() + 1);
            timer.change(
                    builder.writes(),
                    OutsideCall.madeAt(micros, history, endpoints, timer.call().request()));
        }
        return page.toAnswer(
                allowed.size(),
                out -> out.writeNumberField("in_doubt", page.calls().size() - allowed.size()));
    }

    public static Answer drop(BlockBuilder builder, String text) throws Refusal {
        Page page = failedPage(builder, understood(() -> CallQuery.parse(text)));
        page.calls().forEach(timer -> timer.remove(builder.writes()));
        return page.toAnswer(page.calls().size(), _ -> {});
    }

    private static Page failedPage(BlockBuilder builder, CallQuery query) throws Refusal {
        Page page = pageOf(builder.run().state(), query);
        List<Timer> failed =
                page.calls().stream().filter(timer -> timer.call().failed()).toList();
        if (!failed.stream()
                .allMatch(timer -> CallsJob.mayChange(builder, timer.channel().from()))) {
            throw new Refusal(
                    Code.UNAVAILABLE, "a shard with failed calls is being handed over or resharded: try again");
        }
        return new Page(failed, page.nextId());
    }

    private static Page pageOf(Rows state, CallQuery query) {
        List<String> shards = Timer.shards(state).stream()
                .filter(shard -> !Move.isPartial(state, shard))
                .toList();
        int most = query.firstId() == query.lastId() ? 1 : PAGE_CALLS;
        List<Timer> seen = Timer.first(state, shards, Timer.Place.ofCall(Math.max(0, query.firstId())), most);
        return new Page(
                seen.stream()
                        .filter(timer -> timer.id() <= query.lastId() && query.takes(timer.call()))
                        .toList(),
                seen.isEmpty() || seen.getLast().id() >= query.lastId()
                        ? 0
                        : seen.getLast().id() + 1);
    }

    private static void describe(Timer timer, long history, JsonGenerator out) throws IOException {
        OutsideCall call = timer.call();
        out.writeStartObject();
        out.writeNumberField("id", timer.id());
        out.writeStringField("state", call.failed() ? (call.isDoubtedIn(history) ? "unknown" : "failed") : "waiting");
        out.writeStringField("endpoint", call.request().endpoint());
        out.writeStringField("method", call.request().method());
        out.writeStringField("target", call.request().target());
        out.writeStringField("customer", call.request().customer());
        out.writeStringField(
                "callback", timer.channel().from() + "." + timer.letter().method());
        out.writeStringField("idempotency_key", call.idempotencyKey(timer.id()));
        out.writeNumberField("made_micros", call.madeMicros());
        out.writeNumberField("next_micros", call.nextMicros());
        out.writeNumberField("tries", call.tries());
        out.writeStringField("problem", call.problem());
        out.writeEndObject();
    }

    static <T> T understood(Supplier<T> reading) throws Refusal {
        try {
            return reading.get();
        } catch (IllegalArgumentException | MalformedException e) {
            throw new Refusal(Code.BAD_REQUEST, String.valueOf(e.getMessage()));
        }
    }
}
