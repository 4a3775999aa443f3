package dev.stillframe.cluster;

import dev.stillframe.core.across.backup.ChannelAudit;
import dev.stillframe.core.across.backup.FinalStop;
import dev.stillframe.core.across.backup.Restoration;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.base.wire.Sha256;
import dev.stillframe.core.group.catalog.Homes;
import dev.stillframe.core.group.checkpoint.Checkpoint;
import dev.stillframe.core.group.checkpoint.CheckpointFile;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.group.ledger.StateKeys;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A folder with every group's state at one frame. Its manifest is written last, so half a backup is none.
 *
 * @param digests in the order of the groups' numbers, each one's certified digest at the frame, which covers its whole state
 * @param keysRequired whether its cluster refused calls with no key, or null if the manifest is too old to say. Such a one has no checksum either
 */
public record Backup(
        Path path,
        long frame,
        Topology topology,
        Limits limits,
        List<byte[]> digests,
        @Nullable Boolean keysRequired) {
    private static final String MANIFEST = "backup.toml";
    private static final int FORMAT = 2;
    private static final String CHECKSUM = "checksum";

    public static Backup open(Path path) {
        Path file = path.resolve(MANIFEST);
        if (!isFinished(path)) {
            throw new ClusterException(path + " is not a finished backup: it has no " + MANIFEST);
        }
        try {
            String text = Files.readString(file);
            Fields fields = ClusterFile.fields(text);
            long format = fields.number("format", 1, Integer.MAX_VALUE);
            if (format > FORMAT) {
                throw fields.wrong("format", "1 or " + FORMAT + " for this version of Stillframe");
            }
            long frame = fields.number("frame", 1, Long.MAX_VALUE);
            if (!fields.has("limits") || !text.endsWith("\n")) {
                throw new ClusterException(
                        "it was cut short, since it lacks its [limits] or its last line's end. Copy it again");
            }
            if (fields.has(CHECKSUM) && !fields.text(CHECKSUM).equals(checksumOf(text))) {
                throw new ClusterException("it has been damaged or edited, since it fails its checksum. Copy it again."
                        + " To change a limit, edit the restored cluster's " + ClusterFile.NAME);
            }
            boolean keysRequired = fields.flag(KeyText.KEYS_REQUIRED);
            Fields digests = fields.table("digests");
            Topology topology = format == 1 ? ClusterFile.shape(fields) : topology(fields, digests);
            var backup = new Backup(
                    path,
                    frame,
                    topology,
                    ClusterFile.limits(fields.table("limits")),
                    topology.groupNumbers().stream()
                            .map(group -> digests.hex(Topology.groupName(group), Sha256.BYTES))
                            .toList(),
                    (keysRequired || fields.has(CHECKSUM)) ? keysRequired : null);
            digests.done();
            fields.done();
            return backup;
        } catch (IOException | ClusterException e) {
            throw ClusterException.of(file.toString(), e);
        }
    }

    private static String checksumOf(String manifest) {
        String lines = manifest.lines()
                .filter(line -> !line.startsWith(CHECKSUM + " = "))
                .collect(Collectors.joining("\n"));
        return HexFormat.of().formatHex(Sha256.of(lines.getBytes(StandardCharsets.UTF_8)));
    }

    /** A group that has no digest was removed. */
    private static Topology topology(Fields fields, Fields digests) {
        Topology shape = ClusterFile.shape(fields);
        int founding = (int) fields.number("founding_groups", 1, shape.groupBound());
        UnknownVersionException.check("this backup", fields.number("version", 2, Integer.MAX_VALUE));
        return Restoration.topologyOf(
                shape.groupBound(), shape.replicas(), founding, group -> digests.has(Topology.groupName(group)));
    }

    /** Makes the folder, and keeps other commands out, which would delete its copies as an unfinished backup's. */
    public static FolderLock lock(Path path) {
        try {
            FolderLock lock = FolderLock.tryToTake(DataFolder.createDurably(path));
            if (lock == null) {
                throw new ClusterException(
                        "another command is writing a backup to " + path + ". Wait for it, or end it");
            }
            return lock;
        } catch (IOException e) {
            throw ClusterException.of("cannot write a backup to " + path, e);
        }
    }

    static boolean isFinished(Path path) {
        return Files.exists(path.resolve(MANIFEST));
    }

    static Path fileOf(Path folder, int group) {
        return folder.resolve(Topology.groupName(group) + ".checkpoint");
    }

    /** Checks the copies, and only then writes the manifest. Returns how many messages were in flight. */
    public long finish() {
        var version = new LongAccumulator(Math::max, Version.OLDEST);
        long inFlight = check(header -> version.accumulate(header.regime().version()), null);
        try {
            writeManifest(version.get());
        } catch (IOException e) {
            throw ClusterException.of("cannot write a backup to " + path, e);
        }
        return inFlight;
    }

    /** Throws unless every file is there, and holds the state that the manifest names. */
    void requireSound() {
        var _ = check(_ -> {}, null);
    }

    /** Reads and checks every group's state, one at a time. */
    private long check(Consumer<Header> headers, @Nullable SavedApplications saved) {
        var audit = new ChannelAudit();
        for (int group : topology.groupNumbers()) {
            AppliedBlock block = read(group, false, saved == null ? null : key -> saved.addKey(group, key));
            if (saved != null) {
                saved.add(block.state());
            }
            requireEveryHome(block);
            if (FinalBackup.isIn(path) && !FinalStop.isIn(block.state())) {
                throw new ClusterException(Topology.groupName(group) + " had not stopped at the frame of " + path
                        + ", so it is no final backup. Run `stillframe backup --final` again");
            }
            audit.add(block.state());
            headers.accept(block.header());
        }
        try {
            if (saved != null) {
                saved.requireFit(topology, topology.groupBound());
            }
            return audit.messagesInFlight();
        } catch (MalformedException | ClusterException e) {
            throw ClusterException.of(path.toString(), e);
        }
    }

    /** A state may name a group that has since been removed, but none that is newer than all of the backup's. */
    private void requireEveryHome(AppliedBlock block) {
        Homes.of(block.state()).moved().forEach((shard, home) -> {
            if (home.group() >= topology.groupBound()) {
                throw new ClusterException(path + " lacks " + Topology.groupName(home.group()) + ", to which " + shard
                        + " was moved. It was taken with a cluster.toml from before that group was added");
            }
        });
    }

    /** Makes a cluster that goes on from this backup. It has a new secret, so it takes none of the old one's tokens. */
    public ClusterFolder restore(ClusterPlan plan, Path folder) {
        if (plan.topology().groupCount() != topology.groupCount()) {
            throw new ClusterException("the backup has " + topology.groupCount() + " groups, and so must its cluster");
        }
        FinalBackup.requireOtherPorts(path, plan);
        List<Header> headers = new ArrayList<>();
        var saved = new SavedApplications();
        check(headers::add, keysRequired == null ? saved : null);
        boolean needsKeys = Objects.requireNonNullElseGet(keysRequired, saved::mayHaveMethodsForUsers);
        var restoration = new Restoration(frame, headers, new SecureRandom());
        Topology restored = Restoration.topologyOf(topology, plan.topology().replicas());
        return NewCluster.write(
                plan.withLimits(limits).withTopology(restored),
                folder,
                needsKeys,
                cluster -> seed(cluster, restoration));
    }

    private void seed(ClusterFolder cluster, Restoration restoration) {
        for (int group : topology.groupNumbers()) {
            UnaryOperator<Checkpoint> change = saved -> restoration.firstCheckpoint(verified(group, saved));
            cluster.config().membersOf(group).parallelStream()
                    .forEach(member -> cluster.node(member.node()).format(fileOf(path, group), change));
        }
    }

    /** @param whole whether to keep every row in memory, or only the {@link StateKeys#AUDITED} ones. All are checked */
    AppliedBlock read(int group, boolean whole) {
        return read(group, whole, null);
    }

    private AppliedBlock read(int group, boolean whole, @Nullable Consumer<byte[]> keys) {
        Path file = fileOf(path, group);
        try (var in = new DataFile(file.toString(), FileChannel.open(file))) {
            return verified(group, whole ? CheckpointFile.read(in) : CheckpointFile.read(in, StateKeys.AUDITED, keys));
        } catch (IOException | MalformedException e) {
            throw ClusterException.of("cannot use " + file, e);
        }
    }

    private AppliedBlock verified(int group, Checkpoint saved) {
        AppliedBlock block = AppliedBlock.of(saved);
        UnknownVersionException.check(
                "the state of " + Topology.groupName(group),
                block.header().regime().version());
        if (!Arrays.equals(block.digest(), digestOf(group)) || block.stamp() > frame) {
            throw new MalformedException("it is not the state that " + MANIFEST + " names");
        }
        return block;
    }

    private byte[] digestOf(int group) {
        return digests.get(topology.groupNumbers().indexOf(group));
    }

    private void writeManifest(long version) throws IOException {
        var text = new StringBuilder(
                "# A backup of a Stillframe cluster. `stillframe restore` makes a new one from it.\n");
        text.append("format = " + FORMAT + "\nframe = " + frame + "\n");
        text.append("groups = " + topology.groupBound() + "\nreplicas = " + topology.voting() + "\n");
        text.append("founding_groups = " + topology.foundingGroups() + "\nversion = " + version + "\n");
        text.append(KeyText.KEYS_REQUIRED + " = " + Objects.requireNonNull(keysRequired) + "\n");
        int headLength = text.length();
        text.append("\n[digests]\n");
        for (int group : topology.groupNumbers()) {
            text.append(Topology.groupName(group) + " = \"" + HexFormat.of().formatHex(digestOf(group)) + "\"\n");
        }
        text.append(ClusterFileText.of(limits).stripTrailing());
        text.insert(headLength, ClusterFileText.quoted(CHECKSUM, checksumOf(text.toString())));
        DataFolder.sync(path);
        PrivateFile.write(path.resolve(MANIFEST), text.toString());
        DataFolder.sync(path);
    }
}
