package dev.stillframe.core.base.keys;

import dev.stillframe.core.base.keys.KeyNotes.Granted;
import dev.stillframe.core.base.keys.Keyring.Credential;
import dev.stillframe.core.base.keys.Keyring.Grant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
        return heard.and(offeredTo(heard)).toFile();
    }

    /** All that it may add to what the cluster knows. The edits of a file that the cluster has passed only take away. */
    public Keyring offeredTo(Keyring known) {
        if (notes.isOfEarlierRelease()) {
            return known.hasBegun() ? revocationsOnly() : keyring();
        }
        return Admission.of(isPassedBy(known) ? withoutGifts(known) : keyring(), known);
    }

    /** Whether a command must write it anew before it goes by it. */
    public boolean isBehind(Keyring known) {
        Keyring own = keyring();
        Keyring all = known.and(offeredTo(known));
        return !all.tables().equals(own.tables())
                || !all.replaced().equals(own.replaced())
                || !all.disputed().isEmpty();
    }

    /** Whether the cluster has changed any key since a command wrote the notes, other than by ending what the edits end. */
    public boolean isPassedBy(Keyring known) {
        Keyring left = known.without(notes.revocations(), notes.replaced());
        List<Granted> noted = notes.grants();
        return !ends().keys().containsAll(known.revocations().keys())
                || left.credentials().stream()
                        .anyMatch(each -> noted.stream()
                                .noneMatch(grant -> grant.lists(each.name(), Marks.ofCredential(each.text()))))
                || left.grants().stream()
                        .filter(grant -> !left.credentialsOf(grant.name()).isEmpty())
                        .anyMatch(grant ->
                                noted.stream().noneMatch(note -> note.id().equals(grant.id())));
    }

    /** Its revocations, with those of its edits. A credential that has moved to another table was not meant to end. */
    Revocations ends() {
        Revocations all = keyring().revocations();
        var keys = new ArrayList<>(all.keys());
        marks().forEach(mark -> keys.removeAll(all.ending(mark)));
        return notes.revocations().and(new Revocations(all.keysRequired(), keys));
    }

    /** What commands wrote, and the credentials that its edits end. None of that depends on how old the file is. */
    Keyring withoutEdits() {
        return without(editedNames());
    }

    /** The same, and each edited table limits its key. A new admin key counts too, since no command works once the last is lost. */
    private Keyring withoutGifts(Keyring known) {
        List<String> edited =
                editedNames().stream().filter(name -> !isNewAdmin(name, known)).toList();
        List<Grant> limits = keyring().grants().stream()
                .filter(grant -> edited.contains(grant.name()))
                .filter(grant -> !known.grantsOf(grant.name()).isEmpty())
                .toList();
        return without(edited).and(new Keyring(Revocations.NONE, List.of(), limits, List.of(), List.of()));
    }

    private boolean isNewAdmin(String name, Keyring known) {
        KeyTable table = table(name);
        return table != null
                && table.rights().admin()
                && table.credentials().stream()
                        .allMatch(text -> known.namesOf(text).isEmpty())
                && notes.grants().stream()
                        .flatMap(grant -> grant.marks().stream())
                        .noneMatch(table.marks()::contains);
    }

    private Keyring without(List<String> names) {
        Keyring said = keyring();
        var replaced = new ArrayList<>(said.replaced());
        notes.grants().stream()
                .filter(grant -> names.contains(grant.name()))
                .forEach(grant -> replaced.remove(grant.id()));
        return new Keyring(
                ends(),
                said.credentials().stream()
                        .filter(each -> !names.contains(each.name()))
                        .toList(),
                said.grants().stream()
                        .filter(grant -> !names.contains(grant.name()))
                        .toList(),
                Marks.union(replaced, notes.replaced()),
                said.inherited());
    }

    /** Those of all its credentials. */
    List<String> marks() {
        return tables.stream().flatMap(table -> table.marks().stream()).toList();
    }

    /** As a command changes it. Edits by hand are noted first, or a table that was added by hand could go without a trace. */
    public KeyFile with(List<KeyTable> changed) {
        return new KeyFile(changed, and(Keyring.EMPTY).notes).and(Keyring.EMPTY);
    }

    /** The same, but for those tables of these names that were added by hand. */
    public KeyFile withoutAdded(List<String> names) {
        List<String> noted =
                notes.grants().stream().flatMap(grant -> grant.marks().stream()).toList();
        return new KeyFile(
                tables.stream()
                        .filter(table -> !names.contains(table.name())
                                || notes.grants().stream()
                                        .anyMatch(grant -> grant.name().equals(table.name()))
                                || table.marks().stream().anyMatch(noted::contains))
                        .toList(),
                notes);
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

    /** The names whose edits, or whose changes by a command that reached no node, do not count as they are written. */
    public List<String> refusedBy(Keyring known, List<KeyTable> counting) {
        return overruledIn(counting, Marks.union(editedNames(), unheardBy(known)));
    }

    /** The names of which commands wrote something that the cluster has neither taken nor ended. */
    private List<String> unheardBy(Keyring known) {
        Keyring said = withoutEdits().without(known.revocations(), known.replaced());
        return Marks.union(
                said.credentials().stream()
                        .filter(each -> !known.namesOf(each.text()).contains(each.name()))
                        .map(Credential::name)
                        .toList(),
                said.grants().stream()
                        .filter(grant -> known.grants().stream()
                                .noneMatch(other -> other.id().equals(grant.id())))
                        .map(Grant::name)
                        .toList());
    }

    /** Those of these names whose tables do not count as they are written, or deleted. An earlier release's file may be all edits. */
    public List<String> overruledIn(List<KeyTable> counting, List<String> changed) {
        var there = new KeyFile(counting, KeyNotes.NONE);
        return (notes.isOfEarlierRelease() ? tables.stream().map(KeyTable::name) : changed.stream())
                .filter(name -> !Objects.equals(table(name), there.table(name)))
                .distinct()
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
        List<String> listed = marks();
        for (Granted noted : notes.grants()) {
            noted.marks().stream().filter(mark -> !listed.contains(mark)).forEach(replaced::add);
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
        String id = Marks.of(out -> {
            out.string(table.name()).string(digest);
            Marks.write(ids, out);
            Marks.write(notes.revocations().of(table.name()), out);
        });
        // The grant of a key that was refused has ended with no revocation, and the key may be added again.
        while (notes.replaced().contains(id)) {
            String ended = id;
            id = Marks.of(out -> out.string(ended));
        }
        return List.of(id);
    }
}
