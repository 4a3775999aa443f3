package dev.stillframe.cli;

import static java.util.Objects.requireNonNullElse;

import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.UserTerms;
import dev.stillframe.server.users.Jwks;
import dev.stillframe.server.users.TestIssuer;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that make a client key stand for end users. */
final class UserOptions {
    @Option(names = "--issuer", paramLabel = "ISS", description = "It is for end users, whose tokens have this iss.")
    @Nullable
    String issuer;

    @Option(names = "--audience", paramLabel = "AUD", description = "The aud of their tokens.")
    @Nullable
    String audience;

    @Option(
            names = "--audience-claim",
            paramLabel = "CLAIM",
            description = "What names the audience in a token with no aud, such as client_id.")
    @Nullable
    String audienceClaim;

    // It lets in tokens that are bound to a key. It is off since a node cannot check the binding, so a stolen token
    // would pass. Turn it on only behind a proxy that checks it. See
    // journal/bugs/bug-2241-tokens-that-should-not-pass.md.
    @Option(names = "--cnf-checked", description = "A proxy checks the key to which a token's cnf binds it.")
    boolean cnfChecked;

    @Option(names = "--jwks", paramLabel = "FILE|URL", description = "Where each node finds the issuer's public keys.")
    @Nullable
    String jwks;

    // It lets you try end users with no identity provider. It is off since whoever can read test-issuer.key can call as
    // any user. Turn it on only for development. See journal/end-users.md.
    @Option(names = "--test-issuer", description = "In place of those three: `stillframe key token` makes the tokens.")
    boolean testIssuer;

    @Option(
            names = {"--origin", "--origins"},
            split = ",",
            paramLabel = "ORIGIN",
            description = "A web page that may call for users, like https://shop.example. Default: none.")
    @Nullable
    List<String> origins;

    @Option(
            names = "--user-rate",
            paramLabel = "N",
            description = "Each user's calls a second, on each node. Default: " + UserTerms.DEFAULT_RATE + ".")
    @Nullable
    Integer rate;

    @Option(
            names = "--user-watches",
            paramLabel = "N",
            description = "Each user's open watches, on each node. Default: " + UserTerms.DEFAULT_WATCHES + ".")
    @Nullable
    Integer watches;

    // It lets an issuer's users come back under another key's name. It is off since they would then be new callers,
    // whose retries run again. Turn it on if that is meant. See journal/bugs/bug-1373-users-key-under-another-name.md.
    @Option(
            names = "--new-users",
            description = "A revoked key of another name had these users. Count them as new ones.")
    boolean newUsers;

    boolean areGiven() {
        return testIssuer
                || newUsers
                || cnfChecked
                || Stream.of(issuer, audience, audienceClaim, jwks, origins, rate, watches)
                        .anyMatch(Objects::nonNull);
    }

    /** It reads the issuer's keys, so that a mistake shows now and not at a user's first call. */
    UserTerms terms(ClusterFolder folder, String name) {
        List<String> pages = requireNonNullElse(origins, List.of());
        int calls = requireNonNullElse(rate, UserTerms.DEFAULT_RATE);
        int open = requireNonNullElse(watches, UserTerms.DEFAULT_WATCHES);
        String claim = requireNonNullElse(audienceClaim, UserTerms.AUD);
        if (testIssuer && issuer == null && audience == null && jwks == null) {
            return TestIssuer.create(folder, name).terms(pages, calls, open).taking(claim, cnfChecked);
        }
        if (testIssuer || issuer == null || audience == null || jwks == null) {
            throw new ClusterException(
                    "a key for end users needs either --issuer, --audience and --jwks, or --test-issuer");
        }
        String source =
                jwks.contains("://") ? jwks : Path.of(jwks).toAbsolutePath().toString();
        var terms = new UserTerms(issuer, audience, source, pages, calls, open, claim, cnfChecked);
        System.err.println(Jwks.requireUsable(terms) + ".");
        return terms;
    }
}
