package dev.stillframe.server.routes;

import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.updates.archive.AskArchive;
import dev.stillframe.core.updates.archive.BlockSource;
import dev.stillframe.server.http.Reply;
import dev.stillframe.server.http.Route;

/** Gives {@code stillframe archive} a frame, or the blocks after a height. {@link Routes} has checked the key. */
final class ArchiveRoute {
    private static final long MOST_BEHIND_MS = Long.MAX_VALUE >> 12;

    private ArchiveRoute() {}

    static Route of(Head head, ReplicaGuard replica, Access access) {
        String savedOf = head.text("saved_of");
        long savedStamp = head.parameter("saved_stamp", 0, Long.MAX_VALUE, 0);
        var ask = new AskArchive(
                head.parameter("after", 0, Long.MAX_VALUE, AskArchive.FRAME),
                new AskArchive.Progress(
                        head.parameter("behind_ms", 0, MOST_BEHIND_MS),
                        head.parameter("failed_bases", 0, Long.MAX_VALUE, 0)),
                savedOf == null ? null : new AskArchive.Saved(savedOf, savedStamp));
        var origin = new BlockSource.Origin(access.cluster(), access.needsKeys());
        return head.get((_, done) ->
                replica.run(it -> it.blockSource().answer(ask, origin, response -> done.accept(replyTo(response)))));
    }

    private static Reply replyTo(Response response) {
        return response instanceof Answer bytes
                ? new Reply(200, "application/octet-stream", bytes.json())
                : Reply.of(response);
    }
}
