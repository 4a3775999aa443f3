package dev.stillframe.core.codec;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.YearMonth;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A {@link Tuple}'s numbers, one after another. */
final class TupleKey extends KeyCodec {
    private final Tuple tuple;

    TupleKey(TupleCodec value) {
        super(value);
        this.tuple = value.tuple;
    }

    @Override
    void encode(Object key, Encoder out) {
        for (long number : tuple.split(key)) {
            NumberKey.writeOrdered(number, out);
        }
    }

    @Override
    List<KeyPart> partsOf(Object key) {
        List<?> extremes = extremes();
        long[] least = tuple.split(extremes.getFirst());
        long[] greatest = tuple.split(extremes.getLast());
        long[] numbers = tuple.split(key);
        // Half of all random UUIDs sort below zero.
        return IntStream.range(0, numbers.length)
                .<KeyPart>mapToObj(i -> new KeyPart.Whole(numbers[i], least[i], greatest[i], tuple != Tuple.ID))
                .toList();
    }

    /** The first key and the last. Each of their numbers is at its own extreme too. */
    private List<?> extremes() {
        return switch (tuple) {
            case CHAR -> List.of(Character.MIN_VALUE, Character.MAX_VALUE);
            case ID -> List.of(new UUID(Long.MIN_VALUE, Long.MIN_VALUE), new UUID(Long.MAX_VALUE, Long.MAX_VALUE));
            case INSTANT -> List.of(Instant.MIN, Instant.MAX);
            case DATE -> List.of(LocalDate.MIN, LocalDate.MAX);
            case TIME -> List.of(LocalTime.MIN, LocalTime.MAX);
            case DATE_TIME -> List.of(LocalDateTime.MIN, LocalDateTime.MAX);
            case MONTH -> List.of(YearMonth.from(LocalDate.MIN), YearMonth.from(LocalDate.MAX));
            case DURATION -> List.of(Duration.ofSeconds(Long.MIN_VALUE), ChronoUnit.FOREVER.getDuration());
            case OFFSET_DATE_TIME, PERIOD -> throw new IllegalStateException(tuple + " cannot be a key");
        };
    }

    @Override
    Object identity(@Nullable Object key) {
        return bytesAsText(key);
    }

    @Override
    public Object read(Decoder in) {
        long[] numbers = new long[tuple.size];
        for (int i = 0; i < numbers.length; i++) {
            numbers[i] = NumberKey.readOrdered(in);
        }
        return tuple.join(numbers);
    }
}
