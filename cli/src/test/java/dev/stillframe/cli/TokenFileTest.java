package dev.stillframe.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.cluster.Secrets;
import dev.stillframe.core.runtime.frame.Tokens;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TokenFileTest {
    @Test
    void aCallThatEndsLastDoesNotReplaceANewerToken(@TempDir Path folder) {
        Tokens tokens = new Tokens(() -> Secrets.of(new byte[32]));
        TokenFile file = new TokenFile(folder.resolve("client.token"));
        assertThat(file.read()).isNull();

        file.keep(tokens.issue(100));
        file.keep(tokens.issue(300));
        file.keep(tokens.issue(200));

        assertThat(file.read()).isEqualTo(tokens.issue(300));
    }
}
