package dev.stillframe.core.updates.control;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.stillframe.core.across.change.Change;
import dev.stillframe.core.across.change.Goal;
import dev.stillframe.core.across.change.Wait;
import dev.stillframe.core.across.move.Retirement;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.core.updates.submit.Submissions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Makes sure that nothing leads to a group, before the epoch without it is agreed. A group that answers retires. Otherwise the rest
 * write off every silent group, since one of those may have passed a shard on to another. See {@link Retirement}.
 */
final class Removal {
    private static final long ANSWER_MICROS = 8_000_000;
    private static final JsonFactory JSON = new JsonFactory();

    private record Question(int group, Command command) {}

    private final Node node;
    private final Submissions submissions;
    private final RollCall roll;
    private final Set<Question> asked = new HashSet<>();

    /** What each group last said that it waits for. Once that is nothing, it stays so until the epoch ends. */
    private final Map<Question, List<String>> answers = new HashMap<>();

    private @Nullable String refusal;

    Removal(Node node, Submissions submissions, RollCall roll) {
        this.node = node;
        this.submissions = submissions;
        this.roll = roll;
    }

    /** Why the group cannot go, once some group has said so. */
    @Nullable
    String refusal() {
        return refusal;
    }

    /**
     * {@code base} may have groups that have yet to be announced. Those are silent, and so is a new one that has no leader.
     *
     * @param hollow whether the group that goes has been founded anew on empty disks. It cannot retire, and keeps no message
     */
    @Nullable
    Wait untilSafe(Topology base, Goal.WithoutGroup goal, Change change, boolean hollow) {
        String name = Topology.groupName(goal.group());
        List<Integer> silent = base.groupNumbers().stream()
                .filter(group -> !node.topology().hasGroup(group)
                        || (hollow && group == goal.group())
                        || (change.adds(group, base) && !roll.hasLeader(group))
                        || base.nodesOf(group).stream().allMatch(roll::isSilent))
                .sorted(Comparator.comparing(group -> group != goal.group()))
                .toList();
        if (!silent.contains(goal.group())) {
            return until(
                    name + " to retire", List.of(new Question(goal.group(), new Command.RetireGroup(base.epoch()))));
        }
        List<Integer> rest = base.groupNumbers().stream()
                .filter(group -> !silent.contains(group))
                .toList();
        // With no epoch they only answer, so a refusal leaves no group marked.
        for (long epoch : List.of(Retirement.ANY_EPOCH, base.epoch())) {
            for (int group : silent) {
                // The other silent groups stay, with their messages.
                var writeOff =
                        new Command.WriteOff(group, epoch, goal.dropMessages() || hollow || group != goal.group());
                Wait wait = until(
                        "the other groups to do without " + Topology.groupName(group),
                        rest.stream()
                                .map(other -> new Question(other, writeOff))
                                .toList());
                if (wait != null) {
                    return wait;
                }
            }
        }
        return null;
    }

    private @Nullable Wait until(String what, List<Question> questions) {
        List<String> left = new ArrayList<>();
        for (Question question : questions) {
            List<String> last = answers.getOrDefault(
                    question, List.of(Topology.groupName(question.group()) + " has yet to answer"));
            left.addAll(last);
            if (!last.isEmpty() && asked.add(question)) {
                submissions.submit(
                        question.group(),
                        question.command(),
                        0,
                        node.now() + ANSWER_MICROS,
                        (response, _) -> hear(question, response));
            }
        }
        return left.isEmpty() ? null : new Wait(what, left);
    }

    private void hear(Question question, Response response) {
        asked.remove(question);
        switch (response) {
            case Answer answer -> answers.put(question, waitingIn(answer));
            case Failure failure when failure.code() == Code.BAD_REQUEST -> refusal = failure.message();
            case Failure failure -> answers.put(question, List.of(failure.message()));
        }
    }

    private static List<String> waitingIn(Answer answer) {
        List<String> waiting = new ArrayList<>();
        try (JsonParser in = JSON.createParser(answer.json())) {
            while (in.nextToken() != null) {
                if (in.currentToken() == JsonToken.VALUE_STRING
                        && "waiting".equals(in.getParsingContext().getParent().getCurrentName())) {
                    waiting.add(in.getText());
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return waiting;
    }
}
