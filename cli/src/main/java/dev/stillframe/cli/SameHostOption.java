package dev.stillframe.cli;

import dev.stillframe.core.base.cluster.Sharing;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** An operator's consent to a change that makes the loss of one host worse. */
final class SameHostOption {
    // It lets a change go on with too few hosts. It is off since one host's loss could then lose updates. Turn it on
    // for a trial, or until another host is at hand. See journal/bugs/bug-1360-layout-puts-majority-on-one-host.md.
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
