package dev.stillframe.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.Installation;
import dev.stillframe.core.app.InvalidApplication;
import dev.stillframe.core.app.Program;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class QuillmarketShardsTest {
    @Test
    void pricingMayBeReshardedAndTheCatalogMayNot() throws IOException, InvalidApplication {
        byte[] jar = Files.readAllBytes(Installation.current().application("quillmarket"));
        Program program = Program.load(jar, 1);

        assertThat(program.usesOfShardNumbers(jar, Objects.requireNonNull(program.service("pricing"))))
                .isEmpty();
        assertThat(Objects.requireNonNull(program.service("pricing")).tables())
                .allMatch(table -> table.owner() != null);
        assertThat(program.usesOfShardNumbers(jar, Objects.requireNonNull(program.service("catalog"))))
                .anyMatch(use -> use.startsWith("askShard at") && use.contains("Storefront"));
    }
}
