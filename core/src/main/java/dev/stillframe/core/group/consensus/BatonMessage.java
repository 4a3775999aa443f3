package dev.stillframe.core.group.consensus;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;

/** How a {@link Baton} is left and claimed: three questions, each with its answer, in the order of their use. */
sealed interface BatonMessage extends Message {
    int FAREWELL = 7;
    int OFFER = 8;
    int DEPOSIT = 9;
    int KEPT = 10;
    int CLAIM = 11;
    int GRANT = 12;

    static BatonMessage read(int kind, long term, Decoder in) {
        return switch (kind) {
            case FAREWELL -> new Farewell(term, in.bool());
            case OFFER -> new Offer(term, in.i64());
            case DEPOSIT -> new Deposit(term, in.i64(), Baton.read(in));
            case KEPT -> new Kept(term, in.i64());
            case CLAIM -> new Claim(term, in.i64(), Baton.Stored.read(in));
            case GRANT -> new Grant(term, in.i64(), Baton.read(in));
            default -> throw new MalformedException("unknown consensus message " + kind);
        };
    }

    /**
     * The sender is stopping, and asks who will hold its baton.
     *
     * @param anyone even a peer that may be about to stop will do
     */
    record Farewell(long term, boolean anyone) implements BatonMessage {
        @Override
        public void write(Encoder out) {
            out.u8(FAREWELL).varint(term).bool(anyone);
        }
    }

    /** @param slot a nonce that is good in the sender's process until a baton is claimed from it */
    record Offer(long term, long slot) implements BatonMessage {
        @Override
        public void write(Encoder out) {
            out.u8(OFFER).varint(term).i64(slot);
        }
    }

    record Deposit(long term, long slot, Baton baton) implements BatonMessage {
        @Override
        public void write(Encoder out) {
            baton.write(out.u8(DEPOSIT).varint(term).i64(slot));
        }
    }

    record Kept(long term, long slot) implements BatonMessage {
        @Override
        public void write(Encoder out) {
            out.u8(KEPT).varint(term).i64(slot);
        }
    }

    /** The process with this nonce found that on its disk at its start. */
    record Claim(long term, long nonce, Baton.Stored found) implements BatonMessage {
        @Override
        public void write(Encoder out) {
            found.write(out.u8(CLAIM).varint(term).i64(nonce));
        }
    }

    record Grant(long term, long nonce, Baton baton) implements BatonMessage {
        @Override
        public void write(Encoder out) {
            baton.write(out.u8(GRANT).varint(term).i64(nonce));
        }
    }
}
