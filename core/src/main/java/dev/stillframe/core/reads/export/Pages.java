package dev.stillframe.core.reads.export;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Json;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.frame.Tokens;
import java.util.List;
import java.util.stream.Collectors;

/** Makes a client's answer of the groups' parts. */
final class Pages {
    private Pages() {}

    /** @param lines all changes up to the stamp, in the order of theirs */
    static Response ofChanges(List<Exported.Line> lines, long upTo, boolean more, Tokens tokens) {
        return answer("changes", lines, upTo, tokens, out -> out.writeBooleanField("more", more));
    }

    static Response ofRows(Exported holder, long frame, Tokens tokens) {
        Page next = holder.next();
        return answer(
                "rows",
                holder.lines(),
                frame,
                tokens,
                out -> out.writeStringField("next", next == null ? null : next.text(tokens.issue(frame))));
    }

    /** An answer that left a row out would make the follower's copy wrong. */
    static Failure lacking(AskExport ask, Exported part) {
        String reason = part.lines().stream().map(Exported.Line::json).collect(Collectors.joining());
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

    static Failure tooManyAtOnce() {
        return new Failure(
                Code.BAD_TOKEN,
                "the table's next changes must come in one answer, and are too many: begin again with its rows");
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
        } else {
            reason = forgotten
                    ? "the cluster no longer has this token's frame (" + limits.describe(Limit.SNAPSHOT_WINDOW_MS) + ")"
                    : "the service has been resharded since the first page, or its table or its group is gone";
        }
        return new Failure(Code.BAD_TOKEN, reason + ": begin again with the table's rows");
    }

    private static Answer answer(String field, List<Exported.Line> lines, long frame, Tokens tokens, Json.Writer rest) {
        return new Answer(Json.object(out -> {
            out.writeArrayFieldStart(field);
            for (Exported.Line line : lines) {
                out.writeRawValue(line.json());
            }
            out.writeEndArray();
            rest.write(out);
            out.writeStringField("frame", Long.toString(frame));
            out.writeStringField("token", tokens.issue(frame));
        }));
    }
}
