package dev.stillframe.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stillframe.core.base.wire.Sha256;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;

/** A node's own record of all the {@link Revocations} that it has seen, and of the folder in which it looks for more. */
public final class RevocationsFile {
    public static final String NAME = "revocations.toml";
    private static final String SOURCE = "cluster_folder";

    private RevocationsFile() {}

    public static Revocations read(NodeFolder node) {
        Path file = node.data().resolve(NAME);
        try {
            return Files.exists(file) ? Revocations.read(ClusterFile.fields(TextFile.read(file))) : Revocations.NONE;
        } catch (IOException | ClusterException e) {
            throw ClusterException.of(
                    file + " is damaged. Give this node the newest " + ClusterFile.NAME + ", and then delete it", e);
        }
    }

    public static void write(NodeFolder node, Revocations seen) throws IOException {
        Path file = node.data().resolve(NAME);
        String text = "# What no older cluster.toml can give back.\n"
                + ClusterFileText.quoted(SOURCE, sourceOf(node))
                + seen.toToml();
        if (!Files.exists(file) || !TextFile.read(file).equals(text)) {
            TextFile.write(file, text, node.clusterFile());
        }
    }

    /** Whether the node last ran from this very folder, and not from one of which this is a copy. */
    static boolean ranFrom(NodeFolder node) {
        try {
            return ClusterFile.fields(TextFile.read(node.data().resolve(NAME)))
                    .text(SOURCE)
                    .equals(sourceOf(node));
        } catch (IOException | ClusterException _) {
            return false;
        }
    }

    private static String sourceOf(NodeFolder node) throws IOException {
        Path folder = node.path().resolveSibling(".").toRealPath();
        return HexFormat.of()
                .formatHex(Sha256.of((Files.getAttribute(folder, "unix:ino") + " " + folder).getBytes(UTF_8)));
    }
}
