package dev.stillframe.core.group.certify;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;

/**
 * A leader's word to a follower.
 *
 * @param certified a committed height whose digest a majority has computed
 * @param sealed that height's stamp
 * @param sentAt the leader's monotonic clock, for the follower to echo
 * @param urgent whether to echo it at once
 * @param start the {@link Report#start} of the follower's newest report
 * @param confirmedAt on that follower's clock, a time after which a majority is known to have followed this leader
 * @param contactAt a later such time, which is only an estimate, since it takes both clocks to have been running
 */
public record Pulse(
        long term,
        Mark certified,
        long sealed,
        long sentAt,
        boolean urgent,
        long start,
        long confirmedAt,
        long contactAt)
        implements LinkMessage {
    public static Pulse read(Decoder in) {
        return new Pulse(in.varint(), Mark.read(in), in.i64(), in.varint(), in.bool(), in.i64(), in.i64(), in.i64());
    }

    @Override
    public Tag tag() {
        return Tag.PULSE;
    }

    @Override
    public void write(Encoder out) {
        certified.write(out.varint(term));
        out.i64(sealed).varint(sentAt).bool(urgent).i64(start).i64(confirmedAt).i64(contactAt);
    }
}
