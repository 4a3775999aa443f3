package dev.stillframe.core.reads.export;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Overload;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.call.TokenMark;
import dev.stillframe.core.runtime.frame.Frames;
import dev.stillframe.core.runtime.frame.Tokens;
import dev.stillframe.core.runtime.frame.WholeFrame;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Takes clients' requests for a table's rows or changes, and chooses their frames. */
public final class Exports {
    /** For each table, so that requests which wait for a silent group leave room for the tables of other groups. */
    private static final int MOST_OPEN = 16;

    private static final int MOST_TABLES = 64;

    /** The clients wait for 5 s, and must hear how it has ended. */
    public static final long DEADLINE_MICROS = 4_500_000;

    /** For how long a request that a slow link has outlasted is kept for its repeat. */
    private static final long KEPT_MICROS = 15_000_000;

    /** @param done null once it has been told to try again */
    private record Open(Export export, @Nullable Consumer<Response> done) {}

    private final Node node;
    private final Informants informants;
    private final Frames frames;
    private final Tokens tokens;
    private final List<Open> open = new ArrayList<>();
    private final Map<List<String>, Integer> counts = new HashMap<>();

    public Exports(Node node, Frames frames, Tokens tokens) {
        this.node = node;
        this.informants = new Informants(node);
        this.frames = frames;
        this.tokens = tokens;
    }

    /** The changes after a token, or with none a token for the present. */
    public void changes(String service, String table, @Nullable String token, Consumer<Response> done) {
        begin(service, table, token, null, null, done);
    }

    /** A page of the rows at a token's frame, or with none at a recent one. With no page, it is the first. */
    public void rows(
            String service, String table, @Nullable String token, @Nullable String page, Consumer<Response> done) {
        node.timers().refresh();
        try {
            ScanPart.Named named = ScanPart.parse(page, service, table);
            begin(service, table, token, placeOf(named, token), named.earlierToken(), done);
        } catch (Refusal refusal) {
            done.accept(refusal.failure());
        }
    }

    /** A place means something at another frame only if the table has lasted from the one to the other. */
    private ScanPart placeOf(ScanPart.Named named, @Nullable String token) throws Refusal {
        if (named.earlierToken() == null) {
            return named.page();
        }
        long before = tokens.frameOf(named.earlierToken());
        long frame = token == null ? Long.MAX_VALUE : tokens.frameOf(token);
        return frame == before ? named.page() : named.page().ofTableSince(Math.min(frame, before));
    }

    /** Takes an {@link Exported}, which is built only if it could be held. */
    public void receive(int from, Decoder message) {
        Exported.Outline outline = Exported.Outline.of(message);
        Open asked = open.stream()
                .filter(each -> each.export().id() == outline.id())
                .findAny()
                .orElse(null);
        if (asked == null) {
            return;
        }
        long roomBytes = node.memory().exportBytes();
        if (outline.heapBytes() <= roomBytes) {
            asked.export().receive(from, Exported.read(message), roomBytes);
        }
        if (Math.max(outline.heapBytes(), asked.export().bytes()) > roomBytes) {
            end(asked, asked.export().tooLarge());
        }
        shedTo(roomBytes);
    }

    /** Hears that one batch is still arriving from a peer. */
    public void arriving(int peer) {
        node.timers().glance();
        open.forEach(asked -> asked.export().arriving(peer));
    }

    /** The latest give way, so that of requests which do not fit together one is always answered. */
    private void shedTo(long roomBytes) {
        long keptBytes = 0;
        for (Open each : List.copyOf(open)) {
            long bytes = each.export().bytes();
            if (keptBytes + bytes > roomBytes) {
                end(each, Overload.FOLLOWERS.failure("this node has no room for more of any table at present"));
            } else {
                keptBytes += bytes;
            }
        }
    }

    private void end(Open asked, Response response) {
        open.remove(asked);
        if (asked.done() != null) {
            asked.done().accept(response);
        }
    }

    public void turn() {
        if (open.isEmpty()) {
            return;
        }
        for (Open asked : List.copyOf(open)) {
            if (asked.done() != null) {
                advance(asked);
            } else if (node.timers().isDue(asked.export().deadlineAt() + KEPT_MICROS)) {
                open.remove(asked);
            }
        }
    }

    /** A repeat that began anew would send the same rows over the same link, and fail in the same way. */
    private void advance(Open asked) {
        Response response = asked.export().advance();
        if (response instanceof Failure failure
                && failure.code() == Code.UNAVAILABLE
                && asked.export().isOnItsWay()) {
            open.add(new Open(asked.export(), null));
        }
        if (response != null) {
            end(asked, response);
        }
    }

    private Export keptFor(Export repeat) {
        for (Open kept : open) {
            if (kept.done() == null && kept.export().asksTheSameAs(repeat)) {
                open.remove(kept);
                kept.export().resume(repeat.deadlineAt());
                return kept.export();
            }
        }
        return repeat;
    }

    /** With no token it takes a fresh frame, which is not before that of {@code earlierToken}. */
    private void begin(
            String service,
            String table,
            @Nullable String token,
            @Nullable ScanPart page,
            @Nullable String earlierToken,
            Consumer<Response> done) {
        node.timers().refresh();
        long frame;
        boolean judged;
        List<String> name = List.of(service, table);
        try {
            requireRoomFor(name);
            frame = tokens.frameOf(token == null ? earlierToken : token);
            judged = token == null || (earlierToken != null && tokens.frameOf(earlierToken) == frame);
        } catch (Refusal refusal) {
            done.accept(refusal.failure());
            return;
        }
        counts.merge(name, 1, Integer::sum);
        long deadlineAt = node.now() + DEADLINE_MICROS;
        boolean beginning = token == null && (page == null || page.generation() < 0);
        Consumer<Response> counted = response -> {
            counts.computeIfPresent(name, (_, count) -> count == 1 ? null : count - 1);
            Code code = response instanceof Failure failure ? failure.code() : null;
            if (code == Code.BAD_TOKEN && beginning) {
                done.accept(new Failure(Code.UNAVAILABLE, "the table is being deployed, or its groups are changing"));
            } else if (code == Code.NOT_FOUND && token != null) {
                confirmAbsence(service, table, done);
            } else {
                done.accept(response);
            }
        };
        LongConsumer start = at -> {
            AskExport ask = new AskExport(node.host().random().nextLong(), service, table, at, page, 0);
            open.add(new Open(keptFor(new Export(node, informants, frames, tokens, ask, judged, deadlineAt)), counted));
            node.timers().wakeIn(0);
        };
        if (token == null) {
            new WholeFrame(node, frames, deadlineAt, start, counted).seekFresh(frame);
        } else {
            frames.tokenCheck().check(frame, TokenMark.NONE, token, deadlineAt, refusal -> {
                if (refusal == null) {
                    start.accept(frame);
                } else {
                    counted.accept(refusal);
                }
            });
        }
    }

    private void requireRoomFor(List<String> table) throws Refusal {
        if (counts.getOrDefault(table, 0) >= MOST_OPEN) {
            throw Overload.FOLLOWERS.refusal("this node is already reading this table for " + MOST_OPEN + " requests");
        }
        if (!counts.containsKey(table) && counts.size() >= MOST_TABLES) {
            throw Overload.FOLLOWERS.refusal("this node is already reading " + MOST_TABLES + " other tables");
        }
    }

    /** Replicas that have only just passed a token may not have heard that its table is back. A fresh frame tells. */
    private void confirmAbsence(String service, String table, Consumer<Response> done) {
        changes(
                service,
                table,
                null,
                fresh -> done.accept(fresh instanceof Failure ? fresh : ScanParts.deployedAnew()));
    }
}
