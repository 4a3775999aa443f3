package dev.stillframe.core.group.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.wire.Encoder;
import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class PlatformRowTest {
    @ParameterizedTest
    @EnumSource
    void aKeyTellsItsKind(PlatformRow kind) {
        assertThat(PlatformRow.of(exampleOf(kind))).isEqualTo(kind);
    }

    /** The kinds that share a space, and the first and last spaces of release 0.5.0. */
    @ParameterizedTest
    @CsvSource({
        "DEPLOYMENT, 0000",
        "JAR_LIST, 00010161",
        "JAR, 00010161017a",
        "PAST_RELEASES, 00080161",
        "OFFERS, 0008016102",
        "ERASURES, 0008016104",
        "PAST_SERVICES, 0008016110",
        "CANDIDATES, 000800",
        "RIVAL_RELEASES, 00080000",
        "PAST_TYPES, 000800017a",
        "LEFTOVERS, 000a",
        "LEFT_KEYS, 000affffffffffffff00",
        "LEFT_EXPIRY, 000affffffffffffff0000",
        "LEFT_VERSION, 000affffffffffffff0001",
        "CONDEMNED, 000a0000000000000000017a",
        "RETIREMENT, 0012",
        "AGREED_EPOCH, 001201",
        "WRITTEN_OFF, 001202",
        "FINAL_STOP, 001203",
        "COPIED_TOMBSTONES, 001204",
        "RESHARD, 0013",
        "TIMER_SORTING, 001301",
        "SORTING_KEYS, 001302017a",
        "RESERVATION, 0016",
        "POSSIBLE_HOMES, 0016017a",
        "HISTORY_LOSS, 0017",
        "LOST_RELEASES, 001701",
        "OWN_LOSSES, 00170574696d6573",
        "LATE_RETURNS, 00170772657475726e73017a",
        "BACKFILLS, 001c017a"
    })
    void storedKeysStayAsTheyWere(PlatformRow kind, String hex) {
        assertThat(HexFormat.of().formatHex(exampleOf(kind))).isEqualTo(hex);
    }

    private static byte[] exampleOf(PlatformRow kind) {
        KeyLayout layout = kind.layout();
        Encoder key = switch (layout.owner()) {
            case NONE -> kind.key();
            case APPLICATION -> kind.key("a");
            case TABLE -> kind.key(-256);
        };
        return (layout.goesOn() ? key.string("z") : key).toBytes();
    }
}
