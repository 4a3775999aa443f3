package dev.stillframe.core.submit;

import dev.stillframe.core.call.Code;
import dev.stillframe.core.call.Failure;
import dev.stillframe.core.call.Refusal;
import dev.stillframe.core.call.Request;
import dev.stillframe.core.call.Response;
import dev.stillframe.core.catalog.Catalogs;
import dev.stillframe.core.catalog.Shard;
import dev.stillframe.core.frame.Frames;
import dev.stillframe.core.frame.Tokens;
import dev.stillframe.core.ledger.Ledger;
import dev.stillframe.core.node.Node;
import dev.stillframe.core.run.Arguments;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Takes clients' updates: checks each, finds its shard, and submits it to that group's leader. */
public final class Updates {
    private static final int MOST_OPEN = 2048;
    private static final int MOST_OPEN_HEAP_PERCENT = 10;

    /** These are bounded by their number alone, so that large ones cannot crowd them out. */
    private static final int SMALL_ARGUMENT_BYTES = 1024;

    private static final int MOST_KEY_CHARS = 255;
    private static final long CATCH_UP_MICROS = 500_000;

    /** An update that this node could not place, perhaps because it has yet to hear of a deployment. */
    private record Unplaced(Request request, long after, long arrivedAt, long deadlineAt, Consumer<Response> done) {}

    private final Node node;
    private final Ledger ledger;
    private final Catalogs catalogs;
    private final Frames frames;
    private final Tokens tokens;
    private final Submissions submissions;
    private final List<Unplaced> unplaced = new ArrayList<>();

    public Updates(Node node, Ledger ledger, Catalogs catalogs, Frames frames, Tokens tokens, Submissions submissions) {
        this.node = node;
        this.ledger = ledger;
        this.catalogs = catalogs;
        this.frames = frames;
        this.tokens = tokens;
        this.submissions = submissions;
    }

    public void submit(Request request, Consumer<Response> done) {
        try {
            String key = request.idempotencyKey();
            if (key != null && (key.isEmpty() || key.length() > MOST_KEY_CHARS)) {
                throw new Refusal(Code.BAD_REQUEST, "an idempotency key has 1 to " + MOST_KEY_CHARS + " characters");
            }
            long after = tokens.frameOf(request.token());
            node.clock().hearToken(after);
            Unplaced update =
                    new Unplaced(request, after, node.now(), node.now() + request.allowedMicros(node.limits()), done);
            if (!place(update)) {
                refuseIf(unplaced.size() >= MOST_OPEN);
                unplaced.add(update);
            }
        } catch (Refusal e) {
            done.accept(e.failure());
        }
    }

    public void turn() {
        if (!unplaced.isEmpty()) {
            List<Unplaced> waiting = List.copyOf(unplaced);
            unplaced.clear();
            waiting.stream().filter(update -> !place(update)).forEach(unplaced::add);
        }
    }

    public int count() {
        return unplaced.size() + submissions.count();
    }

    /** Returns false if it is too early to tell. */
    private boolean place(Unplaced update) {
        Request request = update.request();
        try {
            Shard shard = Arguments.bind(request, catalogs.newest(), node.limits(), node.group())
                    .shard();
            Command call = new Command.Call(request.to(shard.name()));
            refuseIf((request.argument().length > SMALL_ARGUMENT_BYTES && !hasRoom(shard.group(), call.bytes()))
                    || (submissions.count() >= MOST_OPEN && submissions.count(shard.group()) >= MOST_OPEN / 2));
            submissions.submit(
                    shard.group(),
                    call,
                    update.after(),
                    update.deadlineAt(),
                    (response, _) -> update.done().accept(response));
        } catch (Refusal e) {
            long frame = Math.max(frames.stable(), update.after());
            boolean current = frames.isPrompt()
                    && ledger.hasSealed(frame)
                    && catalogs.of(ledger.tip().state()) != null;
            if (current || e.failure().code() == Code.OVERLOADED) {
                update.done().accept(e.failure());
            } else if (node.timers().isDue(giveUpAt(update))) {
                update.done()
                        .accept(new Failure(
                                Code.UNAVAILABLE,
                                node.topology().nodeName(node.self()) + " trails its group, and as far as it knows "
                                        + e.getMessage()));
            } else {
                return false;
            }
        }
        return true;
    }

    /** A group that is down may fill its own share, and no other group's. */
    private boolean hasRoom(int group, long bytes) {
        long mostBytes = Math.min(
                node.settings().heapBytes() / 100 * MOST_OPEN_HEAP_PERCENT,
                node.memory().largeBytes() / 3);
        return node.memory().hasRoom(bytes)
                && (submissions.bytes() <= mostBytes
                        || submissions.bytes(group)
                                <= mostBytes / node.topology().groups());
    }

    /** Loading code ends soon by itself. Catching up may take long, so the client had better try another node. */
    private long giveUpAt(Unplaced update) {
        boolean loading = catalogs.of(ledger.tip().state()) == null;
        return loading ? update.deadlineAt() : Math.min(update.deadlineAt(), update.arrivedAt() + CATCH_UP_MICROS);
    }

    private static void refuseIf(boolean full) throws Refusal {
        if (full) {
            throw new Refusal(Code.OVERLOADED, "this node has too many updates under way");
        }
    }
}
