package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Heights;

/**
 * What a table's words come to, taken together. Nothing in it ever changes.
 *
 * @param bar a group whose word is older than this is left out
 * @param live the other groups
 * @param covered the newest frame that their words cover
 * @param heardByAll the same, with no group left out of those words
 * @param liveEarliest the earliest frame at which the live groups are in order
 * @param mostDoubt the latest doubt of any word, or the end of time unless every group is live and knows of every other
 */
record Cover(
        OrderReport[] words,
        long newest,
        long bar,
        Heights live,
        long covered,
        long heardByAll,
        long liveEarliest,
        long mostDoubt) {
    static final Cover NONE = new Cover(new OrderReport[0], 0, 1, new Heights(0), 0, 0, 0, Long.MAX_VALUE);

    static Cover of(Topology topology, SealTable table, long silentMicros) {
        OrderReport[] words = table.copyOfWords();
        long bar = Math.max(1, table.newest() - silentMicros);
        Heights live = new Heights(words.length);
        long covered = table.newest();
        long heardByAll = covered;
        long mostDoubt = 0;
        int whole = 0;
        for (int group : topology.groupNumbers()) {
            if (table.wordSealed(group) >= bar) {
                live.add(group, 0);
                covered = Math.min(covered, table.leastHeard(group, bar));
                heardByAll = Math.min(heardByAll, table.leastHeard(group, 0));
                mostDoubt = Math.max(mostDoubt, table.mostDoubt(group));
                whole += words[group].groups() == words.length ? 1 : 0;
            }
        }
        boolean all = whole == topology.groupNumbers().size() && whole > 1;
        long earliest = all ? mostDoubt : View.earliestInOrder(live, words);
        return new Cover(
                words, table.newest(), bar, live, covered, heardByAll, earliest, all ? mostDoubt : Long.MAX_VALUE);
    }

    /** Whether a frame is in order for any groups, and with any token that it has reached. */
    boolean ordersAll(long frame) {
        return mostDoubt <= frame && frame <= heardByAll;
    }
}
