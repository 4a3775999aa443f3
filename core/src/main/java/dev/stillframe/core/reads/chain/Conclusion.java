package dev.stillframe.core.reads.chain;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.catalog.LostTime;
import dev.stillframe.core.group.run.Budget;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Heights;
import dev.stillframe.core.runtime.call.Result;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a chain ended, for a caller that runs elsewhere.
 *
 * @param result the first call's, or the refusal
 * @param refused whether the platform refused it, whatever the code. A refusal does not travel as a conclusion
 * @param readings what a proving chain read, or else its {@link OwnReadings}
 * @param lost the lost times of the groups that it entered
 */
public record Conclusion(
        Result result, boolean refused, Heights heights, Budget spent, List<Reading> readings, List<LostTime> lost) {
    public static Conclusion refused(Failure failure) {
        return new Conclusion(failure, true, new Heights(0), new Budget(0, 0, 0), List.of(), List.of());
    }

    public static Conclusion read(Decoder in) {
        return new Conclusion(
                Result.read(in),
                false,
                Heights.read(in),
                Budget.read(in),
                in.list(Reading::read),
                in.list(LostTime::read));
    }

    /** The failure that no service may catch, if it ended in one. */
    public @Nullable Failure refusal() {
        return result instanceof Failure failure && (refused || !failure.wasThrown()) ? failure : null;
    }

    public Conclusion with(List<Reading> others) {
        return new Conclusion(result, refused, heights, spent, others, lost);
    }

    public void write(Encoder out) {
        Result.write(result, out);
        heights.write(out);
        spent.write(out);
        out.list(readings, Reading::write).list(lost, LostTime::write);
    }
}
