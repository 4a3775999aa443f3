package dev.stillframe.core.fetch;

import dev.stillframe.core.cache.RowCache;
import dev.stillframe.core.cache.Warming;
import dev.stillframe.core.catalog.Catalog;
import dev.stillframe.core.catalog.Catalogs;
import dev.stillframe.core.chain.Conclusion;
import dev.stillframe.core.chain.Extras;
import dev.stillframe.core.chain.GroupView;
import dev.stillframe.core.chain.GuessedRow;
import dev.stillframe.core.chain.Lookup;
import dev.stillframe.core.chain.Question;
import dev.stillframe.core.chain.Source;
import dev.stillframe.core.chain.Terms;
import dev.stillframe.core.cluster.Limit;
import dev.stillframe.core.ledger.AppliedBlock;
import dev.stillframe.core.ledger.Ledger;
import dev.stillframe.core.link.Hop;
import dev.stillframe.core.node.Node;
import dev.stillframe.core.state.RowBatch;
import dev.stillframe.core.wire.Decoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Rows from the running cluster: this group's from its own snapshots, and the others' through an {@link Upstream}. */
public final class ClusterSource implements Source {
    private final Node node;
    private final Ledger ledger;
    private final Catalogs catalogs;
    private final BooleanSupplier serving;
    private final RowCache cache;
    private final Copies copies;
    private final Upstream[] upstreams;
    private final Corner corner;
    private final BitSet active = new BitSet();

    /** {@code serving} says whether this replica may answer from its own state. */
    public ClusterSource(Node node, Ledger ledger, Catalogs catalogs, BooleanSupplier serving) {
        this.node = node;
        this.ledger = ledger;
        this.catalogs = catalogs;
        this.serving = serving;
        this.cache = new RowCache(
                node.settings().heapShareBytes(Limit.ROW_CACHE_HEAP_PERCENT),
                node.settings().hasGrid());
        this.copies = new Copies(node.settings().heapShareBytes(Limit.TABLE_COPY_HEAP_PERCENT));
        this.corner = new Corner(node);
        this.upstreams = new Upstream[node.topology().groups()];
        SteadyReplica.RoundTrip everywhere = new SteadyReplica.RoundTrip(256);
        Arrays.setAll(
                upstreams, group -> new Upstream(node, group, cache, copies, new SteadyReplica(node, everywhere)));
    }

    @Override
    public void lookUp(Lookup lookup) {
        GroupView group = lookup.group();
        AppliedBlock own =
                group.number() == node.group() && serving.getAsBoolean() ? ledger.atFrame(group.frame()) : null;
        if (own == null) {
            stirred(group.number()).lookUp(lookup);
        } else {
            group.setHeight(own.height());
            fillFrom(own, lookup);
        }
    }

    @Override
    public @Nullable Decoder cached(GroupView group, byte[] key, int hash) {
        if (group.number() != node.group()) {
            return stirred(group.number()).cached(key, hash, group.frame());
        }
        return hasFollowed(node.group(), group.frame()) ? ownFeed().find(key, hash, group.frame()) : null;
    }

    @Override
    public void ready(List<GuessedRow> rows, long frame) {
        Warming warming = new Warming(rows.size());
        for (GuessedRow row : rows) {
            upstreams[row.group()].feed().addTo(warming, row.key(), row.hash());
        }
        warming.run();
        List<GuessedRow> own = new ArrayList<>();
        for (int i = 0; i < rows.size(); i++) {
            if (warming.missed(i) && rows.get(i).group() == node.group()) {
                own.add(rows.get(i));
            }
        }
        AppliedBlock block = own.size() > 1 && hasFollowed(node.group(), frame) ? ledger.atFrame(frame) : null;
        if (block != null) {
            RowBatch batch = new RowBatch();
            own.forEach(row -> batch.add(block.state(), row.key()));
            batch.forEachUpTo(
                    RowCache.MOST_ENTRY_BYTES,
                    (value, i) ->
                            ownFeed().remember(own.get(i).key(), own.get(i).hash(), value, frame));
        }
    }

    @Override
    public long changedAt(int group, int table) {
        return upstreams[group].feed().changedAt(table);
    }

    @Override
    public boolean hasFollowed(int group, long frame) {
        Feed feed = upstreams[group].feed();
        if (group != node.group()) {
            return feed.covers(frame);
        }
        if (!serving.getAsBoolean()) {
            return false;
        }
        // A rebuild can end at the height that the feed has reached, and so leave no gap.
        feed.forgetThrough(ledger.replacedAt());
        if (!feed.covers(frame) && ledger.hasSealed(frame)) {
            feed.receive(Changes.after(feed.height(), ledger));
        }
        return feed.covers(frame);
    }

    @Override
    public @Nullable Catalog catalog(byte @Nullable [] deployment) {
        return catalogs.of(deployment);
    }

    @Override
    public Catalog likelyCatalog() {
        return catalogs.newest();
    }

    @Override
    public boolean movesCalls() {
        return true;
    }

    @Override
    public void move(int group, Question question, Terms terms, Extras extras, Consumer<Conclusion> done) {
        stirred(group).move(question, terms, extras, done);
    }

    @Override
    public @Nullable String trouble(int group) {
        return upstreams[group].trouble();
    }

    @Override
    public boolean isSilent(int group) {
        return upstreams[group].isSilent();
    }

    public void changes(int from, Changes changes) {
        upstreamOf(from).changed(changes);
    }

    public void fetched(int from, Decoder answer) {
        long id = answer.i64();
        if (!corner.fetched(id, answer, upstreamOf(from).feed())) {
            upstreamOf(from).fetched(from, id, answer);
        }
    }

    public void copied(int from, Copied part) {
        upstreamOf(from).copied(part);
    }

    public void moved(int from, Moved moved) {
        upstreamOf(from).moved(from, moved);
    }

    public void behind(int from, Behind behind) {
        if (!corner.behind(behind)) {
            upstreamOf(from).behind(from, behind);
        }
    }

    public void avoid(int peer) {
        upstreamOf(peer).lags(node.topology().replicaOf(peer));
    }

    /** Sees a message that is passing through, and returns whether it has dealt with it. */
    public boolean intercept(Hop hop) {
        return corner.intercept(hop, stirred(node.topology().groupOf(hop.target())));
    }

    public void linkDown(int peer) {
        upstreamOf(peer).linkDown(node.topology().replicaOf(peer));
    }

    public void turn() {
        for (int group = active.nextSetBit(0); group >= 0; group = active.nextSetBit(group + 1)) {
            upstreams[group].turn();
            active.set(group, upstreams[group].hasErrands());
        }
    }

    public int steadyReplica(int group) {
        return upstreams[group].steadyReplica();
    }

    public long cacheBytes() {
        return cache.usedBytes() + copies.cache.usedBytes();
    }

    /** This group's rows are cached too, since a descent of the tree misses the processor's cache at every level. */
    private void fillFrom(AppliedBlock own, Lookup lookup) {
        lookup.fillFrom(own.state(), node.self());
        if (lookup.range() == null) {
            ownFeed()
                    .remember(
                            lookup.key(),
                            lookup.hash(),
                            lookup.value(),
                            lookup.group().frame());
        }
    }

    private Feed ownFeed() {
        return upstreams[node.group()].feed();
    }

    private Upstream stirred(int group) {
        active.set(group);
        return upstreams[group];
    }

    private Upstream upstreamOf(int peer) {
        return upstreams[node.topology().groupOf(peer)];
    }
}
