package dev.stillframe.cli;

import dev.stillframe.core.base.cluster.Sharing;
import picocli.CommandLine.Option;

/** An operator's consent to nodes that could not bear the loss of one zone. */
final class SameZoneOption {
    // It lets a change go on that the zones at hand cannot hold apart. It is off since one zone's loss could then stop
    // a group. Turn it on while you lack a third zone, or have lost one. See journal/zones-and-spares.md.
    @Option(
            names = "--allow-same-zone",
            description =
                    "Go on though one zone gets half of a group's votes, or all readers. Losing that zone may then stop the group.")
    boolean given;

    Sharing allowed() {
        return given ? Sharing.ZONE : Sharing.NOTHING;
    }
}
