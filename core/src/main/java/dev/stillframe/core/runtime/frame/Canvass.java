package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** One search for timekeepers. It asks processes for their runs, and picks from those that answer. */
final class Canvass {
    private static final int WAVE = 8;

    final long beganAt;
    private final Node node;
    private final long question;
    private final Set<Integer> asked = new HashSet<>();

    /** The quickest first. */
    private final List<Era.Keeper> answers = new ArrayList<>();

    Canvass(Node node, long question) {
        this.node = node;
        this.question = question;
        this.beganAt = node.now();
    }

    void ask(int process) {
        asked.add(process);
        node.send(process, new Raise(question, 0, Era.NONE));
    }

    /** Asks a few that it has not asked yet, of as many groups as it can. Each may cost a new link. Returns them. */
    List<Integer> askMore() {
        return askWaveWithout(asked);
    }

    /** Asks a few more. Once there are none, it asks a few of the silent ones again, since their links may have healed. */
    List<Integer> askMoreOrAgain() {
        if (asked.containsAll(node.topology().processes())) {
            return askWaveWithout(answers.stream().map(Era.Keeper::node).collect(Collectors.toSet()));
        }
        return askMore();
    }

    private List<Integer> askWaveWithout(Set<Integer> spared) {
        List<Integer> others = new ArrayList<>(node.topology().processes());
        others.removeAll(spared);
        Collections.shuffle(others, node.host().random());
        List<Integer> wave = spread(others, WAVE);
        wave.forEach(this::ask);
        return wave;
    }

    void receive(long answered, Era.Keeper keeper) {
        if (answered == question && answers.stream().noneMatch(other -> other.node() == keeper.node())) {
            answers.add(keeper);
        }
    }

    boolean hasAnyAnswered() {
        return !answers.isEmpty();
    }

    boolean haveAllAnswered() {
        return hasAnyAnswered() && answers.size() >= asked.size();
    }

    boolean haveHalfAnswered() {
        return hasAnyAnswered() && 2 * answers.size() >= asked.size();
    }

    /** Whether a majority of an era's timekeepers has answered. */
    boolean hasReached(Era era) {
        return era.keepers().stream().filter(answers::contains).count() >= era.majority();
    }

    boolean haveMostAnswered() {
        return 2 * answers.size() > asked.size();
    }

    /** Whether a process with no replica of this group has answered. */
    boolean hasStranger() {
        Topology topology = node.topology();
        List<Integer> own =
                topology.nodesOf(node.group()).stream().map(topology::holderOf).toList();
        return answers.stream().anyMatch(keeper -> !own.contains(keeper.node()));
    }

    List<Era.Keeper> pick() {
        if (answers.isEmpty()) {
            throw new IllegalStateException("no process has offered to be a timekeeper");
        }
        List<Integer> chosen =
                keepersAmong(answers.stream().map(Era.Keeper::node).toList());
        return answers.stream().filter(keeper -> chosen.contains(keeper.node())).toList();
    }

    /** Whether the answers give better timekeepers than those of an era that have answered. */
    boolean improvesOn(Era era) {
        return worthOf(pick().stream().map(Era.Keeper::node).toList()) > worthOf(era);
    }

    /** Whether all the timekeepers of an era have answered, and the cluster has no better ones. */
    boolean bearsOut(Era era) {
        return worthOf(era) >= worthOf(keepersAmong(node.topology().processes()));
    }

    /** Two would both be needed, which is worse than one. */
    private List<Integer> keepersAmong(List<Integer> processes) {
        return spread(processes, processes.size() < Era.MOST_KEEPERS ? 1 : Era.MOST_KEEPERS);
    }

    private long worthOf(Era era) {
        return worthOf(era.keepers().stream()
                .filter(answers::contains)
                .map(Era.Keeper::node)
                .toList());
    }

    private long worthOf(List<Integer> processes) {
        return processes.size()
                + Era.MOST_KEEPERS * node.spread().zonesAmong(processes)
                + processes.stream().map(this::circleOf).distinct().count()
                + processes.stream()
                        .filter(process -> !node.health().isDoubted(process))
                        .count();
    }

    /** The first so many, taking a second of any zone or group only once each has one, and the busiest kinds of node last. */
    private List<Integer> spread(List<Integer> processes, int most) {
        List<Integer> sorted = new ArrayList<>(processes);
        sorted.sort(Comparator.comparingInt(this::businessOf));

        Map<Integer, Integer> taken = new HashMap<>();
        Map<Integer, Integer> ranks = new HashMap<>();
        sorted.forEach(process -> ranks.put(process, taken.merge(circleOf(process), 1, Integer::sum)));
        sorted.sort(Comparator.comparingInt(process -> ranks.getOrDefault(process, 0)));
        return node.spread().zonesFirst(sorted).subList(0, Math.min(most, sorted.size()));
    }

    private int businessOf(int process) {
        Topology topology = node.topology();
        boolean leads = topology.isVoter(process)
                && topology.replicaOf(process) == topology.preferredLeader(topology.groupOf(process));
        return node.health().isDoubted(process) ? 3 : topology.isReader(process) ? 2 : leads ? 1 : 0;
    }

    /** What one group's trouble may strike together. If it struck two timekeepers, the era would change just when that group is slow to follow. */
    private int circleOf(int process) {
        Topology topology = node.topology();
        List<Integer> groups = topology.groupsOn(process);
        return groups.isEmpty() || groups.size() == topology.groupCount() ? ~process : groups.getFirst();
    }
}
