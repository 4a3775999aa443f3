package dev.stillframe.core.base.keys;

import java.util.HexFormat;
import java.util.List;

/**
 * The access that a cluster has taken away. It only grows, so whoever holds two copies takes their union, and need not know which
 * is newer.
 *
 * @param keysRequired whether a caller with no key is refused even without TLS
 * @param keys {@code NAME:OLD_NEW} for each revoked credential, with its mark and its successor's. Some other number stands for a
 *     successor that is lacking. A name may be used again, but only a file that has the entry can be from after the revocation
 */
public record Revocations(boolean keysRequired, List<String> keys) {
    public static final Revocations NONE = new Revocations(false, List.of());

    public Revocations {
        keys = Marks.union(keys, List.of());
    }

    public Revocations and(Revocations other) {
        return new Revocations(keysRequired || other.keysRequired, Marks.union(keys, other.keys));
    }

    /** The mark of each revoked credential, as calls carry it. */
    List<Long> marks() {
        return keys.stream()
                .map(entry -> entry.substring(entry.indexOf(':') + 1).split("_", -1)[0])
                .filter(mark -> mark.length() == Marks.DIGITS)
                .map(HexFormat::fromHexDigitsToLong)
                .toList();
    }

    /** The names under which the credential with this mark has been revoked. */
    public List<String> formerNamesOf(long mark) {
        return ending(HexFormat.of().toHexDigits(mark)).stream()
                .map(entry -> entry.substring(0, entry.indexOf(':')))
                .distinct()
                .toList();
    }

    /** The entries that end the credential with this mark, under any name. */
    List<String> ending(String mark) {
        return keys.stream().filter(entry -> entry.contains(":" + mark + "_")).toList();
    }

    List<String> of(String name) {
        String start = name + ":";
        return keys.stream().filter(entry -> entry.startsWith(start)).toList();
    }

    /** Whether these end a credential that a file has listed beside the entries {@code known}. Users' tokens may be granted again. */
    boolean end(String name, String credential, List<String> known) {
        String mark = Marks.isOfUsers(credential) ? "none" : Marks.ofCredential(credential);
        return of(name).stream()
                .anyMatch(entry ->
                        entry.startsWith(name + ":" + mark) || !(known.contains(entry) || entry.endsWith("_" + mark)));
    }

    /** The entry that ends a name's credential, and all its others but the successor. */
    static String entry(String name, String mark, String successor) {
        return name + ":" + mark + "_" + successor;
    }
}
