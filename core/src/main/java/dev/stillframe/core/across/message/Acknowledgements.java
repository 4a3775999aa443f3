package dev.stillframe.core.across.message;

import dev.stillframe.core.runtime.frame.Leaders;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayDeque;

/** Tells each sender's leader how far its messages have been handled, once that is certified. */
public final class Acknowledgements {
    private record Owed(int group, Delivered delivered) {}

    private final Node node;
    private final Leaders leaders;
    private final ArrayDeque<Owed> owed = new ArrayDeque<>();

    public Acknowledgements(Node node, Leaders leaders) {
        this.node = node;
        this.leaders = leaders;
    }

    /** Notes that the block with a stamp, or an earlier one, handles a message and all before it. */
    public void handled(Message message, long stamp) {
        Owed last = owed.peekLast();
        if (last != null
                && last.delivered().stamp() == stamp
                && last.delivered().channel().equals(message.channel())
                && last.delivered().sequence() <= message.sequence()) {
            owed.removeLast();
        }
        owed.add(new Owed(message.fromGroup(), new Delivered(message.channel(), message.sequence(), stamp)));
    }

    public void turn(long ownSeal) {
        while (!owed.isEmpty() && owed.element().delivered().stamp() <= ownSeal) {
            Owed next = owed.remove();
            node.send(leaders.node(next.group()), next.delivered());
        }
    }
}
