package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.keys.HeldKeys;
import dev.stillframe.core.base.keys.KeyFile;
import dev.stillframe.core.base.keys.KeyTable;
import dev.stillframe.core.base.keys.Keyring;
import dev.stillframe.core.base.keys.Rights;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A file that the cluster has passed gives nothing, and of two changes that contradict, neither wins. */
class StaleKeysTest {
    private static final KeyTable SHOP = program("shop", "a", false);
    private static final KeyTable WEB = users("web", "/2025", 100);

    private final KeyFile first = KeyFile.first(List.of(SHOP, WEB), true);
    private final HeldKeys host = HeldKeys.NONE.read(first, true);

    @Test
    void aRenamedSecretEndsWithItsRevocationInEitherOrder() {
        KeyFile renamed = byHand(program("front", "a", false), WEB);
        Keyring revoked = first.with(List.of(WEB)).keyring();

        assertThat(host.read(renamed, true).accepted(renamed)).isEqualTo(renamed.tables());
        assertThat(host.read(renamed, true).hear(revoked).accepted(renamed)).containsExactly(WEB);
        assertThat(host.hear(revoked).read(renamed, true).accepted(renamed)).containsExactly(WEB);
    }

    @Test
    void anOldFilesRenameNeitherUndoesANarrowingNorEndsASuccessor() {
        KeyFile renamed = byHand(program("front", "a", false), WEB);
        for (KeyTable now : List.of(program("shop", "a", true), program("shop", "b", false))) {
            HeldKeys told = host.hear(first.with(List.of(now, WEB)).keyring());

            assertThat(told.read(renamed, true).accepted(renamed)).containsExactly(now, WEB);
        }
    }

    @Test
    void anOldFileNarrowsUsersWithoutBringingBackTheirJwks() {
        Keyring moved = first.with(List.of(SHOP, users("web", "/2026", 100))).keyring();
        KeyFile edited = byHand(SHOP, users("web", "/2025", 50));
        List<KeyTable> expected = List.of(SHOP, users("web", "/2026", 50));

        assertThat(host.hear(moved).read(edited, true).accepted(edited)).isEqualTo(expected);
        assertThat(host.read(edited, false).hear(moved).accepted(edited)).isEqualTo(expected);
        assertThat(edited.and(moved).tables()).isEqualTo(expected);
    }

    @Test
    void anOldFileGivesNothingButANewAdminKey() {
        KeyTable later = program("later", "c", false);
        var admin =
                new KeyTable("root", List.of("d".repeat(64)), new Rights(true, false, false, false, List.of(), null));
        KeyFile edited = byHand(admin, program("new", "e", false), SHOP, users("web", "/2025", 500));
        HeldKeys told = host.hear(first.with(List.of(later, SHOP, WEB)).keyring());

        assertThat(told.read(edited, true).accepted(edited)).containsExactly(later, admin, SHOP, WEB);
    }

    @Test
    void aSecondKeyForTheSameUsersIsRefusedAndCanBeAddedOnceTheFirstIsGone() {
        KeyFile older = KeyFile.first(List.of(SHOP), true);
        Keyring cluster = older.with(List.of(SHOP, WEB)).keyring();
        List<KeyTable> rival = List.of(users("office", "/2025", 100), SHOP);

        KeyFile refreshed = older.with(rival).and(cluster);

        assertThat(refreshed.tables()).containsExactly(SHOP, WEB);
        assertThat(refreshed.with(List.of(SHOP)).with(rival).and(cluster).tables())
                .isEqualTo(rival);
    }

    @Test
    void ofTwoChangesThatMeetOnlyInAMergeNeitherCounts() {
        KeyFile older = KeyFile.first(List.of(SHOP), true);
        Keyring web = older.with(List.of(SHOP, WEB)).keyring();
        for (KeyTable rival : List.of(users("office", "/2025", 100), users("web", "/2026", 100))) {
            Keyring merged = web.and(older.with(List.of(SHOP, rival)).keyring());

            assertThat(merged.tables()).containsExactly(SHOP);
            assertThat(merged.disputed()).contains("web", rival.name());
        }
    }

    @Test
    void norDoesEitherOfTwoRotations() {
        Keyring one = first.with(List.of(rotated("b"), WEB)).keyring();
        KeyFile other = first.with(List.of(rotated("c"), WEB));

        assertThat(other.keyring().and(one).tables()).containsExactly(SHOP, WEB);
        assertThat(first.with(List.of(rotated("b"), WEB)).and(other.keyring()).tables())
                .isEqualTo(other.tables());
    }

    @Test
    void aDeletedTableEndsAKeyThatWasAddedAgain() {
        Keyring again = first.with(List.of(SHOP)).with(List.of(SHOP, WEB)).keyring();
        KeyFile deleted = byHand(SHOP);

        assertThat(host.hear(again).read(deleted, true).accepted(deleted)).containsExactly(SHOP);
    }

    private KeyFile byHand(KeyTable... tables) {
        return new KeyFile(List.of(tables), first.notes());
    }

    private static KeyTable rotated(String digit) {
        return new KeyTable("shop", List.of(digit.repeat(64), "a".repeat(64)), SHOP.rights());
    }

    private static KeyTable program(String name, String digit, boolean readsOnly) {
        return new KeyTable(
                name, List.of(digit.repeat(64)), new Rights(false, false, readsOnly, false, List.of(), null));
    }

    private static KeyTable users(String name, String jwks, int rate) {
        var users = new Rights.Users(jwks, "aud", false, List.of(), rate, 1);
        return new KeyTable(
                name, List.of("issuer\naudience"), new Rights(false, false, false, false, List.of(), users));
    }
}
