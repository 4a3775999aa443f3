package dev.stillframe.core.reads.export;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Json;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.frame.Tokens;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;

/** Makes a client's answer of the groups' parts. */
final class ScanParts {
    private ScanParts() {}

    /** @param lines all changes up to the stamp, in the order of theirs */
    static Response ofChanges(
            AskExport ask, List<Exported.Line> lines, long upTo, boolean more, Tokens tokens, long mostBytes) {
        return answer(ask, lines, upTo, tokens, mostBytes, out -> {
            out.writeStringField("since", Long.toString(ask.frame()));
            out.writeBooleanField("more", more);
        });
    }

    static Response ofRows(AskExport ask, Exported holder, Tokens tokens, long mostBytes) {
        ScanPart next = holder.next();
        return answer(ask, holder.lines(), ask.frame(), tokens, mostBytes, out -> {
            out.writeArrayFieldStart("columns");
            for (String column : holder.columns()) {
                out.writeString(column);
            }
            out.writeEndArray();
            out.writeStringField(
                    "next", next == null ? null : next.text(tokens.issue(ask.frame()), ask.service(), ask.table()));
        });
    }

    /** An answer that left a row out would make the follower's copy wrong. */
    static Failure lacking(AskExport ask, Exported part) {
        String reason = part.lines().stream()
                .map(line -> new String(line.json(), StandardCharsets.UTF_8))
                .collect(Collectors.joining());
        return ask.page() == null
                ? new Failure(Code.BAD_TOKEN, reason + ": begin again with the table's rows")
                : new Failure(Code.SERVICE_ERROR, reason + ": rewrite or delete it");
    }

    static Failure notFound(AskExport ask) {
        return new Failure(
                Code.NOT_FOUND,
                "no service named " + ask.service() + " with a table named " + ask.table() + " is deployed");
    }

    static Failure deployedAnew() {
        return new Failure(
                Code.BAD_TOKEN, "the table has been deployed anew since this token: begin again with its rows");
    }

    /** For what cannot be parted, and is too large for this node with nothing beside it. To wait would not help. */
    static Failure tooLarge(AskExport ask) {
        return ask.page() == null
                ? tooMuchInABlock(ask, "this node has room for in one answer, or several did that must come together")
                : new Failure(
                        Code.SERVICE_ERROR,
                        "the table's next row is longer as JSON than this node has room for: shorten it, or give the nodes a larger heap");
    }

    static Failure tooMuchInABlock(AskExport ask, String bound) {
        return new Failure(
                Code.BAD_TOKEN,
                "one block changed more of " + ask.service() + "." + ask.table() + " than " + bound
                        + ": begin again with the table's rows");
    }

    static Failure outOfOrder(AskExport ask) {
        return new Failure(
                Code.BAD_TOKEN,
                "the table's groups have lost touch since this token's frame, so "
                        + (ask.page() == null
                                ? "its changes until they met again would have to come in one answer, and are too many"
                                : "it may not be a state that the table had")
                        + ": begin again with the table's rows");
    }

    /** No replica can give what is asked. {@code forgotten} is whether one said that its past does not reach so far. */
    static Failure beginAgain(AskExport ask, boolean forgotten, Limits limits) {
        String reason;
        if (ask.page() == null) {
            reason = forgotten
                    ? "the cluster no longer keeps the changes since this token, or the table has been deployed anew since"
                    : "a group that had a part of the table since this token is gone, or no longer has the table";
        } else if (forgotten && ask.page().sameSince() != ScanPart.UNCHECKED) {
            reason =
                    "the table has been deployed anew since the page before, or its replicas have restarted, or no longer have this frame";
        } else {
            reason = forgotten
                    ? "the cluster no longer has this token's frame (" + limits.describe(Limit.SNAPSHOT_WINDOW_MS) + ")"
                    : "the service has been resharded since the first page, or its table or its group is gone";
        }
        return new Failure(Code.BAD_TOKEN, reason + ": begin again with the table's rows");
    }

    /** It is measured first, so that its lines are copied once, and only if it can be sent. */
    private static Response answer(
            AskExport ask, List<Exported.Line> lines, long frame, Tokens tokens, long mostBytes, Json.Writer rest) {
        byte[] head = (ask.page() == null ? "{\"changes\":[" : "{\"rows\":[").getBytes(StandardCharsets.UTF_8);
        byte[] fields = Json.object(out -> {
            rest.write(out);
            out.writeStringField("frame", Long.toString(frame));
            out.writeStringField("token", tokens.issue(frame));
        });
        long length = head.length + Exported.jsonBytesOf(lines) + Math.max(0, lines.size() - 1) + 1 + fields.length;
        if (length > mostBytes) {
            return tooLarge(ask);
        }
        ByteBuffer json = ByteBuffer.allocate((int) length).put(head);
        for (Exported.Line line : lines) {
            if (json.position() > head.length) {
                json.put((byte) ',');
            }
            json.put(line.json());
        }
        // A comma takes the place of the fields' opening brace.
        return new Answer(json.put((byte) ']')
                .put((byte) ',')
                .put(fields, 1, fields.length - 1)
                .array());
    }
}
