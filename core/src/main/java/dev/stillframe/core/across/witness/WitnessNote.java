package dev.stillframe.core.across.witness;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.runtime.frame.NamedSeal;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a restarted group asks its witnesses and neighbours, and what they answer. Each answer repeats the question's {@code nonce}. */
public sealed interface WitnessNote extends LinkMessage {
    int ANSWER = 0;
    int QUESTION = 1;
    int ROW_QUESTION = 2;
    int ROW = 3;

    /** @param nonce only release 0.6.0 sends a negative one */
    record Question(long nonce) implements WitnessNote {}

    /** @param seals all that the witness remembers of the asker's group, and at least one */
    record Answer(long nonce, List<NamedSeal> seals) implements WitnessNote {}

    /**
     * Comes just before the answer of a group whose own disks may be old copies. It is written as an answer with no seal and a nonce
     * that matches no question, so that release 0.6.0 passes over it.
     */
    record Doubt(long nonce) implements WitnessNote {}

    /** Comes from a group that is no witness while it lacks a replica or its state, but whose log lacks nothing. It is written likewise. */
    record Clearance(long nonce) implements WitnessNote {}

    /** From cluster version 7 on, a candidate that has no state asks its backers for their row of {@link WitnessedSeals}. */
    record RowQuestion(long nonce) implements WitnessNote {}

    /** @param known false if the sender has no state either, or is blank */
    record Row(long nonce, boolean known, byte @Nullable [] value) implements WitnessNote {}

    static WitnessNote read(Decoder in) {
        int kind = in.u8();
        long nonce = in.i64();
        return switch (kind) {
            case ANSWER -> {
                List<NamedSeal> seals = in.list(NamedSeal::read);
                if (!seals.isEmpty()) {
                    yield new Answer(nonce, seals);
                }
                yield nonce < 0 ? new Doubt(~nonce) : new Clearance(nonce ^ Long.MAX_VALUE);
            }
            case QUESTION -> new Question(nonce);
            case ROW_QUESTION -> new RowQuestion(nonce);
            case ROW -> new Row(nonce, in.bool(), in.optionalBytes());
            default -> throw new MalformedException("unknown note of a witness " + kind);
        };
    }

    @Override
    default Tag tag() {
        return Tag.WITNESS;
    }

    @Override
    default void write(Encoder out) {
        switch (this) {
            case Question question -> out.u8(QUESTION).i64(question.nonce());
            case Answer answer -> out.u8(ANSWER).i64(answer.nonce()).list(answer.seals(), NamedSeal::write);
            case Doubt doubt -> out.u8(ANSWER).i64(~doubt.nonce()).varint(0);
            case Clearance clearance ->
                out.u8(ANSWER).i64(clearance.nonce() ^ Long.MAX_VALUE).varint(0);
            case RowQuestion question -> out.u8(ROW_QUESTION).i64(question.nonce());
            case Row row -> out.u8(ROW).i64(row.nonce()).bool(row.known()).optionalBytes(row.value());
        }
    }
}
