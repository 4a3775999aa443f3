package dev.stillframe.core.updates.reproduce;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stillframe.core.base.cluster.Software;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.group.log.CheckedFile;
import dev.stillframe.core.runtime.host.Disk;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.block.Commands;
import dev.stillframe.core.updates.block.Item;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica's knowledge that its release has computed a block differently from the release before. While it has that, the cluster's
 * version does not rise, so every node can still go back. It lies in a file, which holds for one release, and which an operator may delete.
 *
 * <p>It keeps telling its siblings, who then object too, so the knowledge outlives a disk. A second file lists all that a replica has
 * been told, so that they do not bring back what an operator has deleted.
 */
public final class Objection {
    private static final Logger LOG = LoggerFactory.getLogger(Objection.class);
    private static final int MAGIC = 0x53464f42;
    private static final long TELL_AGAIN_MICROS = 1_000_000;

    /** {@code block} is empty if it does not object. */
    private record Stored(String block, List<String> known) {}

    private final Node node;
    private final Software own;
    private final CheckedFile file;
    private final CheckedFile knownFile;
    private final Set<String> known = new TreeSet<>();
    private long tellAt = Long.MIN_VALUE;
    private boolean unread;
    private @Nullable String block;

    public Objection(Node node) {
        this.node = node;
        this.own = node.host().software();
        this.file = new CheckedFile("releases-differ-" + Integer.toHexString(own.mark()), MAGIC);
        this.knownFile = new CheckedFile("known-differences-" + Integer.toHexString(own.mark()), MAGIC);
        this.unread = isOnTrial();
        if (unread) {
            Disk disk = node.host().disk();
            node.host().bulkWorker().submit(() -> stored(disk), found -> {
                unread = false;
                block = found.block().isEmpty() ? block : found.block();
                known.addAll(found.known());
            });
        }
    }

    /** What this replica tells the controller that it runs. If it objects, it claims no later version, as every release understands. */
    public Software claim() {
        if (!isOnTrial() || (block == null && !unread)) {
            return own;
        }
        String why = block == null
                ? "is still starting"
                : "computed " + block + " differently from another release (to upgrade all the same, delete "
                        + file.name() + " in the folder of each replica of its group, and restart their nodes)";
        return new Software(own.release() + ", which " + why, node.clusterVersion());
    }

    /** Whether the cluster has yet to rise to this release's version. */
    boolean isOnTrial() {
        return node.clusterVersion() < own.newestVersion();
    }

    /** Hears a finding that is this replica's own, or is about its proposal. */
    void hear(Proposal proposal, Finding finding) {
        if (finding.kind() != Finding.Kind.OTHER_RELEASE || block != null || !isOnTrial()) {
            return;
        }
        List<Item.Update> updates =
                Commands.read(new Decoder(proposal.commands())).updates();
        String found = (finding.update() < updates.size()
                        ? updates.get(finding.update()).subject().path()
                        : "the block")
                + " at height " + proposal.height();
        learn(found);
    }

    public void receive(Difference told) {
        if (told.release() == own.mark() && isOnTrial() && !unread && !known.contains(told.block())) {
            learn(told.block());
        }
    }

    void turn() {
        if (block != null && isOnTrial() && node.timers().isDue(tellAt)) {
            tellAt = node.now() + TELL_AGAIN_MICROS;
            for (int sibling : node.topology().nodesOf(node.group())) {
                if (sibling != node.self()) {
                    node.send(sibling, new Difference(own.mark(), block));
                }
            }
        }
    }

    /** The objection is on disk before the list, which alone would pass for an operator's consent. */
    private void learn(String found) {
        boolean first = block == null;
        if (first) {
            block = found;
            LOG.error("two releases computed {} differently, so `upgrade` will be refused: take the nodes back", found);
        }
        known.add(found);
        byte[] list = String.join("\n", known).getBytes(UTF_8);
        Disk disk = node.host().disk();
        node.host()
                .bulkWorker()
                .submit(
                        () -> {
                            if (first) {
                                file.write(disk, found.getBytes(UTF_8));
                            }
                            knownFile.write(disk, list);
                            return found;
                        },
                        _ -> {});
    }

    /** A damaged objection still objects. */
    private Stored stored(Disk disk) throws IOException {
        return new Stored(
                text(disk, file, "a block"), text(disk, knownFile, "").lines().toList());
    }

    private static String text(Disk disk, CheckedFile file, String ifDamaged) throws IOException {
        return disk.list().contains(file.name())
                ? file.read(disk).map(text -> new String(text, UTF_8)).orElse(ifDamaged)
                : "";
    }
}
