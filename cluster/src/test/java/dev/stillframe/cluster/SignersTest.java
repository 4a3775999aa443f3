package dev.stillframe.cluster;

import static dev.stillframe.core.base.cluster.Signers.OPEN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.cluster.Signers;
import dev.stillframe.core.base.cluster.Signers.Voters;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SignersTest {
    @Test
    void aProvisionalEndBindsOnlyWhatHasLeftAndHasNoEnd() {
        var voters = List.of(new Voters(0, 3, 0, 10), new Voters(1, 4, 5, OPEN), new Voters(2, 5, 15, OPEN));
        var noted = new Signers(voters, Map.of(), Map.of("01", 99L), 0, List.of(), 50, Map.of());

        Signers judged = noted.withProvisionalEnds(List.of(new byte[] {1}, new byte[] {2}));

        assertThat(judged.voters()).map(Voters::untilFrame).containsExactly(10L, 50L, OPEN);
        assertThat(judged.keyEnds()).isEqualTo(Map.of("01", 99L, "02", 50L));
    }
}
