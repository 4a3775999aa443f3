package dev.stillframe.core.updates.lead;

import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Catalogs;
import dev.stillframe.core.group.catalog.Placement;
import dev.stillframe.core.group.catalog.RivalReleases;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.work.Subject;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.host.KeyRights;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.core.updates.submit.Parsed;
import dev.stillframe.core.updates.submit.Recall;
import dev.stillframe.core.updates.submit.Submissions;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the receipt of a keyed update that {@linkplain RivalReleases another release} would have sent to another shard. No code
 * is compared: that release is run on the call, and if it is not loaded, every shard is asked. A group answers only if it runs
 * the asker's release, so it cannot run the call afterwards either.
 */
public final class Rerouting {
    private static final Failure NOT_FOUND = new Failure(Code.NOT_FOUND, "a deployment may have changed its shard");
    private static final Search NEEDLESS = new Search(NOT_FOUND);

    /** {@code code} is null unless it is loaded. To load it could displace the release that is being deployed. */
    private record Rival(
            RivalReleases.Rival known, @Nullable Placement code) {}

    /** The search for one call's receipt, under one release. */
    public static final class Search {
        private volatile @Nullable Response outcome;

        private Search(@Nullable Response outcome) {
            this.outcome = outcome;
        }

        public boolean isOver() {
            return outcome != null;
        }

        /** The first reply, or why that is unknown. Null if there was none. */
        @Nullable
        public Response found() {
            return NOT_FOUND.equals(outcome) ? null : outcome;
        }
    }

    private final Node node;
    private final Catalogs catalogs;
    private final Submissions submissions;
    private final List<Rival> rivals = new ArrayList<>();

    public Rerouting(Node node, Catalogs catalogs, Submissions submissions) {
        this.node = node;
        this.catalogs = catalogs;
        this.submissions = submissions;
    }

    /** On the replica's thread, before each open block. */
    public void renew(Rows state, RivalReleases.Moment now) {
        rivals.clear();
        RivalReleases.at(state, now)
                .forEach(rival -> rivals.add(new Rival(rival, catalogs.placementIfLoaded(rival.release()))));
    }

    /**
     * Its sender has chosen the shard, perhaps by another release, or by a resharding that a forced election has lost. If that is all
     * that is wrong, the client must try again.
     *
     * @param namesShard whether the client named that shard
     */
    public Parsed parse(long mostBytes, Request request, boolean namesShard, Catalog catalog) throws Refusal {
        try {
            return Parsed.within(mostBytes, request, catalog, node.limits(), node.group());
        } catch (Refusal e) {
            Code code = e.failure().code();
            Request byKey = request.to(catalog.serviceMeantBy(request.service()));
            boolean hasRivals = code == Code.BAD_REQUEST
                    && catalog.isShard(request.service())
                    && !rivalsOn(catalog.shard(request.service()), request).isEmpty();
            boolean wasChosen = !namesShard
                    && (code == Code.BAD_REQUEST || code == Code.NOT_FOUND)
                    && !byKey.service().equals(request.service());
            if (!hasRivals && !wasChosen) {
                throw e;
            }
            Shard owner = Parsed.pastShard(mostBytes, byKey, catalog, node.limits(), node.group());
            if (hasRivals) {
                throw new Refusal(Code.UNAVAILABLE, "a deployment has just changed the shard of this call");
            }
            throw owner.name().equals(request.service())
                    ? e
                    : new Refusal(
                            Code.UNAVAILABLE, "the node that took this call knows other shards of " + byKey.service());
        }
    }

    /** Begins one for a call that has found its shard. It is over at once if all releases agree. Null if the call must wait. */
    @Nullable
    public Search search(BlockBuilder builder, Ticket ticket, Request request, long mostBytes) throws Refusal {
        Shard shard = builder.run().catalog().shard(request.service());
        List<Rival> differing = rivalsOn(shard, request);
        if (differing.isEmpty()) {
            return NEEDLESS;
        }
        Request byKey = request.to(shard.service().name());
        SortedSet<Integer> groups = new TreeSet<>();
        for (Rival rival : differing) {
            Subject subject = Parsed.subjectOf(request);
            if (!builder.admits(subject)) {
                return null;
            }
            builder.guarded(subject, () -> otherShards(rival, byKey, shard, mostBytes))
                    .forEach(other -> groups.add(other.group()));
        }
        if (groups.isEmpty()) {
            return NEEDLESS;
        }
        var search = new Search(null);
        var command = new Command.Recall(
                byKey.asTryOf(byKey.callId()),
                Recall.layoutOf(node, builder.run().catalog(), byKey.service()));
        builder.afterRun(() -> new Recall(
                        submissions,
                        command,
                        KeyRights.NO_MARK,
                        ticket.forward().after(),
                        ticket.deadlineAt(),
                        NOT_FOUND,
                        response -> search.outcome = response)
                .ask(List.copyOf(groups)));
        return search;
    }

    /** Those that may pick another shard for a call. */
    private List<Rival> rivalsOn(Shard shard, Request request) {
        ServiceMethod method =
                rivals.isEmpty() || shard.count() == 1 ? null : shard.service().method(request.method());
        if (method == null || !method.hasShardKey()) {
            return List.of();
        }
        String application = shard.placement().release().application();
        return rivals.stream()
                .filter(rival -> rival.known().release().application().equals(application)
                        && rival.known().mayDifferOn(method))
                .toList();
    }

    private List<Shard> otherShards(Rival rival, Request byKey, Shard shard, long mostBytes) {
        List<Shard> all = shard.placement().shardsOf(shard.service());
        if (rival.code() == null) {
            return all;
        }
        var then = new Catalog(List.of(rival.code()), shard.placement().homes());
        try {
            String picked = Parsed.pastShard(mostBytes, byKey, then, node.limits(), node.group())
                    .name();
            return all.stream()
                    .filter(other -> other != shard && other.name().equals(picked))
                    .toList();
        } catch (Refusal e) {
            // That release cannot have run what it does not take.
            return e.failure().code() == Code.BAD_REQUEST || e.failure().code() == Code.NOT_FOUND ? List.of() : all;
        }
    }
}
