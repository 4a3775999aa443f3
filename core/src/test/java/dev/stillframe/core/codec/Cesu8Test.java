package dev.stillframe.core.codec;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.wire.Encoder;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class Cesu8Test {
    private static final String EDGES = "\0a\177\u0080\u07ff\u0800\ud83d\ude00\uffff";

    @Property(seed = "1", tries = 300)
    void aTextsLengthIsThatOfItsCharactersBytes(@ForAll long seed) {
        var random = new Random(seed);
        var text = new StringBuilder();
        var bytes = new Encoder(16);
        int kinds = random.nextInt(1, EDGES.length() + 1);
        for (int left = random.nextInt(1 << random.nextInt(14)); left > 0; left--) {
            char next = EDGES.charAt(random.nextInt(kinds));
            text.append(next);
            Cesu8.write(next, bytes);
        }

        assertThat(Cesu8.length(text.toString())).isEqualTo(bytes.size());
    }
}
