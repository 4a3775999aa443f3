package dev.stillframe.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UserTermsTest {
    @ParameterizedTest
    @ValueSource(
            strings = {"/etc/my keys/#1.json", "https://id.example/jwks?v=1", "http://localhost:9/k", "http://[::1]/k"})
    void termsAreReadAsTheyWereWritten(String jwks) throws IOException {
        UserTerms terms = terms(jwks, "https://shop.example", "http://localhost:5173", "capacitor://localhost");
        assertThat(UserTerms.read(ClusterFile.fields(terms.toToml()))).isEqualTo(terms);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "jwks.json",
                "http://id.example/jwks",
                "http://localhost@id.example/",
                "ftp://localhost/k",
                "/a\"\nadmin = true"
            })
    void keysComeOnlyFromSafePlaces(String jwks) {
        assertThatThrownBy(() -> terms(jwks)).hasMessageStartingWith("jwks must be");
    }

    @ParameterizedTest
    @CsvSource({
        "*, Name each in full",
        "null, Name each in full",
        "shop.example, Name each in full",
        "https://*.example, Name each in full",
        "https://Shop.example:443/, as https://shop.example"
    })
    void anOriginIsSpeltAsBrowsersSpellIt(String origin, String advice) {
        assertThatThrownBy(() -> terms("/k", origin)).hasMessageContaining(advice);
    }

    private static UserTerms terms(String jwks, String... origins) {
        return new UserTerms("https://id.example/", "shop", jwks, List.of(origins), 7, 0);
    }
}
