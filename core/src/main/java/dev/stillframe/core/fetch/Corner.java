package dev.stillframe.core.fetch;

import dev.stillframe.core.cache.RowCache;
import dev.stillframe.core.ledger.StateKeys;
import dev.stillframe.core.link.Hop;
import dev.stillframe.core.link.LinkMessage;
import dev.stillframe.core.link.Tag;
import dev.stillframe.core.metrics.Counter;
import dev.stillframe.core.node.Node;
import dev.stillframe.core.wire.Decoder;
import dev.stillframe.core.wire.Encoder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * A node's part as the last relay before a replica. It answers fetches and follows in that replica's name from its own
 * exact cache, and passes on only the rows that it lacks. So a hot group serves a column, and not the whole grid. A
 * corner never asks twice: that is left to the origin.
 */
final class Corner {
    private static final int MOST_PASSED = 8192;
    private static final long KEPT_MICROS = 1_000_000;

    /** A fetch whose missing rows, null in {@code rows}, have been asked for. */
    private record Passed(int asker, int replica, Fetch fetch, byte[] @Nullable [] rows, long at) {}

    private final Node node;
    private final SequencedMap<Long, Passed> passed = new LinkedHashMap<>();
    private final Encoder answer = new Encoder();
    private long nextId;

    Corner(Node node) {
        this.node = node;
        this.nextId = node.settings().hasGrid() ? node.host().random().nextLong() : 0;
    }

    /** Returns whether the message is dealt with. {@code upstream} is this node's own for the target's group. */
    boolean intercept(Hop hop, Upstream upstream) {
        if (hop.returning() || (hop.inner() != Tag.FETCH && hop.inner() != Tag.FOLLOW)) {
            return false;
        }
        if (node.router().isLagging(hop.target())) {
            reply(hop.origin(), hop.target(), new Avoid());
            return false;
        }
        if (!upstream.isCaching() || !node.router().isNeighbour(hop.target())) {
            return false;
        }
        return hop.inner() == Tag.FOLLOW ? follow(hop, upstream) : fetch(hop, Fetch.read(hop.body()), upstream);
    }

    /** Returns whether the answer was to a fetch of this corner's. */
    boolean fetched(long id, Decoder in, Feed feed) {
        Passed asked = passed.isEmpty() ? null : passed.remove(id);
        if (asked == null) {
            return false;
        }
        Fetch fetch = asked.fetch();
        long height = in.varint();
        for (int i = 0; i < asked.rows().length && in.remaining() > 0; i++) {
            if (asked.rows()[i] == null) {
                byte[] key = fetch.keys().get(i);
                byte[] row = in.optionalBytes();
                feed.remember(key, StateKeys.hash(key), row, fetch.frame());
                asked.rows()[i] = row == null ? RowCache.ABSENT : row;
            }
        }
        answer(asked, height);
        return true;
    }

    /** Returns whether the refusal was of a fetch of this corner's. */
    boolean behind(Behind behind) {
        Passed asked = passed.remove(behind.id());
        if (asked != null) {
            reply(asked.asker(), asked.replica(), new Behind(asked.fetch().id(), behind.tooOld(), behind.sealing()));
        }
        return asked != null;
    }

    private boolean follow(Hop hop, Upstream upstream) {
        upstream.interest().lookedUp(0);
        Changes changes = upstream.interest().isPaused()
                ? null
                : upstream.feed().after(Follow.read(hop.body()).height());
        if (changes != null) {
            reply(hop.origin(), hop.target(), changes);
        }
        return changes != null;
    }

    private boolean fetch(Hop hop, Fetch fetch, Upstream upstream) {
        if (fetch.keys().isEmpty() || !fetch.scans().isEmpty()) {
            return false;
        }
        upstream.interest().lookedUp(fetch.keys().size());
        Feed feed = upstream.feed();
        long height = feed.heightAt(fetch.frame());
        byte[] @Nullable [] rows = new byte[fetch.keys().size()][];
        List<byte[]> missing = new ArrayList<>(rows.length);
        for (int i = 0; i < rows.length; i++) {
            byte[] key = fetch.keys().get(i);
            rows[i] = height < 0 ? null : feed.cached(key, StateKeys.hash(key), fetch.frame());
            if (rows[i] == null) {
                missing.add(key);
            }
        }
        node.counters().add(Counter.ROWS_SHIELDED, rows.length - missing.size());
        Passed asked = new Passed(hop.origin(), hop.target(), fetch, rows, node.now());
        if (missing.isEmpty()) {
            answer(asked, height);
        } else {
            forgetOld();
            passed.put(nextId, asked);
            node.send(hop.target(), new Fetch(nextId++, fetch.frame(), missing, List.of()));
        }
        return true;
    }

    /** Like a replica's, the answer may stop short, and the origin then asks for the rest. */
    private void answer(Passed asked, long height) {
        answer.truncate(0).i64(asked.fetch().id()).varint(height);
        for (byte[] row : asked.rows()) {
            if (row == null) {
                break;
            }
            answer.optionalBytes(row == RowCache.ABSENT ? null : row);
        }
        node.outbox().pass(Hop.of(asked.replica(), asked.asker(), Tag.FETCHED, answer));
    }

    private void reply(int asker, int replica, LinkMessage message) {
        message.write(answer.truncate(0));
        node.outbox().pass(Hop.of(replica, asker, message.tag(), answer));
    }

    private void forgetOld() {
        while (!passed.isEmpty()
                && (passed.size() >= MOST_PASSED
                        || node.now() - passed.firstEntry().getValue().at() > KEPT_MICROS)) {
            passed.pollFirstEntry();
        }
    }
}
