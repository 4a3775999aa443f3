package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Heights;

/**
 * What a table's words come to, taken together. Nothing in it ever changes.
 *
 * <p>The frames from {@code completeFrom} to {@code completeUpTo} are the newest that are known to be in order for every group.
 * Only they can answer for a token by words alone. A token does not say whose updates its holder has seen, since a client keeps
 * just the highest of many, and a group that has given no word may be stamping its updates alone.
 *
 * @param steadyFrom from this seal up to {@code newest}, this node has heard of blocks with no silence between them
 * @param bar a group whose word is older than this is left out of the stable frame
 * @param live the other groups
 * @param covered the newest frame that their words cover
 */
record Cover(
        OrderReport[] words,
        Heights all,
        long newest,
        long steadyFrom,
        long bar,
        Heights live,
        long covered,
        long completeFrom,
        long completeUpTo) {

    static final Cover NONE = new Cover(new OrderReport[0], new Heights(0), 0, 0, 1, new Heights(0), 0, 0, 0);

    Cover next(Topology topology, SealTable table, long silentMicros) {
        OrderReport[] newWords = table.copyOfWords();
        long newBar = Math.max(1, table.newest() - silentMicros);
        Heights newAll = new Heights(newWords.length);
        Heights newLive = new Heights(newWords.length);
        long least = table.newest();
        for (int group : topology.groupNumbers()) {
            newAll.add(group, 0);
            if (newWords[group].high() >= newBar) {
                newLive.add(group, 0);
                least = Math.min(least, newWords[group].high());
            }
        }

        long upTo = latestInOrder(newWords, newAll, least);
        long from = 0;
        boolean complete = true;
        for (int group : topology.groupNumbers()) {
            OrderReport word = newWords[group].at(upTo);
            from = Math.max(from, word.low());
            complete &= word.high() >= upTo && word.groups() == newWords.length;
        }

        if (!complete) {
            from = completeFrom;
            upTo = newWords.length == words.length ? completeUpTo : 0;
        }
        return new Cover(
                newWords,
                newAll,
                table.newest(),
                table.steadyFrom(),
                newBar,
                newLive,
                upTo >= newBar ? upTo : least,
                from,
                upTo);
    }

    OrderReport wordOf(int group) {
        return wordOf(words, group);
    }

    /**
     * Whether some group surely ran at a frame. A frame that is no block's stamp may be given out only then, or its token would later
     * look like one of a {@linkplain TokenCheck lost history}.
     */
    boolean isSteadyAt(long frame) {
        return steadyFrom <= frame && frame <= newest;
    }

    /** The newest frame that the words of all these groups have reached. */
    long reachedBy(Heights groups) {
        long least = newest;
        for (int group = groups.next(0); group >= 0; group = groups.next(group + 1)) {
            least = Math.min(least, wordOf(group).high());
        }
        return least;
    }

    /** The newest frame up to {@code most} at which these groups' updates are known to be in their true order, or 0. */
    long latestInOrder(Heights groups, long most) {
        return latestInOrder(words, groups, most);
    }

    /** The frame from which these groups will be in order as their words advance, or 0 if they are not in one era. */
    long earliestInOrder(Heights groups) {
        long era = wordOf(groups.next(0)).era();
        long earliest = 0;
        for (int group = groups.next(0); group >= 0; group = groups.next(group + 1)) {
            if (era == Era.ALONE || wordOf(group).era() != era) {
                return 0;
            }
            earliest = Math.max(earliest, wordOf(group).low());
        }
        return earliest;
    }

    private static OrderReport wordOf(OrderReport[] words, int group) {
        return group < words.length ? words[group] : OrderReport.NONE;
    }

    private static long latestInOrder(OrderReport[] words, Heights groups, long most) {
        int first = groups.next(0);
        if (first < 0 || groups.next(first + 1) < 0) {
            // One group's log is in order by itself.
            return most;
        }

        long frame = most;
        while (frame > 0) {
            long era = wordOf(words, first).at(frame).era();
            boolean oneEra = era != Era.ALONE;
            long high = frame;
            long low = 0;
            for (int group = first; group >= 0; group = groups.next(group + 1)) {
                OrderReport word = wordOf(words, group).at(frame);
                oneEra &= word.era() == era;
                high = Math.min(high, word.high());
                low = Math.max(low, word.low());
            }

            if (high == frame && oneEra) {
                return frame;
            }
            frame = high < frame ? high : low - 1;
        }
        return 0;
    }
}
