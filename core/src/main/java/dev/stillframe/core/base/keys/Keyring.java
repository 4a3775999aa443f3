package dev.stillframe.core.base.keys;

import dev.stillframe.core.base.keys.KeyNotes.Granted;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that someone knows of a cluster's client keys. It is a state-based CRDT: {@link #and} gives the same result in any order, and however
 * often. So keys need no leader, and no old copy can undo anything.
 *
 * <p>A name has credentials, which revocations end, and grants of rights, which later grants replace. Where grants were made without
 * knowing of each other, the key has only the rights that all of them give. No other conflict has a winner: see {@link #tables}.
 *
 * @param replaced the ids of the grants that have ended, and the marks of the secrets that have ended under every name
 * @param inherited as in {@link KeyNotes}
 */
public record Keyring(
        Revocations revocations,
        List<Credential> credentials,
        List<Grant> grants,
        List<String> replaced,
        List<String> inherited) {
    public static final Keyring EMPTY = new Keyring(Revocations.NONE, List.of(), List.of(), List.of(), List.of());

    private static final Pattern CREDENTIAL = Pattern.compile("[0-9a-f]{64}|[^\n]+\n[^\n]+");

    /**
     * One of {@link KeyTable#credentials}.
     *
     * @param old whether a rotation has given it a successor
     * @param known the revocations of its name that came before it
     */
    public record Credential(String name, String text, boolean old, List<String> known) {}

    public record Grant(String name, String id, Rights rights) {}

    /** It forgets what has ended, and keeps the rest in one order. */
    public Keyring {
        replaced = Marks.union(replaced, List.of());
        inherited = Marks.union(inherited, List.of());
        Set<String> ended = new HashSet<>(replaced);
        credentials = credentials.stream()
                .filter(each -> !revocations.end(each.name, each.text, each.known))
                .distinct()
                .sorted(Comparator.comparing(Credential::name)
                        .thenComparing(Credential::text)
                        .thenComparing(Credential::old)
                        .thenComparing(each -> each.known.toString()))
                .toList();
        grants = grants.stream()
                .filter(grant -> !ended.contains(grant.id))
                .distinct()
                .sorted(Comparator.comparing(Grant::name)
                        .thenComparing(Grant::id)
                        .thenComparing(grant -> grant.rights.digest()))
                .toList();
    }

    public Keyring and(Keyring other) {
        if (equals(other)) {
            return this;
        }
        return new Keyring(
                revocations.and(other.revocations),
                Stream.concat(credentials.stream(), other.credentials.stream()).toList(),
                Stream.concat(grants.stream(), other.grants.stream()).toList(),
                Marks.union(replaced, other.replaced),
                Marks.union(inherited, other.inherited));
    }

    /** False while the keys are only in an earlier release's files. */
    public boolean hasBegun() {
        return !grants.isEmpty() || !replaced.isEmpty();
    }

    /** The mark of every credential that it has heard of, as calls carry it. */
    public List<Long> marks() {
        return Stream.concat(
                        revocations.marks().stream(),
                        credentials.stream().map(each -> HexFormat.fromHexDigitsToLong(Marks.ofCredential(each.text))))
                .toList();
    }

    /** The same, but for what these end. */
    Keyring without(Revocations ended, List<String> endedIds) {
        return and(new Keyring(ended, List.of(), List.of(), endedIds, List.of()));
    }

    List<Credential> credentialsOf(String name) {
        return credentials.stream().filter(each -> each.name.equals(name)).toList();
    }

    List<Grant> grantsOf(String name) {
        return grants.stream().filter(grant -> grant.name.equals(name)).toList();
    }

    List<String> namesOf(String credential) {
        return credentials.stream()
                .filter(each -> each.text.equals(credential))
                .map(Credential::name)
                .distinct()
                .toList();
    }

    /** The keys that count, by name. A credential that two names claim counts under neither. */
    public List<KeyTable> tables() {
        Map<String, List<Credential>> shown = unended().collect(Collectors.groupingBy(Credential::name));
        Map<String, List<Grant>> given = grants.stream().collect(Collectors.groupingBy(Grant::name));
        List<KeyTable> tables = given.keySet().stream()
                .sorted()
                .flatMap(name -> Stream.ofNullable(
                        tableOf(name, Objects.requireNonNull(given.get(name)), shown.getOrDefault(name, List.of()))))
                .toList();
        var claimed = new HashSet<String>();
        Set<String> contested = tables.stream()
                .flatMap(table -> table.credentials().stream())
                .filter(text -> !claimed.add(text))
                .collect(Collectors.toSet());
        return tables.stream()
                .filter(table -> table.credentials().stream().noneMatch(contested::contains))
                .toList();
    }

    /** The keys that nobody has revoked, and that do not count, since two changes that did not know of each other contradict. */
    public List<String> disputed() {
        Set<String> counting = tables().stream().map(KeyTable::name).collect(Collectors.toSet());
        return unended()
                .map(Credential::name)
                .distinct()
                .filter(name -> !counting.contains(name) && !grantsOf(name).isEmpty())
                .toList();
    }

    /** Users' tokens may be granted again, and a secret may not. */
    private Stream<Credential> unended() {
        Set<String> ended = Set.copyOf(replaced);
        return credentials.stream()
                .filter(each -> Marks.isOfUsers(each.text) || !ended.contains(Marks.ofCredential(each.text)));
    }

    private static @Nullable KeyTable tableOf(String name, List<Grant> grants, List<Credential> credentials) {
        Rights rights = grants.getFirst().rights;
        for (Grant grant : grants) {
            rights = rights.and(grant.rights);
            if (rights == null) {
                return null;
            }
        }
        boolean users = rights.users() != null;
        List<String> old = credentials.stream()
                .filter(Credential::old)
                .map(Credential::text)
                .toList();
        List<String> texts = credentials.stream()
                .map(Credential::text)
                .filter(text -> Marks.isOfUsers(text) == users)
                .distinct()
                .sorted(Comparator.comparing(old::contains))
                .toList();
        int room = users ? 1 : 2;
        if (texts.size() > room) {
            // Two copies have rotated one key at once, and neither's new secret counts.
            texts = texts.stream().filter(old::contains).toList();
        }
        return texts.isEmpty() || texts.size() > room ? null : new KeyTable(name, texts, rights);
    }

    /** As a command writes it. What no table can show is ended there, or it could come to light when its name is used again. */
    public KeyFile toFile() {
        return listed().keyring().listed();
    }

    private KeyFile listed() {
        List<KeyTable> tables = tables();
        Map<String, KeyTable> byName = tables.stream().collect(Collectors.toMap(KeyTable::name, table -> table));
        List<String> ungranted = credentials.stream()
                .filter(each -> grantsOf(each.name).isEmpty())
                .map(each -> Revocations.entry(
                        each.name, Marks.ofCredential(each.text), Marks.of(out -> Marks.write(each.known, out))))
                .toList();
        List<String> granted = grants.stream()
                .map(grant -> {
                    KeyTable table = byName.get(grant.name);
                    List<String> marks = credentials.stream()
                            .filter(each -> each.name.equals(grant.name))
                            .map(each -> Marks.ofCredential(each.text))
                            .distinct()
                            .toList();
                    Rights rights = table == null ? grant.rights : table.rights();
                    return new Granted(grant.name, grant.id, rights.digest(), marks).entry();
                })
                .distinct()
                .toList();
        return new KeyFile(
                tables, new KeyNotes(revocations.and(new Revocations(false, ungranted)), granted, replaced, inherited));
    }

    public byte[] toBytes() {
        var out = new Encoder().bool(revocations.keysRequired());
        Marks.write(revocations.keys(), out);
        out.list(
                credentials,
                (each, to) -> Marks.write(
                        each.known, to.string(each.name).string(each.text).bool(each.old)));
        out.list(grants, (grant, to) -> grant.rights.write(to.string(grant.name).string(grant.id)));
        Marks.write(replaced, out);
        Marks.write(inherited, out);
        return out.toBytes();
    }

    public static Keyring parse(byte[] bytes) {
        var in = new Decoder(bytes);
        return new Keyring(
                new Revocations(in.bool(), in.list(Decoder::string)),
                in.list(from ->
                        new Credential(from.string(), credential(from), from.bool(), from.list(Decoder::string))),
                in.list(from -> new Grant(from.string(), from.string(), Rights.read(from))),
                in.list(Decoder::string),
                in.list(Decoder::string));
    }

    private static String credential(Decoder in) {
        String text = in.string();
        if (!CREDENTIAL.matcher(text).matches()) {
            throw new MalformedException("a key has neither a hash nor an issuer");
        }
        return text;
    }
}
