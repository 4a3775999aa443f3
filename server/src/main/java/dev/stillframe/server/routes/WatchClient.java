package dev.stillframe.server.routes;

import dev.stillframe.core.reads.watch.WatchEvent;
import dev.stillframe.core.reads.watch.WatchRequest;
import dev.stillframe.core.reads.watch.WatchStream;
import dev.stillframe.core.reads.watch.Watcher;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.server.http.EventStream;
import dev.stillframe.server.http.Reply;
import dev.stillframe.server.lane.HttpLane;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes a stream's events to an HTTP client, for as long as that may have them. The reply waits for the first. */
final class WatchClient implements Watcher {
    private final Shared shared;
    private final Principal who;
    private final WatchRequest request;
    private final boolean listed;
    private final EventStream events;

    /** Null once it has replied. */
    private @Nullable Consumer<Reply> reply;

    private @Nullable WatchStream stream;

    /** How many of its watches count against its user's limit. */
    private int places;

    WatchClient(
            Shared shared,
            Principal who,
            WatchRequest request,
            boolean listed,
            boolean chunked,
            Consumer<Reply> reply) {
        this.shared = shared;
        this.who = who;
        this.request = request;
        this.listed = listed;
        this.reply = reply;
        this.events = new EventStream(chunked, this::release);
    }

    void open(HttpLane lane) {
        Reply refusal = objection();
        while (refusal == null && places < request.reads().size()) {
            Failure limit = who.openWatch();
            places += limit == null ? 1 : 0;
            refusal = limit == null ? null : Reply.of(limit);
        }
        if (refusal == null) {
            Failure excess = who.admit(places);
            refusal = excess == null ? null : Reply.of(excess);
        }
        if (refusal == null) {
            stream = lane.watch(request, this);
        } else {
            end(refusal);
        }
    }

    @Override
    public boolean isReady() {
        return reply != null || events.isReady();
    }

    @Override
    public void show(WatchEvent event) {
        Reply refusal = objection();
        if (refusal != null) {
            end(refusal);
            return;
        }
        Consumer<Reply> first = reply;
        reply = null;
        byte[] text = WatchEvents.of(event, first != null, listed, this::bodyOf);
        if (first != null) {
            first.accept(Reply.streaming(text, events));
        } else {
            events.send(text);
        }
    }

    @Override
    public void end(Failure why) {
        end(replyTo(request.reads().getFirst(), why));
    }

    private void end(Reply failure) {
        release();
        Consumer<Reply> first = reply;
        reply = null;
        if (first != null) {
            first.accept(failure);
        } else {
            events.end(failure);
        }
    }

    /** It is asked before each event, since tokens expire, keys are revoked, and a deployment can give a shard's name to a service. */
    private @Nullable Reply objection() {
        Reply refusal = who.refusal();
        for (int i = 0; refusal == null && i < request.reads().size(); i++) {
            refusal = Access.refusalOf(who.key(), request.reads().get(i).service(), shared.likelyCatalog);
        }
        return refusal;
    }

    private byte[] bodyOf(WatchEvent.Change change) {
        return replyTo(request.reads().get(change.index()), change.response()).body();
    }

    private Reply replyTo(Request read, Response response) {
        if (response instanceof Failure failure) {
            shared.failures.note(read, null, failure);
        }
        return Reply.of(CallRoute.shownTo(who.key(), read, response));
    }

    private void release() {
        if (stream != null) {
            stream.close();
        }
        for (; places > 0; places--) {
            who.closeWatch();
        }
    }
}
