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
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica's knowledge that its release has computed a block differently from the release before. While it has that, the cluster's
 * version does not rise, so every node can still go back. It lies in a file, which holds for one release, and which an operator may delete.
 */
public final class Objection {
    private static final Logger LOG = LoggerFactory.getLogger(Objection.class);

    private final Node node;
    private final Software own;
    private final CheckedFile file;
    private boolean unread;
    private @Nullable String block;

    public Objection(Node node) {
        this.node = node;
        this.own = node.host().software();
        this.file = new CheckedFile("releases-differ-" + Integer.toHexString(own.mark()), 0x53464f42);
        this.unread = isOnTrial();
        if (unread) {
            Disk disk = node.host().disk();
            node.host().bulkWorker().submit(() -> stored(disk), found -> {
                unread = false;
                block = found.isEmpty() ? block : found;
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
                        + file.name() + " in that replica's folder, and restart its node)";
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
        block = found;
        LOG.error("two releases computed {} differently, so `upgrade` will be refused: take the nodes back", found);
        Disk disk = node.host().disk();
        node.host()
                .bulkWorker()
                .submit(
                        () -> {
                            file.write(disk, found.getBytes(UTF_8));
                            return found;
                        },
                        _ -> {});
    }

    /** Empty if there is no file. A damaged one still objects. */
    private String stored(Disk disk) throws IOException {
        return disk.list().contains(file.name())
                ? file.read(disk).map(text -> new String(text, UTF_8)).orElse("a block")
                : "";
    }
}
