package dev.stillframe.core.base.keys;

import dev.stillframe.core.base.keys.KeyNotes.Granted;
import dev.stillframe.core.base.keys.Keyring.Credential;
import dev.stillframe.core.base.keys.Keyring.Grant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The keys in one copy of the cluster file. Wherever the tables differ from the notes, someone has edited them, by hand or by a command.
 * The same edit gives the same {@link Keyring} on every host.
 */
public record KeyFile(List<KeyTable> tables, KeyNotes notes) {
    /** That of a new cluster. */
    public static KeyFile first(List<KeyTable> tables, boolean keysRequired) {
        var notes = new KeyNotes(new Revocations(keysRequired, List.of()), List.of(), List.of(), List.of());
        return new KeyFile(tables, notes).withEdits(List.of()).toFile();
    }

    /** All that it says, with its edits. */
    public Keyring keyring() {
        return withEdits(
                notes.isOfEarlierRelease() ? tables.stream().map(KeyTable::name).toList() : notes.inherited());
    }

    /**
     * The file once it has heard of this, with its edits noted. An earlier release's file adds no key to a cluster that has its own,
     * since it may be from before one was deleted by hand.
     */
    public KeyFile and(Keyring heard) {
        return heard.and(notes.isOfEarlierRelease() && heard.hasBegun() ? revocationsOnly() : keyring())
                .toFile();
    }

    /** As a command changes it. Edits by hand are noted first, or a table that was added by hand could go without a trace. */
    public KeyFile with(List<KeyTable> changed) {
        return new KeyFile(changed, and(Keyring.EMPTY).notes).and(Keyring.EMPTY);
    }

    /** The names whose tables are not as a command wrote them. */
    public List<String> editedNames() {
        if (notes.isOfEarlierRelease()) {
            return List.of();
        }
        List<Granted> noted = notes.grants();
        List<String> names = noted.stream().map(Granted::name).toList();
        return Marks.union(
                noted.stream()
                        .filter(grant -> !grant.describes(table(grant.name())))
                        .map(Granted::name)
                        .toList(),
                tables.stream()
                        .map(KeyTable::name)
                        .filter(name -> !names.contains(name))
                        .toList());
    }

    /** The same, and those whose edits in the file's last text it has undone. */
    public List<String> editedSince(KeyFile last) {
        return Marks.union(editedNames(), notes.equals(last.notes) ? last.editedNames() : List.of());
    }

    /** The names whose edits do not count as they are written, if these are the keys that do. An earlier release's file may be all edits. */
    public List<String> overruledIn(List<KeyTable> counting) {
        return overruledIn(counting, editedNames());
    }

    /** The same, of these edited names. */
    public List<String> overruledIn(List<KeyTable> counting, List<String> edited) {
        return tables.stream()
                .filter(table -> notes.isOfEarlierRelease() || edited.contains(table.name()))
                .filter(table -> !counting.contains(table))
                .map(KeyTable::name)
                .toList();
    }

    public @Nullable KeyTable table(String name) {
        return tables.stream()
                .filter(table -> table.name().equals(name))
                .findFirst()
                .orElse(null);
    }

    Keyring revocationsOnly() {
        return new Keyring(revocationsWith(List.of()), List.of(), List.of(), List.of(), List.of());
    }

    /** Once a cluster has had users, one who left their token out must not count as a program. */
    private Revocations revocationsWith(List<String> entries) {
        boolean users = tables.stream().anyMatch(table -> table.rights().users() != null);
        return notes.revocations().and(new Revocations(users, entries));
    }

    private Keyring withEdits(List<String> inherited) {
        var ended = new ArrayList<String>();
        var replaced = new ArrayList<>(notes.replaced());
        for (Granted noted : notes.grants()) {
            KeyTable table = table(noted.name());
            List<String> left = table == null ? List.of() : table.marks();
            String successor = table == null ? noted.id() : successorIn(table);
            noted.marks().stream()
                    .filter(mark -> !left.contains(mark))
                    .forEach(mark -> ended.add(Revocations.entry(noted.name(), mark, successor)));
            if (table == null || !table.rights().digest().equals(noted.digest())) {
                replaced.add(noted.id());
            }
        }
        Revocations revocations = revocationsWith(ended);
        Map<String, List<Granted>> byName = notes.grants().stream().collect(Collectors.groupingBy(Granted::name));
        var credentials = new ArrayList<Credential>();
        var grants = new ArrayList<Grant>();
        for (KeyTable table : tables) {
            List<String> known = revocations.of(table.name());
            for (int i = 0; i < table.credentials().size(); i++) {
                credentials.add(new Credential(table.name(), table.credentials().get(i), i > 0, known));
            }
            idsOf(table, byName.getOrDefault(table.name(), List.of()))
                    .forEach(id -> grants.add(new Grant(table.name(), id, table.rights())));
        }
        return new Keyring(revocations, credentials, grants, replaced, inherited);
    }

    /**
     * What the end of a credential names as its successor in this table. For users that is not the next issuer, which may be granted again
     * later. It differs from a deletion's and from every earlier one, and is the same on a host that has missed an edit.
     */
    String successorIn(KeyTable table) {
        return table.rights().users() == null
                ? table.marks().getFirst()
                : Marks.of(out -> Marks.write(notes.revocations().of(table.name()), out));
    }

    /** An edited table is a new grant, whose id depends on all that came before it. */
    private List<String> idsOf(KeyTable table, List<Granted> noted) {
        String digest = table.rights().digest();
        List<String> ids = noted.stream().map(Granted::id).toList();
        if (!noted.isEmpty() && noted.stream().allMatch(grant -> grant.digest().equals(digest))) {
            return ids;
        }
        return List.of(Marks.of(out -> {
            out.string(table.name()).string(digest);
            Marks.write(ids, out);
            Marks.write(notes.revocations().of(table.name()), out);
        }));
    }
}
