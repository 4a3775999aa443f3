package dev.stillframe.core.across.move;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.across.backfill.VisitedRows;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Draft;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Snapshot;
import java.util.List;
import org.junit.jupiter.api.Test;

class PurgedCopyTest {
    @Test
    void aSplitGivesNoHeirThePlaceOfAShardThatHasLeft() {
        Draft state = Snapshot.EMPTY.edit();
        state.put(placeOf("cart-0"), new VisitedRows(1).toBytes());
        state.put(placeOf("cart-1"), new VisitedRows(1).toBytes());
        new Move("cart-1", 1, Move.Phase.PURGING, 1, 1, List.of(), List.of(), Bookmark.start(1)).store(state);

        VisitedRows.bequeath(state, "cart", 2, 4);

        assertThat(StateKeys.under(state, PlatformRow.BACKFILLS.key().toBytes(), 10))
                .map(Entry::key)
                .containsExactly(placeOf("cart-0"), placeOf("cart-1"), placeOf("cart-2"));
    }

    private static byte[] placeOf(String shard) {
        return PlatformRow.BACKFILLS.key().string(shard).i64(7).toBytes();
    }
}
