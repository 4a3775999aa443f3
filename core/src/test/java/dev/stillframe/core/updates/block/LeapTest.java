package dev.stillframe.core.updates.block;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.group.state.Snapshot;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LeapTest {
    private static final long SECOND = 1_000_000;
    private static final long HOUR = 3_600 * SECOND;
    private static final Item GRACE = new Item.Grace(8 * SECOND);
    private static final Settings SETTINGS =
            new Settings(new Topology(1, 1), 0, Limits.DEFAULTS, new byte[1], new byte[1], 1 << 20);

    private final ReceiptIndex index = new ReceiptIndex();
    private AppliedBlock tip = AppliedBlock.base(Header.origin(Snapshot.EMPTY), Snapshot.EMPTY);

    @Test
    void aReceiptOutlivesALeapByTheGraceAndThenNothingIsLeft() {
        Identity.Attempt attempt = attempt(4 * SECOND);
        commit(1, call(attempt));

        commit(HOUR, GRACE);
        for (int quarters = 0; quarters < 4 * 8; quarters++) {
            commit(SECOND / 4);
            assertThat(hasReceipt(attempt)).isTrue();
        }

        commit(1);
        commit(SECOND / 2);
        commit(SECOND / 2);
        assertThat(tip.state().rootHash()).isEqualTo(Snapshot.EMPTY.rootHash());
    }

    @Test
    void aLeapWithNoGraceForgetsAtTheNextSweep() {
        commit(1, call(attempt(4 * SECOND)));

        commit(HOUR);
        commit(SECOND / 2);

        assertThat(tip.state().rootHash()).isEqualTo(Snapshot.EMPTY.rootHash());
    }

    @Test
    void endlessLeapsKeepFewReceiptsAndEachForgottenOneCountsAsExpired() {
        SplittableRandom random = new SplittableRandom(1);
        List<Identity.Attempt> attempts = new ArrayList<>();
        for (int block = 0; block < 500; block++) {
            Identity.Attempt attempt = attempt(random.nextLong(-SECOND, 8 * SECOND));
            attempts.add(attempt);
            long expiredUpTo = random.nextInt(4) == 0
                    ? commit(HOUR, new Item.Grace(random.nextLong(8 * SECOND)), call(attempt))
                    : commit(SECOND / 4, call(attempt));

            assertThat(attempts).allMatch(each -> hasReceipt(each) || each.expires() <= expiredUpTo);
            assertThat(attempts).filteredOn(this::hasReceipt).hasSizeLessThanOrEqualTo(4 * (16 + 1));
        }
    }

    private Identity.Attempt attempt(long lifeMicros) {
        return new Identity.Attempt(Math.max(0, tip.stamp() + lifeMicros), tip.height());
    }

    private static Item call(Identity.Attempt attempt) {
        Inputs thrown = new Inputs(0, null, List.of(), new Failure(Code.SERVICE_ERROR, "sold out"));
        return new Item.Call("shop", "buy", new byte[0], "", attempt, thrown);
    }

    private boolean hasReceipt(Identity.Attempt attempt) {
        return index.find(
                        new ReceiptIndex.View(tip.state(), tip.height(), tip.height(), 0, this),
                        ReceiptTable.of("shop", attempt),
                        ReceiptId.of(attempt),
                        _ -> true)
                != null;
    }

    /** Applies a block as a follower does, and returns up to when it takes attempts for expired. */
    private long commit(long microsLater, Item... items) {
        var commands = new Commands(Header.FORMAT, tip.stamp() + microsLater, 0, HOUR, 1, List.of());
        BlockRun run = new BlockRun(SETTINGS, Tip.of(tip), 1, commands, Catalog.EMPTY);
        for (Item item : items) {
            if (item instanceof Item.Update update) {
                run.commit(update, null);
            } else {
                run.apply(item);
            }
        }
        tip = run.finish(tip).applied();
        return run.expiredUpTo();
    }
}
