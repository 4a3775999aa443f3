package dev.stillframe.server.users;

import com.nimbusds.jwt.JWTClaimsSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A token's claims in the flat form that services see. */
final class Claims {
    /** They travel with each of the user's calls. */
    static final int MOST_CHARS = 8192;

    private final Map<String, List<String>> flat = new HashMap<>();
    private int chars;

    private Claims() {}

    /** Without those about the token itself, so that a renewed token mostly gives the same caller. */
    static Map<String, List<String>> of(JWTClaimsSet token) {
        var claims = new Claims();
        token.getClaims().forEach((name, value) -> {
            if (!JWTClaimsSet.getRegisteredNames().contains(name)) {
                claims.add(name, value);
            }
        });
        return claims.flat;
    }

    private void add(String name, @Nullable Object value) {
        switch (value) {
            case null -> {}
            case Map<?, ?> members -> members.forEach((member, inner) -> add(name + "." + member, inner));
            case List<?> elements -> elements.forEach(element -> add(name, element));
            default -> {
                String text = value.toString();
                chars += name.length() + text.length();
                if (chars > MOST_CHARS) {
                    throw UserToken.refused("has claims of over " + MOST_CHARS + " characters");
                }
                flat.computeIfAbsent(name, _ -> new ArrayList<>()).add(text);
            }
        }
    }
}
