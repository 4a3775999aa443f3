package dev.stillframe.core.reads.export;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Json;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.frame.Tokens;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/** Makes a client's answer of every group's part. */
final class Pages {
    private Pages() {}

    /** The changes up to the stamp that every group has reached, in the order of their stamps. */
    static Response ofChanges(List<Exported> parts, Tokens tokens) {
        long upTo = parts.stream().mapToLong(Exported::upTo).min().orElseThrow();
        boolean more = parts.stream().anyMatch(part -> part.outcome() == Exported.Outcome.SOME);
        List<Exported.Line> lines = parts.stream()
                .flatMap(part -> part.lines().stream())
                .filter(line -> line.stamp() <= upTo)
                .sorted(Comparator.comparingLong(Exported.Line::stamp))
                .toList();
        return answer("changes", lines, upTo, tokens, out -> out.writeBooleanField("more", more));
    }

    /** While a shard is handed over, two groups have the same rows of it. */
    static Response ofRows(List<Exported> parts, long frame, Tokens tokens) {
        Exported holder = parts.stream()
                .filter(part -> part.outcome() == Exported.Outcome.ALL)
                .findFirst()
                .orElse(null);
        if (holder == null) {
            return new Failure(Code.BAD_TOKEN, "the service has been resharded since the first page: begin again");
        }
        Page next = holder.next();
        return answer(
                "rows",
                holder.lines(),
                frame,
                tokens,
                out -> out.writeStringField("next", next == null ? null : next.text()));
    }

    /** An answer that left a row out would make the follower's copy wrong. */
    static Failure lacking(AskExport ask, Exported part) {
        String reason = part.lines().stream().map(Exported.Line::json).collect(Collectors.joining());
        return ask.page() == null
                ? new Failure(Code.BAD_TOKEN, reason + ": begin again with the table's rows")
                : new Failure(Code.SERVICE_ERROR, reason + ": rewrite or delete it");
    }

    static Failure tooOld(AskExport ask, int group, Limits limits) {
        String lacks = ask.page() == null
                ? " no longer keeps the changes since this token"
                : " no longer has this token's frame (" + limits.describe(Limit.SNAPSHOT_WINDOW_MS) + ")";
        return new Failure(Code.BAD_TOKEN, Topology.groupName(group) + lacks + ": begin again with the table's rows");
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
