package dev.stillframe.bench.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import org.jspecify.annotations.Nullable;

/** What is kept of a response. */
public sealed interface Reply {

    /**
     * A result.
     *
     * @param result its bytes, for the few answers that are kept whole
     */
    record Answer(
            long resultHash, long frame, Heights heights, int subReads, Heights readHeights, byte @Nullable [] result)
            implements Reply {
        private static final Hasher64 HASHER = Hashing.xxh3_64();

        public static long hash(byte[] bytes, int from, int to) {
            return HASHER.hashBytesToLong(bytes, from, to - from);
        }

        public boolean hasResult(String json) {
            byte[] bytes = json.getBytes(UTF_8);
            return hash(bytes, 0, bytes.length) == resultHash;
        }
    }

    /** No result. The message is kept only for a few. */
    record Failure(String code, String message) implements Reply {
        /** No response came. */
        public static final Failure LOST = new Failure("no_response", "");

        /** No connection could be had, so no server saw the request. */
        public static final Failure UNSENT = new Failure("no_connection", "");

        /** The code given to a response that is not in the documented form. */
        public static final String MALFORMED = "malformed";

        /** Whether an update may have taken effect all the same. */
        public boolean isIndefinite() {
            return code.equals("outcome_unknown") || code.equals(LOST.code) || code.equals(MALFORMED);
        }

        /** Whether load or a fault can explain it. Any other failure of a valid call is a wrong answer. */
        public boolean isPassing() {
            return switch (code) {
                case "deadline", "unavailable", "overloaded", "conflict", "outcome_unknown" -> true;
                default -> code.equals(LOST.code) || code.equals(UNSENT.code);
            };
        }
    }

    static Reply read(Decoder in) {
        return in.bool()
                ? new Answer(
                        in.i64(), in.i64(), Heights.read(in), (int) in.varint(), Heights.read(in), in.optionalBytes())
                : new Failure(in.string(), in.string());
    }

    default void write(Encoder out) {
        switch (this) {
            case Answer answer -> {
                out.bool(true).i64(answer.resultHash()).i64(answer.frame());
                answer.heights().write(out);
                out.varint(answer.subReads());
                answer.readHeights().write(out);
                out.optionalBytes(answer.result());
            }
            case Failure failure -> out.bool(false).string(failure.code()).string(failure.message());
        }
    }
}
