package dev.stillframe.core.reads.proof;

import dev.stillframe.core.base.wire.Encoder;

/** What a proof shows of one group: an {@link Extract}, or in a saved proof of format 1 an {@link Excerpt}. */
public sealed interface Shown permits Excerpt, Extract {
    /** The group's height in the frame. */
    long height();

    byte[] rows();

    /** What the group's replicas sign, within a {@link Signature#statement}. It may hash all the rows. */
    byte[] digest(long frame);

    void write(Encoder out);
}
