package dev.stillframe.server.conversion;

import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.ClusterFile;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.DataFolder;
import dev.stillframe.cluster.Identity;
import dev.stillframe.cluster.NodeFolder;
import dev.stillframe.cluster.Preparation;
import dev.stillframe.cluster.Roster;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.group.checkpoint.StateFiles;
import dev.stillframe.core.group.log.Log;
import dev.stillframe.core.replica.Replica;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * One disk's way to this cluster version. It has three steps, and a kill may come anywhere:
 *
 * <ol>
 *   <li>{@link #prepare} leaves the old files as they are. If their formats are not this release's, it writes new ones in
 *       {@code data/prepared}.
 *   <li>The node {@linkplain #vouch vouches} for those files, and <em>goes on</em> by one atomic write: a roster of this version,
 *       which every earlier release refuses.
 *   <li>{@link #finish}, at the next start, puts the new files in the place of the old.
 * </ol>
 *
 * <p>A node goes on only with files that the same process has prepared, and it has held the folder's lock since. So no earlier
 * release can have run in between, and the files that it vouches for are never stale. A folder for which no node has vouched replaces
 * nothing, whoever left it there.
 */
public record Conversion(NodeFolder folder, DataFolder data) {
    private static final String PREPARED = "prepared";

    /** The same folder, once the old files are gone. */
    private static final String CONVERTED = "converted";

    /**
     * A file which says that the prepared files supersede the old. No replica runs while it exists. It holds the cluster version for
     * which they were prepared, except that release 0.5.0 left it empty.
     */
    private static final String VOUCHER = "converting";

    private static final int FIRST_VERSION_WITH_PAGES = 4;
    private static final int VERSION_WITH_EMPTY_VOUCHER = 5;

    /** An empty disk beside an old cluster file waits too, since the cluster may yet go back to the old release. */
    public boolean isDue() throws IOException {
        return !hasGoneOn()
                && Identity.versionOf(data) < Version.OLDEST
                && (!data.list().isEmpty() || !isDecided());
    }

    /** Whether this node's cluster file is, by now, from after {@code stillframe upgrade}, and still this cluster's. */
    public boolean isDecided() {
        Path file = folder.clusterFile();
        return ClusterFolder.versionIn(file) >= Version.OLDEST
                && ClusterFile.read(file).everyMember().stream()
                        .anyMatch(member -> Arrays.equals(
                                member.publicKey(), folder.member().publicKey()));
    }

    private boolean hasGoneOn() throws IOException {
        return rosterVersion() >= Version.OLDEST;
    }

    private int rosterVersion() throws IOException {
        String roster = data.readText(Roster.FILE);
        return roster == null ? 0 : Roster.versionOf(roster);
    }

    /**
     * Blocks. If it refuses the data, it leaves nothing behind.
     *
     * @param carriesOver false if the old files are of no use, so that the replica is to begin blank
     * @return by name, what it has found of each of the node's replicas that has files
     */
    public Map<String, Preparation> prepare(ClusterConfig config, Settings settings, boolean carriesOver)
            throws IOException {
        requireNoEarlierSwap();
        // A whole checkpoint may also be one that was copied over a converted disk.
        boolean keepsFiles = Math.max(rosterVersion(), Identity.versionOf(data)) >= FIRST_VERSION_WITH_PAGES
                && !StateFiles.lastIsWhole(data);
        if (keepsFiles) {
            requireNoFilesIn(PREPARED);
            requireNoFilesIn(CONVERTED);
        }
        deleteVoucher();
        discard(PREPARED);
        discard(CONVERTED);
        var found = new HashMap<String, Preparation>();
        for (int seat : config.topology().heldBy(settings.self())) {
            NodeFolder held = folder.replica(config, seat);
            if (Files.isDirectory(held.data())) {
                try (DataFolder kept = DataFolder.lock(held.data())) {
                    found.put(held.member().id(), ofKeptFiles(kept));
                }
            }
        }
        if (carriesOver && settings.hasGroup() && !FileFormats.oldFiles(data).isEmpty()) {
            found.put(folder.member().id(), keepsFiles ? ofKeptFiles(data) : writeNewFiles(settings));
        }
        return found;
    }

    private static Preparation ofKeptFiles(DataFolder kept) throws IOException {
        return Preparation.ofKeptFiles(Replica.isEmpty(kept), Log.lastIndexOn(kept));
    }

    /** Some of the old files may be gone, so that only the prepared ones are whole. */
    private void requireNoEarlierSwap() throws IOException {
        if (rosterVersion() == VERSION_WITH_EMPTY_VOUCHER && "".equals(data.readText(VOUCHER))) {
            throw new ClusterException(folder.data() + " is in the middle of its upgrade to 0.5.0."
                    + " Start the node once on 0.5.0, which finishes that upgrade");
        }
    }

    /** Release 0.4.0 did not vouch for what it prepared, so only the operator can tell whether that is stale, or the only copy. */
    private void requireNoFilesIn(String name) throws IOException {
        if (Files.isDirectory(path(name))) {
            try (DataFolder left = DataFolder.lock(path(name))) {
                if (!left.list().isEmpty()) {
                    throw new ClusterException(
                            path(name) + " is left from the upgrade to 0.4.0. If this node has served calls on"
                                    + " 0.4.0, delete that folder. Otherwise start the node once on 0.4.0, which finishes that upgrade");
                }
            }
        }
    }

    private Preparation writeNewFiles(Settings settings) throws IOException {
        try (DataFolder fresh = DataFolder.lock(path(PREPARED))) {
            FileFormats.convert(data, fresh);
            return Inspection.of(folder, data, fresh, settings);
        } catch (IOException | MalformedException | ClusterException e) {
            discard(PREPARED);
            throw e;
        }
    }

    /** For the process that has prepared, just before it goes on. */
    public void vouch() throws IOException {
        if (Files.isDirectory(path(PREPARED))) {
            data.writeText(VOUCHER, Integer.toString(Version.OLDEST));
        }
    }

    /** Does what is left of the last step, if anything. Each part can be repeated. */
    public void finish() throws IOException {
        if (hasGoneOn()) {
            if (data.list().contains(VOUCHER)) {
                replaceOldFiles();
            }
            Identity.raiseVersion(data);
        }
        deleteVoucher();
    }

    private void deleteVoucher() throws IOException {
        data.delete(VOUCHER);
        data.syncFolder();
    }

    private void replaceOldFiles() throws IOException {
        if (Files.isDirectory(path(PREPARED))) {
            if (Identity.versionOf(data) == 0) {
                Adoption.mark(folder, data, true);
            }
            for (String name : FileFormats.oldFiles(data)) {
                data.delete(name);
            }
            data.syncFolder();
            data.rename(PREPARED, CONVERTED);
            data.syncFolder();
        }
        if (Files.isDirectory(path(CONVERTED))) {
            try (DataFolder converted = DataFolder.lock(path(CONVERTED))) {
                for (String name : converted.list()) {
                    data.rename(CONVERTED + "/" + name, name);
                }
            }
            data.syncFolder();
            discard(CONVERTED);
        }
    }

    private void discard(String name) throws IOException {
        if (Files.exists(path(name))) {
            ClusterFolder.delete(path(name));
            data.syncFolder();
        }
    }

    private Path path(String name) {
        return folder.data().resolve(name);
    }
}
