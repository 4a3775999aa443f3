package dev.stillframe.core.across.witness;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.frame.NamedSeal;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;
import java.util.List;

/** What a restarted group asks its witnesses, and what they answer. The answer repeats the question's {@code nonce}. */
public sealed interface WitnessNote extends LinkMessage {
    record Question(long nonce) implements WitnessNote {}

    /** @param seals all that the witness remembers of the asker's group */
    record Answer(long nonce, List<NamedSeal> seals) implements WitnessNote {}

    static WitnessNote read(Decoder in) {
        return in.bool() ? new Question(in.i64()) : new Answer(in.i64(), in.list(NamedSeal::read));
    }

    @Override
    default Tag tag() {
        return Tag.WITNESS;
    }

    @Override
    default void write(Encoder out) {
        switch (this) {
            case Question question -> out.bool(true).i64(question.nonce());
            case Answer answer -> out.bool(false).i64(answer.nonce()).list(answer.seals(), NamedSeal::write);
        }
    }
}
