package dev.stillframe.bench.fault;

import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.Installation;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.CompletableFuture;

/**
 * Deploys a new version of Quillmarket, and at the fault's end rolls it back. That version has one more text file, so its answers are
 * the same, and all its classes are new to the nodes. The first node's host does both, and records them only if both succeed.
 */
final class Deployment implements Episode {
    private final Stage stage;
    private final int number;
    private final Path released = Installation.current().application("quillmarket");
    private final CompletableFuture<Void> over = new CompletableFuture<>();
    private CompletableFuture<Void> done = CompletableFuture.completedFuture(null);

    Deployment(Stage stage, int number) {
        this.stage = stage;
        this.number = number;
    }

    @Override
    public void strike() {
        if (stage.striker()
                .nodes()
                .contains(stage.config().processes().getFirst().node())) {
            done = CompletableFuture.runAsync(() -> stage.attempt(this::deployAndRollBack), Thread::startVirtualThread);
        }
    }

    private void deployAndRollBack() {
        long beganMs = System.currentTimeMillis();
        Path variant = variant();
        try {
            deploy(variant, "deployed a new version");
        } finally {
            var _ = variant.toFile().delete();
        }
        over.join();
        deploy(released, "rolled back");
        stage.record().add(new Strike(number, Strike.CLUSTER, beganMs, System.currentTimeMillis(), false));
    }

    private void deploy(Path jar, String what) {
        long beganMs = System.currentTimeMillis();
        stage.striker().admin().deploy(jar, stage.layout().spread());
        stage.progress().printf("fault %d: %s in %,d ms%n", number, what, System.currentTimeMillis() - beganMs);
    }

    private Path variant() {
        try {
            Path copy = Files.copy(
                    released, Files.createTempFile("quillmarket", ".jar"), StandardCopyOption.REPLACE_EXISTING);
            try (FileSystem jar = FileSystems.newFileSystem(copy)) {
                Files.writeString(jar.getPath("version.txt"), Long.toString(System.currentTimeMillis()));
            }
            return copy;
        } catch (IOException e) {
            throw ClusterException.of("cannot copy " + released, e);
        }
    }

    @Override
    public void heal() {
        over.complete(null);
    }

    @Override
    public void finish() {
        done.join();
    }
}
