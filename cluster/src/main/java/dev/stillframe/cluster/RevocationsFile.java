package dev.stillframe.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stillframe.core.base.keys.HeldKeys;
import dev.stillframe.core.base.keys.Keyring;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.base.wire.Sha256;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;

/** A node's own record of all that it knows of the client keys, and of the folder in which it looks for more. */
public final class RevocationsFile {
    public static final String NAME = "revocations.toml";
    private static final String SOURCE = "cluster_folder";
    private static final String KEYS = "keys";

    private RevocationsFile() {}

    public static HeldKeys read(NodeFolder node) {
        Path file = node.data().resolve(NAME);
        try {
            return Files.exists(file) ? read(ClusterFile.fields(TextFile.read(file))) : HeldKeys.NONE;
        } catch (IOException | ClusterException | MalformedException | IllegalArgumentException e) {
            throw ClusterException.of(
                    file + " is damaged. Give this node the newest " + ClusterFile.NAME + ", and then delete it", e);
        }
    }

    /** Before version 6 it had only the revocations, which are still spelt out for people to read. */
    private static HeldKeys read(Fields file) {
        HeldKeys held = file.has(KEYS) ? HeldKeys.parse(Base64.getDecoder().decode(file.text(KEYS))) : HeldKeys.NONE;
        return held.hear(new Keyring(KeyText.revocations(file), List.of(), List.of(), List.of(), List.of()));
    }

    public static void write(NodeFolder node, HeldKeys held) throws IOException {
        Path file = node.data().resolve(NAME);
        String text = "# What no older cluster.toml can give back.\n"
                + ClusterFileText.quoted(SOURCE, sourceOf(node))
                + KeyText.of(held.keyring().revocations())
                + ClusterFileText.quoted(KEYS, Base64.getEncoder().encodeToString(held.toBytes()));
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
