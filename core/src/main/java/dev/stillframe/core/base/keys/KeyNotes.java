package dev.stillframe.core.base.keys;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a cluster file knows of its keys' past. The notes tell a file that is merely old from one that a person has edited.
 *
 * @param granted {@code NAME:GRANT_RIGHTS_MARK...} for each table as a command wrote it: its grant's id, a digest of its rights, and its
 *     credentials' marks. A file from before version 6 has none
 * @param replaced as in {@link Keyring}
 * @param inherited the names of the keys that the cluster had before version 6
 */
public record KeyNotes(Revocations revocations, List<String> granted, List<String> replaced, List<String> inherited) {
    public static final KeyNotes NONE = new KeyNotes(Revocations.NONE, List.of(), List.of(), List.of());

    /** One entry of {@link #granted}. */
    record Granted(String name, String id, String digest, List<String> marks) {
        static Granted parse(String entry) {
            int colon = entry.indexOf(':');
            List<String> parts = List.of(entry.substring(colon + 1).split("_", -1));
            return new Granted(entry.substring(0, colon), parts.get(0), parts.get(1), parts.subList(2, parts.size()));
        }

        boolean describes(@Nullable KeyTable table) {
            return table != null
                    && digest.equals(table.rights().digest())
                    && Set.copyOf(marks).equals(Set.copyOf(table.marks()));
        }

        boolean lists(String key, String mark) {
            return name.equals(key) && marks.contains(mark);
        }

        String entry() {
            return name + ":" + id + "_" + digest + (marks.isEmpty() ? "" : "_") + String.join("_", marks);
        }
    }

    public boolean isOfEarlierRelease() {
        return granted.isEmpty() && replaced.isEmpty();
    }

    List<Granted> grants() {
        return granted.stream().map(Granted::parse).toList();
    }
}
