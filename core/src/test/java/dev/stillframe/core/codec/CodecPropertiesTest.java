package dev.stillframe.core.codec;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.codec.Samples.Everything;
import java.util.function.Function;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class CodecPropertiesTest {
    private static final Codec CODEC = Samples.codec(Everything.class);

    @Property(seed = "1", tries = 500)
    void bytesReadBackAsTheSameValueAndTheSameBytes(@ForAll long seed) {
        Everything value = new Samples(seed).everything();
        byte[] bytes = CODEC.toBytes(value);
        Object read = CODEC.fromBytes(bytes);
        assertThat(read).isEqualTo(value).hasSameHashCodeAs(value);
        assertThat(value).isEqualTo(read);
        assertThat(CODEC.toBytes(read)).isEqualTo(bytes);
    }

    @Property(seed = "2", tries = 500)
    void jsonReadsBackAsTheSameValue(@ForAll long seed) {
        Everything value = new Samples(seed).everything();
        Object read = CODEC.fromJson(CODEC.toJson(value));
        assertThat(read).isEqualTo(value);
        assertThat(CODEC.toBytes(read)).isEqualTo(CODEC.toBytes(value));
    }

    @Property(seed = "20", tries = 500)
    void storedBytesPrintAsTheirValueDoes(@ForAll long seed) {
        Everything value = new Samples(seed).everything();
        assertThat(StoredJson.of(CODEC, CODEC.toBytes(value))).isEqualTo(CODEC.toJson(value));
    }

    @Property(seed = "3", tries = 500)
    void aLocalCalleeSeesWhatARemoteOneWould(@ForAll long seed) {
        Everything value = new Samples(seed).everything();
        Object local = CODEC.isolate(value);
        Object remote = CODEC.fromBytes(CODEC.toBytes(value));
        // The texts show the order of iteration, which equality ignores.
        assertThat(local).isEqualTo(remote).hasToString(remote.toString());
        assertThat(CODEC.isolate(local)).isSameAs(local);
        assertThat(CODEC.isolate(remote)).isSameAs(remote);
    }

    @Property(seed = "4", tries = 500)
    void theWeightBoundsTheSizeWhereverTheValueCameFrom(@ForAll long seed) {
        Everything value = new Samples(seed).everything();
        byte[] bytes = CODEC.toBytes(value);
        assertThat(CODEC.weigh(value))
                .isGreaterThanOrEqualTo(bytes.length)
                .isEqualTo(CODEC.weigh(CODEC.isolate(value)))
                .isEqualTo(CODEC.weigh(CODEC.fromBytes(bytes)));
    }

    @Property(seed = "5", tries = 300)
    void damagedBytesAreMalformedOrAWholeValue(@ForAll long seed) {
        Samples samples = new Samples(seed);
        byte[] bytes = CODEC.toBytes(samples.everything());
        fuzz(samples, bytes, CODEC::fromBytes, MalformedException.class);
    }

    @Property(seed = "6", tries = 300)
    void damagedJsonIsABadValueOrAWholeOne(@ForAll long seed) {
        Samples samples = new Samples(seed);
        byte[] json = CODEC.toJson(samples.everything());
        fuzz(samples, json, CODEC::fromJson, BadValueException.class);
    }

    private static void fuzz(Samples samples, byte[] intact, Function<byte[], Object> reader, Class<?> refusal) {
        for (int i = 0; i < 50; i++) {
            Object read;
            try {
                read = reader.apply(samples.damage(intact));
            } catch (RuntimeException e) {
                assertThat(e).isInstanceOf(refusal);
                continue;
            }
            assertThat(CODEC.fromBytes(CODEC.toBytes(read))).isEqualTo(read);
        }
    }
}
