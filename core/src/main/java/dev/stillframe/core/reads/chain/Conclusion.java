package dev.stillframe.core.reads.chain;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.run.Budget;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Heights;
import dev.stillframe.core.runtime.call.Result;
import java.util.List;

/**
 * How a chain ended, for a caller that runs elsewhere.
 *
 * @param result the first call's, or the refusal
 * @param readings empty unless the chain was proving
 */
public record Conclusion(Result result, Heights heights, Budget spent, List<Reading> readings) {
    public static Conclusion refused(Failure failure) {
        return new Conclusion(failure, new Heights(0), new Budget(0, 0, 0), List.of());
    }

    public static Conclusion read(Decoder in) {
        return new Conclusion(Result.read(in), Heights.read(in), Budget.read(in), in.list(Reading::read));
    }

    public void write(Encoder out) {
        Result.write(result, out);
        heights.write(out);
        spent.write(out);
        out.list(readings, Reading::write);
    }
}
