package dev.stillframe.core.reads.read;

import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the {@link Intake} for work that the replica's thread has: what peers relay, the reads of its own updates, and
 * what has proved too long for an ordinary lane. {@code done} is called once, on that thread.
 */
final class Assignments {
    /** So many in a row go to one lane, which is then woken once and answers them in one batch. */
    private static final int TOGETHER = 4;

    private final Node node;
    private final List<Intake> intakes = new ArrayList<>();
    private @Nullable Intake last;

    Assignments(Node node) {
        this.node = node;
    }

    List<Intake> intakes() {
        return intakes;
    }

    /** Has each lane drop what it has learnt of the code. */
    void forgetCode() {
        intakes.stream().map(Intake::lane).forEach(lane -> lane.post(lane.chains::forgetCode));
    }

    OpenRead assign(Work work, Task.Sender sender, long deadlineAt, Consumer<Outcome> done) {
        Intake best = leastBusy();
        if (last == null || last.assigned == 0 || last.assigned >= best.assigned + TOGETHER) {
            last = best;
        }
        return give(last, work, sender, deadlineAt, false, done);
    }

    /** A host opens two slow lanes. Clients' reads may queue on the first for seconds, so those of updates have the second. */
    OpenRead assignSlow(Work work, Task.Sender sender, long deadlineAt, boolean givesWay, Consumer<Outcome> done) {
        List<Intake> slow = intakes.stream().filter(intake -> intake.slow).toList();
        return give(work.isOfUpdate() ? slow.getLast() : slow.getFirst(), work, sender, deadlineAt, givesWay, done);
    }

    private OpenRead give(
            Intake intake, Work work, Task.Sender sender, long deadlineAt, boolean givesWay, Consumer<Outcome> done) {
        OpenRead read = new OpenRead(
                work,
                sender,
                node.now(),
                deadlineAt,
                outcome -> intake.toReplica(() -> {
                    intake.assigned--;
                    done.accept(outcome);
                }));
        read.givesWay = givesWay;
        intake.assigned++;
        intake.post(read);
        return read;
    }

    private Intake leastBusy() {
        Intake best = null;
        for (Intake intake : intakes) {
            if (!intake.slow && (best == null || intake.assigned < best.assigned)) {
                best = intake;
            }
        }
        return Objects.requireNonNull(best);
    }
}
