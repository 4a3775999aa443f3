package dev.stillframe.cluster;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.group.checkpoint.Checkpoint;
import dev.stillframe.core.group.checkpoint.CheckpointFile;
import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.updates.archive.BlockReplay;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Works out the ordinary {@link Backup} of a moment, one group at a time, and restores that. It only reads the archive. */
public final class MomentRestore {
    private final Moment moment;
    private final Backup base;
    private final List<Path> files;

    public MomentRestore(Archive archive, Moment moment) {
        Archive.Base start = archive.baseOf(moment);
        this.moment = moment;
        this.base = Backup.open(archive.folderOf(start));
        this.files = archive.filesBetween(start, moment);
    }

    public Topology topology() {
        return base.topology();
    }

    public ClusterFolder restore(ClusterPlan plan, Path folder) {
        files.forEach(MomentFile::check);
        try {
            NewCluster.requireEmpty(DataFolder.createDurably(folder));
            Path scratch = Files.createTempDirectory(
                    Objects.requireNonNull(folder.toRealPath().getParent()), ".restoring-");
            try {
                return replayInto(scratch).restore(plan, folder);
            } finally {
                Archive.deleteBackup(scratch);
            }
        } catch (IOException | MalformedException e) {
            throw ClusterException.of("cannot restore " + moment, e);
        } catch (OutOfMemoryError e) {
            throw new ClusterException(
                    "a group's state does not fit in this command's heap. Give it more, as with STILLFRAME_JAVA_OPTS=-Xmx16g",
                    e);
        }
    }

    /** The digests are those that were saved with the moment, so the restore refuses any other state. */
    private Backup replayInto(Path scratch) throws IOException {
        Map<Integer, Header> headers = MomentFile.check(files.getLast());
        if (!List.copyOf(headers.keySet()).equals(topology().groupNumbers())) {
            throw new ClusterException(base.path() + " has other groups than " + files.getLast());
        }
        for (int group : headers.keySet()) {
            var replay = new BlockReplay(base.read(group, true));
            files.forEach(file -> MomentFile.read(file, group, replay::apply));
            Checkpoint state = replay.finish().checkpoint();
            try (var out = Files.newOutputStream(Backup.fileOf(scratch, group))) {
                for (int part = 0, parts = CheckpointFile.parts(state); part < parts; part++) {
                    out.write(
                            CheckpointFile.writePart(state, part, new Encoder()).toBytes());
                }
            }
        }
        return new Backup(
                scratch,
                moment.frame(),
                topology(),
                base.limits(),
                headers.values().stream().map(Header::digest).toList());
    }
}
