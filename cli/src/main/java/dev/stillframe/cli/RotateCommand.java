package dev.stillframe.cli;

import dev.stillframe.cluster.ClientKeys;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.KeyCheck;
import dev.stillframe.cluster.Rotation;
import dev.stillframe.cluster.Watch;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "rotate",
        description = "Replaces keys, certificates or the authority, while the cluster runs.",
        footer = "If it is interrupted, run it again.")
final class RotateCommand {
    @Command(name = "key", description = "Prints a second key with the same name and rights. Both work.")
    void key(
            @Parameters(paramLabel = "NAME", description = "The key's name.") String name,
            @Option(names = "--finish", description = "End the old key, once no client uses it.") boolean finish,
            @Mixin ClusterOption cluster,
            @Mixin KeyWait wait) {
        if (finish) {
            ClientKeys.finishRotation(cluster.current(), name);
        } else {
            ClientKeys.rotate(cluster.current(), name, Output::key);
        }
        wait.confirm(cluster.open(), name, finish);
    }

    @Command(name = "certificates", description = "Gives each node a new TLS key, from the same authority.")
    void certificates(
            @Option(
                            names = "--renamed",
                            description =
                                    "Only those that lack a host, a name or the node's generation. No node need be up.")
                    boolean renamed,
            // It lets certificates be renewed while no node answers. It is off since an old copy of the folder would
            // bring a retired authority back. Turn it on in the copy that had the last rotation. See
            // journal/bugs/bug-1663-old-copy-renames-certificates.md.
            @Option(
                            names = "--latest-keys",
                            description = "For --renamed, if no node answers: no other copy has had a later rotation.")
                    boolean latestKeys,
            @Option(
                            names = "--drop-names",
                            description = "No client uses a name that the certificates have, and cluster.toml lacks.")
                    boolean dropNames,
            @Mixin ClusterOption cluster,
            @Mixin WaitOption wait) {
        if (renamed) {
            issueRenamed(cluster.current(), latestKeys, dropNames, wait.watch(KeyWait.DEFAULT_SECONDS));
            return;
        }
        new Rotation(cluster.current(), wait.watch()).certificates(dropNames);
        System.out.println("Every node has a new certificate, and refuses the old ones."
                + " For clients to refuse them too, run `stillframe rotate authority`.");
    }

    private static void issueRenamed(ClusterFolder folder, boolean latestKeys, boolean dropNames, Watch watch) {
        List<String> nodes = Rotation.renamedCertificates(folder, latestKeys, dropNames);
        if (nodes.isEmpty()) {
            System.out.println("Every certificate in this folder has its names.");
            return;
        }
        System.out.println("New certificates for " + String.join(", ", nodes)
                + ". Copy their folders to their hosts, without data.");
        List<String> down = KeyCheck.awaitCertificates(folder, nodes, watch);
        if (!down.isEmpty()) {
            System.out.println("These are down, and take theirs when they start: " + String.join(", ", down) + ".");
        }
    }

    @Command(name = "authority", description = "Adds a new authority to ca.pem.")
    void authority(
            @Option(names = "--finish", description = "Change to it, once every client has that ca.pem.")
                    boolean finish,
            @Mixin ClusterOption cluster,
            @Mixin WaitOption wait) {
        var rotation = new Rotation(cluster.current(), wait.watch());
        if (finish) {
            rotation.finishAuthority();
            System.out.println(
                    "Nodes trust only the new authority. Give ca.pem to every client again, so that they do too."
                            + " ca.key is new: keep it in the place of the old one.");
        } else {
            rotation.beginAuthority();
            System.out.println("ca.pem now holds both authorities. Give it to every client, and then run"
                    + " `stillframe rotate authority --finish`.");
        }
    }

    @Command(name = "cluster-key", description = "Replaces cluster.key. Clients keep their tokens.")
    void clusterKey(@Mixin ClusterOption cluster, @Mixin WaitOption wait) {
        new Rotation(cluster.current(), wait.watch()).clusterKey();
        System.out.println("Every node has the new cluster.key, and refuses the old one.");
    }
}
