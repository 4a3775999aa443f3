package dev.stillframe.bench.model;

import dev.stillframe.bench.load.Heights;
import dev.stillframe.bench.market.Layout;
import dev.stillframe.bench.market.Market;
import dev.stillframe.bench.market.Service;
import dev.stillframe.bench.market.Shard;
import dev.stillframe.bench.market.Table;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** Every state that the cluster's groups passed through. */
public final class History {
    private static final long UNNAMED = -1;

    private final Market market;
    private final List<GroupHistory> groups;
    private final List<RowHistory> rows;

    /** If any shard has moved, all groups share their rows, and must be replayed by one thread in the order of the stamps. */
    public History(Market market, int groupCount, boolean anyMoved) {
        this.market = market;
        this.groups = Stream.generate(() -> new GroupHistory(market.layout()))
                .limit(groupCount)
                .toList();
        this.rows = anyMoved
                ? Collections.nCopies(groupCount, new RowHistory(market))
                : Stream.generate(() -> new RowHistory(market))
                        .limit(groupCount)
                        .toList();
    }

    RowHistory rows(int group) {
        return rows.get(group);
    }

    public GroupHistory group(int group) {
        return groups.get(group);
    }

    /** The rows at these heights, each of which must be its group's last that is stamped at or before the frame. */
    public Rows at(long frame, Heights heights) {
        long[] named = new long[groups.size()];
        Arrays.fill(named, UNNAMED);
        for (int i = 0; i < heights.size(); i++) {
            int group = heights.group(i);
            if (group < 0 || group >= named.length || named[group] != UNNAMED) {
                throw new Wrong(Flaw.MIXED_HEIGHTS, "g" + group + " is named twice, or does not exist");
            }
            named[group] = heights.height(i);
            requireInFrame(group, named[group], frame);
        }
        return new Still(named, frame);
    }

    /** The rows at a frame, in whichever groups. */
    public Rows at(long frame) {
        return new Still(new long[groups.size()], frame);
    }

    /**
     * The same, where no shard has moved. For each row that is read and changes by a later frame, {@code changes} is given its group's
     * last height before that change.
     */
    public Rows changing(long frame, long laterFrame, Consumer<Heights> changes) {
        return new Still(new long[groups.size()], frame) {
            @Override
            public long[] get(Table table, int id) {
                int group = market.layout().groupOf(market.layout().shardOf(table.service(), id));
                long stamp = rows(group).changeAfter(table, id, frame);
                if (stamp <= laterFrame) {
                    changes.accept(new Heights(group, group(group).heightBefore(stamp)));
                }
                return super.get(table, id);
            }
        };
    }

    private void requireInFrame(int group, long height, long frame) {
        long stamp = group(group).stampAt(height);
        long next = group(group).stampAt(height + 1);
        if (stamp == GroupHistory.NO_STAMP) {
            throw new Wrong(Flaw.MIXED_HEIGHTS, "the log of g%d has no height %d".formatted(group, height));
        }
        if (stamp > frame || (stamp < frame && next <= frame)) {
            throw new Wrong(
                    Flaw.MIXED_HEIGHTS,
                    "height %d of g%d is stamped %d and the next %s, so it is not the frame's"
                            .formatted(height, group, stamp, next == GroupHistory.NO_STAMP ? "is missing" : next));
        }
    }

    private class Still implements Rows {
        private final long[] named;
        private final long frame;
        private final Layout[] layouts;

        Still(long[] named, long frame) {
            this.named = named;
            this.frame = frame;
            this.layouts = groups.stream().map(group -> group.layoutAt(frame)).toArray(Layout[]::new);
        }

        @Override
        public long[] get(Table table, int id) {
            return rows(holderOf(layout -> layout.shardOf(table.service(), id))).at(table, id, frame);
        }

        @Override
        public void called(Service service, int key) {
            holderOf(layout -> layout.shardOf(service, key));
        }

        @Override
        public void called(Shard shard) {
            holderOf(_ -> shard);
        }

        /** A named group that, by its own word, has the shard. */
        private int holderOf(Function<Layout, Shard> shard) {
            int first = market.layout().groupOf(shard.apply(market.layout()));
            for (int step = 0; step < named.length; step++) {
                int group = (first + step) % named.length;
                if (named[group] != UNNAMED && layouts[group].groupOf(shard.apply(layouts[group])) == group) {
                    return group;
                }
            }
            throw new Wrong(
                    Flaw.MIXED_HEIGHTS,
                    "no height is named for the group of "
                            + shard.apply(market.layout()).name());
        }
    }
}
