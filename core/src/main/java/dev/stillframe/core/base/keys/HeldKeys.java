package dev.stillframe.core.base.keys;

import dev.stillframe.core.base.keys.Keyring.Credential;
import dev.stillframe.core.base.keys.Keyring.Grant;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one node knows of the client keys, and keeps on its disk.
 *
 * @param keyring all that it has read or heard, which it tells its peers
 * @param lastNotes a digest of the notes in the file that it last read
 * @param lastRead what that file said, by which it knows a second edit of the same file
 */
public record HeldKeys(Keyring keyring, String lastNotes, Keyring lastRead) {
    public static final HeldKeys NONE = new HeldKeys(Keyring.EMPTY, "", Keyring.EMPTY);

    public HeldKeys hear(Keyring heard) {
        return heard.equals(keyring) ? this : new HeldKeys(with(heard), lastNotes, lastRead);
    }

    /** A revocation also ends secrets of its name that it cannot list, since they are newer. Those end under every name too. */
    private Keyring with(Keyring heard) {
        Keyring merged = keyring.and(heard);
        List<String> ended = Stream.concat(keyring.credentials().stream(), heard.credentials().stream())
                .filter(each -> merged.namesOf(each.text()).isEmpty())
                .map(each -> Marks.ofCredential(each.text()))
                .filter(mark -> merged.revocations().ending(mark).isEmpty())
                .toList();
        return ended.isEmpty() ? merged : merged.without(Revocations.NONE, ended);
    }

    /**
     * An earlier release's file cannot show whether it is old, so its keys are not passed on.
     *
     * @param informed whether the node knows what its peers do. Until then it cannot tell whether the cluster has passed the file, so its
     *     edits only end credentials, and it must be read again
     */
    public HeldKeys read(KeyFile file, boolean informed) {
        if (file.notes().isOfEarlierRelease()) {
            return hear(file.revocationsOnly());
        }
        String notes = notesOf(file);
        Keyring said = file.keyring();
        boolean second = notes.equals(lastNotes);
        if (second && said.equals(lastRead)) {
            return this;
        }
        if (!informed) {
            return hear(Admission.of(file.withoutEdits(), keyring));
        }
        Keyring offered = file.offeredTo(keyring);
        if (second) {
            boolean current = isAsLastRead(file.ends());
            offered = Admission.of((current ? said : offered).and(secondEdit(file, said, current)), keyring);
        }
        return new HeldKeys(with(offered), notes, said);
    }

    private static String notesOf(KeyFile file) {
        return Marks.of(out -> Marks.write(file.notes().granted(), out));
    }

    /** Whether a table may be left unread. One that the file's last text had may not, since it would pass for deleted. */
    public boolean isNew(KeyFile file, KeyTable table) {
        boolean wasRead = notesOf(file).equals(lastNotes)
                && (!lastRead.grantsOf(table.name()).isEmpty()
                        || table.credentials().stream()
                                .anyMatch(text -> !lastRead.namesOf(text).isEmpty()));
        return !wasRead
                && keyring.tables().stream().noneMatch(each -> each.name().equals(table.name()));
    }

    /** Whether the cluster's keys are just those of the file's last text, but for what these end. */
    private boolean isAsLastRead(Revocations ends) {
        return liveIn(keyring, ends).equals(liveIn(lastRead, ends));
    }

    private static Set<List<String>> liveIn(Keyring keys, Revocations ends) {
        return keys.credentials().stream()
                .filter(each ->
                        ends.ending(Marks.ofCredential(each.text())).stream().allMatch(each.known()::contains))
                .flatMap(each ->
                        keys.grantsOf(each.name()).stream().map(grant -> List.of(each.name(), each.text(), grant.id())))
                .collect(Collectors.toSet());
    }

    /** The keys that the node takes while it has this file. Edits that wait for it to be informed count on this node alone. */
    public List<KeyTable> accepted(KeyFile file) {
        if (!file.notes().isOfEarlierRelease()) {
            return read(file, true).keyring.tables();
        }
        if (!keyring.hasBegun()) {
            return keyring.and(file.keyring()).tables();
        }
        var tables = new ArrayList<KeyTable>();
        for (KeyTable table : keyring.tables()) {
            KeyTable kept = keyring.inherited().contains(table.name()) ? within(file, table) : table;
            if (kept != null) {
                tables.add(kept);
            }
        }
        return tables;
    }

    /** An earlier release's file still limits the keys of its time, and ends one for which it has no table, or an unknown secret. */
    private @Nullable KeyTable within(KeyFile file, KeyTable table) {
        KeyTable own = file.table(table.name());
        if (own == null || own.marks().stream().noneMatch(mark -> hasCounted(table.name(), mark))) {
            return null;
        }
        Rights rights = table.rights().and(own.rights());
        return rights == null ? null : new KeyTable(table.name(), table.credentials(), rights);
    }

    /** Whether the key of this name has that credential, or has had it. */
    private boolean hasCounted(String name, String mark) {
        String start = Revocations.entry(name, mark, "");
        return marksOf(keyring, name).contains(mark)
                || keyring.revocations().keys().stream().anyMatch(entry -> entry.startsWith(start));
    }

    /**
     * The notes say nothing of what an earlier edit by hand has granted. A new text replaces that, if the last was {@code current}. A text
     * that was seen before may be an old copy, so it only takes away.
     */
    private Keyring secondEdit(KeyFile file, Keyring said, boolean current) {
        List<KeyNotes.Granted> noted = file.notes().grants();
        var ended = new ArrayList<String>();
        var replaced = new ArrayList<String>();
        var narrowing = new ArrayList<Grant>();
        var successors = new ArrayList<Credential>();
        for (Grant last : lastRead.grants()) {
            KeyTable table = file.table(last.name());
            List<String> had = marksOf(lastRead, last.name());
            List<String> gone =
                    had.stream().filter(mark -> !file.marks().contains(mark)).toList();
            replaced.addAll(gone);
            // The name of a table that was refused may be another key's.
            boolean counted = had.stream().anyMatch(mark -> hasCounted(last.name(), mark));
            if (table == null) {
                if (counted && gone.equals(had)) {
                    // The node has seen the table go, so the key ends as it is now, also if it was revoked and added
                    // again.
                    for (Grant now : keyring.grantsOf(last.name())) {
                        for (String mark : marksOf(keyring, last.name())) {
                            ended.add(Revocations.entry(last.name(), mark, now.id()));
                            replaced.addAll(List.of(mark, now.id()));
                        }
                    }
                }
                continue;
            }
            List<String> ends = gone.stream()
                    .filter(mark -> counted && noted.stream().noneMatch(grant -> grant.lists(last.name(), mark)))
                    .map(mark -> Revocations.entry(last.name(), mark, file.successorIn(table)))
                    .toList();
            ended.addAll(ends);
            if (current && !ends.isEmpty()) {
                // An end also ends each credential of its name that does not know of it, such as a rotation's older
                // secret.
                List<String> known = Marks.union(
                        keyring.revocations().and(said.revocations()).of(last.name()), ends);
                for (int i = 0; i < table.credentials().size(); i++) {
                    successors.add(
                            new Credential(last.name(), table.credentials().get(i), i > 0, known));
                }
            }
            if (table.rights().equals(last.rights())
                    || keyring.grantsOf(last.name()).isEmpty()) {
                continue;
            }
            List<Grant> now = said.grantsOf(last.name());
            if (now.isEmpty()
                    || now.stream().anyMatch(grant -> keyring.replaced().contains(grant.id()))) {
                if (!last.rights().equals(last.rights().and(table.rights().withSourceOf(last.rights())))) {
                    String id = Marks.of(out ->
                            table.rights().write(out.bytes(keyring.toBytes()).string(last.name())));
                    narrowing.add(new Grant(last.name(), id, table.rights()));
                }
            } else if (current) {
                replaced.add(last.id());
            }
        }
        return new Keyring(new Revocations(false, ended), successors, narrowing, replaced, List.of());
    }

    private static List<String> marksOf(Keyring keys, String name) {
        return keys.credentialsOf(name).stream()
                .map(each -> Marks.ofCredential(each.text()))
                .toList();
    }

    public byte[] toBytes() {
        return new Encoder()
                .bytes(keyring.toBytes())
                .string(lastNotes)
                .bytes(lastRead.toBytes())
                .toBytes();
    }

    public static HeldKeys parse(byte[] bytes) {
        var in = new Decoder(bytes);
        return new HeldKeys(Keyring.parse(in.bytes()), in.string(), Keyring.parse(in.bytes()));
    }
}
