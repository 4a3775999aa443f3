package dev.stillframe.cluster;

import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * What makes a client key stand for end users. Such a key has no secret: each user brings a token of their own.
 *
 * @param jwks the issuer's public keys: an absolute path on each node, or an address
 * @param origins the web pages that may call, as browsers name them
 * @param rate each user's calls a second, on each node
 * @param watches each user's open watches, on each node
 * @param audienceClaim what names the audience in a token that has no {@code aud}
 * @param cnfChecked the operator's word that a proxy checks the key to which a token's {@code cnf} binds it
 */
public record UserTerms(
        String issuer,
        String audience,
        String jwks,
        List<String> origins,
        int rate,
        int watches,
        String audienceClaim,
        boolean cnfChecked) {
    public static final String AUD = "aud";
    public static final int DEFAULT_RATE = 100;
    public static final int DEFAULT_WATCHES = 100;
    private static final int MOST = 1_000_000;

    public UserTerms {
        requirePlain("issuer", issuer);
        requirePlain("audience", audience);
        requirePlain("audience_claim", audienceClaim);
        requirePlain("jwks", jwks);
        if (!jwks.startsWith("/") && !isSafeAddress(jwks)) {
            throw new ClusterException("jwks must be an absolute path, an https address, or an http address on"
                    + " loopback, not '" + jwks + "'");
        }
        origins.forEach(UserTerms::requireOrigin);
        if (rate < 1 || rate > MOST || watches < 0 || watches > MOST) {
            throw new ClusterException(
                    "a user's rate must be from 1 to " + MOST + ", and their watches from 0 to " + MOST);
        }
    }

    /** For bearer tokens with an {@code aud}. */
    public UserTerms(String issuer, String audience, String jwks, List<String> origins, int rate, int watches) {
        this(issuer, audience, jwks, origins, rate, watches, AUD, false);
    }

    /** The same, for tokens of another form. */
    public UserTerms taking(String claim, boolean bound) {
        return new UserTerms(issuer, audience, jwks, origins, rate, watches, claim, bound);
    }

    /** Null if the keys are in a file. */
    public @Nullable URI jwksAddress() {
        return address(jwks);
    }

    /** Whether no token could tell the two keys apart. */
    boolean hasSameTokensAs(UserTerms other) {
        return issuer.equals(other.issuer) && audience.equals(other.audience);
    }

    static UserTerms read(Fields table) {
        return new UserTerms(
                table.text("issuer"),
                table.text("audience"),
                table.text("jwks"),
                table.texts("origins"),
                table.has("user_rate") ? (int) table.number("user_rate", 1, MOST) : DEFAULT_RATE,
                table.has("user_watches") ? (int) table.number("user_watches", 0, MOST) : DEFAULT_WATCHES,
                table.has("audience_claim") ? table.text("audience_claim") : AUD,
                table.flag("cnf_checked"));
    }

    String toToml() {
        return ClusterFileText.quoted("issuer", issuer)
                + ClusterFileText.quoted("audience", audience)
                + (audienceClaim.equals(AUD) ? "" : ClusterFileText.quoted("audience_claim", audienceClaim))
                + (cnfChecked ? "cnf_checked = true # by a proxy\n" : "")
                + ClusterFileText.quoted("jwks", jwks)
                + ClusterFileText.listed("origins", origins, "the web pages that may call")
                + ("user_rate = " + rate + " # each user's calls a second, on each node\n")
                + ("user_watches = " + watches + " # each user's open watches, on each node\n");
    }

    static void requirePlain(String name, String value) {
        if (value.isBlank() || value.chars().anyMatch(c -> Character.isISOControl(c) || c == '"' || c == '\\')) {
            throw new ClusterException(name + " must be a text without quotes, backslashes or control characters");
        }
    }

    /** Whoever could change the keys on their way could call as any user. */
    private static boolean isSafeAddress(String text) {
        URI address = address(text);
        return address != null
                && (address.getScheme().equals("https")
                        || (address.getScheme().equals("http") && Member.isLoopback(address.getHost())));
    }

    /** Origins are compared as text, so each must be spelt as a browser spells it. */
    private static void requireOrigin(String origin) {
        URI address = address(origin);
        if (address == null) {
            throw new ClusterException(
                    "'" + origin + "' is not an origin. Name each in full, like https://shop.example");
        }
        String scheme = address.getScheme().toLowerCase(Locale.ROOT);
        int port = address.getPort();
        boolean usualPort =
                port < 0 || (scheme.equals("http") && port == 80) || (scheme.equals("https") && port == 443);
        String spelt = scheme + "://" + address.getHost().toLowerCase(Locale.ROOT) + (usualPort ? "" : ":" + port);
        if (!spelt.equals(origin)) {
            throw new ClusterException("a browser sends the origin '" + origin + "' as " + spelt + ", so write that");
        }
    }

    private static @Nullable URI address(String text) {
        try {
            var address = new URI(text);
            return address.getScheme() != null && address.getHost() != null && address.getUserInfo() == null
                    ? address
                    : null;
        } catch (URISyntaxException _) {
            return null;
        }
    }
}
