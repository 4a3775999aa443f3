package dev.stillframe.cli;

import picocli.CommandLine.Option;

/** An operator's consent to a change that makes the loss of one host worse. */
final class SameHostOption {
    @Option(
            names = "--allow-same-host",
            description =
                    "Go on though one host gets more of a group's replicas. Losing that host may then lose updates.")
    boolean allowed;
}
