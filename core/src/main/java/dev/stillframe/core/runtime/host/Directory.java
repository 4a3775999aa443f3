package dev.stillframe.core.runtime.host;

import dev.stillframe.core.base.cluster.Epoch;
import dev.stillframe.core.base.cluster.Place;
import dev.stillframe.core.base.cluster.Signers;
import java.util.List;
import java.util.Map;

/**
 * A process's stored list of the cluster's machines, and what the controller may have the process do. Each order takes effect
 * after the call has returned.
 */
public interface Directory {
    /** What is known of a new node that no link admits yet. It dials the first group until one does. */
    enum Knock {
        UNHEARD,
        RUNNING,
        READY
    }

    Signers signers();

    /** The cluster's version, which never falls. A link carries it ahead of any batch. Any thread may ask. */
    int version();

    /** Stores a later one, and tells it to each peer. It ends the process if its release does not know that version. */
    void raiseVersion(int version);

    /** How many machines have had a seat before the present one. */
    int generationOf(int seat);

    /** Where each process runs. A replacement changes that with no new epoch. */
    Map<Integer, Place> places();

    /** The same, once it has taken an epoch that {@link #fits}. */
    Map<Integer, Place> placesUnder(Epoch next);

    /** The keys that have left with an epoch, and lack their last frame. */
    List<byte[]> keysWithNoEnd();

    /** False if a node was replaced after the epoch's machines were chosen, so that two would have one generation. */
    boolean fits(Epoch next);

    /** Stores whatever is news in an epoch, tells it to each peer ahead of any later batch, and goes on under it. */
    void learn(Epoch epoch);

    /** What it has heard from such a node in the last few seconds. */
    Knock knockOf(int process);

    /** Has a shared node write the first data of its replica of a new group, unless it has some. It calls back only if that succeeds. */
    void found(int group, byte[] founding, Runnable done);

    /** Finishes the calls under way, and takes no more. It stays in its groups. */
    void turnClientsAway();

    /** Begins a planned stop. */
    void stop();
}
