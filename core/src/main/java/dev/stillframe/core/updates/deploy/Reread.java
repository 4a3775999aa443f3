package dev.stillframe.core.updates.deploy;

import dev.stillframe.core.across.message.Channel;
import dev.stillframe.core.across.message.FailedMessages;
import dev.stillframe.core.across.message.Letter;
import dev.stillframe.core.across.message.Timer;
import dev.stillframe.core.across.move.Move;
import dev.stillframe.core.app.Program;
import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.catalog.Consent;
import dev.stillframe.core.group.catalog.DoubtfulKey;
import dev.stillframe.core.group.catalog.Erasures;
import dev.stillframe.core.group.catalog.Leftovers;
import dev.stillframe.core.group.catalog.Placement;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.updates.lead.FieldCheck;
import dev.stillframe.core.updates.lead.StoredDataCheck;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a group's rows and messages with a release that is to be deployed. They may have been written by any version,
 * and a constructor may refuse anything, so only the data can tell. One thread at a time uses this.
 */
final class Reread {
    private static final int PAGE_ROWS = 1000;
    private static final int PAGE_BYTES = 1 << 20;

    /** A turn's work, in steps of service code. A value counts for some more. */
    private static final long SLICE_STEPS = 5_000_000;

    private static final int VALUE_STEPS = 50;

    private static final Timer.Place FIRST_CALL = Timer.Place.ofCall(0);

    /**
     * @param mayPass whether all that stands in the way is messages in queues
     * @param newKeyBytes about the room that the release's new unique indexes need
     */
    record Verdict(List<String> obstacles, boolean mayPass, long newKeyBytes) {}

    private final Rows state;
    private final List<String> dropped;
    private final StoredDataCheck lasting;
    private final StoredDataCheck queued;

    /** Each gives the tries of some stored values. */
    private final Deque<Supplier<Stream<Runnable>>> sources = new ArrayDeque<>();

    private Iterator<Runnable> current = Collections.emptyIterator();
    private long newKeyBytes;

    Reread(Rows state, @Nullable Placement deployed, Placement next, Consent consent, Limits limits) {
        Program running = deployed == null ? null : deployed.program();
        this.state = state;
        this.dropped = Leftovers.of(state).services().stream()
                .filter(Leftovers.Service::dropped)
                .map(Leftovers.Service::name)
                .toList();
        this.lasting = new StoredDataCheck(state, deployed, next, consent, limits);
        this.queued = lasting.anew();
        Program trusted = isUnchecked(state, next) ? null : running;
        doubtfulTables(trusted, next)
                .forEach(table -> next.shardsOf(table.service()).stream()
                        .filter(shard -> !Move.isPartial(state, shard.name()))
                        .forEach(shard -> sources.add(() -> rows(shard, table))));
        Erasures doubtful = Erasures.doubtful(consent.erased(), next.program(), state, running);
        List<DoubtfulKey> keys = DoubtfulKey.allFor(consent.erased(), next.program(), state, running);
        if (!doubtful.isEmpty() || !keys.isEmpty()) {
            Leftovers left = Leftovers.of(state).after(deployed, next, state);
            doubtful.leftTables(left, next).forEach(this::addLeft);
            keys.forEach(
                    key -> left.tablesOf(key.service(), key.slot(), next).forEach(table -> addLeft(table, key.slot())));
        }
        if (!doubtful.isEmpty() || next.program().mayRefuseMessagesOf(trusted)) {
            addQueues();
            addTimersAndFailures();
        }
        if (!doubtful.isEmpty() || next.program().mayRefuseMessagesOf(trusted) || removesCallback(running, next)) {
            addOutsideCalls();
        }
    }

    /** Whether one release could fail to read anything that another reads. */
    static boolean isNeeded(Rows state, @Nullable Placement deployed, Placement next, Consent consent) {
        Program running = deployed == null ? null : deployed.program();
        if (!Erasures.doubtful(consent.erased(), next.program(), state, running).isEmpty()
                || !DoubtfulKey.allFor(consent.erased(), next.program(), state, running)
                        .isEmpty()) {
            return true;
        }
        if (deployed != null && deployed.release().equals(next.release())) {
            return !consent.erased().isEmpty() && isUnchecked(state, next);
        }
        Program trusted = deployed == null || isUnchecked(state, next) ? null : deployed.program();
        return doubtfulTables(trusted, next).findAny().isPresent()
                || next.program().mayRefuseMessagesOf(trusted)
                || removesCallback(running, next);
    }

    /** Whether a rollback removes a whole service that may have outside calls. */
    private static boolean removesCallback(@Nullable Program running, Placement next) {
        return running != null
                && running.services().stream()
                        .filter(service -> next.program().service(service.name()) == null)
                        .flatMap(service -> service.methods().stream())
                        .anyMatch(method -> method.kind() == ServiceMethod.Kind.CALLBACK);
    }

    /** If so, the running release may lack stored fields, so that it says nothing to have the same types. */
    private static boolean isUnchecked(Rows state, Placement next) {
        return !Erasures.areOnRecord(state, next.release().application());
    }

    /** Reads some more, and returns whether all has been read. */
    boolean advance() {
        for (long until = steps() + SLICE_STEPS; steps() < until; until -= VALUE_STEPS) {
            if (current.hasNext()) {
                current.next().run();
            } else if (sources.isEmpty()) {
                return true;
            } else {
                current = sources.removeFirst().get().iterator();
            }
        }
        return false;
    }

    Verdict verdict() {
        List<FieldCheck.Finding> fields = Stream.of(lasting, queued)
                .flatMap(check -> check.fields().values().stream())
                .toList();
        List<String> all = Stream.of(lasting.obstacles(), queued.obstacles(), FieldCheck.adviceOn(fields))
                .flatMap(List::stream)
                .distinct()
                .toList();
        return new Verdict(all, !all.isEmpty() && lasting.obstacles().isEmpty(), newKeyBytes);
    }

    /** Reads all the rest, and returns the obstacles that are fields. */
    List<String> lackedFields() {
        for (boolean ended = false; !ended; ) {
            ended = advance();
        }
        return Stream.of(lasting, queued)
                .flatMap(check -> check.fields().keySet().stream())
                .distinct()
                .toList();
    }

    private long steps() {
        return lasting.steps() + queued.steps();
    }

    private static Stream<TableType> doubtfulTables(@Nullable Program running, Placement next) {
        return next.program().services().stream()
                .flatMap(service -> service.tables().stream())
                .filter(table -> table.mayRefuseRowsOf(running));
    }

    private Stream<Runnable> rows(Shard shard, TableType table) {
        return rows(shard.prefixOf(table)).map(row -> () -> {
            lasting.tryRow(shard, table, row);
            newKeyBytes += lasting.newKeyBytes(table, row);
        });
    }

    private Stream<Entry> rows(long prefix) {
        byte[] first = new Encoder().i64(prefix).toBytes();
        Function<byte[], List<Entry>> page =
                from -> state.scan(from, StateKeys.after(first), PAGE_ROWS, PAGE_BYTES, false);
        return Stream.iterate(page.apply(first), rows -> !rows.isEmpty(), rows -> page.apply(keyAfter(rows.getLast())))
                .flatMap(List::stream);
    }

    private static byte[] keyAfter(Entry row) {
        return Arrays.copyOf(row.key(), row.key().length + 1);
    }

    private void addLeft(Leftovers.Table table, String slot) {
        sources.add(() -> rows(table.prefix()).map(row -> () -> lasting.tryLeft(table.service(), slot, row.value())));
    }

    private void addQueues() {
        for (Channel channel : Channel.queued(state)) {
            sources.add(() -> channel.waiting(state).map(letter -> () -> {
                queued.requireNoneOf(dropped, channel.to());
                if (letter.callback() != null) {
                    queued.requireNoSenderOf(dropped, channel, state);
                }
                if (letter.wasTimer()) {
                    queued.tryKept(channel, letter);
                } else {
                    queued.tryLetter(channel, letter);
                }
            }));
        }
    }

    private void addTimersAndFailures() {
        for (String shard : Timer.shards(state)) {
            sources.add(() -> Timer.between(state, shard, Timer.Place.FIRST, FIRST_CALL)
                    .map(timer -> () -> {
                        lasting.requireNoneOf(dropped, shard);
                        tryLasting(timer.channel(), timer.letter());
                    }));
        }
        sources.add(() -> FailedMessages.all(state)
                .map(failed -> () ->
                        tryLasting(failed.message().channel(), failed.message().letter())));
    }

    private void addOutsideCalls() {
        for (String shard : Timer.shards(state)) {
            sources.add(() -> Timer.between(state, shard, FIRST_CALL, Timer.Place.END)
                    .map(call -> () -> {
                        lasting.requireNoneOf(dropped, shard);
                        lasting.tryOutsideCall(call.channel(), call.letter());
                    }));
        }
    }

    private void tryLasting(Channel channel, Letter letter) {
        lasting.requireNoneOf(dropped, channel.to());
        lasting.tryKept(channel, letter);
    }
}
