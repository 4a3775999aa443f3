package dev.stillframe.cluster;

import dev.stillframe.core.base.keys.KeyFile;
import dev.stillframe.core.base.keys.KeyTable;
import dev.stillframe.core.base.keys.Keyring;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * What an operator has changed in the client keys of a copy of the cluster file.
 *
 * @param running what the nodes know
 */
record KeyEdit(KeyFile edited, Keyring running) {
    /** A line for each key that would change. It refuses a file that would not count as it is written. */
    List<String> differences() {
        KeyFile before = running.toFile();
        KeyFile after = edited.and(running);
        List<String> overruled = differing(edited, after);
        if (!overruled.isEmpty()) {
            throw new ClusterException(
                    "nothing was changed: the cluster has changed the keys " + overruled
                            + " since this file was printed, or has revoked their secrets. Edit what `stillframe config` prints now");
        }
        if (edited.isPassedBy(running) && !differing(before, after).isEmpty()) {
            throw new ClusterException("nothing was changed: the cluster has changed its keys since this file was"
                    + " printed. Edit what `stillframe config` prints now");
        }
        if (after.tables().stream().noneMatch(table -> table.rights().admin())) {
            throw new ClusterException("nothing was changed: no admin key would be left");
        }
        for (KeyTable table : after.tables()) {
            if (table.rights().users() != null && before.table(table.name()) == null) {
                ClientKeys.requireFormerName(
                        table.name(), table.mark(), after.notes().revocations());
            }
        }
        return differing(before, after).stream()
                .map(name -> "The key '" + name + "' is "
                        + (after.table(name) == null ? "revoked" : before.table(name) == null ? "added" : "changed"))
                .toList();
    }

    private static List<String> differing(KeyFile one, KeyFile other) {
        return Stream.concat(one.tables().stream(), other.tables().stream())
                .map(KeyTable::name)
                .distinct()
                .filter(name -> !Objects.equals(one.table(name), other.table(name)))
                .toList();
    }

    /** Returns once every node has taken it. */
    void apply(ClusterFolder folder, Watch watch) {
        Keyring wanted = edited.and(running).keyring();
        KeyCheck.awaitClientKeys(ClusterFileText.update(folder, file -> file.hearing(wanted)), true, false, watch);
    }
}
