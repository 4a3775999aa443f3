package dev.stillframe.core.updates.deploy;

import dev.stillframe.core.group.catalog.Erasures;
import dev.stillframe.core.group.catalog.Placement;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.updates.lead.BlockBuilder;
import java.util.List;

/** Tells a deployment that has nothing left to do in one group, though another may have missed or lost it. */
public final class RepeatedDeployment {
    private RepeatedDeployment() {}

    /** Whether the group runs the release, and has erased each of these fields that it has ever known. */
    public static boolean changesNothing(BlockBuilder builder, Release release, List<String> erased) {
        Rows state = builder.run().state();
        Placement running = builder.run().catalog().placementOf(release.application());
        return running != null
                && running.release().equals(release)
                && Erasures.of(state, release.application())
                        .names()
                        .containsAll(Erasing.knownAmong(erased, state, running, running));
    }
}
