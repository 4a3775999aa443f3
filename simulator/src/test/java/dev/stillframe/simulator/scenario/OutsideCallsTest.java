package dev.stillframe.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.across.message.Timer;
import dev.stillframe.core.across.message.TimerQuery;
import dev.stillframe.core.across.message.Triage;
import dev.stillframe.core.across.move.Move;
import dev.stillframe.core.across.outside.CallQuery;
import dev.stillframe.core.across.outside.CallRequest;
import dev.stillframe.core.across.outside.EndpointChange;
import dev.stillframe.core.across.outside.Endpoints;
import dev.stillframe.core.across.outside.OutsideCall;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Endpoint;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.catalog.Equipment;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.host.OutsideReply;
import dev.stillframe.core.runtime.host.OutsideRequest;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedArchive;
import dev.stillframe.simulator.SimulatedBackup;
import dev.stillframe.simulator.SimulatedCluster;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** P16, in the cases that the market's seeds meet seldom or never. */
class OutsideCallsTest {
    private static final String SOURCE = """
            @Application(name = "shop", services = {Billing.class}) class Shop {}
            record Ask(@ShardKey int id, String endpoint, String path) {}
            @Service(name = "billing", shards = 2) class Billing {
                static final Table<Integer, String> TOLD = Table.of("told", Integer.class, String.class).shardedByKey();
                @Exposed public static void ask(Update cx, Ask ask) {
                    cx.post(ask.endpoint(), ask.path(), "" + ask.id(), Billing::%1$s, ask.id());
                }
                @Exposed public static void hook(Update cx, Ask ask) {
                    for (int i = 0; i < ask.id(); i++) { cx.webhook("hooks", ask.path(), "https://a.invalid", "", Billing::%1$s, ask.id()); }
                }
                @Exposed @Atomic public static void both(Update cx, Ask ask) {
                    cx.post("cards", "", "" + ask.id(), Billing::%1$s, ask.id());
                    for (int id = 1000; id < 1008; id++) { cx.update(Billing::note, new Ask(id, "", ask.path())); }
                }
                public static void note(Update cx, Ask ask) {
                    if (ask.id() == 1007 && ask.path().equals("refuse")) { throw new Rejected("refused"); }
                    cx.put(TOLD, ask.id(), ask.path());
                }
                public static void %1$s(Update cx, int id, Outcome<String> outcome) {
                    String word = outcome instanceof Outcome.Failed<String> failed ? failed.code() : ((Outcome.Done<String>) outcome).value();
                    cx.put(TOLD, id, cx.get(TOLD, id).orElse("") + word + ";");
                }
                @Exposed public static String told(Read cx, @ShardKey int id) { return cx.get(TOLD, id).orElse(""); }
            }
            """;
    private static final byte[] JAR = TestJars.compile(SOURCE.formatted("heard"));
    private static final OutsideReply OK = new OutsideReply.Answered(200, "ok");
    private static final OutsideReply SILENCE = new OutsideReply.Unanswered("no reply came");
    private static final OutsideReply DOWN = new OutsideReply.Unsent("no connection");

    private final List<OutsideRequest> sent = new ArrayList<>();
    private Stage stage = new Stage(JAR, 2);

    @Test
    void nothingIsSentBeforeItIsCertified() {
        serve(60_000, _ -> OK);
        Machine leader = stage.cluster.awaitLeader(groupOf(1));
        Set<Integer> others = stage.cluster.nodes(node -> node != leader.node());
        stage.cluster.network().add(LinkFault.lag(others, Set.of(leader.node()), 60_000));
        List<Boolean> certified = new ArrayList<>();
        List<Long> heights = new ArrayList<>();
        stage.cluster.answerOutsideCallsWith(_ -> {
            certified.add(leader.replica().status().height() >= heights.getFirst());
            return OK;
        });
        stage.startUpdate(leader.node(), "billing.ask", argument(1, "cards", ""), null);
        long blocks = leader.replica().tip().height();
        while (heights.isEmpty()) {
            stage.runFor(1);
            if (leader.replica().tip().height() > blocks && hasBegunATry(leader)) {
                heights.add(leader.replica().tip().height());
            }
        }
        stage.runFor(1_000);
        assertThat(certified).containsExactly(true);
    }

    private static boolean hasBegunATry(Machine leader) {
        var state = leader.replica().tip().state();
        return Timer.shards(state).stream()
                .flatMap(shard -> Timer.all(state, shard))
                .anyMatch(timer -> timer.call().tries() > 0);
    }

    @Test
    void aNewLeaderTriesWithTheSameKeyAndRemembersTheDoubt() {
        serve(60_000, _ -> sent.size() == 1 ? SILENCE : new OutsideReply.Answered(401, ""));
        ask(1);
        stage.cluster.await("the first try", () -> !sent.isEmpty());
        Machine leader = stage.cluster.awaitLeader(groupOf(1));
        leader.kill();
        stage.runFor(2_000);
        leader.start();
        stage.runFor(6_000);
        assertThat(sent).hasSize(2);
        assertThat(keys()).hasSize(1);
        assertThat(told(1)).isEqualTo("outcome_unknown;");
    }

    @Test
    void triesBackOffHeedRetryAfterAndEnd() {
        serve(10_000, request -> switch (request.body()) {
            case "1" -> DOWN;
            case "2" -> new OutsideReply.Answered(429, "", true, 6_000);
            case "3" -> new OutsideReply.Answered(500, "");
            case "4" -> new OutsideReply.Answered(402, "declined");
            case "5" -> new OutsideReply.Answered(302, "");
            default -> OK;
        });
        IntStream.rangeClosed(1, 6).forEach(this::ask);
        stage.runFor(11_000);
        assertThat(IntStream.rangeClosed(1, 6).mapToObj(this::told))
                .containsExactly(
                        "unavailable;", "unavailable;", "outcome_unknown;", "rejected:402;", "outcome_unknown;", "ok;");
        assertThat(IntStream.rangeClosed(1, 6)
                        .mapToLong(id -> sent.stream()
                                .filter(request -> request.body().equals("" + id))
                                .count()))
                .containsExactly(4L, 2L, 4L, 1L, 1L, 1L);
    }

    @Test
    void aRetryIsANewCallAndNeedsConsentAfterDoubt() {
        serve(2_000, request -> request.body().equals("1") ? DOWN : SILENCE);
        ask(1);
        ask(2);
        stage.runFor(4_000);
        assertThat(calls(Triage.Verb.LIST_CALLS, false).stream()
                        .flatMap(page -> page.path("calls").valueStream())
                        .map(call -> call.path("state").asText()))
                .containsExactlyInAnyOrder("failed", "unknown");

        serve(2_000, _ -> OK);
        calls(Triage.Verb.RETRY_CALLS, false);
        stage.runFor(1_000);
        assertThat(List.of(told(1), told(2))).containsExactly("unavailable;ok;", "outcome_unknown;");
        calls(Triage.Verb.RETRY_CALLS, true);
        stage.runFor(1_000);
        assertThat(List.of(told(1), told(2))).containsExactly("unavailable;ok;", "outcome_unknown;ok;");
        assertThat(keys()).hasSize(4);
        assertThat(calls(Triage.Verb.LIST_CALLS, false))
                .allMatch(page -> page.path("calls").isEmpty());
    }

    @Test
    void aRestoredClusterIsPausedAndDoubtsItsCalls() {
        serve(60_000, _ -> DOWN);
        ask(1);
        stage.runFor(500);
        var backup =
                new SimulatedBackup(stage.cluster, List.of(stage.cluster.awaitLeader(0), stage.cluster.awaitLeader(1)));
        stage.cluster.await("the backup", backup::isFinished);
        stage = new Stage(backup.restore(1, 7));
        int before = sent.size();
        answer(_ -> new OutsideReply.Answered(401, ""));
        stage.runFor(8_000);
        assertThat(sent).hasSize(before);
        assertThat(stage.warnings()).anyMatch(warning -> warning.contains("endpoint resume cards"));

        stage.cluster.changeEndpoint(EndpointChange.of(EndpointChange.Verb.RESUME, ""));
        stage.runFor(2_000);
        assertThat(keys()).hasSize(1);
        assertThat(told(1)).isEqualTo("outcome_unknown;");
    }

    @Test
    void aGroupThatHasLostUpdatesDoubtsItsCalls() {
        stage.consentingToLosses();
        serve(600_000, _ -> DOWN);
        ask(1);
        stage.runFor(300);
        List<Machine> group = stage.cluster.group(groupOf(1));
        group.getLast().kill();
        answer(_ -> OK);
        stage.runFor(6_000);
        int before = sent.size();
        group.forEach(Machine::kill);

        answer(_ -> new OutsideReply.Answered(401, ""));
        stage.forceElectionOn(group.getLast().node());
        stage.runFor(3_000);
        assertThat(sent).hasSize(before + 1);
        assertThat(keys()).hasSize(1);
        assertThat(told(1)).isEqualTo("outcome_unknown;");
    }

    @Test
    void theDoubtAfterALossFollowsAShard() {
        stage.consentingToLosses();
        serve(600_000, _ -> DOWN);
        stage.cluster.changeEndpoint(EndpointChange.of(EndpointChange.Verb.PAUSE, "cards"));
        ask(1);
        stage.runFor(300);
        int home = groupOf(1);
        List<Machine> group = stage.cluster.group(home);
        group.getLast().kill();
        answer(_ -> OK);
        stage.cluster.changeEndpoint(EndpointChange.of(EndpointChange.Verb.RESUME, "cards"));
        stage.cluster.await("the charge", () -> !sent.isEmpty());
        stage.cluster.changeEndpoint(EndpointChange.of(EndpointChange.Verb.PAUSE, "cards"));
        group.forEach(Machine::kill);

        answer(_ -> new OutsideReply.Answered(401, ""));
        stage.forceElectionOn(group.getLast().node());
        stage.runFor(3_000);
        moveAllTo(1 - home);
        stage.cluster.changeEndpoint(EndpointChange.of(EndpointChange.Verb.RESUME, "cards"));
        ask(2);
        stage.runFor(2_000);
        assertThat(keys()).hasSize(2);
        assertThat(List.of(told(1), told(2))).containsExactly("outcome_unknown;", "rejected:401;");
    }

    @Test
    void theDoubtAfterARestoreFollowsAShardToAGroupThatHadNoEndpoint() {
        foundUnderVersion6();
        doubtFollowsAShardAfterARestore();
    }

    /** The endpoint is named in the first group, which under cluster version 6 keeps it to itself. */
    private void doubtFollowsAShardAfterARestore() {
        int home = 0;
        moveAllTo(home);
        var cards = new EndpointChange(EndpointChange.Verb.SET, Endpoint.at("cards", "http://cards.invalid"));
        tell(home, cards);
        answer(_ -> DOWN);
        ask(1);
        stage.runFor(300);
        var backup =
                new SimulatedBackup(stage.cluster, List.of(stage.cluster.awaitLeader(0), stage.cluster.awaitLeader(1)));
        stage.cluster.await("the backup", backup::isFinished);

        stage = new Stage(backup.restore(1, 7));
        answer(_ -> new OutsideReply.Answered(401, ""));
        moveAllTo(1 - home);
        stage.cluster.changeEndpoint(EndpointChange.of(EndpointChange.Verb.RESUME, ""));
        stage.runFor(3_000);
        assertThat(told(1)).isEqualTo("outcome_unknown;");
    }

    @Test
    void soItDoesAfterASecondRestore() {
        var backup =
                new SimulatedBackup(stage.cluster, List.of(stage.cluster.awaitLeader(0), stage.cluster.awaitLeader(1)));
        stage.cluster.await("the backup", backup::isFinished);
        stage = new Stage(backup.restore(1, 5));

        doubtFollowsAShardAfterARestore();
    }

    @Test
    void aRestoreFromAnArchiveIsPausedAndDoubtsOnlyItsOlderCalls() {
        var archive = new SimulatedArchive(stage.cluster, 1, Duration.ofDays(1), Duration.ofDays(1));
        archive.start();
        stage.runFor(4_000);
        serve(600_000, _ -> DOWN);
        ask(1);
        stage.runFor(4_000);
        Instant then = archive.now();
        stage.runFor(4_000);

        stage = new Stage(archive.backupAt(archive.read().at(then)).restore(1, 7));
        int before = sent.size();
        answer(_ -> new OutsideReply.Answered(401, ""));
        ask(2);
        moveAllTo(1 - groupOf(1));
        stage.runFor(16_000);
        assertThat(sent).hasSize(before);
        stage.cluster.changeEndpoint(EndpointChange.of(EndpointChange.Verb.RESUME, ""));
        stage.runFor(2_000);
        assertThat(keys()).hasSize(2);
        assertThat(List.of(told(1), told(2))).containsExactly("outcome_unknown;", "rejected:401;");
    }

    @Test
    void removingAnEndpointEndsItsCallsInAGroupThatNeverHadIt() {
        foundUnderVersion6();
        int home = groupOf(1);
        tell(home, new EndpointChange(EndpointChange.Verb.SET, Endpoint.at("cards", "http://cards.invalid")));
        answer(_ -> DOWN);
        ask(1);
        moveAllTo(1 - home);
        stage.cluster.changeEndpoint(EndpointChange.of(EndpointChange.Verb.REMOVE, "cards"));
        stage.runFor(5_000);
        assertThat(told(1)).isEqualTo("not_found;");
    }

    @Test
    void aNewGroupTakesNoChangeThatItsEquipmentCouldUndo() {
        serve(60_000, _ -> OK);
        stage.cluster.foundGroupsFrom(stage.cluster.awaitLeader(0));
        List<Machine> added = stage.cluster.begin(NextEpoch.addGroups(stage.cluster.topology(), 1));
        stage.cluster.isolate(node -> node < 3);
        added.forEach(Machine::start);
        stage.cluster.machines().forEach(machine -> machine.hear(stage.cluster.topology()));
        stage.runFor(4_000);
        var pause = EndpointChange.of(EndpointChange.Verb.PAUSE, "cards");
        assertThat(tell(2, pause)).isInstanceOf(Failure.class);

        stage.cluster.network().heal();
        stage.runFor(5_000);
        stage.cluster.changeEndpoint(pause);
        moveAllTo(2);
        ask(1);
        stage.runFor(1_000);
        assertThat(sent).isEmpty();
    }

    @Test
    void aGroupThatLostAChangeTakesItBeforeItRejoins() {
        for (int loser = 0; loser < 2; loser++) {
            stage = new Stage(JAR, 2).consentingToLosses();
            sent.clear();
            serve(600_000, _ -> DOWN);
            moveAllTo(loser);
            ask(1);
            stage.runFor(300);
            List<Machine> group = stage.cluster.group(loser);
            group.getLast().kill();
            stage.runFor(2_000);
            stage.cluster.changeEndpoint(pointedAt("http://present.invalid"));
            stage.runFor(100);
            group.forEach(Machine::kill);

            sent.clear();
            answer(_ -> OK);
            stage.forceElectionOn(group.getLast().node());
            stage.runFor(6_000);
            assertThat(sent.stream().map(request -> request.endpoint().url()))
                    .containsExactly("http://present.invalid");
        }
    }

    @Test
    void noGroupGoesBackOnAChangeOrTakesOneOfItsOwn() {
        stage.cluster.changeEndpoint(pointedAt("http://first.invalid"));
        Endpoints first = endpointsOf(0);
        stage.cluster.changeEndpoint(pointedAt("http://second.invalid"));
        assertThat(tell(1, pointedAt("http://first.invalid"))).isInstanceOf(Failure.class);
        stage.cluster.triage(
                1, new Triage(Triage.Verb.OFFER_ENDPOINTS, HexFormat.of().formatHex(first.toBytes())));
        stage.administer(
                0,
                1,
                new Command.Equip(List.of(new Entry(PlatformRow.ENDPOINTS.key().toBytes(), first.toBytes())), true));
        assertThat(endpointsOf(1)).isEqualTo(endpointsOf(0)).isNotEqualTo(first);
    }

    @Test
    void aGroupThatWasAwayCatchesUpWithNoCommand() {
        serve(60_000, _ -> OK);
        stage.cluster.group(1).forEach(Machine::kill);
        tell(0, pointedAt("http://present.invalid"));
        stage.runFor(5_000);
        stage.cluster.group(1).forEach(Machine::start);
        stage.runFor(8_000);
        assertThat(endpointsOf(1)).isEqualTo(endpointsOf(0));
    }

    @Test
    void aGroupTakesAPauseWhileTheFirstIsDown() {
        serve(60_000, _ -> OK);
        stage.cluster.group(0).forEach(Machine::kill);
        tell(1, EndpointChange.of(EndpointChange.Verb.PAUSE, "cards"));
        stage.cluster.group(0).forEach(Machine::start);
        stage.runFor(8_000);
        assertThat(endpointsOf(1).paused()).containsExactly("cards");
        stage.cluster.changeEndpoint(EndpointChange.of(EndpointChange.Verb.RESUME, "cards"));
        assertThat(endpointsOf(1)).isEqualTo(endpointsOf(0));
    }

    @Test
    void aGroupThatAwaitsNoEquipmentTakesTheEndpointsFromIt() {
        foundUnderVersion6();
        tell(0, pointedAt("http://cards.invalid"));
        var rows = Equipment.sharedRows(
                stage.cluster.awaitLeader(0).replica().tip().state());
        stage.administer(0, 1, new Command.Equip(Equipment.withoutJars(rows), true));
        assertThat(endpointsOf(1).names()).containsExactly("cards");
    }

    @Test
    void aCallWaitsForItsEndpointToReachItsNewGroup() {
        serve(60_000, _ -> OK);
        Endpoints older = endpointsOf(0);
        stage.cluster.setEndpoint(Endpoint.at("mail", "http://mail.invalid"));
        Endpoints newer = endpointsOf(0);
        String queue = OutsideCall.madeAt(0, 0, newer, CallRequest.of("mail", "POST", "", Map.of(), ""))
                .queue();
        assertThat(Stream.of(older, newer, newer.without("mail")).map(each -> each.fateOf(queue)))
                .containsExactly(Endpoints.Fate.HELD, Endpoints.Fate.OPEN, Endpoints.Fate.CALLED_OFF);
    }

    @Test
    void aRemovalFailsWaitingCallsAtOnceThoughItsNameIsBack() {
        serve(600_000, _ -> new OutsideReply.Answered(429, "", true, 30_000));
        moveAllTo(1);
        ask(1);
        stage.runFor(500);
        // The calls' group hears of both changes at once.
        stage.cluster.group(1).forEach(Machine::kill);
        tell(0, EndpointChange.of(EndpointChange.Verb.REMOVE, "cards"));
        tell(0, pointedAt("http://cards.invalid"));
        stage.cluster.group(1).forEach(Machine::start);
        stage.runFor(8_000);
        assertThat(told(1)).isEqualTo("not_found;");

        answer(_ -> OK);
        ask(2);
        stage.runFor(30_000);
        assertThat(sent.stream().map(OutsideRequest::body)).containsExactly("1", "2");
        calls(Triage.Verb.RETRY_CALLS, false);
        stage.runFor(1_000);
        assertThat(told(1)).isEqualTo("not_found;ok;");
    }

    @Test
    void soItDoesBeforeVersion7ButHearsOutATryUnderWay() {
        foundUnderVersion6();
        serve(
                600_000,
                request -> request.body().equals("1") ? new OutsideReply.Answered(429, "", true, 30_000) : SILENCE);
        stage.cluster.setEndpoint(new Endpoint("cards", "http://cards.invalid", "", "", "", 2_000, 100, 64, 600_000));
        ask(1);
        ask(2);
        stage.runFor(200);
        stage.cluster.changeEndpoint(EndpointChange.of(EndpointChange.Verb.REMOVE, "cards"));
        stage.runFor(500);
        assertThat(told(2)).isEmpty();
        stage.runFor(2_000);
        assertThat(List.of(told(1), told(2))).containsExactly("not_found;", "outcome_unknown;");
        assertThat(endpointsOf(0).revision()).isZero();
    }

    @Test
    void aShardThatIsHandedOverLeavesItsRoomToTheOthers() {
        moveAllTo(0);
        stage.cluster.setEndpoint(new Endpoint("cards", "http://cards.invalid", "", "", "", 3_000, 100, 1, 600_000));
        answer(_ -> sent.size() == 1 ? SILENCE : OK);
        ask(1);
        Machine leader = stage.cluster.awaitLeader(0);
        String shard = Timer.shards(leader.replica().tip().state()).getFirst();
        stage.cluster.await("the first try", () -> !sent.isEmpty());
        stage.cluster.administer(leader.node(), 0, new Command.MoveShard(shard, 1), _ -> {});
        stage.cluster.await(
                "the hand-over", () -> Move.isPaused(leader.replica().tip().state(), shard));
        stage.cluster.group(1).forEach(Machine::kill);
        stage.runFor(4_000);

        // Those that belong to the paused shard wait, or are refused.
        IntStream.range(2, 10)
                .forEach(id -> stage.startUpdate(leader.node(), "billing.ask", argument(id, "cards", ""), null));
        stage.runFor(2_000);
        assertThat(Move.isPaused(leader.replica().tip().state(), shard)).isTrue();
        assertThat(sent).hasSizeGreaterThan(1);

        stage.cluster.group(1).forEach(Machine::start);
        stage.runFor(15_000);
        assertThat(told(1)).isEqualTo("ok;");
    }

    @Test
    void anAtomicUpdateCallsOnlyIfItCommits() {
        serve(60_000, _ -> OK);
        List<Stage.Reply> replies = IntStream.range(0, 8)
                .mapToObj(id ->
                        stage.startUpdate(id % 6, "billing.both", argument(id, "", id < 4 ? "refuse" : "" + id), null))
                .toList();
        replies.forEach(stage::await);
        stage.runFor(1_000);
        assertThat(sent.stream().map(OutsideRequest::body)).containsExactlyInAnyOrder("4", "5", "6", "7");
        assertThat(IntStream.range(4, 8).mapToObj(this::told)).containsOnly("ok;");
        stage.assertUnharmed();
    }

    @Test
    void callsUnderWayOutlastASplitAMoveAndAMerge() {
        serve(600_000, _ -> sent.size() % 3 == 0 ? OK : SILENCE);
        IntStream.range(0, 40).forEach(this::ask);
        reshard(8);
        IntStream.range(40, 60).forEach(this::ask);
        stage.runFor(1_000);
        stage.administer(
                0, groupOfShard("billing-0"), new Command.MoveShard("billing-0", 1 - groupOfShard("billing-0")));
        stage.runFor(500);
        stage.administer(
                0, groupOfShard("billing-0"), new Command.MoveShard("billing-0", 1 - groupOfShard("billing-0")));
        stage.runFor(500);
        reshard(4);
        answer(_ -> OK);
        stage.runFor(20_000);
        assertThat(IntStream.range(0, 60).mapToObj(this::told)).containsOnly("ok;");
        assertThat(keys()).hasSize(60);
    }

    @Test
    void aRetryOfAllTakesEachCallOnceAcrossPages() {
        stage.cluster.setEndpoint(new Endpoint("hooks", "", "", "", "key", 500, 100, 4096, 60_000));
        answer(_ -> new OutsideReply.Answered(404, ""));
        for (int i = 0; i < 11; i++) {
            stage.update(0, "billing.hook", argument(100, "", "customer" + i));
        }
        stage.runFor(2_000);
        int pages = 0;
        for (long id = 1; id > 0; pages++) {
            var query = new CallQuery("", true, false, id, Long.MAX_VALUE);
            id = stage.administer(
                            0, groupOf(100), new Command.Messages(new Triage(Triage.Verb.RETRY_CALLS, query.toText())))
                    .body()
                    .path("next_id")
                    .asLong();
            stage.runFor(500);
        }
        assertThat(pages).isGreaterThan(2);
        assertThat(sent).hasSize(2_200);
        assertThat(keys()).hasSize(2_200);
        assertThat(told(100)).isEqualTo("rejected:404;".repeat(2_200));
    }

    @Test
    void anErasureReachesAContextAndTheLongestReplyItsCallback() {
        String source = """
                @Application(name = "mail", services = {Post.class}) class Mail {}
                record Note(int id%s) {}
                @Service(name = "post") class Post {
                    static final Table<Integer, Integer> TOLD = Table.of("told", Integer.class, Integer.class);
                    @Exposed public static void ask(Update cx, Note note) { cx.post("cards", "", "", Post::heard, note); }
                    public static void heard(Update cx, Note note, Outcome<String> outcome) {
                        cx.put(TOLD, note.id(), ((Outcome.Done<String>) outcome).value().length());
                    }
                    @Exposed public static int told(Read cx, int id) { return cx.get(TOLD, id).orElse(0); }
                }
                """;
        stage = new Stage(TestJars.compile(source.formatted(", String address")), 1);
        stage.cluster.setEndpoint(new Endpoint("cards", "http://cards.invalid", "", "", "", 500, 1 << 20, 8, 60_000));
        answer(_ -> DOWN);
        stage.update(0, "post.ask", "{\"id\":1,\"address\":\"Elm Street\"}");
        stage.cluster.deploy(TestJars.compile(source.formatted("")), 1, "Note.address");
        stage.runFor(2_000);
        var state = stage.cluster.awaitLeader(0).replica().tip().state();
        assertThat(Timer.all(state, "post").map(call -> new String(call.letter().argument(), UTF_8)))
                .singleElement()
                .asString()
                .doesNotContain("Elm");
        answer(_ -> new OutsideReply.Answered(200, "x".repeat(1 << 20)));
        stage.runFor(8_000);
        assertThat(stage.read(0, "post.told", 1).outcome()).isEqualTo("" + (1 << 20));
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 402, 422})
    void noRefusalClearsADoubt(int status) {
        serve(60_000, _ -> sent.size() == 1 ? SILENCE : new OutsideReply.Answered(status, ""));
        ask(1);
        stage.runFor(3_000);
        calls(Triage.Verb.RETRY_CALLS, false);
        stage.runFor(1_000);
        assertThat(told(1)).isEqualTo("outcome_unknown;");
        assertThat(keys()).hasSize(1);
    }

    @Test
    void aReplyThatItsCallbackCouldNotStoreIsTooLong() {
        stage = new Stage(JAR, 1, Limits.DEFAULTS.with(Limit.VALUE_BYTES, 4_000));
        serve(60_000, request -> switch (request.body()) {
            case "1" -> new OutsideReply.Answered(200, "€".repeat(2_000));
            case "2" -> new OutsideReply.Answered(402, "€".repeat(2_000));
            default -> new OutsideReply.Answered(200, "x".repeat(3_000));
        });
        IntStream.rangeClosed(1, 3).forEach(this::ask);
        stage.runFor(1_000);
        assertThat(IntStream.rangeClosed(1, 3).mapToObj(this::told))
                .containsExactly("outcome_unknown;", "rejected:402;", "x".repeat(3_000) + ";");
    }

    @Test
    void aBurstOfLongRepliesHasNoCallSentTwice() {
        stage = new Stage(JAR, 1);
        answer(_ -> new OutsideReply.Answered(402, "x".repeat(60_000)));
        stage.cluster.setEndpoint(new Endpoint("hooks", "", "", "", "key", 500, 100_000, 512, 60_000));
        stage.cluster.network().add(LinkFault.lag(Set.of(0, 1, 2), Set.of(0, 1, 2), 5_000));
        IntStream.range(0, 10)
                .forEach(customer -> stage.startUpdate(0, "billing.hook", argument(50, "", "c" + customer), null));
        stage.runFor(15_000);

        assertThat(sent).hasSize(500);
        assertThat(told(50)).isEqualTo("rejected:402;".repeat(500));
    }

    @Test
    void halfACharacterIsRefused() {
        stage.cluster.setEndpoint(new Endpoint("hooks", "", "", "", "key", 500, 100, 16, 60_000));
        answer(_ -> OK);
        assertThat(stage.update(0, "billing.hook", argument(1, "", "a\\ud83d")).code())
                .isEqualTo("bad_request");
        stage.update(0, "billing.hook", argument(1, "", "a\\ud83d\\ude00"));
        stage.runFor(1_000);
        assertThat(sent.stream().map(OutsideRequest::customer)).containsExactly("a😀");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noRollbackRemovesTheCallbackOfAWaitingOrFailedCall(boolean withItsService) {
        String desk = """
                @Service(name = "desk") class Desk { @Exposed public static int one(Read cx, int id) { return 1; } }
                """;
        String billing = SOURCE.formatted("heard").replace("{Billing.class}", "{Desk.class, Billing.class}") + desk;
        byte[] without = TestJars.compile(
                withItsService
                        ? "@Application(name = \"shop\", services = {Desk.class}) class Shop {}" + desk
                        : billing.replace("heard", "earlier"));
        byte[] with = TestJars.compile(billing.replace(
                "public static void note",
                "public static void earlier(Update cx, int id, Outcome<String> outcome) {} public static void note"));
        stage = new Stage(without, 2);
        stage.cluster.deploy(with, 1);
        serve(60_000, _ -> sent.size() == 1 ? DOWN : new OutsideReply.Answered(404, ""));
        ask(1);
        for (String heard : List.of("", "rejected:404;")) {
            assertThat(told(1)).isEqualTo(heard);
            assertThat(stage.cluster.tryDeploy(0, without, 1).toString())
                    .contains("Failure", "billing.heard", "stillframe calls");
            stage.runFor(2_000);
        }
        calls(Triage.Verb.DROP_CALLS, false);
        stage.cluster.deploy(without, 1);
        stage.assertUnharmed();
    }

    @Test
    void callsFollowASplitAndAMergeAndOutlastTheTimersCommand() {
        serve(60_000, _ -> DOWN);
        IntStream.range(0, 12).forEach(this::ask);
        var all = new TimerQuery("", "", "", 0, Timer.Place.FIRST);
        for (int group = 0; group < 2; group++) {
            stage.cluster.triage(group, new Triage(Triage.Verb.CANCEL_TIMERS, all.toText()));
        }
        assertThat(stage.cluster
                        .tryDeploy(0, TestJars.compile(SOURCE.formatted("renamed")), 1)
                        .toString())
                .contains("Failure", "heard");
        stage.cluster.changeEndpoint(EndpointChange.of(EndpointChange.Verb.PAUSE, "cards"));
        reshard(8);
        reshard(4);
        answer(_ -> OK);
        stage.cluster.changeEndpoint(EndpointChange.of(EndpointChange.Verb.RESUME, "cards"));
        stage.runFor(5_000);
        assertThat(IntStream.range(0, 12).mapToObj(this::told)).containsOnly("ok;");
        assertThat(keys()).hasSize(12);
    }

    @Test
    void aSlowEndpointOrCustomerDelaysNoOther() {
        serve(
                60_000,
                request -> request.endpoint().name().equals("cards")
                                || request.customer().equals("quick")
                        ? OK
                        : SILENCE);
        stage.cluster.setEndpoint(new Endpoint("cards", "http://cards.invalid", "", "", "", 500, 100, 2, 60_000));
        stage.cluster.setEndpoint(new Endpoint("slow", "http://slow.invalid", "", "", "", 20_000, 100, 2, 60_000));
        stage.cluster.setEndpoint(new Endpoint("hooks", "", "", "", "key", 20_000, 100, 16, 60_000));
        for (int id = 100; id < 110; id++) {
            stage.update(0, "billing.ask", argument(id, "slow", ""));
        }
        for (int id = 20; id < 26; id++) {
            stage.update(0, "billing.hook", argument(id, "", "sluggish"));
        }
        stage.update(0, "billing.hook", argument(2, "", "quick"));
        ask(1);
        stage.runFor(500);
        assertThat(List.of(told(1), told(2))).containsExactly("ok;", "ok;ok;");
        assertThat(sent.stream().filter(request -> request.endpoint().name().equals("slow")))
                .hasSizeBetween(2, 4);
    }

    @Test
    void noPathLeavesItsEndpointAndARemovedOneFailsItsCalls() {
        serve(60_000, _ -> DOWN);
        for (String path : List.of(
                "@b.invalid",
                ".b.invalid",
                "//b.invalid",
                "/../a",
                "/a/..",
                "/%2E%2e/a",
                "/..%2fa",
                "/%252e%252e/",
                "/..;/a",
                "/a b",
                "/a#b")) {
            assertThat(stage.update(0, "billing.ask", argument(1, "cards", path))
                            .code())
                    .as(path)
                    .isEqualTo("service_error");
        }
        assertThat(stage.update(0, "billing.ask", argument(1, "other", "")).code())
                .isEqualTo("bad_request");
        assertThat(sent).isEmpty();

        stage.update(0, "billing.ask", argument(1, "cards", "/a..b/c?back=/../"));
        stage.runFor(100);
        stage.cluster.changeEndpoint(EndpointChange.of(EndpointChange.Verb.REMOVE, "cards"));
        stage.runFor(2_000);
        assertThat(told(1)).isEqualTo("not_found;");
    }

    private void foundUnderVersion6() {
        var cluster = new SimulatedCluster(new Topology(2, 3), Limits.DEFAULTS, 256 << 20, 1);
        cluster.machines().forEach(machine -> machine.beginAt(6));
        cluster.machines().forEach(Machine::start);
        cluster.awaitReady();
        cluster.deploy(JAR, 1);
        stage = new Stage(cluster);
    }

    private static EndpointChange pointedAt(String url) {
        return new EndpointChange(
                EndpointChange.Verb.SET, new Endpoint("cards", url, "", "", "", 500, 100, 64, 600_000));
    }

    private Endpoints endpointsOf(int group) {
        return Endpoints.of(stage.cluster.awaitLeader(group).replica().tip().state());
    }

    private Response tell(int group, EndpointChange change) {
        return stage.cluster.triage(group, new Triage(Triage.Verb.CHANGE_ENDPOINT, change.toText()));
    }

    private void moveAllTo(int group) {
        for (String shard : List.of("billing-0", "billing-1")) {
            if (groupOfShard(shard) != group) {
                stage.administer(anyNode(), groupOfShard(shard), new Command.MoveShard(shard, group))
                        .body();
                stage.runFor(1_500);
            }
            assertThat(groupOfShard(shard)).isEqualTo(group);
        }
    }

    private int anyNode() {
        return stage.cluster.awaitLeader(0).node();
    }

    private void reshard(int shards) {
        var command = new Command.ReshardService("billing", shards);
        stage.cluster.await(
                "the resharding",
                () -> stage.administer(0, groupOfShard("billing-0"), command)
                        .body()
                        .path("stage")
                        .asText()
                        .equals("done"));
    }

    private void serve(long giveUpMs, Function<OutsideRequest, OutsideReply> provider) {
        stage.cluster.setEndpoint(new Endpoint("cards", "http://cards.invalid", "", "", "", 500, 100, 64, giveUpMs));
        answer(provider);
    }

    private void answer(Function<OutsideRequest, OutsideReply> provider) {
        stage.cluster.answerOutsideCallsWith(request -> {
            sent.add(request);
            return provider.apply(request);
        });
    }

    private List<JsonNode> calls(Triage.Verb verb, boolean consent) {
        var command =
                new Command.Messages(new Triage(verb, new CallQuery("", true, consent, 1, Long.MAX_VALUE).toText()));
        return IntStream.range(0, 2)
                .mapToObj(group -> stage.administer(0, group, command).body())
                .toList();
    }

    private List<String> keys() {
        return sent.stream().map(OutsideRequest::idempotencyKey).distinct().toList();
    }

    private int groupOf(int id) {
        return Integer.parseInt(stage.read(0, "billing.told", "" + id)
                .body()
                .path("heights")
                .fieldNames()
                .next()
                .substring(1));
    }

    private int groupOfShard(String shard) {
        return stage.cluster.machine(anyNode()).replica().status().services().get(shard);
    }

    private void ask(int id) {
        assertThat(stage.update(0, "billing.ask", argument(id, "cards", "/charges"))
                        .outcome())
                .isEqualTo("null");
    }

    private String told(int id) {
        return stage.read(0, "billing.told", "" + id).body().path("result").asText();
    }

    private static String argument(int id, String endpoint, String path) {
        return "{\"id\":%d,\"endpoint\":\"%s\",\"path\":\"%s\"}".formatted(id, endpoint, path);
    }
}
