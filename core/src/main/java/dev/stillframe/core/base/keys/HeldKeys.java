package dev.stillframe.core.base.keys;

import dev.stillframe.core.base.keys.Keyring.Credential;
import dev.stillframe.core.base.keys.Keyring.Grant;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.util.ArrayList;
import java.util.List;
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
        return new HeldKeys(keyring.and(heard), lastNotes, lastRead);
    }

    /**
     * An earlier release's file cannot show whether it is old, so its keys are not passed on.
     *
     * @param informed whether the node knows what its peers do. Until then it cannot tell a new text from an old one
     */
    public HeldKeys read(KeyFile file, boolean informed) {
        if (file.notes().isOfEarlierRelease()) {
            return hear(file.revocationsOnly());
        }
        String notes = Marks.of(out -> Marks.write(file.notes().granted(), out));
        Keyring said = file.keyring();
        Keyring known = notes.equals(lastNotes) ? keyring.and(secondEdit(file, said, informed)) : keyring;
        return new HeldKeys(known.and(said), notes, said);
    }

    /** The keys that the node takes while it has this file. */
    public List<KeyTable> accepted(KeyFile file) {
        if (!file.notes().isOfEarlierRelease()) {
            return keyring.tables();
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
        if (own == null || own.credentials().stream().noneMatch(text -> hasHad(table, text))) {
            return null;
        }
        Rights rights = table.rights().and(own.rights());
        return rights == null ? null : new KeyTable(table.name(), table.credentials(), rights);
    }

    private boolean hasHad(KeyTable table, String credential) {
        String start = Revocations.entry(table.name(), Marks.ofCredential(credential), "");
        return table.credentials().contains(credential)
                || keyring.revocations().keys().stream().anyMatch(entry -> entry.startsWith(start));
    }

    /**
     * The notes say nothing of what an earlier edit by hand has granted. A new text replaces that. A text that was seen before may be an
     * old copy, so it only takes away.
     */
    private Keyring secondEdit(KeyFile file, Keyring said, boolean informed) {
        List<KeyNotes.Granted> noted = file.notes().grants();
        var ended = new ArrayList<String>();
        var replaced = new ArrayList<String>();
        var narrowing = new ArrayList<Grant>();
        var issuers = new ArrayList<Credential>();
        for (Grant last : lastRead.grants()) {
            KeyTable table = file.table(last.name());
            List<String> left = table == null ? List.of() : table.marks();
            List<String> ends = lastRead.credentials().stream()
                    .filter(each -> each.name().equals(last.name()))
                    .map(each -> Marks.ofCredential(each.text()))
                    .filter(mark -> !left.contains(mark))
                    .filter(mark -> noted.stream()
                            .noneMatch(grant -> grant.name().equals(last.name())
                                    && grant.marks().contains(mark)))
                    .map(mark ->
                            Revocations.entry(last.name(), mark, table == null ? last.id() : file.successorIn(table)))
                    .toList();
            ended.addAll(ends);
            if (table != null && !ends.isEmpty() && hasNewIssuer(file, table, last)) {
                List<String> known = Marks.union(keyring.revocations().of(last.name()), ends);
                issuers.add(new Credential(last.name(), table.credentials().getFirst(), false, known));
            }
            if (table == null || table.rights().equals(last.rights())) {
                continue;
            }
            List<Grant> now = said.grants().stream()
                    .filter(grant -> grant.name().equals(last.name()))
                    .toList();
            if (now.isEmpty()
                    || now.stream().anyMatch(grant -> keyring.replaced().contains(grant.id()))) {
                if (!last.rights().equals(last.rights().and(table.rights()))) {
                    String id = Marks.of(out ->
                            table.rights().write(out.bytes(keyring.toBytes()).string(last.name())));
                    narrowing.add(new Grant(last.name(), id, table.rights()));
                }
            } else if (informed && now.stream().noneMatch(keyring.grants()::contains)) {
                replaced.add(last.id());
            }
        }
        return new Keyring(new Revocations(false, ended), issuers, narrowing, replaced, List.of());
    }

    /** Whether it is for users, the cluster has not changed its rights since the last edit, and no edit has ended its issuer. */
    private boolean hasNewIssuer(KeyFile file, KeyTable table, Grant last) {
        String end = Revocations.entry(table.name(), table.marks().getFirst(), "");
        List<String> noted = file.notes().revocations().keys();
        return table.rights().users() != null
                && keyring.grants().contains(last)
                && keyring.revocations().keys().stream()
                        .noneMatch(entry -> entry.startsWith(end) && !noted.contains(entry))
                && keyring.credentials().stream()
                        .anyMatch(live -> live.name().equals(table.name())
                                && lastRead.credentials().stream()
                                        .anyMatch(read -> read.text().equals(live.text())));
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
