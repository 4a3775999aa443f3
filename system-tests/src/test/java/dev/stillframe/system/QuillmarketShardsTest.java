package dev.stillframe.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.Installation;
import dev.stillframe.core.app.InvalidApplication;
import dev.stillframe.core.app.Program;
import dev.stillframe.core.app.ServiceType;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class QuillmarketShardsTest {
    @Test
    void pricingMayBeReshardedAndTheCatalogMayNot() throws IOException, InvalidApplication {
        Program program = Program.load(Files.readAllBytes(Installation.current().application("quillmarket")), 1);
        ServiceType pricing = Objects.requireNonNull(program.service("pricing"));

        assertThat(program.undeclaredTables()).isEmpty();
        assertThat(pricing.whyNotResharded()).isNull();
        assertThat(pricing.tables()).allMatch(table -> table.owner() != null);
        assertThat(Objects.requireNonNull(program.service("catalog")).whyNotResharded())
                .contains("askShard at");
    }
}
