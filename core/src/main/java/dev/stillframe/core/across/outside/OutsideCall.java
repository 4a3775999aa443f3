package dev.stillframe.core.across.outside;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;

/**
 * An outside call, and how far it has come. It is stored in a timer that never falls due, whose letter is for its callback. So it
 * goes wherever its shard's timers go.
 *
 * @param madeMicros when it was asked for
 * @param history the {@link Endpoints#historyOf history} in which that was
 * @param nextMicros when it is next tried, or forgotten if it has failed
 * @param tries how many have begun
 * @param inDoubt whether one of them may have taken effect. It is stored before a try is sent
 * @param failed whether its callback has been sent a failure, so that it is kept only for an operator
 * @param problem what became of the last try
 * @param birth {@linkplain Endpoints#birthOf that} of its endpoint, so that a later one of the same name never gets it
 */
public record OutsideCall(
        CallRequest request,
        long madeMicros,
        long history,
        long nextMicros,
        int tries,
        boolean inDoubt,
        boolean failed,
        String problem,
        long birth) {
    /** The queue of the calls that have failed. Every other has its endpoint's name, and its birth if it has one. */
    public static final String FAILED_QUEUE = "";

    private static final long KEPT_MICROS = 7 * 86_400_000_000L;

    public static OutsideCall madeAt(long micros, long history, Endpoints endpoints, CallRequest request) {
        return new OutsideCall(
                request, micros, history, micros, 0, false, false, "", endpoints.birthOf(request.endpoint()));
    }

    public static OutsideCall read(byte[] bytes) {
        Decoder in = new Decoder(bytes);
        return new OutsideCall(
                CallRequest.read(in),
                in.varint(),
                in.varint(),
                in.varint(),
                (int) in.varint(),
                in.bool(),
                in.bool(),
                in.string(),
                in.remaining() == 0 ? 0 : in.varint());
    }

    public byte[] toBytes() {
        Encoder out = request.write(new Encoder())
                .varint(madeMicros)
                .varint(history)
                .varint(nextMicros)
                .varint(tries)
                .bool(inDoubt)
                .bool(failed)
                .string(problem);
        return (birth == 0 ? out : out.varint(birth)).toBytes();
    }

    /** Whether it may have taken effect, also by a try or an operator's retry that the present history lacks. */
    public boolean isDoubtedIn(long present) {
        return inDoubt || history != present;
    }

    public String queue() {
        return failed ? FAILED_QUEUE : request.endpoint() + (birth == 0 ? "" : "@" + birth);
    }

    static String endpointOf(String queue) {
        int mark = queue.indexOf('@');
        return mark < 0 ? queue : queue.substring(0, mark);
    }

    static long birthOf(String queue) {
        int mark = queue.indexOf('@');
        return mark < 0 ? 0 : Long.parseLong(queue.substring(mark + 1));
    }

    /** The time tells it from an operator's retry, and from the call with the same id in another cluster. */
    public String idempotencyKey(long id) {
        return "sf_" + id + "_" + madeMicros;
    }

    /** If nothing is stored of this try's end, the next begins at that time. */
    public OutsideCall tryingUntil(long micros) {
        return new OutsideCall(request, madeMicros, history, micros, tries + 1, true, false, problem, birth);
    }

    public OutsideCall waitingUntil(long micros, boolean doubt, String why) {
        return new OutsideCall(request, madeMicros, history, micros, tries, doubt, false, why, birth);
    }

    public OutsideCall failedAt(long micros, boolean doubt, String why) {
        return new OutsideCall(request, madeMicros, history, micros + KEPT_MICROS, tries, doubt, true, why, birth);
    }
}
