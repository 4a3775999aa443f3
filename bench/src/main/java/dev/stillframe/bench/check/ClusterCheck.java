package dev.stillframe.bench.check;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.stillframe.bench.load.Ledger;
import dev.stillframe.bench.load.Plan;
import dev.stillframe.bench.load.Recording;
import dev.stillframe.bench.model.Entry;
import dev.stillframe.bench.model.Flaw;
import dev.stillframe.bench.model.GroupHistory;
import dev.stillframe.bench.model.History;
import dev.stillframe.bench.model.Order;
import dev.stillframe.bench.model.Post;
import dev.stillframe.bench.model.Replay;
import dev.stillframe.bench.model.Wrong;
import dev.stillframe.bench.tally.Findings;
import dev.stillframe.bench.tally.LateGroups;
import dev.stillframe.bench.tally.Scorer;
import dev.stillframe.bench.tally.Tally;
import dev.stillframe.cluster.ClusterException;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The whole check of one generator's run on a cluster. It replays the groups side by side, and then judges. */
public final class ClusterCheck {
    private static final ObjectMapper JSON = new ObjectMapper();

    private final Plan plan;
    private final Evidence evidence;
    private final Findings findings = new Findings();
    private final boolean anyMoved;
    private final History history;
    private final Post post;
    private final Acknowledgements acknowledgements;
    private final UpdateCheck updates;

    private ClusterCheck(Plan plan, Recording recording, Evidence evidence) {
        this.plan = plan;
        this.evidence = evidence;
        anyMoved = groups().parallel().anyMatch(this::tellsOfAMove);
        history = new History(plan.market(), evidence.groups(), anyMoved);
        post = new Post(plan.market().layout(), findings::add);
        acknowledgements = new Acknowledgements(evidence.groups());
        updates = new UpdateCheck(plan, recording.updates(), findings, acknowledgements);
    }

    public static Checked run(Plan plan, Recording recording, Evidence evidence) {
        return run(plan, recording, evidence, _ -> {});
    }

    /** The same, where {@code others} then checks the answers of other clients. */
    public static Checked run(Plan plan, Recording recording, Evidence evidence, Consumer<Hindsight> others) {
        var check = new ClusterCheck(plan, recording, evidence);
        Checked checked = check.judge(recording.reads());
        others.accept(new Hindsight(plan.market(), check.history, check.acknowledgements, check.findings));
        return checked;
    }

    private Checked judge(List<Ledger> reads) {
        Stream<List<Integer>> together = anyMoved ? Stream.of(groups().boxed().toList()) : groups().mapToObj(List::of);
        List<Order> orders = together.parallel()
                .map(this::replay)
                .flatMap(replay -> replay.orders().values().stream().flatMap(List::stream))
                .toList();
        post.close();
        acknowledgements.close();
        long slowestOrderMicros = new OrderCheck(plan.market(), history, updates, findings).check(orders, evidence);

        var late = new LateGroups(plan.workload(), plan.market().layout(), plan.origin());
        Scorer scorer = new Scorer(plan.workload(), late::holdUp);
        PageCheck pages = new PageCheck(plan, history, acknowledgements, findings);
        Tally tally = Ledger.visits(reads).parallel().map(pages::judge).collect(scorer.toTally());
        tally.add(updates.judgements().collect(scorer.toTally()));
        return new Checked(tally, findings, slowestOrderMicros);
    }

    private IntStream groups() {
        return IntStream.range(0, evidence.groups());
    }

    private boolean tellsOfAMove(int group) {
        try (Stream<String> lines = evidence.log(group)) {
            return lines.anyMatch(line -> line.contains("\"placement\":"));
        }
    }

    /** Replays the logs of groups that share their rows, in the order of the stamps. */
    private Replay replay(List<Integer> groups) {
        Replay replay = new Replay(history, groups.getFirst(), post);
        List<Stream<String>> logs = groups.stream().map(evidence::log).toList();
        try {
            var next = new PriorityQueue<Next>(Comparator.comparingLong(Next::stamp));
            for (int i = 0; i < logs.size(); i++) {
                Next.offer(groups.get(i), logs.get(i).iterator(), next);
            }
            for (Next first = next.poll(); first != null; first = next.poll()) {
                replayBlock(first.group(), first.block(), replay);
                Next.offer(first.group(), first.rest(), next);
            }
        } finally {
            logs.forEach(Stream::close);
        }
        groups.forEach(this::checkReportedStamps);
        return replay;
    }

    /** A group's next block. */
    private record Next(int group, long stamp, JsonNode block, Iterator<String> rest) {
        static void offer(int group, Iterator<String> lines, Collection<Next> queue) {
            if (lines.hasNext()) {
                JsonNode block = parse(group, lines.next());
                queue.add(new Next(group, block.path("stamp").asLong(), block, lines));
            }
        }
    }

    private void checkReportedStamps(int group) {
        GroupHistory rows = history.group(group);
        evidence.reportedStamps(group).forEach((height, stamp) -> {
            long logged = rows.stampAt(height);
            if (logged != GroupHistory.NO_STAMP && logged != stamp) {
                String problem = "a replica of g%d certified height %d with the stamp %d, and the log has %d";
                findings.add(new Wrong(Flaw.BROKEN_LOG, problem.formatted(group, height, stamp, logged)));
            }
        });
    }

    private void replayBlock(int group, JsonNode block, Replay replay) {
        long height = block.path("height").asLong();
        findings.holds(
                () -> history.group(group).begin(height, block.path("stamp").asLong()),
                () -> "g" + group + " at height " + height);
        history.group(group).hear(block);
        for (Entry entry : Entry.of(group, block)) {
            if (replay.concerns(entry)) {
                findings.holds(() -> replay.apply(entry), entry::describe);
                if (!entry.isMessage() && height > evidence.startHeight(group)) {
                    updates.logged(entry);
                }
            }
        }
    }

    private static JsonNode parse(int group, String line) {
        try {
            return JSON.readTree(line);
        } catch (JsonProcessingException e) {
            throw new ClusterException("a line in the log of g" + group + " is not JSON: " + e.getOriginalMessage(), e);
        }
    }
}
