package dev.stillframe.core.codec;

import static dev.stillframe.core.codec.Samples.keyCodec;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.codec.Samples.Colour;
import dev.stillframe.core.codec.Samples.Compound;
import dev.stillframe.core.codec.Samples.Serial;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class KeyCodecTest {
    enum Appended {
        RED,
        GREEN,
        BLUE,
        GREY
    }

    enum Inserted {
        RED,
        GREY,
        GREEN,
        BLUE
    }

    record Line(Serial order, String sku) {}

    record Swapped(String sku, Serial order) {}

    record Sku(String text) {}

    private static final KeyCodec KEYS = keyCodec(Compound.class);
    private static final Comparator<Compound> NATURAL = Comparator.comparing(Compound::flag)
            .thenComparing(Compound::small)
            .thenComparing(Compound::name)
            .thenComparing(key -> key.id().value())
            .thenComparing(Compound::colour)
            .thenComparing(Compound::letter)
            .thenComparing(Compound::uuid)
            .thenComparing(Compound::at)
            .thenComparing(Compound::day)
            .thenComparing(Compound::last);

    @Property(seed = "1", tries = 5000)
    void bytesSortAsKeysDoAndReadBack(@ForAll long seed) {
        Samples samples = new Samples(seed);
        Compound a = samples.key();
        Compound b = samples.near(a);
        assertThat(Integer.signum(Arrays.compareUnsigned(KEYS.toBytes(a), KEYS.toBytes(b))))
                .isEqualTo(Integer.signum(NATURAL.compare(a, b)));
        Decoder in = new Decoder(KEYS.toBytes(a));
        assertThat(KEYS.read(in)).isEqualTo(a);
        assertThat(in.remaining()).isZero();
    }

    @Property(seed = "2", tries = 5000)
    void noKeyHasTwoEncodings(@ForAll long seed) {
        Samples samples = new Samples(seed);
        byte[] damaged = samples.damage(KEYS.toBytes(samples.key()));
        Decoder in = new Decoder(damaged);
        Object key;
        try {
            key = KEYS.read(in);
        } catch (MalformedException refused) {
            return;
        }
        assertThat(KEYS.toBytes(key)).isEqualTo(Arrays.copyOf(damaged, in.position()));
    }

    @Test
    void theStoredFormStaysAsItIs() {
        KeyCodec lines = keyCodec(Line.class);
        assertThat(HexFormat.of().formatHex(lines.toBytes(new Line(new Serial(7), "a\0"))))
                .isEqualTo("0f61010100");
        assertThat(HexFormat.of().formatHex(lines.toBytes(new Line(new Serial(256), ""))))
                .isEqualTo("f9010000");
        assertThat(HexFormat.of().formatHex(lines.toBytes(new Line(new Serial(-1), ""))))
                .isEqualTo("07ff00");
    }

    @Test
    void nullIsNoKey() {
        assertThatThrownBy(() -> KEYS.toBytes(null)).isInstanceOf(BadValueException.class);
        assertThatThrownBy(() -> keyCodec(Line.class).toBytes(new Line(null, "")))
                .hasMessage("order: a key cannot be null");
    }

    @Test
    void theShardHashUnwrapsRecordsOfOneComponent() {
        assertThat(keyCodec(Serial.class).shardHash(new Serial(-5))).isEqualTo(-5);
        assertThat(keyCodec(Sku.class).shardHash(new Sku("a"))).isEqualTo(0xAF63DC4C8601EC8CL);
        assertThat(keyCodec(Line.class).shardHash(new Line(new Serial(7), "a")))
                .isEqualTo(KeyCodec.fnv1a(new byte[] {0x0F, 'a', 0}));
    }

    @Test
    void anEnumMayOnlyGrowAtItsEnd() {
        assertThat(keyCodec(Appended.class).cannotRead(keyCodec(Colour.class))).isEmpty();
        assertThat(keyCodec(Inserted.class).cannotRead(keyCodec(Colour.class))).hasSize(1);
        assertThat(keyCodec(Colour.class).cannotRead(keyCodec(Appended.class))).hasSize(1);
    }

    @Test
    void otherChangesAreReported() {
        assertThat(keyCodec(Line.class).cannotRead(keyCodec(Line.class))).isEmpty();
        assertThat(keyCodec(Long.class).cannotRead(keyCodec(long.class))).isEmpty();
        assertThat(keyCodec(Swapped.class).cannotRead(keyCodec(Line.class))).hasSize(1);
        assertThat(keyCodec(String.class).cannotRead(keyCodec(Line.class)))
                .containsExactly("String: the type changed from record to String");
    }

    @Test
    void aStringIsReadBackWhereverItsFirstUnusualCharacterLies() {
        KeyCodec strings = keyCodec(String.class);
        for (int plain = 0; plain < 40; plain++) {
            for (String rest : new String[] {"", "\0x", "\1x", "\2x", "\177x", "\200x", "\u0141x"}) {
                String text = "a".repeat(plain) + rest;
                byte[] key = strings.toBytes(text);
                for (int spare : new int[] {0, 7, 32}) {
                    assertThat(strings.read(new Decoder(Arrays.copyOf(key, key.length + spare), 0, key.length)))
                            .isEqualTo(text);
                }
            }
        }
    }
}
