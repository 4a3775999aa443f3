package dev.stillframe.core.reads.chain;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.catalog.Placement;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.runtime.call.Heights;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The groups that one chain has entered, with the height and the code of each. Which code a group runs is itself a row.
 * Where that is not at hand, calls start on the likeliest code while the row travels with their first. No chain ends
 * before every such guess is confirmed, and a wrong one starts it again.
 */
final class TouchedGroups {
    static final byte[] DEPLOYMENT_KEY = Deployment.key();

    private final Chain chain;

    /** By group, the code on which its calls run. Null for a group that has not been entered. */
    private @Nullable Catalog[] catalogs;

    /** By group, the release of the last call that was found to run there. */
    private @Nullable Placement[] running;

    private Heights heights;
    private final List<Integer> guessed = new ArrayList<>(0);
    private boolean callsAway;

    /** A group whose code the chain awaits, and whose jar may never come here. */
    private int lackingJar = Topology.NO_GROUP;

    TouchedGroups(Chain chain) {
        this.chain = chain;
        this.catalogs = new Catalog[chain.chains.settings.topology().groups()];
        this.running = new Placement[catalogs.length];
        this.heights = new Heights(catalogs.length);
    }

    /** The code that a group runs, or a guess of it. */
    Catalog enter(int group) {
        Catalog known = group < catalogs.length ? catalogs[group] : null;
        return known != null ? known : enterFirst(group);
    }

    /** Enters a shard's group, and returns whether that runs this very shard, as far as is known. */
    boolean runs(Shard shard) {
        int group = shard.group();
        if (group < running.length && running[group] == shard.placement()) {
            return true;
        }
        boolean runs = enter(group).runs(shard);
        running[group] = runs ? shard.placement() : null;
        return runs;
    }

    private Catalog enterFirst(int group) {
        if (group >= catalogs.length) {
            catalogs = Arrays.copyOf(catalogs, group + 1);
            running = Arrays.copyOf(running, group + 1);
        }
        Catalog catalog = confirmed(group);
        if (catalog == null) {
            catalog = chain.chains.source.likelyCatalog();
            guessed.add(group);
        }
        catalogs[group] = catalog;
        return catalog;
    }

    /** Compares the guesses with the rows that have come, and returns false if one was wrong. */
    boolean confirmGuesses() {
        lackingJar = Topology.NO_GROUP;
        boolean right = true;
        for (int i = guessed.size() - 1; i >= 0; i--) {
            int group = guessed.get(i);
            Catalog actual = confirmed(group);
            if (actual != null) {
                right &= actual == catalogs[group];
                guessed.remove(i);
            }
        }
        return right;
    }

    boolean areConfirmed() {
        return guessed.isEmpty();
    }

    void clear() {
        Arrays.fill(catalogs, null);
        Arrays.fill(running, null);
        heights = new Heights(catalogs.length);
        guessed.clear();
    }

    /** Of the groups that are confirmed, and those that moved calls entered. */
    Heights heights() {
        return heights;
    }

    /** Every group that was entered here, whether or not its height has come. */
    IntStream entered() {
        return IntStream.range(0, catalogs.length).filter(group -> catalogs[group] != null);
    }

    /** Why a group that was entered holds the chain up, if one does. */
    @Nullable
    String trouble() {
        if (lackingJar != Topology.NO_GROUP) {
            return "this node lacks a jar that " + Topology.groupName(lackingJar) + " runs: deploy again";
        }
        return entered()
                .mapToObj(chain.chains.source::trouble)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    void callLeft() {
        callsAway = true;
    }

    boolean hasCallsAway() {
        return callsAway;
    }

    /** Notes a group's height and returns its code, or else has the chain wait for what is missing and returns null. */
    private @Nullable Catalog confirmed(int group) {
        Source source = chain.chains.source;
        GroupState state = source.stateOf(group, chain.terms.frame());
        if (state == null) {
            Lookup row = chain.lookups.await(group, DEPLOYMENT_KEY);
            if (!row.isFilled()) {
                return null;
            }
            Catalog catalog = source.catalog(row.value());
            if (catalog == null) {
                chain.await();
                source.load(row.value(), chain.terms.deadlineAt(), () -> lackingJar = group, chain::arrived);
                return null;
            }
            state = new GroupState(row.height(), catalog);
        }
        if (!heights.add(group, state.height())) {
            throw new IllegalStateException("one frame has two heights of " + Topology.groupName(group));
        }
        return state.catalog();
    }
}
