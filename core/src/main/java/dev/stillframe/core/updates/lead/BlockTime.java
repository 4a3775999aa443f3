package dev.stillframe.core.updates.lead;

import dev.stillframe.core.group.ledger.Skew;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.runtime.time.AgreedTime;
import dev.stillframe.core.updates.block.BlockRun;
import dev.stillframe.core.updates.block.Tip;

/**
 * The time that one block's services and timers see.
 *
 * @param timerMicros timers are due up to this
 */
public record BlockTime(long stamp, Skew before, Skew skew, long timerMicros) {
    /** Whether the block after this one would correct the group's skew. */
    public static boolean needsCorrection(Tip last, Node node) {
        Skew skew = Skew.of(last.state().get(Skew.key()));
        return !corrected(skew, last.stamp(), node).equals(skew);
    }

    /** Corrects the group's skew in a block that has just begun. */
    static BlockTime correct(long lastStamp, BlockRun run, Node node) {
        long stamp = run.stamp();
        AgreedTime agreed = node.time();
        Skew before = Skew.of(run.state().get(Skew.key()));
        Skew skew = marked(corrected(before, lastStamp, node), agreed);
        if (!skew.equals(before)) {
            run.state().put(Skew.key(), skew.toBytes());
        }
        agreed.skewIs(skew.micros());
        long rightMicros = agreed.isKnown() ? agreed.at(stamp) : stamp + before.micros();
        return new BlockTime(stamp, before, skew, agreed.vouched(Math.min(skew.timeAt(stamp), rightMicros)));
    }

    /** It goes by the present, since a block's own stamp may be from before a leap. */
    private static Skew corrected(Skew skew, long lastStamp, Node node) {
        AgreedTime agreed = node.time();
        return agreed.isKnown() ? skew.correctedTo(lastStamp, node.clock().now(), agreed.now()) : skew;
    }

    /** Without the mark, the next term would take this block's time for one that has come, though only one clock has shown it. */
    private static Skew marked(Skew skew, AgreedTime agreed) {
        if (agreed.isConfirmed()) {
            return skew.vouchedUpTo(0);
        }
        return skew.vouchedMicros() != 0 ? skew : skew.vouchedUpTo(Math.max(1, agreed.surelyCome()));
    }

    /** For this block's stamp or the one before. A read in this group sees the same there. */
    long at(long frame) {
        return (frame < stamp ? before : skew).timeAt(frame);
    }
}
