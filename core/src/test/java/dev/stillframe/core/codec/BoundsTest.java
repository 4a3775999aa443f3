package dev.stillframe.core.codec;

import static dev.stillframe.core.codec.Samples.codec;
import static dev.stillframe.core.codec.Samples.utf8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.codec.Samples.Shape;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class BoundsTest {
    record Fork(Fork left, Fork right) {}

    record Tree(List<Tree> children) {}

    private static Fork forks(int depth, boolean shared) {
        Fork fork = null;
        for (int i = 0; i < depth; i++) {
            fork = new Fork(fork, shared ? fork : null);
        }
        return fork;
    }

    private static void assertRefused(String cause, Runnable... uses) {
        for (Runnable use : uses) {
            assertThatThrownBy(use::run).isInstanceOf(BadValueException.class).hasMessageContaining(cause);
        }
    }

    @Test
    void longTextsReadBackAndAreWeighedNearlyExactly() {
        Codec codec = codec(String.class);
        for (String last : List.of("x", "\u00e9", "\u20ac", "\ud800")) {
            for (int length : List.of(126, 300, 16_382, 100_000, 2_100_000)) {
                String text = "x".repeat(length) + last;
                byte[] bytes = codec.toBytes(text);

                assertThat(codec.fromBytes(bytes)).isEqualTo(text);
                assertThat(codec.weigh(text)).isBetween((long) bytes.length, bytes.length + 40_000L);
            }
        }
    }

    @Test
    void sixtyFourLevelsPassInEveryDirection() {
        Codec codec = codec(Fork.class);
        Fork deepest = forks(64, false);
        assertThat(codec.fromBytes(codec.toBytes(deepest))).isEqualTo(deepest);
        assertThat(codec.fromJson(codec.toJson(deepest))).isEqualTo(deepest);
        assertThat(codec.isolate(deepest)).isSameAs(deepest);
    }

    @Test
    void oneMoreIsRefusedInEveryDirection() {
        Codec codec = codec(Fork.class);
        Fork tooDeep = forks(65, false);
        Encoder unchecked = new Encoder();
        codec.encode(tooDeep, unchecked);
        assertRefused(
                "too deep",
                () -> codec.toBytes(tooDeep),
                () -> codec.toJson(tooDeep),
                () -> codec.isolate(tooDeep),
                () -> codec.weigh(tooDeep),
                () -> codec.fromBytes(unchecked.toBytes()),
                () -> codec.fromJson(utf8("{\"left\":".repeat(65) + "null" + "}".repeat(65))));
    }

    @Test
    void endlessNestingDoesNotOverflowTheStack() {
        List<Tree> cycle = new ArrayList<>();
        cycle.add(new Tree(cycle));
        assertRefused(
                "too deep",
                () -> codec(Tree.class).isolate(new Tree(cycle)),
                () -> codec(Tree.class).fromJson(utf8("{\"children\":[".repeat(100_000))),
                () -> codec(Shape.class).fromJson(utf8("{\"members\":[".repeat(100_000))));
    }

    @Test
    void aListThatIsNotEnteredStillCountsItsDepth() {
        Codec codec = codec(Tree.class);
        Tree tree = new Tree(List.of());
        for (int i = 1; i < 32; i++) {
            tree = (Tree) codec.isolate(new Tree(List.of(tree)));
        }
        Tree tooDeep = new Tree(List.of(tree));
        assertThat(codec.fromBytes(codec.toBytes(tree))).isEqualTo(tree);
        assertRefused("too deep", () -> codec.isolate(tooDeep));
    }

    @Test
    void aValueThatSharesItsPartsIsNotWalkedToItsEnd() {
        Codec codec = codec(Fork.class);
        Fork vast = forks(60, true);
        assertThat(codec.weigh(vast)).isEqualTo(Codec.SATURATED);
        assertRefused("too large", () -> codec.isolate(vast), () -> codec.toBytes(vast), () -> codec.toJson(vast));
    }

    @Test
    void aVastListIsNotCopied() {
        Tree vast = new Tree(Collections.nCopies(Integer.MAX_VALUE, null));
        assertThat(codec(Tree.class).weigh(vast)).isEqualTo(Codec.SATURATED);
    }

    @Test
    void bigNumbersAreBounded() {
        assertRefused(
                "out of range",
                () -> codec(BigInteger.class).isolate(BigInteger.ONE.shiftLeft(3000)),
                () -> codec(BigDecimal.class).toBytes(new BigDecimal("1e1001")));
    }
}
