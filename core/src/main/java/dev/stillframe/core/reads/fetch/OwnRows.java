package dev.stillframe.core.reads.fetch;

import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Ledger;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The certified state of a node's own group. */
public record OwnRows(Ledger ledger, BooleanSupplier serving, BooleanSupplier inTouch) {
    public @Nullable AppliedBlock at(long frame) {
        return serving.getAsBoolean() ? ledger.atFrame(frame) : null;
    }

    /** Whether it has a frame, or is likely to have it soon. */
    public boolean expects(long frame) {
        return serving.getAsBoolean()
                && frame >= ledger.oldest().stamp()
                && (ledger.hasSealed(frame) || inTouch.getAsBoolean());
    }
}
