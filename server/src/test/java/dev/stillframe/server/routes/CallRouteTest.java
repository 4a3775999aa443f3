package dev.stillframe.server.routes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.ClientKey;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.MisleadingRange;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.call.WrongShard;
import java.util.List;
import org.junit.jupiter.api.Test;

class CallRouteTest {
    private static final Failure BUG = new Failure(Code.SERVICE_ERROR, "vault.pin threw NumberFormatException: 12x4");
    private static final Failure NO = new Failure(Code.REJECTED, "sold out");

    @Test
    void onlyAKeyThatMaySeeRowsSeesAnException() {
        assertThat(shown(true, BUG)).isEqualTo(BUG);
        assertThat(shown(false, BUG)).isInstanceOfSatisfying(Failure.class, failure -> {
            assertThat(failure.code()).isEqualTo(Code.SERVICE_ERROR);
            assertThat(failure.message()).startsWith("shop.buy ").doesNotContain("vault", "12x4");
        });
        assertThat(shown(false, NO)).isEqualTo(NO);
    }

    @Test
    void anyKeySeesWhatACallInTheWrongShardMustMendButNotTheRow() {
        Failure wrong = WrongShard.GET.of("vault.pin", "vault.pins", "shop.buy > vault-1.pin", "the row 1234");

        assertThat(shown(true, wrong)).isEqualTo(wrong);
        assertThat(((Failure) shown(false, wrong)).message())
                .startsWith("wrong shard: vault.pin looks for a row of another shard in vault.pins. Call a method")
                .doesNotContain("1234", "vault-1");
    }

    @Test
    void anyKeySeesTheAdviceOnAMisleadingRange() {
        Failure misleading = MisleadingRange.of("files.count", "files.all", "Leave the bounds null");

        assertThat(shown(false, misleading)).isEqualTo(misleading);
    }

    @Test
    void anExceptionThatQuotesSuchAFailureStaysHidden() {
        String quoted = WrongShard.GET.of("1234", "t", "p", "d").message();

        assertThat(((Failure) shown(false, new Failure(Code.SERVICE_ERROR, "vault.pin threw " + quoted))).message())
                .doesNotContain("1234");
    }

    @Test
    void soDoesAValueThatAnOlderVersionCannotRead() {
        var wide = new Failure(
                Code.UNAVAILABLE, "a value comes from another release: 15550199000 is out of range for int");

        assertThat(shown(true, wide)).isEqualTo(wide);
        assertThat(shown(false, wide)).isInstanceOfSatisfying(Failure.class, failure -> {
            assertThat(failure.code()).isEqualTo(Code.UNAVAILABLE);
            assertThat(failure.message()).doesNotContain("5550199");
        });
    }

    private static Response shown(boolean proofs, Failure failure) {
        var key = new ClientKey("front", new byte[0], false, proofs, false, List.of());
        return CallRoute.shownTo(key, Request.read("shop", "buy", new byte[0], null), failure);
    }
}
