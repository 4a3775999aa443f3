package dev.stillframe.core.updates.archive;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.group.ledger.Header;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** One try at gathering a moment: a frame, and then every group's blocks up to it. It always ends, and tells its listener once. */
final class MomentTry {
    private static final long POLL_MICROS = 50_000;
    private static final int MOST_POLLS = 20;

    interface Listener {
        /** Whether the try may go on with a cluster's frame. */
        boolean accepts(String cluster);

        /** What a group's replicas are to be reminded of, if anything. */
        AskArchive.@Nullable Saved savedOf(int group);

        void gathered(long after, FrameOffer offer, SortedMap<Integer, Header> headers);

        /** The cluster has changed in such a way that only a new series will do. */
        void broken(String why);

        /** The same, since the replicas no longer have the blocks that follow the saved ones. */
        void outrun(String why);

        void failed(String why);
    }

    private final Surroundings world;
    private final IntFunction<Sources> sources;
    private final MomentDraft draft;
    private final AskArchive.Progress progress;
    private final Listener listener;
    private final List<Integer> groups;
    private final SortedMap<Integer, Header> headers = new TreeMap<>();
    private long after;
    private int sealed;
    private boolean over;

    MomentTry(
            Surroundings world,
            IntFunction<Sources> sources,
            MomentDraft draft,
            AskArchive.Progress progress,
            Listener listener) {
        this.world = world;
        this.sources = sources;
        this.draft = draft;
        this.progress = progress;
        this.listener = listener;
        this.groups = world.topology().groupNumbers();
    }

    /** Goes on from a moment. */
    void follow(long frame, Map<Integer, Header> saved) {
        after = frame;
        headers.putAll(saved);
        new FrameQuestion().ask();
    }

    /** Begins a series, from each group's newest block. */
    void begin() {
        groups.forEach(group -> new HeadQuestion(group).ask());
    }

    private void end(Runnable tell) {
        if (!over) {
            over = true;
            tell.run();
        }
    }

    /** Something that one group's replicas are asked in turn, until one has answered it in full. */
    private abstract class Question {
        final int group;
        final Sources source;
        private int failures;
        private int polls;
        private @Nullable String dropped;

        /** The replica that has gone on furthest without keeping the blocks. */
        private int aheadPlace;

        private long aheadHeight;

        Question(int group) {
            this.group = group;
            source = sources.apply(group);
        }

        abstract long after();

        abstract void take(byte[] answer) throws IOException;

        final void ask() {
            if (!over) {
                source.ask(new AskArchive(after(), progress, listener.savedOf(group)), this::hear, this::askAnother);
            }
        }

        final void askForMore() {
            failures = 0;
            polls = 0;
            ask();
        }

        final void askLater() {
            if (++polls < MOST_POLLS) {
                world.after(POLL_MICROS, this::ask);
            } else {
                askAnother(source.name() + " is behind");
            }
        }

        final void askForLongerLog(long certifiedHeight) {
            if (certifiedHeight > aheadHeight) {
                aheadHeight = certifiedHeight;
                aheadPlace = source.place();
            }
            dropped = "the log of " + source.name() + " no longer reaches back to height " + after();
            askAnother(dropped);
        }

        /** A group that this try lacks may hold a shard at its frame. */
        final boolean knows(List<Integer> told) {
            boolean same = told.equals(groups);
            if (!same) {
                askAnother(source.name() + " knows of other groups");
            }
            return same;
        }

        private void askAnother(String why) {
            if (over) {
                return;
            }
            source.change();
            polls = 0;
            String gap = dropped;
            if (++failures < source.count()) {
                ask();
            } else if (gap == null) {
                end(() -> listener.failed(why));
            } else {
                // The next series begins there. One that began at a replica which has been left behind would only end
                // like this.
                source.returnTo(aheadPlace);
                end(() -> listener.outrun(gap));
            }
        }

        private void hear(byte[] answer) {
            try {
                if (!over) {
                    take(answer);
                }
            } catch (MalformedException e) {
                askAnother(source.name() + " gave an answer that cannot be read: " + e.getMessage());
            } catch (IOException e) {
                end(() -> listener.failed(Archiver.unwritable(e)));
            }
        }
    }

    private final class HeadQuestion extends Question {
        HeadQuestion(int group) {
            super(group);
        }

        @Override
        long after() {
            return AskArchive.NEWEST;
        }

        @Override
        void take(byte[] answer) {
            BlockBatch batch = BlockBatch.of(answer);
            if (knows(batch.groups())) {
                headers.put(group, batch.certified());
                after = Math.max(after, batch.certified().stamp());
                if (headers.size() == groups.size()) {
                    new FrameQuestion().ask();
                }
            }
        }
    }

    private final class FrameQuestion extends Question {
        FrameQuestion() {
            super(groups.getFirst());
        }

        @Override
        long after() {
            return AskArchive.FRAME;
        }

        @Override
        void take(byte[] answer) {
            FrameOffer offer = FrameOffer.of(answer);
            if (!listener.accepts(offer.cluster())) {
                over = true;
            } else if (offer.frame() <= after) {
                askLater();
            } else if (knows(offer.groups())) {
                askForBlocks(offer);
            }
        }

        /** Only a replica's word ends a series, since the cluster's file may be old. */
        private void askForBlocks(FrameOffer offer) {
            if (List.copyOf(headers.keySet()).equals(groups)) {
                groups.forEach(group -> new BlockQuestion(group, offer).ask());
            } else {
                end(() -> listener.broken("a group was added or removed"));
            }
        }
    }

    private final class BlockQuestion extends Question {
        private final FrameOffer offer;
        private final BlockCursor cursor;

        BlockQuestion(int group, FrameOffer offer) {
            super(group);
            this.offer = offer;
            this.cursor = new BlockCursor(Objects.requireNonNull(headers.get(group)), offer.frame());
        }

        @Override
        long after() {
            return cursor.last().height();
        }

        @Override
        void take(byte[] answer) throws IOException {
            BlockBatch batch = BlockBatch.of(answer);
            if (!knows(batch.groups())) {
                return;
            }
            var kept = new Encoder();
            BlockCursor.Reach reach;
            try {
                reach = cursor.take(batch, kept);
            } finally {
                // The cursor has passed these, even if a later block cannot be read.
                draft.add(group, kept);
            }
            switch (reach) {
                case SEALED -> {
                    headers.put(group, cursor.last());
                    if (++sealed == groups.size()) {
                        end(() -> listener.gathered(after, offer, headers));
                    }
                }
                case MORE -> askForMore();
                case EARLY -> askLater();
                case DROPPED -> askForLongerLog(batch.certified().height());
                case FORKED -> end(() -> listener.broken(Topology.groupName(group) + " may have lost updates"));
            }
        }
    }
}
