package dev.stillframe.core.base.thread;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class OwnerTest {
    private final Owner owner = Owner.current();

    @Test
    void anotherThreadIsRefused() {
        owner.check();

        assertThatThrownBy(() -> CompletableFuture.runAsync(owner::check).join())
                .hasRootCauseInstanceOf(IllegalStateException.class);
    }

    @Test
    void aSimulatedJobOwnsOnlyWhatItMakes() {
        Owner job = Owner.asAnother(() -> {
            assertThatThrownBy(owner::check).hasMessageContaining("a worker's job");
            Owner.current().check();
            return Owner.current();
        });

        owner.check();
        assertThat(job).isNotSameAs(Owner.current());
    }
}
