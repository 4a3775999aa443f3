package dev.stillframe.core.updates.lead;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.group.ledger.Range;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LaidClaimsTest {
    private static final byte[] KEY = {5};

    private final LaidClaims claims = new LaidClaims();
    private long laid;

    @Test
    void aRunIsComparedInOrderWithEveryClaimThatItMaySpoilAndNoOther() {
        List<Range> other = List.of(Range.of(new byte[] {6}));
        lay(new ReadSet(other, other, false, null));
        lay(new ReadSet(other, List.of(Range.of(KEY.clone())), false, null));
        lay(new ReadSet(List.of(new Range(new byte[] {4}, new byte[] {9, 0}, 9, false)), List.of(), false, null));
        lay(ReadSet.NONE);
        lay(ReadSet.NONE.withIds());
        lay(new ReadSet(List.of(Range.of(KEY.clone())), List.of(), false, null));
        lay(ReadSet.NONE.withTimeOf("cart"));

        List<Long> compared = new ArrayList<>();
        assertThat(claims.first(Set.<byte[]>of(KEY), claim -> !compared.add(claim.frame())))
                .isNull();

        assertThat(compared).containsExactly(1L, 2L, 4L, 5L, 6L);
    }

    private void lay(ReadSet readSet) {
        claims.add(new BlockBuilder.Claim(readSet, laid++, new BitSet(), false));
    }
}
