package dev.stillframe.core.replica;

import dev.stillframe.core.group.checkpoint.Checkpoints;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.group.state.Chunks;
import dev.stillframe.core.group.state.KeyRange;
import dev.stillframe.core.group.state.PageCache;
import dev.stillframe.core.group.state.Scrub;
import dev.stillframe.core.group.state.Snapshot;
import dev.stillframe.core.runtime.node.Node;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a replica has its page worker do of its own accord. It sweeps the cache when that is full, and after a start loads a state
 * that fits. And it checks another chunk each second, or less often if its state is small or stands still, since nothing else would
 * notice damage to rows that nobody reads.
 */
final class PageUpkeep {
    private static final Logger LOG = LoggerFactory.getLogger(PageUpkeep.class);
    private static final long SCRUB_MICROS = 1_000_000;
    private static final long STILL_MICROS = 10_000_000;

    /** No pass over a whole state need be quicker. A chunk costs as much as fifty updates, and a node may hold dozens of states. */
    private static final long PASS_MICROS = 3_600_000_000L;

    private static final long WARMING_STEP_BYTES = 1 << 20;

    private final Node node;
    private final Ledger ledger;
    private final Checkpoints checkpoints;
    private final PageCache cache;
    private final Runnable repair;
    private boolean sweeping;
    private boolean warming;
    private byte[] warmedUpTo = KeyRange.ALL.from();
    private boolean scrubbing;
    private long scrubbedAt;
    private long restMicros = SCRUB_MICROS;
    private byte[] scrubbedRoot = {};
    private int chunk;

    PageUpkeep(Node node, Ledger ledger, Checkpoints checkpoints, Runnable repair) {
        this.repair = repair;
        this.node = node;
        this.ledger = ledger;
        this.checkpoints = checkpoints;
        this.cache = checkpoints.cache();
    }

    /** @param trusted whether the state is one that the replica goes on from */
    void turn(boolean trusted) {
        Snapshot newest = ledger.newestState();
        cache.follow(newest);
        node.host().expectDiskWaits(newest.hasPagesOnDisk());
        if (!sweeping && cache.isSweepDue()) {
            sweeping = true;
            node.host().pageWorker().submit(cache::sweep, _ -> sweeping = false);
        }
        if (trusted && !warming && newest.hasPagesOnDisk() && cache.hasRoomForAllOf(newest)) {
            warm(newest, warmedUpTo);
        }
        if (trusted && !scrubbing && node.now() - scrubbedAt >= restMicros) {
            scrub();
        }
    }

    private void warm(Snapshot state, byte[] from) {
        warming = true;
        node.host().pageWorker().submit(() -> cache.warm(state, from, WARMING_STEP_BYTES), next -> {
            warming = false;
            warmedUpTo = next;
        });
    }

    @SuppressWarnings("ReferenceEquality") // A rebuilt ledger may have the same height with another state.
    private void scrub() {
        AppliedBlock block = ledger.certifiedWithState();
        if (block == null
                || (Arrays.equals(block.header().root(), scrubbedRoot) && node.now() - scrubbedAt < STILL_MICROS)) {
            return;
        }
        scrubbing = true;
        scrubbedAt = node.now();
        scrubbedRoot = block.header().root();
        Snapshot state = block.state();
        chunk = (chunk + 1) % Chunks.count(state);
        restMicros = Math.clamp(PASS_MICROS / Chunks.count(state), SCRUB_MICROS, STILL_MICROS);
        int scrubbed = chunk;
        node.host().pageWorker().submit(() -> Scrub.of(state, scrubbed), findings -> {
            scrubbing = false;
            if (ledger.atHeight(block.height()) == block) {
                take(findings);
            }
        });
    }

    private void take(Scrub findings) {
        if (findings.isIntact()) {
            checkpoints.pages().heal(findings);
        } else if (findings.isMemoryDamaged()) {
            if (node.settings().isSoleVoter()) {
                throw Scrub.damagedMemory();
            }
            ledger.noteDamage();
        } else if (!node.settings().isSoleVoter()) {
            repair.run();
        } else {
            LOG.error(
                    "some rows are damaged on this disk, and the group has no other replica to copy them from. The node"
                            + " will stop when it needs them. Restore a backup, or a copy of its data folder");
        }
    }
}
