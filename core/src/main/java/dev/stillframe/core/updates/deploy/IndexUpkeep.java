package dev.stillframe.core.updates.deploy;

import dev.stillframe.core.app.IndexEntry;
import dev.stillframe.core.app.IndexFill;
import dev.stillframe.core.app.IndexFill.Stage;
import dev.stillframe.core.app.IndexType;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.IndexFills;
import dev.stillframe.core.group.catalog.Leftovers;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.Snapshot;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.lead.BlockBuilder;
import dev.stillframe.core.updates.lead.Job;
import dev.stillframe.core.updates.lead.LeaderContext;
import dev.stillframe.core.updates.lead.WriteGate.Writer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One term's work on the indexes that are to be filled, checked or deleted. It takes one step at a time, so clients' updates have the rest of
 * each block. All that it knows is in the state, where the next leader, or the group that a shard moves to, finds it.
 */
public final class IndexUpkeep {
    /** Steps grow from the first to the most, since nothing says what the function costs. */
    private static final int FIRST_STEP_ROWS = 2;

    private static final int MOST_STEP_ROWS = 512;
    private static final int LEAST_SAMPLE_ROWS = 30;
    private static final long FIRST_RETRY_MICROS = 20_000;
    private static final long LAST_RETRY_MICROS = 1_000_000;

    /** One index in one shard. */
    private final class Work implements FillJob.Listener {
        final Shard shard;
        final IndexType index;
        final long tableRows;
        IndexFill fill;
        int stepRows = FIRST_STEP_ROWS;
        long dueAt;
        long retryMicros;

        // What this term has entered, for an estimate of the rest.
        long enteredRows;
        long enteredBytes;

        @Nullable
        String trouble;

        Work(Shard shard, IndexType index, IndexFill fill, long tableRows) {
            this.shard = shard;
            this.index = index;
            this.fill = fill;
            this.tableRows = tableRows;
        }

        @Override
        public void stepped(IndexFill now, long addedBytes) {
            if (now.stage().walksTable() && now.rows() > fill.rows()) {
                enteredRows += now.rows() - fill.rows();
                enteredBytes += addedBytes;
            }
            if (now.stage() == Stage.WHOLE) {
                // Work that was found since may be of a fill that has begun anew.
                unfinished.remove(this);
            } else {
                fill = now;
            }
            trouble = null;
            stepRows = Math.min(MOST_STEP_ROWS, 2 * stepRows);
            rest(0);
        }

        @Override
        public void failed(Failure failure) {
            trouble = shard.name() + " is held up: " + failure.message();
            stepRows = failure.code() == Code.UNAVAILABLE ? stepRows : Math.max(1, stepRows / 8);
            rest(Math.clamp(2 * retryMicros, FIRST_RETRY_MICROS, LAST_RETRY_MICROS));
        }

        /** The first few rows say too little. */
        long lackingKeyBytes() {
            return fill.stage().hasAllKeys() || enteredRows < LEAST_SAMPLE_ROWS
                    ? 0
                    : IndexEntry.inPages(
                            Math.max(0, enteredBytes / enteredRows) * Math.max(0, tableRows - fill.rows()));
        }

        private void rest(long micros) {
            stepping = false;
            retryMicros = micros;
            dueAt = node.now() + micros;
            node.timers().wakeIn(0);
        }
    }

    private final LeaderContext leading;
    private final Node node;
    private final Consumer<Job> starter;
    private List<Work> unfinished = new ArrayList<>();
    private @Nullable Catalog catalog;
    private long seenHeight = -1;
    private boolean seeking;
    private boolean stepping;
    private boolean purging;
    private boolean enciphering;

    public IndexUpkeep(LeaderContext leading, Consumer<Job> starter) {
        this.leading = leading;
        this.node = leading.node();
        this.starter = starter;
    }

    /** New work comes only with a deployment, a change of shape or a lost majority, and each of those makes another catalog. */
    @SuppressWarnings("ReferenceEquality")
    public void turn() {
        if (seenHeight != leading.ledger().tip().height() && !seeking) {
            seenHeight = leading.ledger().tip().height();
            Catalog now = leading.catalogs().of(leading.ledger().tip().state());
            if (now != null && now != catalog) {
                catalog = now;
                seek(now);
            }
        }
        long lackingBytes = 0;
        for (Work work : unfinished) {
            lackingBytes += work.lackingKeyBytes();
        }
        leading.quota().reserveForKeys(lackingBytes);
        if (unfinished.isEmpty() || stepping || seeking) {
            return;
        }
        if (leading.ledger().newestState().isSaveNearlyBehind()) {
            // Each entry may change a page of its own, so a fill can outrun any disk, and clients' updates would be
            // refused for it.
            node.timers().wakeIn(FIRST_RETRY_MICROS);
            return;
        }
        Work next = Collections.min(unfinished, Comparator.comparingLong(work -> work.dueAt));
        if (node.timers().isDue(next.dueAt)) {
            stepping = true;
            starter.accept(new FillJob(leading, next.shard, next.index, next.stepRows, next));
        }
    }

    private void seek(Catalog code) {
        seeking = true;
        Runnable finding = () -> {
            Snapshot state = leading.ledger().tip().state();
            unfinished = workIn(state, code);
            if (!enciphering && !lackingCiphers(state, code).isEmpty()) {
                enciphering = true;
                starter.accept(this::giveCiphers);
            }
            seeking = false;
            if (!purging && removedIndex(state).isPresent()) {
                purging = true;
                starter.accept(this::purge);
            }
        };
        leading.loads().attempt(finding, () -> seek(code));
    }

    private List<Work> workIn(Snapshot state, Catalog code) {
        List<Work> found = new ArrayList<>();
        for (Shard shard : code.shards()) {
            for (IndexType index :
                    shard.group() == node.group() ? shard.service().indexes() : List.<IndexType>of()) {
                IndexFill fill = IndexFills.find(state, shard, index);
                if (fill.stage() != Stage.WHOLE) {
                    byte[] rows =
                            new Encoder().i64(shard.prefixOf(index.table())).toBytes();
                    found.add(new Work(shard, index, fill, state.estimateRows(rows, StateKeys.after(rows))));
                }
            }
        }
        return found;
    }

    private List<Map.Entry<Shard, IndexType>> lackingCiphers(Rows state, Catalog code) {
        return code.shards().stream()
                .filter(shard -> shard.group() == node.group())
                .flatMap(shard -> shard.service().indexes().stream()
                        .filter(index -> IndexFills.lacksCipher(state, shard, index))
                        .map(index -> Map.entry(shard, index)))
                .toList();
    }

    /** For the indexes of cluster version 5. It needs no room, so a full group's indexes can be paged through too. */
    private boolean giveCiphers(BlockBuilder builder) {
        for (var lacking : lackingCiphers(builder.run().state(), builder.run().catalog())) {
            if (builder.gate().admits(Writer.NEW_WORK, lacking.getKey().name())) {
                builder.want();
                IndexFills.giveCipher(
                        builder.writes(),
                        lacking.getKey(),
                        lacking.getValue(),
                        node.settings().foundingSecret());
            }
        }
        builder.whenLogged(() -> {
            // A paused shard is found again.
            enciphering = false;
            catalog = null;
        });
        return true;
    }

    private static Optional<Leftovers.Table> removedIndex(Rows state) {
        return Leftovers.of(state).tables().stream()
                .filter(Leftovers.Table::isOfIndex)
                .findFirst();
    }

    private boolean purge(BlockBuilder builder) {
        Optional<Leftovers.Table> removed = removedIndex(builder.run().state());
        if (removed.isEmpty()) {
            builder.whenLogged(() -> {
                // A later job of the same block may have removed another.
                purging = false;
                catalog = null;
            });
            return true;
        }
        builder.want();
        var _ = DropJob.purgeSome(builder, removed.get().toString());
        return false;
    }

    /** How many indexes are being filled or checked, once for each of this group's shards. */
    public long count() {
        return unfinished.size();
    }

    public Stream<String> warnings() {
        return unfinished.stream().map(work -> work.index).distinct().map(this::describe);
    }

    private String describe(IndexType index) {
        List<Work> all =
                unfinished.stream().filter(work -> work.index.equals(index)).toList();
        Stage stage =
                Collections.min(all.stream().map(work -> work.fill.stage()).toList());
        List<Work> last =
                all.stream().filter(work -> work.fill.stage() == stage).toList();
        long done = last.stream().mapToLong(work -> work.fill.rows()).sum();
        long rows =
                Math.max(done, last.stream().mapToLong(work -> work.tableRows).sum());
        String progress = switch (stage) {
            case CLEARING -> "compared " + done + " earlier entries with their rows";
            case FILLING, SKIPPING, RETRYING -> "entered " + done + " of about " + rows + " rows";
            case CHECKING -> "checked " + done + " of about " + rows + " keys for duplicates";
            case AUDITING_ENTRIES -> "compared " + done + " entries with their rows";
            case AUDITING_ROWS, WHOLE -> "compared " + done + " of about " + rows + " rows with their entries";
        };
        return (stage.servesScans() ? "it is checking the index " : "it is filling the index ") + index + ", and has "
                + progress + " in " + last.size()
                + (last.size() == 1 ? " shard" : " shards")
                + last.stream()
                        .map(work -> work.trouble)
                        .filter(Objects::nonNull)
                        .findFirst()
                        .map(trouble -> "; " + trouble)
                        .orElse("");
    }
}
