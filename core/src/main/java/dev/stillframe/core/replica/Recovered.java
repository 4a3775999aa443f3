package dev.stillframe.core.replica;

import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.group.catalog.Discards;
import dev.stillframe.core.group.checkpoint.Checkpoints;
import dev.stillframe.core.group.checkpoint.StateFiles;
import dev.stillframe.core.group.consensus.Raft;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.DiskRoom;
import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.log.Log;
import dev.stillframe.core.reads.export.KeptLoans;
import dev.stillframe.core.runtime.host.Disk;
import dev.stillframe.core.runtime.host.Host;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a voter's start makes of its disk. All of a start's calls to the disk are here, and any thread may make them. */
record Recovered(
        Checkpoints checkpoints, AppliedBlock base, Log.Opened log, DiskRoom.Look room, byte @Nullable [] loans) {
    /** Blocks. */
    static Recovered from(Settings settings, Host host) throws IOException {
        deleteForeignFirstState(host.disk());
        Checkpoints checkpoints = new Checkpoints(settings, host, StateKeys.RESIDENT, Discards::count);
        AppliedBlock base = Applier.blockOf(checkpoints.recover(), checkpoints);
        DiskRoom.Look room = DiskRoom.Look.at(host.disk());
        Log.Opened log = Raft.recover(settings, host, Applier.positionOf(base));
        if (!log.isBlank()) {
            checkpoints.deleteSuperseded();
        }
        return new Recovered(
                checkpoints, base, log, room, KeptLoans.FILE.read(host.disk()).orElse(null));
    }

    /** A group that began on empty disks may be given its folders afterwards. Their first state would displace its log. */
    private static void deleteForeignFirstState(Disk disk) throws IOException {
        List<String> firstStates = StateFiles.checkpointNames(
                disk, header -> Header.read(new Decoder(header)).term() == 0);
        if (!firstStates.isEmpty() && Log.beginsAtOrigin(disk)) {
            for (String name : firstStates) {
                disk.delete(name);
            }
            disk.syncFolder();
        }
    }
}
