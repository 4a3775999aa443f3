package dev.stillframe.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.api.Caller;
import dev.stillframe.api.Pending;
import dev.stillframe.api.Read;
import dev.stillframe.testkit.Bank.Accounts;
import dev.stillframe.testkit.Bank.Accounts.Deposit;
import dev.stillframe.testkit.Bank.Accounts.Transfer;
import dev.stillframe.testkit.Bank.Fees;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;

@StillframeTest(Bank.class)
class TestClusterTest {
    @Test
    void callsAreTyped(TestCluster cluster) {
        cluster.update(Fees::setFee, 5L);
        long balance = cluster.update(Accounts::deposit, new Deposit("ann", 100));
        cluster.update(Fees::waive);
        cluster.update(Accounts::deposit, new Deposit("ann", 7));

        assertThat(balance).isEqualTo(95);
        assertThat(cluster.read(Accounts::postings, "ann")).containsExactly(95L, 7L);
        assertThat(cluster.readJson("accounts", "postings", "\"ann\"")).isEqualTo("[95,7]");
        assertThatThrownBy(() -> cluster.readJson("accounts", "postings", "\"\uD800\""))
                .hasMessageContaining("half a surrogate pair");
    }

    @Test
    @StillframeTest(value = Bank.class, groups = 2, replicas = 2, readers = 3)
    void readersOfBothKindsTakeCallsAndNoneIsNeeded(TestCluster cluster) {
        assertThat(cluster.readers()).map(TestNode::name).containsExactly("g0-r1", "g1-r0", "reader-0");
        TestNode apart = cluster.readers().getLast();
        cluster.via(apart).update(Accounts::deposit, new Deposit("ann", 7));
        assertThat(cluster.via(apart).read(Accounts::postings, "ann")).containsExactly(7L);

        apart.crash();

        assertThat(cluster.read(Accounts::postings, "ann")).containsExactly(7L);
    }

    @Test
    void settlingWaitsForATimerThatIsDueAndForNoOther() {
        for (int seed = 0; seed < 8; seed++) {
            TestCluster cluster = TestCluster.builder(Bank.class).seed(seed).start();
            cluster.update(Fees::setFeeIn, 3_600);
            cluster.update(Fees::setFeeIn, 2);
            cluster.advance(Duration.ofMillis(1_900));
            cluster.groupOf("fees").leader().isolate();
            cluster.advance(Duration.ofMillis(200));

            cluster.settle();

            assertThat(cluster.read(Accounts::fee, "ann")).isEqualTo(5);
        }
    }

    @Test
    @StillframeTest(value = Bank.class, groups = 1)
    void aCallLeavesANodeThatIsCutOff(TestCluster cluster) {
        cluster.groupOf("fees").follower().isolate();

        for (long cents = 1; cents <= 60; cents++) {
            assertThat(cluster.update(Accounts::deposit, new Deposit("ann", 1))).isEqualTo(cents);
        }
    }

    @Test
    void aLambdaIsNotAMethod(TestCluster cluster) {
        assertThatThrownBy(() -> cluster.read((Read cx, String owner) -> 1, "ann"))
                .hasMessageContaining("a reference to a service's method");
    }

    @Test
    void aClientHasItsOwnKey(TestCluster cluster) {
        TestClient web = cluster.client("web");

        assertThat(web.read(Fees::caller)).isEqualTo(new Caller.Outside("web"));
        assertThatThrownBy(() -> web.update(Fees::setFee, 1L)).hasMessageStartingWith("unauthorized");
    }

    @Test
    void aBugShowsItsCallPathAndItsLine(TestCluster cluster) {
        assertThatThrownBy(() -> cluster.read(Accounts::dailyFee, 0))
                .isInstanceOfSatisfying(CallFailed.class, failed -> {
                    assertThat(failed.code()).isEqualTo("service_error");
                    assertThat(failed.reason())
                            .contains("fees.per_day threw ArithmeticException")
                            .containsPattern("call path: accounts-\\d.daily_fee > fees.per_day")
                            .containsPattern("Fees.perDay\\(Bank.java:\\d+\\)$");
                });
    }

    @Test
    void eachLineIsLoggedOnceThoughItsMethodRunsOftenAndOnEveryReplica(TestCluster cluster) {
        cluster.update(Accounts::deposit, new Deposit("ann", 100));
        cluster.read(Accounts::postings, "ann");
        cluster.groups().forEach(group -> group.follower().restart());
        cluster.heal();

        assertThat(cluster.log())
                .map(line -> line.replaceFirst("-\\d", ""))
                .containsExactly("accounts.deposit: depositing 100", "accounts.postings: listing ann");
    }

    @Test
    void settlingFindsABugInAHandlerButNotARejection(TestCluster cluster) {
        cluster.update(Accounts::deposit, new Deposit("ann", 100));

        cluster.update(Accounts::transfer, new Transfer("ann", "bob", 13));
        cluster.settle();
        assertThat(cluster.log()).contains("fees.audit: a message ended in rejected: unlucky");

        cluster.update(Accounts::transfer, new Transfer("ann", "bob", 0));
        assertThatThrownBy(cluster::settle).hasMessageContaining("a message to fees.audit failed", "Bank.java");
    }

    @Test
    void aBackwardScanGivesTheEndOfItsRangeHighestFirst(TestCluster cluster) {
        for (long cents = 1; cents <= 3; cents++) {
            for (String owner : List.of("an", "ann", "anna", "anne", "annie", "ano")) {
                cluster.update(Accounts::deposit, new Deposit(owner, owner.equals("ann") ? cents : 100));
            }
        }

        assertThat(cluster.read(Accounts::latest, "ann")).containsExactly(3L, 2L);
    }

    @Test
    void aPrefixIsWholeComponentsOfTheRightType(TestCluster cluster) {
        List<String> owners = List.of("an", "ann", "ann\0", "anna", "anne", "annie", "ano");
        owners.forEach(owner -> cluster.update(Accounts::deposit, new Deposit(owner, owners.indexOf(owner))));

        owners.forEach(owner ->
                assertThat(cluster.read(Accounts::postings, owner)).containsExactly((long) owners.indexOf(owner)));
        assertThatThrownBy(() -> cluster.read(Accounts::misspelt, 1)).hasMessageContaining("owner", "String");
    }

    @RepeatedTest(10)
    void racingTransfersRunOnceEachThroughCrashes(TestCluster cluster) {
        cluster.update(Accounts::deposit, new Deposit("ann", 100));
        List<Pending<Void>> transfers = IntStream.range(0, 10)
                .mapToObj(_ -> cluster.startUpdate(Accounts::transfer, new Transfer("ann", "bob", 10)))
                .toList();
        cluster.advance(Duration.ofMillis(4));
        cluster.groups().forEach(group -> group.leader().crash());
        transfers.forEach(Pending::get);
        cluster.settle();

        assertThat(cluster.client("new").read(Accounts::postings, "bob")).hasSize(10);
        assertThatThrownBy(() -> cluster.update(Accounts::transfer, new Transfer("ann", "bob", 1)))
                .hasMessage("rejected: too little money");
    }

    @Test
    @StillframeTest(value = Bank.class, groups = 1, replicas = 5)
    void aLaggingReplicaTrailsButNeverAnswersFromBeforeTheToken(TestCluster cluster) {
        TestGroup group = cluster.groupOf("fees");
        TestNode slow = group.follower();
        slow.lag(Duration.ofMillis(300));
        cluster.via(group.leader()).update(Accounts::deposit, new Deposit("ann", 1));

        assertThat(group.replicas()).hasSize(5);
        assertThat(slow.height()).isLessThan(group.leader().height());
        assertThat(cluster.via(slow).read(Accounts::postings, "ann")).containsExactly(1L);
    }

    @Test
    @StillframeTest(value = Bank.class, groups = 1)
    void aRejectionsTokenIsKeptToo(TestCluster cluster) {
        TestGroup group = cluster.groupOf("fees");
        TestNode slow = group.follower();
        TestClient web = cluster.client("web");
        web.read(Accounts::postings, "ann");
        slow.lag(Duration.ofMillis(200));
        cluster.via(group.leader()).update(Accounts::deposit, new Deposit("ann", 1));

        assertThatThrownBy(() -> web.via(group.leader()).update(Accounts::transfer, new Transfer("ann", "bob", 2)))
                .hasMessageStartingWith("rejected");

        assertThat(web.via(slow).read(Accounts::postings, "ann")).containsExactly(1L);
    }

    @Test
    void aGroupWithoutAMajorityRefusesUntilItIsHealed(TestCluster cluster) {
        List<TestNode> replicas = cluster.groupOf("fees").replicas();
        replicas.get(0).pause();
        replicas.get(1).isolate();
        cluster.advance(Duration.ofSeconds(3));

        assertThatThrownBy(() -> cluster.update(Accounts::deposit, new Deposit("ann", 1)))
                .isInstanceOf(CallFailed.class);
        cluster.heal();
        assertThat(cluster.update(Accounts::deposit, new Deposit("ann", 2))).isEqualTo(2);
    }

    @Test
    void timePassesWhenTheTestSaysSo(TestCluster cluster) {
        Instant before = cluster.read(Accounts::time, "");
        cluster.advance(Duration.ofMinutes(1));

        assertThat(Duration.between(before, cluster.read(Accounts::time, "")))
                .isBetween(Duration.ofSeconds(59), Duration.ofSeconds(61));
    }

    @Test
    void aRefusedUpgradeSaysWhy(TestCluster cluster) {
        assertThatThrownBy(() -> cluster.deploy(ReorderedBank.class)).hasMessageContaining("fees: moved");
    }

    @Test
    void limitsCanBeLowered() {
        TestCluster cluster =
                TestCluster.builder(Bank.class).limit("call_depth", 1).start();

        assertThatThrownBy(() -> cluster.read(Accounts::dailyFee, 1)).hasMessageStartingWith("too_deep");
    }
}
