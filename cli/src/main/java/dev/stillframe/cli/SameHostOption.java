package dev.stillframe.cli;

import dev.stillframe.core.base.cluster.Sharing;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** An operator's consent to a change that makes the loss of one host worse. */
final class SameHostOption {
    @Option(
            names = "--allow-same-host",
            description =
                    "Go on though one host gets more of a group's replicas. Losing that host may then lose updates.")
    boolean given;

    @Mixin
    SameZoneOption sameZone = new SameZoneOption();

    Sharing allowed() {
        return given ? Sharing.HOST : sameZone.allowed();
    }
}
