package dev.stillframe.examples.tracker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.api.IndexPage;
import dev.stillframe.examples.tracker.Billing.State;
import dev.stillframe.examples.tracker.Issues.Issue;
import dev.stillframe.examples.tracker.Issues.Status;
import dev.stillframe.testkit.StandIn;
import dev.stillframe.testkit.StillframeTest;
import dev.stillframe.testkit.TestCluster;
import dev.stillframe.testkit.TestNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

@StillframeTest(Tracker.class)
class TrackerTest {
    @Test
    void aBoardIsOneOrganisationsByPriority(TestCluster cluster) {
        found(cluster, "acme");
        found(cluster, "other");
        create(cluster, "other", 0, null);
        IntStream.range(0, 52).forEach(each -> create(cluster, "acme", 52 - each, null));
        cluster.update(
                Issues::edit,
                new Issues.Edit(
                        "acme", "ann", 51, new Issue("t", Status.DONE, 1, Optional.of("ann"), Optional.empty())));

        IndexPage<Issues.Id, Issue> first = board(cluster, Status.OPEN, null, null);
        assertThat(numbersOf(first)).hasSize(50).startsWith(52L, 50L);
        assertThat(numbersOf(board(cluster, Status.OPEN, null, first.next()))).containsExactly(1L);
        assertThat(numbersOf(board(cluster, Status.DONE, "ann", null))).containsExactly(51L);
        assertThatThrownBy(() -> cluster.read(Issues::byAlias, new Issues.Lookup("acme", "eve", "x")))
                .hasMessageContaining("only members");
    }

    @Test
    void anAliasIsUniqueInItsOrganisation(TestCluster cluster) {
        for (String org : List.of("acme", "other")) {
            found(cluster, org);
            create(cluster, org, 1, "login");
        }

        assertThatThrownBy(() -> create(cluster, "acme", 1, "login")).hasMessageContaining("is taken");
        assertThat(cluster.read(Issues::byAlias, new Issues.Lookup("other", "ann", "login"))
                        .orElseThrow()
                        .key())
                .isEqualTo(new Issues.Id("other", 1));
    }

    /** The test's clock starts with the year 2030. */
    @Test
    void theDigestFollowsBerlinIntoSummerTime(TestCluster cluster) {
        List<String> sent = new ArrayList<>();
        cluster.endpoint("mail", call -> {
            sent.add(call.body().replaceAll(".*\"at\": \"(.{16}).*(\\+..:..).*", "$1$2"));
            return StandIn.Reply.ok("");
        });
        cluster.advance(Duration.ofDays(88));
        found(cluster, "acme");
        create(cluster, "acme", 1, null);

        cluster.advance(Duration.ofHours(60));

        assertThat(sent).containsExactly("2030-03-30T02:00+01:00", "2030-03-31T03:00+02:00", "2030-04-01T02:00+02:00");
    }

    @Test
    void eachInvoiceIsChargedOnceThoughLeadersCrashAndRepliesAreLost(TestCluster cluster) {
        Map<String, Set<String>> keysByInvoice = new HashMap<>();
        var random = new SplittableRandom(1);
        cluster.endpoint("payments", call -> {
            keysByInvoice.computeIfAbsent(call.body(), _ -> new HashSet<>()).add(call.idempotencyKey());
            return random.nextInt(5) == 0 ? StandIn.Reply.timeout() : StandIn.Reply.ok("paid");
        });
        List<String> orgs =
                IntStream.range(0, 5).mapToObj(each -> "org-" + each).toList();
        orgs.forEach(org -> found(cluster, org));

        for (int number = 0; number < 20; number++) {
            for (String org : orgs) {
                cluster.update(Billing::invoice, new Billing.Bill(org, number, 900));
            }
            if (number % 7 == 0) {
                TestNode leader =
                        cluster.groups().get(number % cluster.groups().size()).leader();
                leader.crash();
                leader.restart();
            }
        }
        cluster.advance(Duration.ofHours(1));

        assertThat(keysByInvoice.values()).hasSize(100).allMatch(keys -> keys.size() == 1);
        assertThat(orgs)
                .allSatisfy(
                        org -> assertThat(invoices(cluster, org, State.PAID)).isEqualTo(20));
    }

    @Test
    void aDeclinedCardStopsNewIssuesUntilItIsPaid(TestCluster cluster) {
        List<StandIn.Reply> replies =
                new ArrayList<>(List.of(StandIn.Reply.status(402, "declined"), StandIn.Reply.ok("")));
        cluster.endpoint("payments", _ -> replies.removeFirst());
        found(cluster, "acme");

        cluster.update(Billing::invoice, new Billing.Bill("acme", 1, 900));
        cluster.advance(Duration.ofSeconds(5));
        assertThatThrownBy(() -> create(cluster, "acme", 1, null)).hasMessageContaining("unpaid");

        cluster.update(Billing::invoice, new Billing.Bill("acme", 1, 900));
        cluster.advance(Duration.ofSeconds(5));
        assertThat(create(cluster, "acme", 1, null)).isEqualTo(1);
    }

    private static void found(TestCluster cluster, String org) {
        cluster.update(Orgs::create, new Orgs.Org(org, "ann", "Europe/Berlin"));
    }

    private static long create(TestCluster cluster, String org, int priority, String alias) {
        var issue = new Issue("t", Status.OPEN, priority, Optional.empty(), Optional.ofNullable(alias));
        return cluster.update(Issues::create, new Issues.Create(org, "ann", issue));
    }

    private static IndexPage<Issues.Id, Issue> board(
            TestCluster cluster, Status status, String assignee, String after) {
        return cluster.read(
                Issues::board,
                new Issues.Board("acme", "ann", status, Optional.ofNullable(assignee), Optional.ofNullable(after)));
    }

    private static List<Long> numbersOf(IndexPage<Issues.Id, Issue> page) {
        return page.rows().stream().map(row -> row.key().number()).toList();
    }

    private static int invoices(TestCluster cluster, String org, State state) {
        return cluster.read(Billing::invoices, new Billing.Listing(org, state, Optional.empty()))
                .rows()
                .size();
    }
}
