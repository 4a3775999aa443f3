package dev.stillframe.server.users;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import dev.stillframe.api.Caller.User;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads who a token's user is, in the flat form that services see. Two users must never come out as one, so this does not take
 * the JWT library's reading, which rounds numbers, replaces malformed text and takes the last of two members with one name.
 */
final class Claims {
    /** They travel with each of the user's calls. */
    static final int MOST_CHARS = 8192;

    /** A call repeats a name for each of its values. */
    private static final int MOST_REPEATED_CHARS = 65_536;

    /** OpenID Connect's limit. */
    private static final int MOST_SUBJECT_CHARS = 255;

    /** An explicit type (RFC 8725, 3.11), other than those of access and ID tokens. */
    private static final Pattern OTHER_PURPOSE = Pattern.compile(
            "(?!(.*[/-])?(at|access|access_token|id|id_token)\\+jwt).*\\+jwt", Pattern.CASE_INSENSITIVE);

    private static final JsonMapper JSON = JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
            .build();

    private final Set<ClaimName> names = new HashSet<>();
    private int chars;
    private int repeatedChars;

    private Claims() {}

    /** Without the claims about the token itself, so that a renewed token mostly gives the same caller. */
    static User userOf(String key, @Nullable JOSEObjectType type, JsonNode payload) {
        requireSignIn(type, payload);
        JsonNode sub = payload.path("sub");
        String subject = sub.isTextual() || sub.isIntegralNumber() ? sub.asText() : "";
        if (subject.isEmpty() || subject.length() > MOST_SUBJECT_CHARS) {
            throw UserToken.refused(
                    "needs a sub of 1 to " + MOST_SUBJECT_CHARS + " characters, as a text or a whole number");
        }
        var claims = new Claims();
        var flat = new HashMap<String, List<String>>();
        payload.forEachEntry((name, value) -> {
            if (!JWTClaimsSet.getRegisteredNames().contains(name)) {
                addDistinct(flat, claims.flatten(ClaimName.of(name), value));
            }
        });
        return new User(key, subject, flat);
    }

    static JsonNode payloadOf(SignedJWT token) {
        try {
            return JSON.readTree(UTF_8.newDecoder()
                    .decode(ByteBuffer.wrap(token.getPayload().toBytes()))
                    .toString());
        } catch (IOException _) {
            throw UserToken.refused("is no signed JWT, since its claims are not JSON in UTF-8 with each name once");
        }
    }

    /** An issuer signs notices of events with the same key, and need not give them a type. RFC 8417 names each event by a URI. */
    private static void requireSignIn(@Nullable JOSEObjectType type, JsonNode payload) {
        if ((type != null && OTHER_PURPOSE.matcher(type.getType()).matches())
                || payload.path("events")
                        .propertyStream()
                        .anyMatch(event -> event.getKey().contains(":"))) {
            throw UserToken.refused(
                    "is no sign-in, as its typ or its events show: send an access token or an ID token");
        }
    }

    private Map<String, List<String>> flatten(ClaimName name, JsonNode value) {
        var flat = new HashMap<String, List<String>>();
        if (value.isObject() && !value.isEmpty()) {
            value.forEachEntry((member, inner) -> addDistinct(flat, flatten(name.member(member), inner)));
        } else if (value.isArray() && !value.isEmpty()) {
            return flattenList(name, value);
        } else {
            List<String> values = isPlain(value) ? List.of(value.asText()) : List.of();
            chars += (names.add(name) ? name.text().length() : 1)
                    + (values.isEmpty() ? 0 : values.getFirst().length());
            repeatedChars += name.text().length();
            if (chars > MOST_CHARS || repeatedChars > MOST_REPEATED_CHARS) {
                throw UserToken.refused("has claims of over " + MOST_CHARS + " characters, or names of over "
                        + MOST_REPEATED_CHARS + " when each counts once for each of its values");
            }
            flat.put(name.text(), values);
        }
        return flat;
    }

    /**
     * Only its place says which of several objects a value is from. So a member is listed only if each has one value for it. Where
     * the lists would then lose anything, each element is also given under its place.
     */
    private Map<String, List<String>> flattenList(ClaimName name, JsonNode list) {
        List<Map<String, List<String>>> elements =
                list.valueStream().map(element -> flatten(name, element)).toList();
        var flat = new HashMap<String, List<String>>();
        elements.forEach(element -> element.forEach((member, values) ->
                flat.computeIfAbsent(member, _ -> new ArrayList<>()).addAll(values)));
        if (elements.size() == 1) {
            return flat;
        }
        List<String> uneven = flat.keySet().stream()
                .filter(member -> elements.stream()
                        .anyMatch(each -> each.getOrDefault(member, List.of()).size() != 1))
                .toList();
        uneven.stream().filter(member -> !member.equals(name.text())).forEach(flat::remove);
        for (int place = 0; place < list.size() && !uneven.isEmpty(); place++) {
            addDistinct(flat, flatten(name.element(place), list.get(place)));
        }
        return flat;
    }

    private static boolean isPlain(JsonNode value) {
        return value.isValueNode() && !value.isNull();
    }

    private static void addDistinct(Map<String, List<String>> flat, Map<String, List<String>> more) {
        more.forEach((name, values) -> {
            if (flat.put(name, values) != null) {
                throw UserToken.refused("has two claims that would both be named " + name);
            }
        });
    }
}
