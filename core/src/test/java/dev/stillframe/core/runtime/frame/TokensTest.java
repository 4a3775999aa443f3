package dev.stillframe.core.runtime.frame;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.core.base.cluster.Secrets;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.call.TokenMark;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class TokensTest {
    private static final long FRAME = 1_900_000_000_005_000L;

    private final Tokens tokens = new Tokens(() -> Secrets.of("the secret".getBytes(UTF_8)));
    private final String token = tokens.issue(FRAME);

    @Test
    void aRetiredSecretVouchesOnlyForFramesBeforeItsEnd() throws Refusal {
        byte[] old = "the secret".getBytes(UTF_8);
        var secrets = new AtomicReference<>(Secrets.of(old));
        var rotated = new Tokens(secrets::get);
        secrets.set(new Secrets(old, new byte[32], List.of(), List.of(), List.of(new Secrets.Retired(old, FRAME))));

        assertThat(rotated.frameOf(tokens.issue(FRAME))).isEqualTo(FRAME);
        assertThatThrownBy(() -> rotated.frameOf(tokens.issue(FRAME + 1))).isInstanceOf(Refusal.class);
        assertBad(rotated.issue(FRAME));
    }

    @Test
    void oneThatRemembersItsTokensForgetsThemWithItsSecret() throws Refusal {
        var secrets = new AtomicReference<>(Secrets.of("the secret".getBytes(UTF_8)));
        var busy = new Tokens(secrets::get);
        for (int i = 0; i < 40_000; i++) {
            long frame = FRAME - i % 20_000;
            assertThat(busy.frameOf(tokens.issue(frame))).isEqualTo(frame);
        }
        assertThat(busy.frameOf(token)).isEqualTo(FRAME);

        secrets.set(Secrets.of(new byte[32]));

        assertThatThrownBy(() -> busy.frameOf(token)).isInstanceOf(Refusal.class);
    }

    @Test
    void anyNodeOfTheClusterReadsItsFrameBack() throws Refusal {
        assertThat(new Tokens(() -> Secrets.of("the secret".getBytes(UTF_8))).frameOf(token))
                .isEqualTo(FRAME);
        assertThat(tokens.frameOf(null)).isZero();
    }

    @Test
    void aMarkCanBeNeitherChangedNorAdded() throws Refusal {
        String marked = tokens.issue(FRAME, 0xabc);

        assertThat(tokens.frameOf(marked)).isEqualTo(FRAME);
        assertThat(Tokens.claimedFrameOf(marked)).isEqualTo(FRAME);
        assertThat(TokenMark.of(marked)).isEqualTo(0xabc);
        for (String base : List.of(token, marked.substring(0, TokenMark.START))) {
            assertBad(base + TokenMark.text(0xabd));
            assertBad(base + TokenMark.text(0));
            assertBad(base + "z".repeat(16));
        }
        assertBad(marked.substring(0, TokenMark.START));
    }

    @Test
    void anotherClustersIsRefused() {
        assertBad(new Tokens(() -> Secrets.of("another secret".getBytes(UTF_8))).issue(FRAME));
    }

    @Test
    void soItIsBehindAGoodOne() {
        assertBad(token + "~" + new Tokens(() -> Secrets.of(new byte[32])).issue(FRAME - 1));
    }

    @Test
    void aForgottenMarkDoesNotCountButItsFrameDoes() throws Refusal {
        String forgotten = tokens.issue(FRAME - 1, 0xabc) + ".";

        assertThat(tokens.frameOf(forgotten)).isEqualTo(FRAME - 1);
        assertThat(TokenMark.of(forgotten)).isEqualTo(TokenMark.NONE);
        assertThat(TokenMark.of(token + "~" + forgotten)).isEqualTo(FRAME - 1);
    }

    @Test
    void changingAnyCharacterToAnyOtherIsRefused() {
        for (int at = 0; at < token.length(); at++) {
            for (char other = 0; other < 0x180; other++) {
                if (other != token.charAt(at)) {
                    assertBad(token.substring(0, at) + other + token.substring(at + 1));
                }
            }
        }
    }

    @Test
    void randomEditsAreRefusedAndNothingElseIsThrown() {
        SplittableRandom random = new SplittableRandom(1);
        List<String> pieces = List.of("", "=", "==", "A", "-", "+", " ", "\0", "\ud83d", "é", token, "A".repeat(5000));
        for (int round = 0; round < 20_000; round++) {
            StringBuilder edited = new StringBuilder(token);
            for (int edits = random.nextInt(1, 4); edits > 0; edits--) {
                int from = random.nextInt(edited.length() + 1);
                int to = random.nextBoolean() ? from + random.nextInt(3) : random.nextInt(from, edited.length() + 1);
                edited.replace(from, to, pieces.get(random.nextInt(pieces.size())));
            }
            if (!token.contentEquals(edited)) {
                assertBad(edited.toString());
            }
        }
    }

    private void assertBad(String text) {
        assertThatThrownBy(() -> tokens.frameOf(text))
                .isInstanceOfSatisfying(
                        Refusal.class,
                        refusal -> assertThat(refusal.failure().code()).isEqualTo(Code.BAD_TOKEN));
    }
}
