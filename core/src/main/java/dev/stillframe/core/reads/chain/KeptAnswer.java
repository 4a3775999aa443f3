package dev.stillframe.core.reads.chain;

import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.codec.JsonOutput;
import java.util.function.Consumer;

/** What reuse has to do with the JSON of a chain's first call. */
sealed interface KeptAnswer {
    /** Writes the result. {@code anew} would write it from the first call's value. */
    void write(JsonOutput.Text anew, JsonOutput out);

    /** The call has not run, and has no value. */
    @SuppressWarnings("ArrayRecordComponent")
    record Found(byte[] json) implements KeptAnswer {
        @Override
        public void write(JsonOutput.Text anew, JsonOutput out) {
            out.write(json);
        }
    }

    /** The call has run, and its entry lacks only the JSON. {@code finish} hears whether that has been appended. */
    record Unfinished(Encoder entry, Consumer<Boolean> finish) implements KeptAnswer {
        @Override
        public void write(JsonOutput.Text anew, JsonOutput out) {
            int head = entry.size();
            finish.accept(out.writeAndCopy(anew, entry));
            entry.truncate(head);
        }
    }
}
