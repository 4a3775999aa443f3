package dev.stillframe.core.chain;

import dev.stillframe.core.app.TableType;
import dev.stillframe.core.catalog.Shard;
import dev.stillframe.core.cluster.Limit;
import dev.stillframe.core.ledger.StateKeys;
import dev.stillframe.core.wire.Decoder;
import dev.stillframe.core.wire.Encoder;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What went into one call's result: the calls below it, the tables that they read, and what they spent. */
final class Lineage {
    /** Groups are bits of one number. */
    static final int MOST_GROUPS = Long.SIZE;

    private static final int MOST_SUB_READS = 64;

    /** A table that has changed within this time will most likely change again before a result is reused. */
    private static final long QUIET_MICROS = 100_000;

    /** About how many calls a scan costs. */
    private static final int SCAN_WORK = 4;

    private static final int HOP_BITS = 21;
    private static final int[] NONE = {};

    private final long frame;
    private long subReads;
    private long steps;
    private long bytes;
    private long scans;

    /** The most calls on a path from the first, which is not counted. */
    private int depth;

    private long groups;

    /** The {@link #hopOf hops} of the calls below the first. */
    private int[] hops = NONE;

    /** Each table's {@link StateKeys#tableSlot slot} and group, as one number. */
    private int[] tables = NONE;

    private Lineage(long frame) {
        this.frame = frame;
    }

    /** That of a call whose last run has just ended, or null if its result depends on more than a lineage can say. */
    static @Nullable Lineage of(Call call) {
        Lineage lineage = new Lineage(call.group.frame());
        return lineage.add(call, 0) ? lineage : null;
    }

    static Lineage read(Decoder in) {
        Lineage lineage = new Lineage(in.i64());
        lineage.subReads = in.varint();
        lineage.steps = in.varint();
        lineage.bytes = in.varint();
        lineage.scans = in.varint();
        lineage.depth = (int) in.varint();
        lineage.groups = in.varint();
        lineage.hops = in.ints();
        lineage.tables = in.ints();
        return lineage;
    }

    void write(Encoder out) {
        out.i64(frame).varint(subReads).varint(steps).varint(bytes);
        out.varint(scans).varint(depth).varint(groups);
        out.ints(hops).ints(tables);
    }

    long frame() {
        return frame;
    }

    long subReads() {
        return subReads;
    }

    long steps() {
        return steps;
    }

    long bytes() {
        return bytes;
    }

    /** What running the calls costs, in calls. */
    long work() {
        return subReads + SCAN_WORK * scans;
    }

    boolean isWorthKeeping(Source source) {
        return work() > 1 && !hasChangedAfter(frame - QUIET_MICROS, source);
    }

    /** Whether a table has been heard to change after a stamp, or has gone unwatched. */
    boolean hasChangedAfter(long stamp, Source source) {
        for (int table : tables) {
            if (source.changedAt(table % MOST_GROUPS, table / MOST_GROUPS) > stamp) {
                return true;
            }
        }
        return false;
    }

    /** Whether a call with the same method and argument, at the same frame or a later one, would do just the same. */
    boolean standsFor(Call call) {
        Chain chain = call.chain;
        if (call.depth + depth > chain.limits().get(Limit.CALL_DEPTH)) {
            return false;
        }
        for (Call above = call.parent; above != null && hops.length > 0; above = above.parent) {
            if (contains(hops, hopOf(above))) {
                return false;
            }
        }
        for (int table : tables) {
            int group = table % MOST_GROUPS;
            if (!chain.source().hasFollowed(group, call.group.frame())
                    || chain.source().changedAt(group, table / MOST_GROUPS) > frame) {
                return false;
            }
        }
        return true;
    }

    /** Has a call's chain name every group, and returns whether they all run the call's release, as far as it knows. */
    boolean enterGroups(Call call) {
        for (long rest = groups; rest != 0; rest &= rest - 1) {
            GroupView group = call.chain.touch(Long.numberOfTrailingZeros(rest));
            if (!group.catalog().runs(call.invocation.shard())) {
                return false;
            }
        }
        return true;
    }

    /** Has a call pay for all but itself, which is counted already. Returns false if the chain was refused. */
    boolean chargeTo(Call call) {
        return call.chain.charge(call, subReads - 1, steps, bytes);
    }

    private boolean add(Call call, int level) {
        if ((level > 0 && !call.finished) || call.moved || call.callersCodec != null || !call.run.isPure()) {
            return false;
        }
        subReads += call.subReads;
        steps += call.steps;
        bytes += call.bytes;
        depth = Math.max(depth, level);
        groups |= 1L << call.group.number();
        hops = level == 0 ? hops : with(hops, hopOf(call));
        if (call.lineage != null) {
            addReused(call.lineage, level);
        }
        addTables(call);
        for (Call callee : call.run.callees()) {
            if (!add(callee, level + 1)) {
                return false;
            }
        }
        return subReads <= MOST_SUB_READS;
    }

    private void addReused(Lineage reused, int level) {
        scans += reused.scans;
        depth = Math.max(depth, level + reused.depth);
        groups |= reused.groups;
        for (int hop : reused.hops) {
            hops = with(hops, hop);
        }
        for (int table : reused.tables) {
            tables = with(tables, table);
        }
    }

    private void addTables(Call call) {
        Shard shard = call.invocation.shard();
        List<TableType> declared = shard.service().tables();
        scans += call.run.hasScanned() ? 1 : 0;
        for (int i = 0; i < declared.size(); i++) {
            if (call.run.mayHaveRead(declared.get(i))) {
                int slot = StateKeys.tableSlot(shard.prefixOf(declared.get(i)));
                tables = with(tables, slot * MOST_GROUPS + shard.group());
            }
        }
    }

    /** Equal for calls of one method of one shard. A collision only has a call run. */
    private static int hopOf(Call call) {
        int shard = call.invocation.shard().name().hashCode() * 0x9E3779B9;
        return ((shard ^ call.invocation.method().name().hashCode()) * 0x9E3779B9) >>> (Integer.SIZE - HOP_BITS);
    }

    private static boolean contains(int[] set, int member) {
        for (int each : set) {
            if (each == member) {
                return true;
            }
        }
        return false;
    }

    private static int[] with(int[] set, int member) {
        if (contains(set, member)) {
            return set;
        }
        int[] more = Arrays.copyOf(set, set.length + 1);
        more[set.length] = member;
        return more;
    }
}
