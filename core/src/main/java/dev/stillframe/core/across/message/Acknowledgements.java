package dev.stillframe.core.across.message;

import dev.stillframe.core.runtime.frame.Rides;
import java.util.ArrayDeque;
import java.util.Objects;

/** Tells each sender's leader how far its messages have been handled, once that is certified. */
public final class Acknowledgements {
    /** About what one takes on a link. */
    private static final int BYTES = 56;

    private record Owed(int group, Delivered delivered) {}

    private final Rides rides;
    private final ArrayDeque<Owed> owed = new ArrayDeque<>();

    public Acknowledgements(Rides rides) {
        this.rides = rides;
    }

    /** Notes that the block with a stamp, or an earlier one, handles a message and all before it. */
    public void handled(Message message, long stamp) {
        var implied = new Delivered(message.channel(), message.previous(), message.previous(), stamp);
        owe(message.fromGroup(), new Delivered(message.channel(), message.name(), message.name(), stamp), implied);
    }

    /** Answers a message that seems to have come again with names that were surely handled, since its own may not have been. */
    public void repeated(Message message, NameSet received, long stamp) {
        // One that is young was only sent along with the next.
        if (stamp - message.stamp() >= Courier.RESEND_MICROS * 3 / 4) {
            rides.distrust();
        }
        MessageName endOfRun =
                Objects.requireNonNullElse(received.endOf(message.name().run()), received.last());
        var delivered = new Delivered(message.channel(), received.last(), endOfRun, stamp);
        owe(message.fromGroup(), delivered, delivered);
    }

    private void owe(int group, Delivered delivered, Delivered implied) {
        if (!owed.isEmpty() && owed.getLast().delivered().equals(implied)) {
            owed.removeLast();
        }
        owed.add(new Owed(group, delivered));
    }

    public void turn(long ownSeal) {
        while (!owed.isEmpty() && owed.element().delivered().stamp() <= ownSeal) {
            Owed next = owed.remove();
            rides.send(next.group(), next.delivered(), BYTES);
        }
    }
}
