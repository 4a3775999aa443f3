package dev.stillframe.core.updates.deploy;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.catalog.Candidates.Candidate;
import dev.stillframe.core.group.catalog.Consent;
import dev.stillframe.core.group.catalog.Placement;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.submit.Command;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A leader's {@link Reread}s, one for each application at most. They run on the bulk worker, a slice at a time. One may
 * outlast its deployment's deadline, and then the next deployment of that jar takes its verdict, if its fence has stood since.
 */
public final class Rereads {
    private static final class Progress {
        final Release next;
        final @Nullable Release deployed;

        final long fencedAt;
        final Consent consent;

        Reread.@Nullable Verdict verdict;

        Progress(Release next, @Nullable Release deployed, Candidate fence) {
            this.fencedAt = fence.fromStamp();
            this.consent = fence.consent();
            this.next = next;
            this.deployed = deployed;
        }
    }

    private final Node node;
    private final Map<String, Progress> byApplication = new HashMap<>();

    public Rereads(Node node) {
        this.node = node;
    }

    /**
     * Why a release cannot read what is stored, or null until that is known.
     *
     * @param snapshot rows that never change, for another thread to read
     * @param fence has kept anything unreadable out of them since it went up. A verdict from behind another fence is void
     */
    Reread.@Nullable Verdict verdict(Rows snapshot, @Nullable Placement deployed, Placement next, Candidate fence) {
        String application = next.release().application();
        Release running = deployed == null ? null : deployed.release();
        Progress progress = byApplication.get(application);
        if (progress != null && progress.verdict == null) {
            // Another jar's turn comes afterwards, so that two deployments cannot keep displacing each other.
            return null;
        }
        if (progress != null
                && progress.next.equals(next.release())
                && Objects.equals(progress.deployed, running)
                && progress.fencedAt == fence.fromStamp()
                && progress.consent.equals(fence.consent())) {
            // The block that takes a pass may be discarded, so that is kept. Obstacles may be gone by the next reading.
            if (progress.verdict != null && !progress.verdict.obstacles().isEmpty()) {
                byApplication.remove(application);
            }
            return progress.verdict;
        }
        var started = new Progress(next.release(), running, fence);
        byApplication.put(application, started);
        node.host()
                .bulkWorker()
                .submit(
                        () -> new Reread(snapshot, deployed, next, fence.consent(), node.limits()),
                        reread -> advance(reread, started));
        return null;
    }

    /** Gives a reading that is under way its verdict at once. */
    public Answer stop(Release release, Consent consent) {
        Progress progress = byApplication.get(release.application());
        if (progress != null
                && progress.verdict == null
                && progress.next.equals(release)
                && progress.consent.equals(consent)) {
            progress.verdict = new Reread.Verdict(List.of(Command.StopReading.STOPPED), false, 0);
        }
        return new Answer(new byte[0]);
    }

    boolean isReading(Release release) {
        Progress progress = byApplication.get(release.application());
        return progress != null && progress.verdict == null;
    }

    private void advance(Reread reread, Progress progress) {
        node.host().bulkWorker().submit(reread::advance, ended -> {
            if (progress.verdict != null) {
                return;
            }
            if (ended) {
                progress.verdict = reread.verdict();
            } else if (node.host().disk().isCrowdedByOldSnapshots()) {
                progress.verdict = new Reread.Verdict(
                        List.of(Topology.groupName(node.group())
                                + " gave up reading its rows, since the old pages that this keeps have nearly filled the disk;"
                                + " deploy while fewer rows are written, or add disk"),
                        false,
                        0);
            } else {
                advance(reread, progress);
            }
        });
    }
}
