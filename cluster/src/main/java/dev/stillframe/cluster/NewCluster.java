package dev.stillframe.cluster;

import dev.stillframe.core.base.cluster.Secrets;
import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.base.keys.KeyFile;
import dev.stillframe.core.runtime.call.Request;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes a planned cluster's folder. Its file comes last, so half a cluster cannot be started. */
final class NewCluster {
    /** The work is mostly waiting for syncs, which the file system merges. */
    private static final int WRITERS = 32;

    private NewCluster() {}

    /** {@code seed} writes the replicas' data, unless they begin with nothing. */
    static ClusterFolder write(ClusterPlan plan, Path path, boolean needsKeys, @Nullable Consumer<ClusterFolder> seed) {
        try (FolderLock lock = FolderLock.tryToTake(DataFolder.createDurably(path))) {
            if (lock == null) {
                throw new ClusterException("another command is using " + path + ". Choose another folder");
            }
            requireEmpty(path);
            List<byte[]> signingKeys =
                    Stream.generate(Keys::newKey).limit(plan.whole().nodes()).toList();
            List<ClientKey> clientKeys = new ArrayList<>(List.of(
                    newClientKey("admin", true, path.resolve(ClusterFolder.ADMIN_KEY)),
                    newClientKey("client", false, path.resolve(ClusterFolder.CLIENT_KEY))));
            if (seed != null && (plan.tls() || needsKeys)) {
                // Only a caller of the same name gets the kept reply of an update that was made without a key.
                clientKeys.add(newClientKey(Request.ANONYMOUS, false, path.resolve(ClusterFolder.ANONYMOUS_KEY)));
            }
            Roster roster = plan.roster(signingKeys);
            var folder = new ClusterFolder(
                    path,
                    new ClusterConfig(
                            roster.topology(),
                            plan.tls(),
                            plan.limits(),
                            roster.everyMember(),
                            clientKeys,
                            plan.names(),
                            Changes.NONE.atVersion(Version.NEWEST),
                            KeyFile.first(KeyText.tablesOf(clientKeys), needsKeys && !plan.tls())
                                    .notes()));
            writeNodes(folder, signingKeys, seed != null);
            if (seed != null) {
                seed.accept(folder);
            }
            folder.config().processes().parallelStream()
                    .forEach(member -> Identity.noteFounder(folder.node(member.node())));
            for (Member member : folder.config().processes()) {
                Ownership.inherit(folder.node(member.node()).path());
            }
            DataFolder.sync(path); // Or the file could outlast a loss of power that the keys and folders do not.
            Files.writeString(
                    path.resolve(ClusterFile.NAME),
                    ClusterFileText.of(folder.config()),
                    StandardOpenOption.CREATE_NEW,
                    StandardOpenOption.DSYNC);
            Ownership.inherit(path.resolve(ClusterFile.NAME));
            DataFolder.sync(path);
            return folder;
        } catch (IOException | GeneralSecurityException | ExecutionException | InterruptedException e) {
            throw ClusterException.of("cannot make a cluster in " + path, e);
        }
    }

    private static void writeNodes(ClusterFolder cluster, List<byte[]> signingKeys, boolean seeded)
            throws IOException, GeneralSecurityException, ExecutionException, InterruptedException {
        byte[] secret = Keys.newKey();
        Authority authority = cluster.config().tls() ? new Authority() : null;
        if (authority != null) {
            authority.save(cluster.path());
        }
        var jobs = new ArrayList<Callable<NodeFolder>>();
        for (Member member : cluster.config().processes()) {
            jobs.add(() -> {
                NodeFolder node = cluster.node(member.node());
                node.create(signingKeys.get(member.node()));
                if (authority != null) {
                    authority.issue(node, 0);
                    PrivateFile.write(node.authorityCertificate(), authority.certificate());
                }
                node.write(Secrets.of(secret));
                if (!seeded || !cluster.config().topology().isVoter(member.node())) {
                    node.format(null);
                }
                if (!seeded) {
                    cluster.config()
                            .topology()
                            .heldBy(member.node())
                            .forEach(seat -> cluster.node(seat).format(null));
                }
                return node;
            });
        }
        try (ExecutorService writers = Executors.newFixedThreadPool(WRITERS)) {
            for (Future<NodeFolder> job : writers.invokeAll(jobs)) {
                job.get();
            }
        }
    }

    private static ClientKey newClientKey(String name, boolean admin, Path file) {
        String key = Keys.newBearerKey();
        PrivateFile.write(file, key);
        return new ClientKey(name, ClientKey.hash(key), admin, admin, false, List.of());
    }

    static void requireEmpty(Path path) throws IOException {
        try (Stream<Path> files = Files.list(path)) {
            if (files.findAny().isPresent()) {
                throw new ClusterException(
                        path + (ClusterFolder.exists(path) ? " already holds a cluster" : " is not empty")
                                + ". Choose another folder, or delete this one");
            }
        }
    }
}
