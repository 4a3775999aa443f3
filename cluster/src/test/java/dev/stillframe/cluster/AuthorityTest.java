package dev.stillframe.cluster;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuthorityTest {
    @Test
    void aKeyOfAnotherAuthoritySignsNothing(@TempDir Path dir) throws IOException, GeneralSecurityException {
        Path own = ClusterPlan.loopback(1, 1, 7000)
                .withTls()
                .create(dir.resolve("own"))
                .path();
        Path other = ClusterPlan.loopback(1, 1, 7000)
                .withTls()
                .create(dir.resolve("other"))
                .path();

        Files.copy(other.resolve("ca.key"), own.resolve("ca.key"), REPLACE_EXISTING);
        assertThatThrownBy(() -> Authority.of(own)).hasMessageContaining("not the key of an authority in");

        new Authority().saveWhole(own.resolve("ca.key"));
        assertThatThrownBy(() -> Authority.of(own)).hasMessageContaining("not the key of an authority in");
    }
}
