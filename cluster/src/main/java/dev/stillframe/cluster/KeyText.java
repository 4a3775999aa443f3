package dev.stillframe.cluster;

import dev.stillframe.core.base.keys.KeyFile;
import dev.stillframe.core.base.keys.KeyNotes;
import dev.stillframe.core.base.keys.KeyTable;
import dev.stillframe.core.base.keys.Keyring;
import dev.stillframe.core.base.keys.Revocations;
import dev.stillframe.core.base.keys.Rights;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Turns what files say of client keys into the terms of a {@link Keyring}, and back. */
public final class KeyText {
    static final String KEYS_REQUIRED = "keys_required";

    private static final String REVOKED = "revoked_keys";
    private static final String GRANTED = "granted_keys";
    private static final String REPLACED = "replaced_grants";
    private static final String INHERITED = "inherited_keys";
    private static final String MARK = "[0-9a-f]{16}";
    private static final String REVOCATION = ClusterFile.NAME_PATTERN + ":[0-9a-f_]+";
    private static final Pattern HEADER = Pattern.compile("(?m)^\\h*\\[\\[\\h*(nodes|client_keys)\\h*]]");

    private KeyText() {}

    static Revocations revocations(Fields file) {
        return new Revocations(file.flag(KEYS_REQUIRED), entries(file, REVOKED, REVOCATION));
    }

    static KeyNotes notes(Fields file) {
        return new KeyNotes(
                revocations(file),
                entries(file, GRANTED, ClusterFile.NAME_PATTERN + ":" + MARK + "(_" + MARK + ")+"),
                entries(file, REPLACED, MARK),
                entries(file, INHERITED, ClusterFile.NAME_PATTERN));
    }

    private static List<String> entries(Fields file, String key, String pattern) {
        if (!allMatch(file.texts(key).stream(), pattern)) {
            throw file.wrong(key, "as `stillframe key` wrote it");
        }
        return file.texts(key);
    }

    static String of(Revocations revocations) {
        return (revocations.keysRequired() ? KEYS_REQUIRED + " = true # a key for every call, for good\n" : "")
                + listed(REVOKED, revocations.keys(), "nodes remember these");
    }

    static String of(KeyNotes notes) {
        return of(notes.revocations())
                + listed(GRANTED, notes.granted(), "leave this as it is, also when you edit a key")
                + listed(REPLACED, notes.replaced(), "rights that have ended")
                + listed(INHERITED, notes.inherited(), "from before the upgrade");
    }

    private static String listed(String key, List<String> values, String comment) {
        return values.isEmpty() ? "" : ClusterFileText.listed(key, values, comment);
    }

    /** The keys whose tables follow the last node's in this text. A copy that is cut short before one reads just like its deletion. */
    public static List<String> afterTheNodes(String text, KeyFile parsed) {
        List<String> headers =
                HEADER.matcher(text).results().map(found -> found.group(1)).toList();
        int count = headers.size() - 1 - headers.lastIndexOf("nodes");
        List<String> names = parsed.tables().stream().map(KeyTable::name).toList();
        return headers.contains("nodes") ? names.subList(Math.max(0, names.size() - count), names.size()) : List.of();
    }

    static List<KeyTable> tablesOf(List<ClientKey> keys) {
        return keys.stream()
                .collect(Collectors.groupingBy(ClientKey::name, LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .map(secrets -> new KeyTable(
                        secrets.getFirst().name(),
                        secrets.stream().map(KeyText::credentialOf).toList(),
                        rightsOf(secrets.getFirst())))
                .toList();
    }

    /** Those that {@code order} has too come first, as they do there. */
    public static List<ClientKey> keysOf(List<KeyTable> tables, List<ClientKey> order) {
        List<String> names = order.stream().map(ClientKey::name).toList();
        var sorted = new ArrayList<>(tables);
        sorted.sort(Comparator.comparingLong(table -> Integer.toUnsignedLong(names.indexOf(table.name()))));
        return sorted.stream()
                .flatMap(table -> table.credentials().stream().map(text -> keyOf(table.name(), text, table.rights())))
                .toList();
    }

    /** Refuses what no cluster file could have said. A node that took it would pass it on to every other. */
    public static Keyring requireSound(Keyring keys) {
        Stream<String> names = Stream.of(
                        keys.inherited().stream(),
                        keys.credentials().stream().map(Keyring.Credential::name),
                        keys.grants().stream().map(Keyring.Grant::name))
                .flatMap(some -> some);
        Stream<String> ids =
                Stream.concat(keys.replaced().stream(), keys.grants().stream().map(Keyring.Grant::id));
        if (!allMatch(names, ClusterFile.NAME_PATTERN)
                || !allMatch(ids, MARK)
                || !allMatch(keys.revocations().keys().stream(), REVOCATION)
                || !allMatch(
                        keys.grants().stream().flatMap(grant -> grant.rights().services().stream()),
                        "[^\"\\\\\\p{Cntrl}]*")) {
            throw new ClusterException("these keys have a name or a note that no cluster.toml could hold");
        }
        for (Keyring.Grant grant : keys.grants()) {
            boolean users = grant.rights().users() != null;
            if (users && (!keys.revocations().keysRequired() || grant.rights().admin())) {
                throw new ClusterException("a key for end users is no admin key, and makes every call need a key");
            }
            var _ = keyOf(grant.name(), users ? "issuer\naudience" : "", grant.rights());
        }
        keys.credentials().stream()
                .filter(each -> each.text().contains("\n"))
                .forEach(each -> each.text().lines().forEach(line -> UserTerms.requirePlain("an issuer", line)));
        return keys;
    }

    private static boolean allMatch(Stream<String> texts, String pattern) {
        return texts.allMatch(Pattern.compile(pattern).asMatchPredicate());
    }

    private static String credentialOf(ClientKey key) {
        UserTerms users = key.users();
        return users == null ? HexFormat.of().formatHex(key.sha256()) : users.issuer() + "\n" + users.audience();
    }

    private static Rights rightsOf(ClientKey key) {
        UserTerms users = key.users();
        return new Rights(
                key.admin(),
                key.proofs(),
                key.readsOnly(),
                key.tables(),
                key.services(),
                users == null
                        ? null
                        : new Rights.Users(
                                users.jwks(),
                                users.audienceClaim(),
                                users.cnfChecked(),
                                users.origins(),
                                users.rate(),
                                users.watches()));
    }

    private static ClientKey keyOf(String name, String credential, Rights rights) {
        Rights.Users users = rights.users();
        if (users == null) {
            return new ClientKey(
                    name,
                    HexFormat.of().parseHex(credential),
                    rights.admin(),
                    rights.proofs(),
                    rights.readsOnly(),
                    rights.services(),
                    rights.tables());
        }
        String[] tokens = credential.split("\n", 2);
        return ClientKey.forUsers(
                name,
                rights.readsOnly(),
                rights.services(),
                new UserTerms(
                        tokens[0],
                        tokens[1],
                        users.jwks(),
                        users.origins(),
                        users.rate(),
                        users.watches(),
                        users.audienceClaim(),
                        users.cnfChecked()));
    }
}
