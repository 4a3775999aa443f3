package dev.stillframe.core.updates.submit;

import dev.stillframe.core.base.cluster.HeapShare;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.HeapBytes;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Catalogs;
import dev.stillframe.core.group.catalog.LostTime;
import dev.stillframe.core.group.work.ServiceJobs;
import dev.stillframe.core.reads.chain.Chains;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Overload;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.call.TokenMark;
import dev.stillframe.core.runtime.frame.Frames;
import dev.stillframe.core.runtime.frame.Tokens;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Takes clients' updates: checks each, finds its shard, and submits it to that group's leader. */
public final class Updates {
    private static final int LEAST_MOST_OPEN = 2048;
    private static final int HEAP_BYTES_PER_OPEN = 128 << 10;

    /** These are bounded by their number alone, so that large ones cannot crowd them out. */
    private static final int SMALL_ARGUMENT_BYTES = 1024;

    /** A longer argument is not sent in both its forms, and its leader parses it again. */
    private static final int SENT_PARSED_BYTES = 4096;

    /** A node that refuses updates takes one part in this many more, if they only settle those refusals. */
    private static final int SETTLING_PARTS = 8;

    private static final int MOST_KEY_CHARS = 255;
    private static final long CATCH_UP_MICROS = 500_000;

    private record Open(
            Request request, long keyMark, long after, long arrivedAt, long deadlineAt, Consumer<Response> done) {}

    /** An update that some code refused, perhaps because this node has yet to hear of a deployment. */
    private record Unplaced(Open update, Catalog catalog, Failure failure) {}

    private final Node node;
    private final int mostOpen;
    private final Parser parser;
    private final LongPredicate knowsCodeAt;
    private final Catalogs catalogs;
    private final Frames frames;
    private final Tokens tokens;
    private final Submissions submissions;
    private final Window window = new Window();
    private final List<Unplaced> unplaced = new ArrayList<>();

    /** {@code knowsCodeAt} says whether the catalogs have heard of every deployment up to a frame. */
    public Updates(
            Node node,
            ServiceJobs jobs,
            LongPredicate knowsCodeAt,
            Catalogs catalogs,
            Frames frames,
            Tokens tokens,
            Submissions submissions) {
        this.node = node;
        this.mostOpen =
                Math.clamp(node.settings().heapBytes() / HEAP_BYTES_PER_OPEN, LEAST_MOST_OPEN, 8 * LEAST_MOST_OPEN);
        this.parser = new Parser(node, jobs, catalogs);
        this.knowsCodeAt = knowsCodeAt;
        this.catalogs = catalogs;
        this.frames = frames;
        this.tokens = tokens;
        this.submissions = submissions;
    }

    /** {@code parsed} is null unless a lane has parsed the update already. */
    public void submit(Request request, @Nullable Parsed parsed, long keyMark, Consumer<Response> done) {
        try {
            String key = request.idempotencyKey();
            if (key != null && (key.isEmpty() || key.length() > MOST_KEY_CHARS)) {
                throw new Refusal(Code.BAD_REQUEST, "an idempotency key has 1 to " + MOST_KEY_CHARS + " characters");
            }
            if (request.callId() != null
                    && (key == null
                            || request.callId().isEmpty()
                            || request.callId().length() > MOST_KEY_CHARS)) {
                throw new Refusal(
                        Code.BAD_REQUEST,
                        "Stillframe-Call has 1 to " + MOST_KEY_CHARS + " characters, and needs an Idempotency-Key");
            }
            if (request.settles() && request.callId() == null) {
                throw new Refusal(Code.BAD_REQUEST, "to settle a call, send its Idempotency-Key and Stillframe-Call");
            }
            long after = tokens.frameOf(request.token());
            Consumer<Response> reply = request.settles() ? response -> done.accept(Settlement.replyTo(response)) : done;
            Open update = new Open(
                    request, keyMark, after, node.now(), node.now() + request.allowedMicros(node.limits()), reply);
            frames.tokenCheck()
                    .check(after, TokenMark.of(request.token()), request.token(), update.deadlineAt(), refusal -> {
                        if (refusal == null) {
                            take(update, parsed);
                        } else {
                            done.accept(refusal);
                        }
                    });
        } catch (Refusal e) {
            done.accept(e.failure());
        }
    }

    private void take(Open update, @Nullable Parsed parsed) {
        Request request = update.request();
        node.clock().hearToken(update.after());
        try {
            if (request.settles() && request.argument().length == 0) {
                // Its argument may have been too large to send, so nothing says which shard it was for.
                recall(update, catalogs.newest(), Settlement.BARRED_EVERYWHERE);
                return;
            }
            parser.note(request);
            if (parsed != null) {
                forward(update, parsed);
                return;
            }
            int bytes = request.argument().length;
            refuseIf(unplaced.size() + parser.count() >= 2 * mostOpen
                    || (bytes > SMALL_ARGUMENT_BYTES
                            && (parser.bytes() > mostBytes() || !node.memory().hasRoom(HeapBytes.of(bytes)))));
            parse(update);
        } catch (Refusal e) {
            update.done().accept(e.failure());
        }
    }

    public void turn() {
        if (!unplaced.isEmpty()) {
            List<Unplaced> waiting = List.copyOf(unplaced);
            unplaced.clear();
            waiting.forEach(this::reconsider);
        }
        parser.turn();
    }

    public int count() {
        return unplaced.size() + parser.count() + submissions.count();
    }

    private void parse(Open update) {
        parser.add(
                update.request(), update.deadlineAt(), parsing -> place(update, parsing), () -> refuseAsLate(update));
    }

    private void place(Open update, Parser.Parsing parsing) {
        if (parsing.parsed != null) {
            forward(update, parsing.parsed);
        } else {
            reconsider(new Unplaced(update, parsing.catalog, Objects.requireNonNull(parsing.failure)));
        }
    }

    private void refuseAsLate(Open update) {
        String name = node.topology().nodeName(node.self());
        update.done()
                .accept(new Failure(
                        Code.DEADLINE, name + " was too busy to take this update up by its deadline: send it again"));
    }

    private void forward(Open update, Parsed parsed) {
        Request request = update.request();
        boolean small = Math.max(request.argument().length, parsed.argument().length) <= SENT_PARSED_BYTES;
        Command call = new Command.Call(
                request.to(parsed.shard()),
                small ? parsed : null,
                request.service().equals(parsed.shard()));
        try {
            refuseUnlessRoom(parsed.group(), request);
        } catch (Refusal e) {
            update.done().accept(e.failure());
            return;
        }
        submissions.submit(
                parsed.group(), call, update.keyMark(), update.after(), update.deadlineAt(), (response, stamp) -> {
                    if (stamp > 0) {
                        window.settled();
                    }
                    update.done().accept(response);
                });
    }

    /** A refusal stands once this node knows that it came from the code which the caller may expect. */
    private void reconsider(Unplaced refused) {
        Open update = refused.update();
        Catalog newest = catalogs.current();
        if (newest != null && newest != refused.catalog() && refused.failure().code() != Code.OVERLOADED) {
            parse(update);
        } else if ((newest != null && isCurrent(update, newest))
                || refused.failure().code() == Code.OVERLOADED) {
            refuse(refused);
        } else if (node.timers().isDue(giveUpAt(update))) {
            update.done()
                    .accept(new Failure(
                            Code.UNAVAILABLE,
                            node.topology().nodeName(node.self()) + " trails its group, and as far as it knows "
                                    + refused.failure().message()));
        } else {
            unplaced.add(refused);
        }
    }

    private Failure orLostToken(Unplaced refused) {
        Request request = refused.update().request();
        Code code = refused.failure().code();
        int home = Chains.homeGroup(node.settings());
        try {
            if (code == Code.NOT_FOUND || code == Code.BAD_REQUEST) {
                Catalog catalog = refused.catalog();
                LostTime.requireKept(
                        LostTime.explainingRefusal(catalog.lost(), catalog, request.service(), home),
                        refused.update().after(),
                        TokenMark.of(request.token()));
            }
            return refused.failure();
        } catch (Refusal e) {
            return e.failure();
        }
    }

    private void refuse(Unplaced refused) {
        Open update = refused.update();
        Catalog catalog = refused.catalog();
        Failure failure = orLostToken(refused);
        if (update.request().settles()) {
            recall(update, catalog, Settlement.BARRED_EVERYWHERE);
        } else if (Recall.isDue(node, update.request(), refused.failure())) {
            recall(update, catalog, failure);
        } else {
            update.done().accept(failure);
        }
    }

    private void recall(Open update, Catalog catalog, Failure failure) {
        Request request = update.request();
        List<Integer> groups = Recall.groupsOf(node, catalog, request);
        try {
            for (int group : groups) {
                refuseUnlessRoom(group, request);
            }
        } catch (Refusal e) {
            update.done().accept(e.failure());
            return;
        }
        // Groups that agree on the layout cannot let a shard slip between them, unasked and unbarred.
        String layout =
                request.settles() ? Recall.layoutOf(node, catalog, catalog.serviceMeantBy(request.service())) : null;
        var command = new Command.Recall(request.to(request.service()), layout);
        new Recall(submissions, command, update.keyMark(), update.after(), update.deadlineAt(), failure, update.done())
                .ask(groups);
    }

    private void refuseUnlessRoom(int group, Request request) throws Refusal {
        int bytes = request.argument().length;
        refuseIf((bytes > SMALL_ARGUMENT_BYTES && !hasRoom(group, HeapBytes.of(bytes)))
                || (submissions.count() >= mostOpen + (request.settles() ? mostOpen / SETTLING_PARTS : 0)
                        && submissions.count(group) >= mostOpen / 2));
        if (!request.settles() && !fitsWindow(group)) {
            throw Overload.UPDATE_QUEUE.refusal(
                    "the cluster is short of processor time, and has more updates than it can commit promptly");
        }
        // In HTTP/1.1 each update that waits holds a connection, of which a node has no more than it has room for
        // updates.
        long share = mostOpen / 2 / node.topology().groupNumbers().size();
        if (submissions.count(group) >= share && submissions.isStalled(group)) {
            throw Overload.WAITING_CALLS.refusal(
                    share + " updates already wait here for " + Topology.groupName(group) + ", which does not reply");
        }
    }

    private boolean fitsWindow(int group) {
        window.review(node.clock().now() - frames.stable(), submissions.isStrained(), node.now());
        return window.admits(
                submissions.count(),
                submissions.count(group),
                node.topology().groupNumbers().size(),
                node.now());
    }

    /** A node that has been cut off may be prompt again before its stable frame has moved. */
    private boolean isCurrent(Open update, Catalog code) {
        long oldest = node.clock().now() - node.limits().micros(Limit.STALENESS_MS);
        return !code.mayAwaitEquipment(node.topology(), node.group())
                && frames.isPrompt()
                && knowsCodeAt.test(Math.max(Math.max(frames.stable(), oldest), update.after()));
    }

    private long mostBytes() {
        return Math.min(
                HeapShare.OPEN_UPDATES.of(node.settings().heapBytes()),
                node.memory().largeBytes() / 3);
    }

    /** A group that is down may fill its own share, and no other group's. */
    private boolean hasRoom(int group, long bytes) {
        long mostBytes = mostBytes();
        return node.memory().hasRoom(bytes)
                && (submissions.bytes() <= mostBytes
                        || submissions.bytes(group)
                                <= mostBytes / node.topology().groupNumbers().size());
    }

    /** Loading code ends soon by itself, as does a start. Catching up may take long, so the client had better try another node. */
    private long giveUpAt(Open update) {
        Catalog code = catalogs.current();
        boolean loading = code == null || code.shards().isEmpty();
        return loading ? update.deadlineAt() : Math.min(update.deadlineAt(), update.arrivedAt() + CATCH_UP_MICROS);
    }

    private static void refuseIf(boolean full) throws Refusal {
        if (full) {
            throw Overload.UPDATE_QUEUE.refusal("this node has too many updates under way");
        }
    }
}
