package dev.stillframe.core.updates.outside;

import dev.stillframe.core.across.outside.Endpoints;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.runtime.host.OutsideReply;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.metrics.Gauge;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.lead.Job;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * One term's tries of outside calls. A try is sent once the block that began it is certified, and so the call's own update is too.
 * Whatever this forgets is tried again when the time that block stored has come. The replica's thread owns it.
 */
public final class Dialer {
    private static final long WARNED_MICROS = 60_000_000;

    /** A try whose end is yet to be stored. */
    record Ended(Attempt attempt, OutsideReply reply) {}

    private record Trouble(String problem, long at) {}

    private final Node node;
    private final Ledger ledger;
    private final Consumer<Job> starter;
    private final CallsJob job;
    private final Deque<Attempt> uncertified = new ArrayDeque<>();
    private final Deque<Ended> ended = new ArrayDeque<>();
    private final Map<String, EndpointLoad> loads = new TreeMap<>();
    private final Map<String, Trouble> troubles = new TreeMap<>();
    private long seenHeight = -1;
    private boolean working;

    public Dialer(Node node, Ledger ledger, Consumer<Job> starter) {
        this.node = node;
        this.ledger = ledger;
        this.starter = starter;
        this.job = new CallsJob(node, ended, this::loadOf, uncertified::add);
    }

    /** Even an idle group makes several blocks a second, so no call needs an alarm of its own. */
    public void turn() {
        while (!uncertified.isEmpty()
                && uncertified.element().stamp() <= ledger.certified().stamp()) {
            send(uncertified.remove());
        }
        if (!working && (seenHeight != ledger.tip().height() || !ended.isEmpty())) {
            seenHeight = ledger.tip().height();
            working = Endpoints.wereEverSet(ledger.tip().state());
            if (working) {
                starter.accept(job);
            }
        }
    }

    public void ended(Job over) {
        working &= !(over instanceof CallsJob);
    }

    private EndpointLoad loadOf(String queue) {
        return loads.computeIfAbsent(queue, _ -> new EndpointLoad());
    }

    private void send(Attempt attempt) {
        if (node.now() > attempt.sendBy()) {
            ended.add(new Ended(attempt, new OutsideReply.Unsent("its group was slow to commit the try")));
            return;
        }
        node.counters().increment(Counter.OUTSIDE_TRIES);
        node.host().outside().send(attempt.request(), reply -> {
            ended.add(new Ended(attempt, reply));
            note(attempt, reply);
            node.timers().wakeIn(0);
        });
    }

    /** One customer's trouble says nothing of the endpoint. */
    private void note(Attempt attempt, OutsideReply reply) {
        String endpoint = attempt.request().endpoint().name();
        if (attempt.request().customer().isEmpty() && Verdict.of(reply, false) instanceof Verdict.TryAgain again) {
            troubles.put(endpoint, new Trouble(again.problem(), node.now()));
        } else {
            troubles.remove(endpoint);
        }
    }

    public Stream<String> warnings() {
        Endpoints endpoints = Endpoints.of(ledger.certified().state());
        return Stream.concat(
                endpoints.paused().stream()
                        .map(name -> "calls to the endpoint " + name
                                + " are paused, as after a restore, until `stillframe endpoint resume " + name
                                + "`"),
                troubles.entrySet().stream()
                        .filter(each -> node.now() - each.getValue().at() < WARNED_MICROS)
                        .map(each -> "the last try of the endpoint " + each.getKey() + " failed, since "
                                + each.getValue().problem() + ": see `stillframe calls list`"));
    }

    /** A group that has never had an endpoint shows none. */
    public void gauges(BiConsumer<Gauge, Long> gauge) {
        if (Endpoints.wereEverSet(ledger.certified().state())) {
            gauge.accept(
                    Gauge.OUTSIDE_TRIES_UNDER_WAY,
                    loads.values().stream().mapToLong(EndpointLoad::tries).sum());
        }
    }
}
