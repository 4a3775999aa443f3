package dev.stillframe.core.updates.control;

import dev.stillframe.core.across.change.Wait;
import dev.stillframe.core.base.cluster.Epoch;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Transition;
import dev.stillframe.core.runtime.host.Directory;
import dev.stillframe.core.runtime.node.Node;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Puts an agreed epoch into effect, once that costs no call. A controller that takes over begins this anew. */
final class Announcement {
    /** For the calls under way at a node that leaves, before its peers stop listening to it. */
    private static final long LAST_CALLS_MICROS = 1_500_000;

    private record FirstData(int holder, int group) {}

    private final Node node;
    private final Directory directory;
    private final RollCall roll;
    private final Set<FirstData> written = new HashSet<>();
    private long lastCallsEndAt = Long.MAX_VALUE;

    Announcement(Node node, Directory directory, RollCall roll) {
        this.node = node;
        this.directory = directory;
        this.roll = roll;
    }

    void founded(int holder, int group) {
        written.add(new FirstData(holder, group));
    }

    @Nullable
    Wait untilNewNodesRun(Transition transition) {
        Topology next = transition.after();
        List<String> missing = transition.awaitedProcesses().stream()
                .filter(process -> switch (directory.knockOf(process)) {
                    case UNHEARD -> true;
                    case RUNNING -> !next.replicasOn(process).isEmpty();
                    case READY -> false;
                })
                .map(next::nodeName)
                .toList();
        return missing.isEmpty() ? null : new Wait("new nodes to start", missing);
    }

    /**
     * Has running nodes write the first data of their replicas of new groups. Once a group may have run, a disk that lacks its data must
     * be blank. So all those nodes must just have answered, and any that knew of the epoch would have begun it here.
     */
    @Nullable
    Wait untilFounded(Transition transition, byte[] founding) {
        Topology next = transition.after();
        List<FirstData> needed = transition.newGroups().stream()
                .flatMap(group -> next.nodesOf(group).stream().map(seat -> new FirstData(next.holderOf(seat), group)))
                .filter(data -> transition.before().hasNode(data.holder()))
                .toList();
        List<FirstData> missing =
                needed.stream().filter(data -> !written.contains(data)).toList();
        if (missing.isEmpty()) {
            return null;
        }
        Wait down = roll.untilNone(
                "the nodes that will hold the new replicas",
                holdersOf(needed),
                holder -> roll.answerOf(holder) == null);
        if (down != null) {
            return down;
        }
        missing.forEach(data -> node.send(data.holder(), new ControlNote.Found(data.group(), founding)));
        return roll.untilNone("the first data on", holdersOf(missing), _ -> true);
    }

    private static List<Integer> holdersOf(List<FirstData> data) {
        return data.stream().map(FirstData::holder).distinct().toList();
    }

    /**
     * The others hear from this node, ahead of its next roll call. Those that leave hear only when a node that stays turns them
     * away, since their groups may need them to elect until it has stored the epoch.
     */
    Wait begin(Transition transition, Epoch epoch) {
        Topology now = transition.before();
        List<Integer> leaving = transition.leaving().stream()
                .filter(seat -> !now.isHeld(seat) && !roll.isSilent(seat))
                .toList();
        leaving.forEach(process -> node.send(process, new ControlNote.Leave(now.epoch())));
        lastCallsEndAt = Math.min(lastCallsEndAt, node.now() + (leaving.isEmpty() ? 0 : LAST_CALLS_MICROS));
        if (node.now() >= lastCallsEndAt) {
            directory.learn(epoch);
        }
        return Wait.NEXT_STEP;
    }
}
