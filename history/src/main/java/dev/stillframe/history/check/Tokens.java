package dev.stillframe.history.check;

import dev.stillframe.history.Call;
import dev.stillframe.history.Operation;
import dev.stillframe.history.Reply;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The tokens that the cluster gave out, and the frame of the answer that each came with. */
final class Tokens {
    private final Map<String, Long> frames = new HashMap<>();

    Tokens(List<Operation> operations) {
        for (Operation operation : operations) {
            Reply.Position position = operation.reply().position();
            if (position != null) {
                frames.merge(position.token(), position.frame().stamp(), Math::max);
            }
        }
    }

    boolean isForged(Call call) {
        return call.token() != null && !frames.containsKey(call.token());
    }

    /** The frame that a call's token stands for, or 0. */
    long frameOf(Call call) {
        return frames.getOrDefault(call.token(), 0L);
    }
}
