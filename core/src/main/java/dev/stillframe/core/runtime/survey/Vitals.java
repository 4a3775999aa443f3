package dev.stillframe.core.runtime.survey;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;
import java.util.List;
import java.util.Map;

/**
 * The part of a replica's status that the console shows. Counts are totals, so a lost answer loses nothing.
 *
 * @param atMicros when it was taken, on that node's monotonic clock: the divisor of rates
 * @param stopped whether it leads a group that a final backup has stopped
 * @param calls by service
 * @param failures by code
 * @param report the JSON of its clients' calls, for admins. It is empty unless it was asked for, and for a seat with no clients
 */
public record Vitals(
        long atMicros,
        String role,
        long term,
        long height,
        long lagMs,
        boolean ready,
        boolean stopped,
        long reads,
        long updates,
        List<Count> calls,
        List<Count> failures,
        List<String> warnings,
        CodeRoom codeRoom,
        String report)
        implements LinkMessage {

    /** A total with a name. */
    public record Count(String name, long total) {
        /** Leaves out the zeros. */
        public static List<Count> of(Map<String, Long> totals) {
            return totals.entrySet().stream()
                    .filter(entry -> entry.getValue() > 0)
                    .map(entry -> new Count(entry.getKey(), entry.getValue()))
                    .toList();
        }

        static Count read(Decoder in) {
            return new Count(in.string(), in.varint());
        }

        void write(Encoder out) {
            out.string(name).varint(total);
        }
    }

    public static Vitals read(Decoder in) {
        return new Vitals(
                in.i64(),
                in.string(),
                in.varint(),
                in.varint(),
                in.varint(),
                in.bool(),
                in.bool(),
                in.varint(),
                in.varint(),
                in.list(Count::read),
                in.list(Count::read),
                in.list(Decoder::string),
                CodeRoom.read(in),
                in.string());
    }

    public Vitals with(List<String> otherWarnings, String otherReport) {
        return new Vitals(
                atMicros,
                role,
                term,
                height,
                lagMs,
                ready,
                stopped,
                reads,
                updates,
                calls,
                failures,
                otherWarnings,
                codeRoom,
                otherReport);
    }

    @Override
    public Tag tag() {
        return Tag.VITALS;
    }

    @Override
    public void write(Encoder out) {
        out.i64(atMicros)
                .string(role)
                .varint(term)
                .varint(height)
                .varint(lagMs)
                .bool(ready)
                .bool(stopped);
        out.varint(reads).varint(updates).list(calls, Count::write).list(failures, Count::write);
        out.list(warnings, (warning, to) -> to.string(warning));
        codeRoom.write(out);
        out.string(report);
    }
}
