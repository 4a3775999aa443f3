package dev.stillframe.core.base.keys;

import java.util.HexFormat;
import java.util.List;

/**
 * One key, as a cluster file lists it.
 *
 * @param credentials what a caller shows: a secret's SHA-256 in hexadecimal digits, and during a rotation the old secret's after it. For
 *     end users it is their tokens' issuer and audience, on two lines
 */
public record KeyTable(String name, List<String> credentials, Rights rights) {
    /** That of its first credential, as calls carry it. */
    public long mark() {
        return HexFormat.fromHexDigitsToLong(marks().getFirst());
    }

    List<String> marks() {
        return credentials.stream().map(Marks::ofCredential).toList();
    }
}
