package dev.stillframe.core.codec;

import java.util.List;
import java.util.Map;

/** What the codecs of an application need of the sandbox that its code runs in. */
public interface ServiceCode {
    /** Whether a record's canonical constructor does more than keep its arguments. */
    boolean hasOwnConstructor(Class<?> record);

    /** Whether a record's {@code equals} is hand-written, so that records with different fields may be equal. */
    boolean hasOwnEquals(Class<?> record);

    /** Whether a record's constructor may keep a sorted set or map of its own making, and so a comparator. */
    boolean mayKeepComparator(Class<?> record);

    /**
     * The place of each member, or of the first that equals it, in a map that finds and charges as service code's own do. Making
     * it costs the run nothing, since that falls to whichever of the runs that share a set needs it first.
     */
    Map<Object, Integer> placesOf(List<?> members);
}
