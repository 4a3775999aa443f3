package dev.stillframe.core.updates.propose;

import dev.stillframe.core.group.ledger.Skew;
import dev.stillframe.core.runtime.time.AgreedTime;
import dev.stillframe.core.updates.block.BlockRun;

/**
 * The time that one block's services and timers see.
 *
 * @param timerMicros timers are due up to this
 */
record BlockTime(long stamp, Skew before, Skew skew, long timerMicros) {
    /** Corrects the group's skew in a block that has just begun, so that even a leap of its stamp shows to nobody. */
    static BlockTime correct(long lastStamp, BlockRun run, AgreedTime agreed) {
        long stamp = run.stamp();
        Skew before = Skew.of(run.state().get(Skew.key()));
        long rightMicros = agreed.isKnown() ? agreed.at(stamp) : stamp + before.micros();
        Skew skew = before.correctedTo(lastStamp, stamp, rightMicros);
        if (!skew.equals(before)) {
            run.state().put(Skew.key(), skew.toBytes());
        }
        agreed.skewIs(skew.micros());
        return new BlockTime(stamp, before, skew, agreed.vouched(Math.min(skew.timeAt(stamp), rightMicros)));
    }

    /** For this block's stamp or the one before. A read in this group sees the same there. */
    long at(long frame) {
        return (frame < stamp ? before : skew).timeAt(frame);
    }
}
