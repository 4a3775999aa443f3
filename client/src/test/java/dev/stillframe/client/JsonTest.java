package dev.stillframe.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.api.Added;
import dev.stillframe.core.codec.Codec;
import dev.stillframe.core.codec.Codecs;
import dev.stillframe.core.codec.UnsupportedTypeException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.sql.Timestamp;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Holds the client's JSON to the cluster's. */
class JsonTest {
    sealed interface Payment {}

    sealed interface Plastic extends Payment {}

    record Card(String number) implements Plastic {}

    record Cash() implements Payment {}

    enum Tier {
        BASIC
    }

    record Nothing() {}

    record Order(
            List<Payment> payments,
            Card card,
            Optional<String> note,
            Map<Tier, Set<Long>> byTier,
            BigDecimal total,
            double ratio,
            Instant at,
            OffsetDateTime local,
            Duration within,
            LocalDate day,
            UUID id,
            boolean isPaid,
            char grade) {
        public boolean isEmpty() {
            return payments.isEmpty();
        }

        public BigDecimal getTotal() {
            return BigDecimal.ZERO;
        }
    }

    record Grown(
            int id,
            @Added long rank,
            @Added boolean gift,
            @Added Integer limit,
            @Added List<String> tags) {}

    @Test
    void anAddedFieldIsSentOnlyIfItHoldsSomething() throws UnsupportedTypeException {
        var plain = new Grown(0, 0, false, null, List.of());

        assertThat(Json.write(plain)).asString(UTF_8).isEqualTo("{\"id\":0}");
        assertAgreement(Grown.class, plain);
        assertAgreement(Grown.class, new Grown(0, 1, true, 0, null));
    }

    private static <T> void assertAgreement(Class<T> type, T value) throws UnsupportedTypeException {
        Codec cluster = new Codecs().of(type);
        assertThat(cluster.fromJson(Json.write(value))).isEqualTo(value);
        String json = "{\"result\":" + new String(cluster.toJson(value), StandardCharsets.UTF_8) + "}";
        Attempt.Answered answered = new Attempt.Answered(new Token(1, ""), Json.MAPPER.createObjectNode(), json);
        assertThat(Json.<T>read(answered, Json.MAPPER.constructType(type)).result())
                .isEqualTo(value);
    }

    @Test
    void anApplicationsRecordsTravelBothWays() throws UnsupportedTypeException {
        assertAgreement(
                Order.class,
                new Order(
                        List.of(new Card("42"), new Cash()),
                        new Card("7"),
                        Optional.empty(),
                        Map.of(Tier.BASIC, Set.of(Long.MAX_VALUE)),
                        new BigDecimal("0.12345678901234567890"),
                        Double.NaN,
                        Instant.ofEpochSecond(1, 5),
                        OffsetDateTime.parse("2027-01-31T09:30+01:00"),
                        Duration.ofMinutes(90),
                        LocalDate.EPOCH,
                        new UUID(1, 2),
                        true,
                        'A'));
    }

    @Test
    void soDoBareValues() throws UnsupportedTypeException {
        assertAgreement(Payment.class, new Cash());
        assertAgreement(Cash.class, new Cash());
        assertAgreement(Card.class, new Card("42"));
        assertAgreement(byte[].class, new byte[] {-1, 0});
        assertAgreement(Void.class, null);
        assertAgreement(Nothing.class, new Nothing());
        assertAgreement(String.class, null);
    }

    @Test
    void aDatabasesTimestampKeepsItsNanoseconds() {
        String text = "2027-01-31T09:30:00.000000001Z";

        assertThat(Json.write(Timestamp.from(Instant.parse(text))))
                .asString(UTF_8)
                .isEqualTo('"' + text + '"');
    }

    @Test
    void everyCodeOfTheClusterIsKnown() {
        for (var code : dev.stillframe.core.runtime.call.Code.values()) {
            assertThat(Code.of(code.label()).name()).isEqualTo(code.name());
        }
        assertThat(Code.of("not_invented_yet")).isEqualTo(Code.OTHER);
    }

    @Test
    void anAnswerMayHoldLongKeysAndNumbers() throws Exception {
        String key = "k".repeat(60_000);
        String digits = "7".repeat(2_000);

        assertThat(Json.MAPPER
                        .readTree("{\"" + key + "\":" + digits + "}")
                        .get(key)
                        .asText())
                .isEqualTo(digits);
    }
}
