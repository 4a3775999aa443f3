package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.runtime.call.Heights;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.node.Node;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Finds a frame that a read of every group could take. It belongs to the replica's thread. */
public record WholeFrame(Node node, Frames frames, long deadlineAt, LongConsumer found, Consumer<Response> refused) {
    /** The frame is in order, and holds the token's frame and all that was acknowledged before this call. */
    public void seekFresh(long token) {
        Choice choice = frames.choose(token, true);
        follow(choice, choice.begin());
    }

    private void follow(Choice choice, Verdict verdict) {
        switch (verdict) {
            case RUN -> {
                Heights all = new Heights(0);
                node.topology().groupNumbers().forEach(group -> all.add(group, 0));
                follow(choice, choice.judge(all));
            }
            case WAIT -> frames.await(choice, deadlineAt, later -> follow(choice, later));
            case STAND -> found.accept(choice.frame());
            case REFUSE -> refused.accept(choice.refusal());
        }
    }
}
