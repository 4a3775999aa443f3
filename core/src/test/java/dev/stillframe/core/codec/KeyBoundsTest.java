package dev.stillframe.core.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class KeyBoundsTest {
    private enum Size {
        SMALL,
        MEDIUM,
        LARGE
    }

    private record Shirt(boolean striped, Size size, boolean sold) {}

    private record Loan(String member, UUID id) {}

    private final Codecs codecs = new Codecs();

    @Test
    void aRangeFixesAFieldJustIfAllItsKeysAgreeUpToThatField() throws UnsupportedTypeException {
        assertEveryRangeOfShirts("striped", Shirt::striped);
        assertEveryRangeOfShirts("size", shirt -> List.of(shirt.striped(), shirt.size()));
        assertEveryRangeOfShirts("", shirt -> shirt);
    }

    @Test
    void anOpenStartFixesOnlyTheLeastValue() throws UnsupportedTypeException {
        KeyCodec key = codecs.keyOf(Shirt.class);
        var plain = new Shirt(false, Size.LARGE, true);

        assertThat(new KeyBounds(null, plain, false).boundThatFixes("striped", key))
                .isEqualTo(plain);
        assertThat(new KeyBounds(null, plain, false).boundThatFixes("size", key))
                .isNull();
        assertThat(new KeyBounds(null, null, false).boundThatFixes("striped", key))
                .isNull();
    }

    @Test
    void neitherALongerTextNorTheUuidZeroIsTheStartOfTheNextKey() throws UnsupportedTypeException {
        KeyCodec key = codecs.keyOf(Loan.class);
        var least = new UUID(Long.MIN_VALUE, Long.MIN_VALUE);
        var from = new Loan("al", new UUID(0, 0));

        assertThat(List.of(new Loan("al\0", least), new Loan("al!", least), new Loan("al\0", new UUID(0, 0))))
                .map(to -> new KeyBounds(from, to, false).boundThatFixes("member", key) != null)
                .containsExactly(true, false, false);
    }

    private void assertEveryRangeOfShirts(String field, Function<Shirt, Object> leading)
            throws UnsupportedTypeException {
        List<Shirt> all = new ArrayList<>();
        for (int i = 0; i < 12; i++) {
            all.add(new Shirt(i >= 6, Size.values()[i / 2 % 3], i % 2 == 1));
        }
        KeyCodec key = codecs.keyOf(Shirt.class);
        for (int first = 0; first < all.size(); first++) {
            for (int last = first; last < all.size(); last++) {
                Shirt low = all.get(first);
                Shirt beyond = last + 1 < all.size() ? all.get(last + 1) : null;
                Shirt expected = leading.apply(low).equals(leading.apply(all.get(last))) ? low : null;

                assertThat(List.of(new KeyBounds(low, all.get(last), true), new KeyBounds(low, beyond, false)))
                        .allSatisfy(range ->
                                assertThat(range.boundThatFixes(field, key)).isEqualTo(expected));
            }
        }
    }
}
