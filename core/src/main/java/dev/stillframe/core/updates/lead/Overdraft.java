package dev.stillframe.core.updates.lead;

import dev.stillframe.core.across.message.Stalled;

/**
 * Ends a jam, in which the queues' room is held by messages whose own handlers wait for room. The youngest of those may then go
 * beyond the room, and so may what it sends. So one chain of messages runs to its end and frees its room, before another begins.
 *
 * <p>Nothing is lent while the queues that do not wait for room hold more than a step, since they will free that by themselves. So
 * an outage draws at most a step. Stamps compare across groups, so a jam that spans several has one youngest message too.
 *
 * <p>Nothing of this is stored, and a new leader finds the jam again. It belongs to whoever the {@link WorkerHandoff} says.
 */
public final class Overdraft {
    private long youngestStamp = Long.MAX_VALUE;
    private long leftBytes;
    private long drawnAt;

    /** Whether the state at a stamp shows all that has been drawn. */
    public boolean isSettledAt(long stamp) {
        return drawnAt <= stamp;
    }

    /**
     * Lends about so much to the messages that were sent at a stamp or later, with what is left of the last loan. That is
     * never taken back, since a queue that moves by it does not look jammed meanwhile.
     */
    public void lend(long bytes, long fromStamp) {
        leftBytes = Math.max(leftBytes, bytes);
        youngestStamp = fromStamp;
    }

    /** Whether the next message of one queue waits for room, and how it ranks. */
    public final class Claim {
        private Stalled.Need need = Stalled.Need.NONE;

        /** Of the present try. The last refusal's stands until the next, since a try may take several blocks. */
        private Stalled.Need found = Stalled.Need.NONE;

        public Stalled.Need need() {
            return need;
        }

        public boolean isNextInLine() {
            return need.stamp() > 0 && need.stamp() >= youngestStamp;
        }

        public boolean mayDraw() {
            return leftBytes > 0 && isNextInLine();
        }

        /** Call it whenever the message must wait, for whatever cause. */
        public void refused() {
            need = found;
            found = Stalled.Need.NONE;
        }

        public void withdraw() {
            need = Stalled.Need.NONE;
            found = Stalled.Need.NONE;
        }

        /** For a message that no loan would help. */
        void waitWithoutLoan() {
            found = new Stalled.Need(true, 0);
        }

        /** Returns whether a message that was sent at this stamp may add so much to a block. If not, it waits in line. */
        boolean draw(long stamp, long bytes, long blockStamp) {
            if (leftBytes <= 0 || stamp < youngestStamp) {
                found = new Stalled.Need(true, stamp);
                return false;
            }
            leftBytes -= bytes;
            drawnAt = blockStamp;
            return true;
        }
    }
}
