package dev.stillframe.core.updates.submit;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.catalog.Equipment;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.block.ShardlessTombstones;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Gives new groups their {@link Equipment}. The first group's leader does so unasked, for each group that was
 * added, so that neither an interrupted {@code group add} nor a restore from the middle of one leaves a group behind.
 * Of those rows, only the endpoints later change without a command to every group, so it goes on {@linkplain EndpointOffers offering} them.
 */
public final class Outfitter {
    private static final long JAR_MICROS = 30_000_000;
    /** A group that is down must not hold up this node's stop. */
    private static final long PROMPT_MICROS = 3_000_000;

    private static final long PAUSE_MICROS = 500_000;

    private final Node node;
    private final Submissions submissions;
    private final Supplier<Rows> certified;
    private final EndpointOffers endpoints;
    private final BitSet equipped = new BitSet();
    private final BitSet asked = new BitSet();
    private int equippedBound;
    private long retryAt;

    public Outfitter(Node node, Submissions submissions, Supplier<Rows> certified) {
        this.node = node;
        this.submissions = submissions;
        this.certified = certified;
        this.endpoints = new EndpointOffers(node, submissions, certified);
    }

    /** For a node that leads its group. */
    public void turn() {
        endpoints.turn();
        Topology topology = node.topology();
        if (Math.max(equippedBound, topology.foundingGroups()) >= topology.groupBound()
                || topology.groupNumbers().getFirst() != node.group()
                || !node.timers().isDue(retryAt)) {
            return;
        }
        List<Integer> lacking = topology.groupNumbers().stream()
                .filter(group -> group >= topology.foundingGroups() && group != node.group() && !equipped.get(group))
                .toList();
        equippedBound = lacking.isEmpty() ? topology.groupBound() : 0;
        retryAt = node.now() + PAUSE_MICROS;
        for (int group : lacking) {
            if (!asked.get(group)) {
                asked.set(group);
                equip(group, response -> {
                    asked.clear(group);
                    equipped.set(group, response instanceof Answer);
                });
            }
        }
    }

    public boolean hasEquipped(int group) {
        return equipped.get(group);
    }

    /** The barrier brings a leader's certified state up to every deployment that was acknowledged. */
    public void equip(int group, Consumer<Response> done) {
        ask(node.group(), new Command.Barrier(), PROMPT_MICROS, done, () -> {
            if (Deployment.isUnconfirmed(certified.get())) {
                done.accept(new Failure(Code.UNAVAILABLE, Topology.groupName(node.group()) + " is new itself"));
                return;
            }
            List<Entry> rows = Equipment.sharedRows(certified.get());
            sendTombstones(group, List.of(), done, () -> sendRows(group, rows, done));
        });
    }

    /** A group that is equipped already says so at the first page. */
    private void sendTombstones(int group, List<Entry> sent, Consumer<Response> failed, Runnable then) {
        Rows state = certified.get();
        node.host().pageWorker().submit(() -> ShardlessTombstones.pageAfter(state, sent), page -> {
            if (page.isEmpty()) {
                then.run();
                return;
            }
            Runnable next = () -> sendTombstones(group, page, failed, then);
            ask(group, new Command.Equip(page, false), PROMPT_MICROS, response -> {
                switch (response) {
                    case Answer _ -> ask(node.group(), new Command.Barrier(), PROMPT_MICROS, failed, next);
                    case Failure failure when failure.code() == Code.CONFLICT -> then.run();
                    case Failure _ -> failed.accept(response);
                }
            });
        });
    }

    private void sendRows(int group, List<Entry> rows, Consumer<Response> done) {
        Command last = new Command.Equip(Equipment.withoutJars(rows), true);
        ask(group, last, PROMPT_MICROS, response -> {
            if (response instanceof Failure failure && failure.code() == Code.CONFLICT) {
                sendJars(group, rows.stream().filter(Equipment::isJar).iterator(), last, done);
            } else {
                done.accept(response);
            }
        });
    }

    private void sendJars(int group, Iterator<Entry> jars, Command last, Consumer<Response> done) {
        if (jars.hasNext()) {
            ask(
                    group,
                    new Command.Equip(List.of(jars.next()), false),
                    JAR_MICROS,
                    done,
                    () -> sendJars(group, jars, last, done));
        } else {
            ask(group, last, JAR_MICROS, done);
        }
    }

    private void ask(int group, Command command, long allowedMicros, Consumer<Response> failed, Runnable then) {
        ask(group, command, allowedMicros, response -> {
            if (response instanceof Answer) {
                then.run();
            } else {
                failed.accept(response);
            }
        });
    }

    private void ask(int group, Command command, long allowedMicros, Consumer<Response> done) {
        submissions.submit(group, command, 0, node.now() + allowedMicros, (response, _) -> done.accept(response));
    }
}
