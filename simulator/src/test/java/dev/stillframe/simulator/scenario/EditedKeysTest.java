package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.keys.HeldKeys;
import dev.stillframe.core.base.keys.KeyFile;
import dev.stillframe.core.base.keys.KeyTable;
import dev.stillframe.core.base.keys.Rights;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One file is edited by hand several times, with no command between. */
class EditedKeysTest {
    private final KeyFile first = KeyFile.first(withRate(100), true);

    @Test
    void eachNewTextCountsOnEveryHostAndAnEarlierOneOnlyTakesAway() {
        HeldKeys one = HeldKeys.NONE;
        HeldKeys other = HeldKeys.NONE;
        for (int rate : List.of(100, 200, 50, 500, 800, 200)) {
            one = one.read(edited(rate), true);
            other = other.hear(one.keyring()).read(edited(rate), true);
            one = one.hear(other.keyring());
            assertThat(one.accepted(edited(rate))).isEqualTo(withRate(rate));
        }

        assertThat(one.read(edited(800), true).accepted(edited(800))).isEqualTo(withRate(200));
    }

    @Test
    void anOldDiskDoesNotTakeAnOldEditForANewOne() {
        HeldKeys oldDisk = HeldKeys.NONE.read(edited(50), true);
        HeldKeys peer = HeldKeys.NONE.read(edited(500), true).hear(oldDisk.keyring());

        HeldKeys started = oldDisk.read(edited(500), false).hear(peer.keyring());

        assertThat(started.accepted(edited(500))).isEqualTo(withRate(50));
    }

    @Test
    void eachNewIssuerCountsAlsoIfAHostMissesOneAndAnEarlierOneDoesNotReturn() {
        HeldKeys one = HeldKeys.NONE.read(first, true);
        HeldKeys other = one;
        for (String issuer : List.of("b", "c", "d", "e")) {
            KeyFile file = issuedBy(issuer);
            one = one.read(file, true);
            other = other.hear(one.keyring());
            other = issuer.equals("c") ? other : other.read(file, true);
            one = one.hear(other.keyring());
            assertThat(one.accepted(file)).isEqualTo(file.tables());
        }

        assertThat(one.read(issuedBy("c"), true).accepted(issuedBy("c"))).isEmpty();
    }

    @Test
    void aNewIssuerDoesNotReviveARevokedKeyNorChangeItsSuccessor() {
        HeldKeys host = HeldKeys.NONE.read(issuedBy("b"), true);
        KeyFile revoked = host.keyring().toFile().with(List.of());
        for (KeyFile newest : List.of(revoked, revoked.with(issuedBy("b").tables()))) {
            HeldKeys edited = host.hear(newest.keyring()).read(issuedBy("c"), true);

            assertThat(edited.accepted(issuedBy("c"))).isSubsetOf(newest.tables());
        }
    }

    @Test
    void aRevocationEndsAnIssuerThatItsFileDidNotKnow() {
        var rival = new KeyTable(
                "web", List.of("b\naudience"), withRate(50).getFirst().rights());
        KeyFile changed = first.with(List.of(rival));

        assertThat(changed.keyring().and(first.with(List.of()).keyring()).tables())
                .isEmpty();
    }

    @Test
    void anIssuerThatWasGrantedAgainEndsAgain() {
        KeyFile file = first;
        for (String issuer : List.of("x", "issuer", "y")) {
            KeyFile changed = file.with(issuedBy(issuer).tables());
            assertThat(file.keyring().and(changed.keyring()).tables())
                    .isEqualTo(issuedBy(issuer).tables());
            file = changed;
        }
    }

    private KeyFile issuedBy(String issuer) {
        return new KeyFile(
                List.of(new KeyTable(
                        "web",
                        List.of(issuer + "\naudience"),
                        first.tables().getFirst().rights())),
                first.notes());
    }

    private KeyFile edited(int rate) {
        return new KeyFile(withRate(rate), first.notes());
    }

    private static List<KeyTable> withRate(int rate) {
        var users = new Rights.Users("/jwks", "aud", false, List.of(), rate, 1);
        return List.of(new KeyTable(
                "web", List.of("issuer\naudience"), new Rights(false, false, false, false, List.of(), users)));
    }
}
