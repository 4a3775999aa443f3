package dev.stillframe.core.updates.control;

import dev.stillframe.core.across.change.Wait;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.host.Directory;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The one place where a running cluster's version rises. A node of an earlier release exits when it hears of that, so every process
 * must just have said that it knows the version. So must every replica, which does not if it has seen the releases differ.
 */
record Gate(Node node, Directory directory, RollCall roll) {
    /** For once all are heard. A silent node could return on any release. */
    @Nullable
    String whyShut(int version) {
        Topology now = node.topology();
        List<String> obstacles = new ArrayList<>();
        for (int process : now.processes()) {
            addObstacle(process, version, obstacles);
        }
        if (obstacles.isEmpty()) {
            now.nodeNumbers().forEach(seat -> addObstacle(seat, version, obstacles));
        }
        return obstacles.isEmpty()
                ? null
                : "nothing was changed, since every node must run a release that knows version " + version + ": "
                        + Wait.some(obstacles)
                        + ". Start any old one on the new release. Replace or remove any that is lost";
    }

    private void addObstacle(int seat, int version, List<String> obstacles) {
        Standing answer = roll.answerOf(seat);
        String name = node.topology().nodeName(seat);
        if (answer == null) {
            obstacles.add(name + " does not answer");
        } else if (answer.software().newestVersion() < version) {
            obstacles.add(name + " runs " + answer.software().release());
        }
    }

    /** Gives the version to this node, whose links spread it. */
    @Nullable
    Wait untilRaised(int version) {
        if (directory.version() < version) {
            directory.raiseVersion(version);
            return Wait.NEXT_STEP;
        }
        return Wait.briefly(roll.untilNone(
                "nodes to store the version",
                node.topology().processes(),
                process -> !roll.isSilent(process) && !roll.says(process, its -> its.version() >= version)));
    }
}
