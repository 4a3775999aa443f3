package dev.stillframe.cli;

import dev.stillframe.core.base.cluster.Sharing;
import picocli.CommandLine.Option;

/** An operator's consent to nodes that could not bear the loss of one zone. */
final class SameZoneOption {
    @Option(
            names = "--allow-same-zone",
            description =
                    "Go on though one zone gets half of a group's votes, or all readers. Losing that zone may then stop the group.")
    boolean given;

    Sharing allowed() {
        return given ? Sharing.ZONE : Sharing.NOTHING;
    }
}
