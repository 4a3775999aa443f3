package dev.stillframe.core.across.message;

import dev.stillframe.core.runtime.frame.Rides;
import java.util.ArrayDeque;

/** Tells each sender's leader how far its messages have been handled, once that is certified. */
public final class Acknowledgements {
    /** About what one takes on a link. */
    private static final int BYTES = 48;

    private record Owed(int group, Delivered delivered) {}

    private final Rides rides;
    private final ArrayDeque<Owed> owed = new ArrayDeque<>();

    public Acknowledgements(Rides rides) {
        this.rides = rides;
    }

    /** Notes that the block with a stamp, or an earlier one, handles a message and all before it. */
    public void handled(Message message, long stamp) {
        Owed last = owed.peekLast();
        if (last != null
                && last.delivered().stamp() == stamp
                && last.delivered().channel().equals(message.channel())
                && last.delivered().name().equals(message.previous())) {
            owed.removeLast();
        }
        owed.add(new Owed(message.fromGroup(), new Delivered(message.channel(), message.name(), stamp)));
    }

    /** The same for a message that has come again. One that is young was only sent along with the next. */
    public void repeated(Message message, long stamp) {
        if (stamp - message.stamp() >= Courier.RESEND_MICROS * 3 / 4) {
            rides.distrust();
        }
        handled(message, stamp);
    }

    public void turn(long ownSeal) {
        while (!owed.isEmpty() && owed.element().delivered().stamp() <= ownSeal) {
            Owed next = owed.remove();
            rides.send(next.group(), next.delivered(), BYTES);
        }
    }
}
