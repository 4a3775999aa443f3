package dev.stillframe.core.reads.export;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Catalogs;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Heights;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.frame.Choice;
import dev.stillframe.core.runtime.frame.Frames;
import dev.stillframe.core.runtime.frame.Tokens;
import dev.stillframe.core.runtime.frame.Verdict;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Takes clients' requests for a table's rows or changes, asks every group for its part, and puts the parts together. */
public final class Exports {
    private static final int MOST_OPEN = 16;
    private static final long DEADLINE_MICROS = 5_000_000;
    private static final long PATIENCE_MICROS = 1_000_000;
    private static final long PAUSE_MICROS = 20_000;
    private static final long LINE_OVERHEAD_BYTES = 64;

    /** What is asked of one group, until it is answered. */
    private static final class Part {
        final int group;
        final BitSet tooOld = new BitSet();
        int tries;
        long askAt;
        long bytes;

        @Nullable
        Exported answer;

        Part(int group) {
            this.group = group;
        }
    }

    private record Open(AskExport ask, List<Part> parts, long deadlineAt, Consumer<Response> done) {}

    private final Node node;
    private final Frames frames;
    private final Catalogs catalogs;
    private final Tokens tokens;
    private final Map<Long, Open> open = new LinkedHashMap<>();
    private int count;

    public Exports(Node node, Frames frames, Catalogs catalogs, Tokens tokens) {
        this.node = node;
        this.frames = frames;
        this.catalogs = catalogs;
        this.tokens = tokens;
    }

    /** The changes after a token, or with none a token for the present. */
    public void changes(String service, String table, @Nullable String token, Consumer<Response> done) {
        begin(service, table, token, null, done);
    }

    /** A page of the rows at a token's frame, or with none at a recent one. With no page, it is the first. */
    public void rows(
            String service, String table, @Nullable String token, @Nullable String page, Consumer<Response> done) {
        try {
            begin(service, table, token, Page.parse(page), done);
        } catch (Refusal refusal) {
            done.accept(refusal.failure());
        }
    }

    public void receive(int from, Exported answer) {
        Open asked = open.get(answer.id());
        for (Part part : asked == null ? List.<Part>of() : asked.parts()) {
            if (part.group == node.topology().groupOf(from) && part.answer == null) {
                if (answer.outcome() == Exported.Outcome.TOO_OLD) {
                    part.tooOld.set(node.topology().replicaOf(from));
                }
                boolean declined =
                        answer.outcome() == Exported.Outcome.TOO_OLD || answer.outcome() == Exported.Outcome.NOT_NOW;
                part.answer = declined ? null : answer;
                part.bytes = declined
                        ? 0
                        : answer.lines().stream()
                                .mapToLong(line ->
                                        LINE_OVERHEAD_BYTES + line.json().length())
                                .sum();
                part.askAt = node.now() + PAUSE_MICROS;
            }
        }
        if (asked != null && heldBytes() > node.memory().answerBytes() * 2) {
            open.remove(answer.id());
            asked.done().accept(new Failure(Code.OVERLOADED, "this node has no room for more of any table at present"));
        }
    }

    private long heldBytes() {
        return open.values().stream()
                .flatMap(each -> each.parts().stream())
                .mapToLong(part -> part.bytes)
                .sum();
    }

    public void turn() {
        if (open.isEmpty()) {
            return;
        }
        for (Open asked : List.copyOf(open.values())) {
            Response response = advance(asked);
            if (response != null) {
                open.remove(asked.ask().id());
                asked.done().accept(response);
            }
        }
    }

    private void begin(
            String service, String table, @Nullable String token, @Nullable Page page, Consumer<Response> done) {
        node.timers().refresh();
        long frame;
        try {
            frame = check(service, table, token);
        } catch (Refusal refusal) {
            done.accept(refusal.failure());
            return;
        }
        count++;
        long deadlineAt = node.now() + DEADLINE_MICROS;
        Consumer<Response> counted = response -> {
            count--;
            done.accept(response);
        };
        LongConsumer start = at -> {
            AskExport ask = new AskExport(node.host().random().nextLong(), service, table, at, page);
            List<Part> parts =
                    node.topology().groupNumbers().stream().map(Part::new).toList();
            open.put(ask.id(), new Open(ask, parts, deadlineAt, counted));
            node.timers().wakeIn(0);
        };
        if (token == null) {
            Choice choice = frames.choose(0, true);
            choose(choice, choice.begin(), deadlineAt, start, counted);
        } else {
            start.accept(frame);
        }
    }

    private long check(String service, String table, @Nullable String token) throws Refusal {
        Catalog code = catalogs.current();
        if (code == null
                || code.mayAwaitEquipment(node.topology(), node.group())
                || (code.placements().isEmpty() && !frames.isPrompt())) {
            throw new Refusal(Code.UNAVAILABLE, "this node has not loaded the applications yet");
        }
        if (Extract.tableOf(code, service, table) == null) {
            throw new Refusal(
                    Code.NOT_FOUND, "no service named " + service + " with a table named " + table + " is deployed");
        }
        if (count >= MOST_OPEN) {
            throw new Refusal(Code.OVERLOADED, "this node is already reading tables for " + MOST_OPEN + " requests");
        }
        return tokens.frameOf(token);
    }

    /** Finds a frame that a fresh read of every group could take. */
    private void choose(Choice choice, Verdict verdict, long deadlineAt, LongConsumer start, Consumer<Response> done) {
        switch (verdict) {
            case RUN -> {
                Heights all = new Heights(0);
                node.topology().groupNumbers().forEach(group -> all.add(group, 0));
                choose(choice, choice.judge(all), deadlineAt, start, done);
            }
            case WAIT -> frames.await(choice, deadlineAt, later -> choose(choice, later, deadlineAt, start, done));
            case STAND -> start.accept(choice.frame());
            case REFUSE -> done.accept(choice.refusal());
        }
    }

    /** Asks for what is lacking, and returns the response once there is one. */
    private @Nullable Response advance(Open asked) {
        Topology topology = node.topology();
        List<Exported> answers = new ArrayList<>();
        for (Part part : asked.parts()) {
            if (part.answer != null && part.answer.outcome() == Exported.Outcome.LACKING) {
                return Pages.lacking(asked.ask(), part.answer);
            } else if (part.answer != null) {
                answers.add(part.answer);
            } else if (part.tooOld.cardinality() >= topology.voting()
                    || (part.tooOld.cardinality() >= topology.majority() && part.tries > topology.voting())) {
                return Pages.tooOld(asked.ask(), part.group, node.limits());
            } else if (node.timers().isDue(asked.deadlineAt()) || !topology.hasGroup(part.group)) {
                return new Failure(
                        Code.UNAVAILABLE,
                        "no replica of " + Topology.groupName(part.group) + " could give its part of the table");
            } else if (node.timers().isDue(part.askAt)) {
                int replica = (topology.preferredLeader(part.group) + 1 + part.tries++) % topology.voting();
                part.askAt = node.now() + PATIENCE_MICROS;
                node.timers().wakeAt(part.askAt);
                node.send(topology.node(part.group, replica), asked.ask());
            }
        }
        if (answers.size() < asked.parts().size()) {
            return null;
        }
        return asked.ask().page() == null
                ? Pages.ofChanges(answers, tokens)
                : Pages.ofRows(answers, asked.ask().frame(), tokens);
    }
}
