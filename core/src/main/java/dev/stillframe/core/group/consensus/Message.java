package dev.stillframe.core.group.consensus;

import static dev.stillframe.core.group.log.Slice.readNumber;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.group.log.Slice;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the replicas of a group say to each other. Any message may be lost, late or repeated. */
sealed interface Message
        permits Message.Append,
                Message.Ack,
                Message.Rejection,
                Message.VoteRequest,
                Message.Ballot,
                Message.FromProcess,
                Message.TakeOver,
                Message.HeldByAll,
                BatonMessage {
    int APPEND = 0;
    int ACK = 1;
    int REJECTION = 2;
    int VOTE_REQUEST = 3;
    int BALLOT = 4;
    int TAKE_OVER = 5;
    int FROM_PROCESS = 6;
    int HELD_BY_ALL = 13;

    /** The sender's current term, also in a pre-vote. */
    long term();

    void write(Encoder out);

    static Message read(Decoder in) {
        int kind = in.u8();
        return kind == FROM_PROCESS ? FromProcess.read(in) : read(kind, in);
    }

    private static Message read(int kind, Decoder in) {
        long term = readNumber(in);
        return switch (kind) {
            case APPEND -> Append.read(term, in);
            case ACK -> new Ack(term, Receipt.read(in), readNumber(in));
            case REJECTION -> new Rejection(term, Receipt.read(in), readNumber(in), readNumber(in));
            case VOTE_REQUEST -> new VoteRequest(term, in.i64(), in.bool(), in.bool(), readNumber(in), readNumber(in));
            case BALLOT -> new Ballot(term, in.i64(), in.oneOf(Standing.ALL), in.bool());
            case TAKE_OVER -> new TakeOver(term);
            case HELD_BY_ALL -> new HeldByAll(term, readNumber(in), readNumber(in));
            default -> BatonMessage.read(kind, term, in);
        };
    }

    /**
     * Entries from the leader, or with none a heartbeat.
     *
     * @param round rises whenever the leader changes its mind about this follower, which dates the replies
     * @param welcome the nonce of the follower if it has now joined, or else zero
     * @param compacted the leader holds nothing before this slice
     * @param brisk the next is due after {@link Timing#HEARTBEAT_MICROS}, and not {@link Timing#IDLE_HEARTBEAT_MICROS}
     * @param patienceMicros how long a large entry that comes next may keep the leader silent
     */
    record Append(
            long term,
            long round,
            long commitIndex,
            long welcome,
            boolean compacted,
            boolean brisk,
            int patienceMicros,
            Slice slice)
            implements Message {
        static final int MAX_PATIENCE_MICROS = 10_000_000;

        @Override
        public void write(Encoder out) {
            out.u8(APPEND).varint(term).varint(round).varint(commitIndex).varint(welcome);
            slice.write(out.bool(compacted).bool(brisk).varint(patienceMicros));
        }

        static Append read(long term, Decoder in) {
            Append append = new Append(
                    term,
                    readNumber(in),
                    readNumber(in),
                    in.varint(),
                    in.bool(),
                    in.bool(),
                    in.below(MAX_PATIENCE_MICROS + 1),
                    Slice.read(in));
            if (append.slice.lastTerm() > term) {
                throw new MalformedException("an entry is from a later term than its leader");
            }
            return append;
        }
    }

    /**
     * What a follower says about itself in each reply.
     *
     * @param nonce drawn at its start
     */
    record Receipt(long nonce, long round, Standing standing, Readiness readiness) {
        Encoder write(Encoder out) {
            return out.i64(nonce).varint(round).u8(standing.ordinal()).u8(readiness.ordinal());
        }

        static Receipt read(Decoder in) {
            return new Receipt(in.i64(), readNumber(in), in.oneOf(Standing.ALL), in.oneOf(Readiness.ALL));
        }
    }

    /** The follower's disk holds the leader's log up to {@code index}. */
    record Ack(long term, Receipt receipt, long index) implements Message {
        @Override
        public void write(Encoder out) {
            receipt.write(out.u8(ACK).varint(term)).varint(index);
        }
    }

    /** An append did not fit. Try after the last entry up to {@code maxIndex} whose term is at most {@code maxTerm}. */
    record Rejection(long term, Receipt receipt, long maxIndex, long maxTerm) implements Message {
        @Override
        public void write(Encoder out) {
            receipt.write(out.u8(REJECTION).varint(term)).varint(maxIndex).varint(maxTerm);
        }
    }

    /**
     * @param campaign a nonce, which the ballot repeats
     * @param preVote only asks whether a vote in the next term would be granted
     * @param override an operator has told the sender to settle for a plain majority
     */
    record VoteRequest(long term, long campaign, boolean preVote, boolean override, long lastIndex, long lastTerm)
            implements Message {
        @Override
        public void write(Encoder out) {
            out.u8(VOTE_REQUEST).varint(term).i64(campaign).bool(preVote).bool(override);
            out.varint(lastIndex).varint(lastTerm);
        }
    }

    record Ballot(long term, long campaign, Standing standing, boolean granted) implements Message {
        @Override
        public void write(Encoder out) {
            out.u8(BALLOT).varint(term).i64(campaign).u8(standing.ordinal()).bool(granted);
        }
    }

    /**
     * Every message goes in one of these.
     *
     * @param joined where the sender joined, unless it has not
     * @param joins its {@link Joins} by replica, or none if the receiver has no need of them
     */
    record FromProcess(@Nullable LogPosition joined, List<LogPosition> joins, Message message) implements Message {
        @Override
        public long term() {
            return message.term();
        }

        @Override
        public void write(Encoder out) {
            out.u8(FROM_PROCESS).bool(joined != null);
            if (joined != null) {
                joined.write(out);
            }
            message.write(out.list(joins, LogPosition::write));
        }

        static FromProcess read(Decoder in) {
            var read = new FromProcess(
                    in.bool() ? LogPosition.read(in) : null, in.list(LogPosition::read), Message.read(in.u8(), in));
            if (read.joins.size() > Topology.MOST_REPLICAS
                    || (!read.joins.isEmpty() && read.joins.stream().anyMatch(join -> join.term() > read.term()))) {
                throw new MalformedException("a message names joins that its sender cannot know of");
            }
            return read;
        }
    }

    /**
     * Every replica has had the log on its disk up to {@code index}, so one that lacks that is on an old copy. It is new in version 7.
     *
     * @param lastTerm of the sender's log. A replica whose own is later may be of another history
     */
    record HeldByAll(long term, long index, long lastTerm) implements Message {
        @Override
        public void write(Encoder out) {
            out.u8(HELD_BY_ALL).varint(term).varint(index).varint(lastTerm);
        }
    }

    /** The leader asks a follower that holds its whole log to campaign at once. */
    record TakeOver(long term) implements Message {
        @Override
        public void write(Encoder out) {
            out.u8(TAKE_OVER).varint(term);
        }
    }
}
