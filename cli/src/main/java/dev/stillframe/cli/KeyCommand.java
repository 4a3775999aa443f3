package dev.stillframe.cli;

import dev.stillframe.cluster.ClientKey;
import dev.stillframe.cluster.ClientKeys;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.KeyCheck;
import dev.stillframe.cluster.UserTerms;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "key",
        description = "Makes, lists and revokes client keys.",
        subcommands = {
            KeyCommand.Add.class,
            KeyCommand.Show.class,
            KeyCommand.Revoke.class,
            KeyCommand.Check.class,
            TokenCommand.class
        })
final class KeyCommand {
    @Command(
            name = "add",
            description =
                    "Makes a key and prints it. It cannot be shown again. A key for end users has no secret to print.")
    static final class Add implements Runnable {
        @Parameters(paramLabel = "NAME", description = "What services see as the caller.")
        String name = "";

        @Mixin
        ClusterOption cluster = new ClusterOption();

        @Mixin
        KeyWait wait = new KeyWait();

        @Option(names = "--reads-only", description = "It may make no updates.")
        boolean readsOnly;

        @Option(names = "--services", split = ",", paramLabel = "SERVICE", description = "It may call only these.")
        @Nullable
        List<String> services;

        @Option(
                names = "--proofs",
                description = "It may see proofs, traces and exceptions, which reveal what a call read.")
        boolean proofs;

        @Option(names = "--tables", description = "It may read tables whole, and follow their changes.")
        boolean tables;

        @Option(names = "--admin", description = "It may do everything.")
        boolean admin;

        @Mixin
        UserOptions users = new UserOptions();

        @Override
        public void run() {
            if (services != null && services.isEmpty()) {
                throw new ClusterException("--services names no service. Leave it out to allow them all");
            }
            List<String> allowed = services == null ? List.of() : services;
            ClusterFolder folder = cluster.current();
            if (!users.areGiven()) {
                ClientKeys.add(folder, name, admin, proofs, readsOnly, allowed, tables, Output::key);
            } else if (admin || proofs || tables) {
                throw new ClusterException("a key for end users cannot have --admin, --proofs or --tables");
            } else {
                ClientKeys.addForUsers(folder, name, readsOnly, allowed, users.terms(folder, name), users.newUsers);
            }
            wait.confirm(cluster.open(), name, false);
        }
    }

    @Command(name = "list", description = "Lists the keys' names and rights.")
    static final class Show implements Runnable {
        @Mixin
        ClusterOption cluster = new ClusterOption();

        @Override
        public void run() {
            var seen = new HashSet<String>();
            for (ClientKey key : cluster.current().config().clientKeys()) {
                System.out.println(key.name() + (seen.add(key.name()) ? ": " : " (its old key): ") + rights(key));
            }
        }

        private static String rights(ClientKey key) {
            if (key.admin()) {
                return "everything";
            }
            return (key.readsOnly() ? "reads" : "reads and updates")
                    + (key.services().isEmpty() ? "" : " of " + String.join(", ", key.services()))
                    + (key.proofs() ? ", with proofs" : "")
                    + (key.tables() ? ", with tables" : "")
                    + (key.users() == null ? "" : describe(key.users()));
        }

        private static String describe(UserTerms users) {
            return ", for the users of " + users.issuer() + " with the audience " + users.audience() + ", from "
                    + (users.origins().isEmpty() ? "no web page" : String.join(", ", users.origins()));
        }
    }

    @Command(name = "revoke", description = "Removes a key, and waits until every node refuses it.")
    static final class Revoke implements Runnable {
        @Parameters(paramLabel = "NAME", description = "The key's name.")
        String name = "";

        @Mixin
        ClusterOption cluster = new ClusterOption();

        @Mixin
        KeyWait wait = new KeyWait();

        @Override
        public void run() {
            ClientKeys.revoke(cluster.current(), name);
            wait.confirm(cluster.open(), name, true);
        }
    }

    @Command(
            name = "check",
            description = "Gives every node the keys of cluster.toml, or names those that do not take them.")
    static final class Check implements Runnable {
        @Mixin
        ClusterOption cluster = new ClusterOption();

        @Mixin
        KeyWait wait = new KeyWait();

        @Override
        public void run() {
            Optional<String> refusal = KeyCheck.whyRefused(cluster.open());
            ClusterFolder folder = cluster.current();
            String taken = wait.check(
                    folder,
                    !folder.config().keyFile().keyring().revocations().keys().isEmpty());
            if (refusal.isPresent()) {
                throw new ClusterException(refusal.get());
            }
            System.out.println(taken);
        }
    }
}
