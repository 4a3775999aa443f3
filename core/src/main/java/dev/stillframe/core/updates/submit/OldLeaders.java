package dev.stillframe.core.updates.submit;

import dev.stillframe.core.app.Program;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.catalog.Placement;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Response;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Keeps a deployment that needs a fence from going on past a leader of 0.2.0, which ignores fences. */
final class OldLeaders {
    private OldLeaders() {}

    /** Whether the running release could meanwhile store what the next cannot read. */
    static boolean areUnsafeFor(@Nullable Placement running, Release release, Program next) {
        return running != null && !running.release().equals(release) && next.mayRefuseWritesOf(running.program());
    }

    /** Null unless one has answered the first round. Only such a leader's answer is empty. */
    static @Nullable Failure refusal(Map<Integer, Response> replies) {
        List<String> groups = replies.entrySet().stream()
                .filter(reply -> reply.getValue() instanceof Answer answer && answer.json().length == 0)
                .map(reply -> Topology.groupName(reply.getKey()))
                .sorted()
                .toList();
        return groups.isEmpty()
                ? null
                : new Failure(
                        Code.BAD_REQUEST,
                        "a node of 0.2.0 leads " + String.join(", ", groups) + ", and could meanwhile store what this"
                                + " jar cannot read: first restart every node onto the new release");
    }
}
