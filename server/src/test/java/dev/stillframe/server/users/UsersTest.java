package dev.stillframe.server.users;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.JWSSigner;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.KeyOperation;
import com.nimbusds.jose.jwk.KeyUse;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jose.jwk.gen.JWKGenerator;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jose.util.Base64URL;
import dev.stillframe.api.Caller;
import dev.stillframe.api.Caller.User;
import dev.stillframe.cluster.ClientKey;
import dev.stillframe.cluster.UserTerms;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Overload;
import dev.stillframe.server.http.Refusal;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The clocks are the test's, and the signing keys are read only when it says so. */
class UsersTest {
    private static final RSAKey RSA = make(new RSAKeyGenerator(2048).keyID("rsa"));
    private static final ECKey EC = make(new ECKeyGenerator(Curve.P_256).keyID("ec"));
    private static final String ANN = "'iss':'id','aud':'shop','sub':'ann','exp':2000";

    private final List<SigningKeys> issuers = new ArrayList<>();
    private final List<Failure> counted = new ArrayList<>();
    private long nowMs = 1_000_000;
    private long nanos;
    private long nanosPerLook;
    private final Users users =
            new Users(() -> Instant.ofEpochMilli(nowMs), () -> nanos += nanosPerLook, counted::add, issuers::add);

    @TempDir
    Path folder;

    @BeforeEach
    void addKey() throws IOException {
        users.replaceKeys(List.of(key(10)));
        publish(RSA);
    }

    @Test
    void aTokenGivesItsSubjectAndFlatClaims() {
        String token = sign(ANN + ",'jti':'1','age':30,'ok':true,'no':null,'realm':{'roles':['b','a']}");
        assertThat(new Caller.Outside(identify(token).caller()).user())
                .contains(new User(
                        "web",
                        "ann",
                        Map.of(
                                "age",
                                List.of("30"),
                                "ok",
                                List.of("true"),
                                "no",
                                List.of(),
                                "realm.roles",
                                List.of("b", "a"))));
        assertThat(identify(token)).isSameAs(identify(token));
        assertThat(identify(sign(ANN.replace("'shop'", "['other','shop']") + ",'nbf':1030"))
                        .caller())
                .isEqualTo("web?ann");
    }

    @Test
    void wrongClaimsAreRefused() {
        assertRefused(sign(ANN.replace("'id'", "'id/'")), "no client key names");
        assertRefused(sign(ANN.replace("'shop'", "'shops'")), "no client key names");
        assertRefused(sign(ANN.replace("'shop'", "[null]")), "no client key names");
        assertRefused(sign(ANN.replace("'aud'", "'x'")), "no client key names");
        assertRefused(sign(ANN.replace("'exp'", "'x'")), "needs an exp");
        assertRefused(sign(ANN.replace("2000", "null")), "the user's token");
        assertRefused(sign(ANN.replace("2000", "'2000'")), "no signed JWT");
        assertRefused(sign(ANN.replace("2000", "1000")), "has expired");
        assertRefused(sign(ANN.replace("2000", "1")), "has expired");
        assertRefused(sign(ANN + ",'nbf':1100"), "does not hold yet");
        assertRefused(sign(ANN.replace("'sub'", "'x'")), "a sub of");
        assertRefused(sign(ANN.replace("ann", "")), "a sub of");
        assertRefused(sign(ANN.replace("ann", "a".repeat(256))), "a sub of");
        assertRefused(sign(ANN + ",'sub':'bob'"), "no signed JWT");
        assertRefused(sign(ANN + ",'" + "n".repeat(1000) + "':[" + "1,".repeat(65) + "1]"), "claims of over");
        assertRefused(sign(ANN + ",'n':'" + "v".repeat(8192) + "'"), "claims of over");
    }

    @Test
    void aListsNameCountsOnce() {
        String name = "https://shop.example.com/claims/permissions";
        assertThat(userOf(sign(ANN + ",'" + name + "':[" + "'orders:read',".repeat(299) + "'x']"))
                        .claims(name))
                .hasSize(300);
    }

    @Test
    void numbersKeepEveryDigit() {
        String id = "108234567890123456781";
        User user = userOf(sign(ANN.replace("'ann'", id) + ",'tenant':" + id + ",'share':0.10000000000000000001"));
        assertThat(user.subject()).isEqualTo(id);
        assertThat(user.claims()).isEqualTo(Map.of("tenant", List.of(id), "share", List.of("0.10000000000000000001")));
        assertRefused(sign(ANN.replace("'ann'", "1.0823456789012346E20")), "a sub of");
    }

    @Test
    void aTokenThatCanBeReadInTwoWaysIsRefused() throws JOSEException {
        assertRefused(sign(ANN + ",'app':{'role':'guest','role':'admin'}"), "no signed JWT");
        String latin = "{" + ANN.replace("ann", "ren\u00e9").replace('\'', '"') + "}";
        var token = new JWSObject(header("rsa").build(), new Payload(latin.getBytes(StandardCharsets.ISO_8859_1)));
        token.sign(new RSASSASigner(RSA));
        assertRefused(token.serialize(), "no signed JWT");
    }

    @Test
    void aDotInANameIsNotTheDotOfAMember() {
        assertThat(userOf(sign(ANN + ",'app.role':'a','app':{'role':'b'},'app\\\\':{'role':'c'}"
                                + ",'https://id.example/app':{'role':'d'},'https://id.example/app.role':'e'"
                                + ",'https://id':{'example/app':{'role':'f'}},'https://id.example':'g'"))
                        .claims())
                .isEqualTo(Map.of(
                        "app\\.role", List.of("a"),
                        "app.role", List.of("b"),
                        "app\\\\.role", List.of("c"),
                        "https://id.example/app.role", List.of("d"),
                        "https://id.example/app\\.role", List.of("e"),
                        "https:\\//id.example/app.role", List.of("f"),
                        "https://id.example", List.of("g")));
    }

    @Test
    void aListsObjectsGiveOnlyValuesThatLineUp() {
        String orgs = ",'orgs':[{'id':'A','role':'admin','tags':['x','y']},{'id':'B','tags':[]}]";
        assertThat(userOf(sign(ANN + orgs + ",'teams':[{'tags':['x','y']}]")).claims())
                .isEqualTo(Map.of(
                        "orgs.id", List.of("A", "B"),
                        "orgs.\\0.id", List.of("A"),
                        "orgs.\\0.role", List.of("admin"),
                        "orgs.\\0.tags", List.of("x", "y"),
                        "orgs.\\1.id", List.of("B"),
                        "orgs.\\1.tags", List.of(),
                        "teams.tags", List.of("x", "y")));
    }

    @Test
    void noNameOrValueOfAClaimVanishes() {
        assertThat(userOf(sign(ANN + ",'org':{'north':{}}")).claims()).isEqualTo(Map.of("org.north", List.of()));
        assertThat(Stream.of(
                                "{}",
                                "{'north':[]}",
                                "{'south':null}",
                                "{'north':{'roles':[]}}",
                                "[{'north':{}},{'south':{}}]",
                                "[{'south':{}},{'north':{}}]",
                                "[{'id':1,'role':'a'},{'id':2}]",
                                "[{'id':1},{'id':2,'role':'a'}]",
                                "{'\\\\0':{'id':1},'\\\\1':{'id':2,'role':'a'},'id':[1,2]}",
                                "[[1,2],[3]]",
                                "[[1],[2,3]]",
                                "[1,2,3]",
                                "[1,null]",
                                "[null,1]")
                        .map(value -> userOf(sign(ANN + ",'org':" + value)).claims()))
                .doesNotHaveDuplicates();
        assertRefused(sign(ANN + ",'deep':" + "[0,".repeat(40) + "[0,0]" + "]".repeat(40)), "claims of over");
    }

    @Test
    void noTimeOverflows() {
        for (String far : List.of("10000000000000000", "9223372036854775807", "1e30")) {
            assertRefused(sign(ANN + ",'nbf':" + far), "does not hold yet");
            assertRefused(sign(ANN.replace("2000", "-" + far)), "has expired");
            assertThat(identify(sign(ANN.replace("2000", far) + ",'nbf':-" + far))
                            .ended())
                    .isNull();
        }
    }

    @Test
    void aBoundTokenIsTakenOnlyBehindAProxyThatChecksIt() throws IOException {
        String bound = sign(ANN + ",'cnf':{'jkt':'x'}");
        assertRefused(bound, "cnf_checked");
        take(terms(1).taking(UserTerms.AUD, true));
        assertThat(userOf(bound).claim("cnf.jkt")).contains("x");
    }

    @Test
    void anotherClaimMayNameTheAudienceOfATokenWithNoAud() throws IOException {
        String access = sign(ANN.replace("'aud'", "'client_id'"));
        assertRefused(access, "no client key names");
        take(terms(1).taking("client_id", false));
        assertThat(userOf(access).subject()).isEqualTo("ann");
        assertThat(userOf(sign(ANN)).subject()).isEqualTo("ann");
        assertRefused(sign(ANN.replace("'shop'", "'bank','client_id':'shop'")), "no client key names");
        assertRefused(sign(ANN.replace("'aud':'shop'", "'client_id':'bank'")), "no client key names");
    }

    @Test
    void aNewKeyUnderAnOldNameSignsNobodyOut() throws Exception {
        for (String name : List.of("rsa", "next")) {
            assertForged(sign(header(name).build(), ANN, new RSASSASigner(make(new RSAKeyGenerator(2048)))));
            RSAKey next = make(new RSAKeyGenerator(2048).keyID(name));
            String token = sign(header(name).build(), ANN, new RSASSASigner(next));
            assertRefused(token, "has yet to get");
            publish(next);
            assertThat(identify(token).ended()).isNull();
        }
    }

    @Test
    void onlyASignInIsTaken() throws JOSEException {
        for (String type : List.of("JWT", "at+jwt", "access+jwt", "application/at+JWT", "JOSE")) {
            assertThat(identify(signAs(type)).ended()).isNull();
        }
        for (String type : List.of("logout+jwt", "application/secevent+JWT")) {
            assertRefused(signAs(type), "is no sign-in");
        }
        assertRefused(
                sign(ANN + ",'events':{'http://schemas.openid.net/event/backchannel-logout':{}}"), "is no sign-in");
        assertThat(userOf(sign(ANN + ",'events':{'seen':['gala']}")).claims("events.seen"))
                .containsExactly("gala");
    }

    @Test
    void aTokenForTwoKeysIsRefused() throws IOException {
        var staff = new UserTerms("id", "staff", terms(1).jwks(), List.of(), 1, 1);
        users.replaceKeys(List.of(key(10), ClientKey.forUsers("staff", false, List.of(), staff)));
        publish(RSA);
        assertRefused(sign(ANN.replace("'shop'", "['staff','shop']")), "[staff, web]");
    }

    @Test
    void anUnusableEntryHidesNoWithdrawal() throws Exception {
        String next = sign(new JWSHeader.Builder(JWSAlgorithm.ES256).keyID("ec").build(), ANN, new ECDSASigner(EC));
        for (String odd : List.of("{'kty':'EC','crv':'BP-256','x':'AA','y':'AA'}", "{'kty':'RSA'}", "null")) {
            publish(RSA);
            UserToken old = identify(sign(ANN));
            write("{\"keys\":[" + odd.replace('\'', '"') + "," + EC.toPublicJWK() + "]}");
            assertThat(old.ended()).asString().contains("withdrawn");
            assertThat(identify(next).ended()).isNull();
        }
    }

    @Test
    void aListThatHoldsASecretStillWithdraws() throws IOException {
        UserToken old = identify(sign(ANN));
        write(new JWKSet(EC).toString(false));
        assertThat(users.problems()).singleElement().asString().contains("private or shared key");
        assertThat(old.ended()).asString().contains("withdrawn");
        assertThat(issuers.getFirst().found().keys()).isEmpty();
    }

    @Test
    void keysThatCannotBeReadEndAfterAnHour() throws IOException {
        UserToken token = identify(sign(ANN));
        nanos += Duration.ofHours(1).toNanos() - 1;
        write("");
        assertThat(token.ended()).isNull();

        users.replaceKeys(List.of(key(11)));
        nanos++;
        write("");
        assertRefused(sign(ANN), "has yet to get");
        publish(RSA);
        assertThat(identify(sign(ANN)).ended()).isNull();
    }

    @Test
    void aThumbprintNeedNotBeListed() throws JOSEException {
        JWSHeader header = header("rsa")
                .x509CertSHA256Thumbprint(Base64URL.encode(new byte[32]))
                .build();
        assertThat(identify(sign(header, ANN, new RSASSASigner(RSA))).ended()).isNull();
    }

    @Test
    void aTokenThatNamesNoKeyIsRefusedOnlyByALaterRead() throws Exception {
        RSAKey next = make(new RSAKeyGenerator(2048));
        String stray = sign(new JWSHeader(JWSAlgorithm.RS256), ANN + ",'jti':'1'", new RSASSASigner(next));
        assertRefused(stray, "has yet to get");
        publish(RSA);
        assertRefused(stray, "not signed by");

        String early = sign(new JWSHeader(JWSAlgorithm.RS256), ANN, new RSASSASigner(next));
        assertRefused(early, "has yet to get");
        publish(next);
        assertThat(identify(early).ended()).isNull();
    }

    @Test
    void wrongSignaturesAreRefused() throws JOSEException {
        List<String> parts = List.of(sign(ANN).split("\\.", -1));
        assertForged(parts.get(0) + "." + encode(ANN.replace("ann", "bob")) + "." + parts.get(2));
        assertRefused(encode("'alg':'none'") + "." + parts.get(1) + ".", "no signed JWT");
        assertRefused(Base64URL.encode("null") + "." + parts.get(1) + "." + parts.get(2), "no signed JWT");
        assertRefused(
                parts.get(0) + "." + encode("'a':" + "[".repeat(5000) + "]".repeat(5000)) + "." + parts.get(2),
                "no signed JWT");
        assertRefused(
                sign(
                        new JWSHeader(JWSAlgorithm.HS256),
                        ANN,
                        new MACSigner(RSA.toRSAPublicKey().getEncoded())),
                "must be signed with");

        RSAKey own = make(new RSAKeyGenerator(2048).keyID("rsa"));
        assertForged(sign(header("rsa").jwk(own.toPublicJWK()).build(), ANN, new RSASSASigner(own)));
        JWSHeader critical =
                header("rsa").criticalParams(Set.of("x")).customParam("x", 1).build();
        assertForged(sign(critical, ANN, new RSASSASigner(RSA)));
    }

    @Test
    void aDamagedTokenIsRefusedOrNamesTheSameUser() {
        String token = sign(ANN);
        var random = new Random(1);
        for (int i = 0; i < 3000; i++) {
            var damaged = new StringBuilder(token);
            damaged.setCharAt(random.nextInt(token.length()), (char) random.nextInt(256));
            try {
                assertThat(identify(damaged.toString()).caller()).isEqualTo("web?ann");
            } catch (Refusal e) {
                assertThat(e).hasMessageContaining("the user's token");
            }
        }
    }

    @Test
    void anUnknownKeyIsRefusedOnlyByALaterRead() throws Exception {
        String early =
                sign(new JWSHeader.Builder(JWSAlgorithm.ES256).keyID("ec").build(), ANN, new ECDSASigner(EC));
        String stray = sign(header("stray").build(), ANN, new RSASSASigner(RSA));
        assertRefused(early, "has yet to get");
        assertRefused(stray, "has yet to get");
        write("{\"keys\": [");
        assertRefused(stray, "has yet to get");

        publish(RSA, EC);
        assertThat(identify(early).ended()).isNull();
        assertRefused(stray, "not signed by");
        assertForged(early.substring(0, early.lastIndexOf('.') + 1) + Base64URL.encode(new byte[64]));
    }

    @Test
    void aTokenEndsAtItsTime() {
        UserToken token = identify(sign(ANN));
        nowMs = 1_999_999;
        assertThat(token.ended()).isNull();
        nowMs++;
        assertThat(token.ended()).asString().contains("has expired");
        assertRefused(sign(ANN), "has expired");
    }

    @Test
    void aTokenEndsWithItsSigningKeyButNotWithAFailedRead() throws IOException {
        UserToken token = identify(sign(ANN));
        publish(EC, RSA);
        for (String damaged : List.of("", "null", "{}", "{\"keys\":[null]}", new JWKSet(RSA).toString(false))) {
            write(damaged);
            assertThat(users.problems()).singleElement().asString().contains("jwks.json");
            assertThat(token.ended()).isNull();
        }
        publish();
        assertThat(users.problems()).isEmpty();
        assertThat(token.ended()).asString().contains("withdrawn");
        assertRefused(sign(ANN), "the user's token");
    }

    @Test
    void aTokenEndsWithItsClientKey() {
        UserToken token = identify(sign(ANN));
        users.replaceKeys(List.of(key(10)));
        assertThat(token.ended()).isNull();
        users.replaceKeys(List.of(key(11)));
        assertThat(token.ended()).asString().contains("changed");
        token = identify(sign(ANN));
        users.replaceKeys(List.of());
        assertThat(token.ended()).asString().contains("revoked");
        assertRefused(sign(ANN), "no client key names");
    }

    @Test
    void weakKeysAndThoseForEncryptionDoNotCount() throws IOException {
        publish(
                make(new RSAKeyGenerator(1024, true)),
                new RSAKey.Builder(RSA).keyUse(KeyUse.ENCRYPTION).build(),
                new RSAKey.Builder(RSA)
                        .keyOperations(Set.of(KeyOperation.ENCRYPT))
                        .build());
        assertThatThrownBy(() -> Jwks.requireUsable(terms(1))).hasMessageContaining("has no key for signatures");
        write(new JWKSet(List.of(RSA, EC)).toString().replace("RSA", "rsa"));
        assertThat(Jwks.requireUsable(terms(1))).contains("1 of the 2 keys");
    }

    @Test
    void aRateCoversAllOfOneUsersTokensAndNoOthers() {
        List<UserToken> ann = List.of(identify(sign(ANN)), identify(sign(ANN + ",'role':'x'")));
        assertThat(IntStream.range(0, 100)
                        .filter(i -> ann.get(i % 2).admit(1) == null)
                        .count())
                .isEqualTo(20);
        assertThat(counted).hasSize(80).allMatch(failure -> failure.overload() == Overload.USER_RATE);
        assertThat(identify(sign(ANN.replace("ann", "bob"))).admit(1)).isNull();
        assertThat(ann.getFirst().admitSettling()).isNull();
        nanos += 500_000_000;
        assertThat(IntStream.range(0, 100)
                        .filter(i -> ann.get(i % 2).admit(1) == null)
                        .count())
                .isEqualTo(5);
    }

    @Test
    void callsThatComeTogetherMayExceedABurstAndAreThenPaidFor() {
        UserToken ann = identify(sign(ANN));
        assertThat(ann.admit(30)).isNull();
        nanos += 1_000_000_000;
        assertThat(ann.admit(1)).isNotNull();
        nanos++;
        assertThat(ann.admit(1)).isNull();
    }

    @Test
    void watchesAreCountedForEachUser() {
        UserToken first = identify(sign(ANN));
        UserToken second = identify(sign(ANN + ",'role':'x'"));
        assertThat(first.openWatch()).isNull();
        assertThat(second.openWatch()).isNull();
        assertThat(second.openWatch()).asString().contains("2 watches");
        assertThat(identify(sign(ANN.replace("ann", "bob"))).openWatch()).isNull();
        first.closeWatch();
        assertThat(second.openWatch()).isNull();
    }

    @Test
    void forgedTokensTakeOnlyAShareOfALaneAndStopNoKnownUser() {
        String known = sign(ANN);
        var _ = identify(known);
        nanosPerLook = 1_000_000;
        for (int i = 0; i < 3000; i++) {
            assertRefused(known.substring(0, known.length() - 9) + "%08dA".formatted(i), "token");
        }
        // A thousand fit the burst. Then one in three is checked, which takes 1 ms of each 4.
        assertThat(counted).hasSizeBetween(1330, 1336).allMatch(failure -> failure.overload() == Overload.TOKEN_CHECKS);
        assertThat(identify(known).ended()).isNull();
    }

    @Test
    void aClientThatRepeatsABadTokenKeepsNoNewUserOut() {
        String expired = sign(ANN.replace("2000", "1"));
        String early = sign(ANN + ",'nbf':1100");
        nanosPerLook = 1_000_000;
        for (int i = 0; i < 3000; i++) {
            assertRefused(expired, "has expired");
            assertRefused(early, "does not hold yet");
        }

        assertThat(identify(sign(ANN)).ended()).isNull();
        nowMs += 100_000;
        assertThat(identify(early).ended()).isNull();
    }

    private UserToken identify(String token) {
        return users.identify(token, ClientKey.hash(token));
    }

    private User userOf(String token) {
        return new Caller.Outside(identify(token).caller()).user().orElseThrow();
    }

    private static String signAs(String type) throws JOSEException {
        return sign(header("rsa").type(new JOSEObjectType(type)).build(), ANN, new RSASSASigner(RSA));
    }

    private void assertForged(String token) {
        assertRefused(token, "has yet to get");
        issuers.forEach(SigningKeys::read);
        assertRefused(token, "not signed by");
    }

    private void take(UserTerms terms) throws IOException {
        users.replaceKeys(List.of(ClientKey.forUsers("web", false, List.of(), terms)));
        publish(RSA);
    }

    private void assertRefused(String token, String words) {
        assertThatThrownBy(() -> identify(token)).isInstanceOf(Refusal.class).hasMessageContaining(words);
    }

    private ClientKey key(int rate) {
        return ClientKey.forUsers("web", false, List.of(), terms(rate));
    }

    private UserTerms terms(int rate) {
        return new UserTerms("id", "shop", folder.resolve("jwks.json").toString(), List.of(), rate, 2);
    }

    private void publish(JWK... keys) throws IOException {
        write(new JWKSet(List.of(keys)).toString());
    }

    private void write(String text) throws IOException {
        Files.writeString(folder.resolve("jwks.json"), text);
        issuers.forEach(SigningKeys::read);
    }

    private static JWSHeader.Builder header(String keyId) {
        return new JWSHeader.Builder(JWSAlgorithm.RS256).keyID(keyId);
    }

    private static String sign(String claims) {
        try {
            return sign(header("rsa").build(), claims, new RSASSASigner(RSA));
        } catch (JOSEException e) {
            throw new AssertionError(e);
        }
    }

    private static String sign(JWSHeader header, String claims, JWSSigner signer) throws JOSEException {
        var token = new JWSObject(header, new Payload(encode(claims)));
        token.sign(signer);
        return token.serialize();
    }

    private static Base64URL encode(String members) {
        return Base64URL.encode("{" + members.replace('\'', '"') + "}");
    }

    private static <K extends JWK> K make(JWKGenerator<K> generator) {
        try {
            return generator.generate();
        } catch (JOSEException e) {
            throw new AssertionError(e);
        }
    }
}
