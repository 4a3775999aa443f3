package dev.stillframe.cli;

import dev.stillframe.cluster.Newcomers;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where the nodes that a command adds will run. */
final class NewcomerOptions {
    static final String NEEDS = "DIR needs any node's folder, and with TLS ca.key.";

    @Option(
            names = {"--hosts", "--host"},
            split = ",",
            paramLabel = "HOST[@ZONE]",
            description = "Where new nodes run. Default: the least busy hosts that have replicas now.")
    List<String> hosts = new ArrayList<>();

    @Option(
            names = "--port",
            paramLabel = "P",
            description = "The first port for new nodes, which take two each. Default: after the cluster's last.")
    @Nullable
    Integer port;

    /** With no count, there is one on each host that is named, or else one. */
    int howMany(@Nullable Integer count) {
        return count != null ? count : Math.max(1, hosts.size());
    }

    Newcomers where() {
        return new Newcomers(hosts, port);
    }

    Newcomers where(SameHostOption sameHost) {
        return new Newcomers(hosts, port, sameHost.allowed());
    }
}
