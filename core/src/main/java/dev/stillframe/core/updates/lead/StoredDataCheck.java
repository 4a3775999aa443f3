package dev.stillframe.core.updates.lead;

import dev.stillframe.core.across.message.Channel;
import dev.stillframe.core.across.message.Letter;
import dev.stillframe.core.across.message.MergedQueues;
import dev.stillframe.core.app.Allowance;
import dev.stillframe.core.app.IndexEntry;
import dev.stillframe.core.app.IndexType;
import dev.stillframe.core.app.OverBudget;
import dev.stillframe.core.app.Program;
import dev.stillframe.core.app.RowExpiry;
import dev.stillframe.core.app.RowOwner;
import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.app.ServiceType;
import dev.stillframe.core.app.StoredType;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.app.TypeHistory;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.codec.Codec;
import dev.stillframe.core.codec.EqualMembers;
import dev.stillframe.core.group.catalog.Consent;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.catalog.Homes;
import dev.stillframe.core.group.catalog.LeftExpiries;
import dev.stillframe.core.group.catalog.LeftVersions;
import dev.stillframe.core.group.catalog.Leftovers;
import dev.stillframe.core.group.catalog.LostReleases;
import dev.stillframe.core.group.catalog.PastReleases;
import dev.stillframe.core.group.catalog.PastTypes;
import dev.stillframe.core.group.catalog.Placement;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.catalog.TypeRecovery;
import dev.stillframe.core.group.run.Budget;
import dev.stillframe.core.group.run.Tables;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.runtime.call.Result;
import dev.stillframe.core.sandbox.Faults;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Tries rows and messages with a release that is to be deployed: it must read them, take them for what their writers
 * meant, and {@linkplain FieldCheck know their fields}. What the deployed release cannot read either is no obstacle, since that would keep out its fix. One thread at a
 * time uses this.
 */
public final class StoredDataCheck {
    private static final int MOST_REASON_CHARS = 300;

    private final @Nullable Program deployed;
    private final Limits limits;
    private final Rows state;
    private final Consent consent;
    private final Homes homes;
    private final Leftovers leftovers;

    /** The services that an earlier release of Stillframe has removed, each with the step that would put it on record. */
    private final Map<String, String> unrecorded;

    private final boolean rollback;
    private final boolean quarantined;

    /** Whether the group needs this release to rejoin. If so, a row in the wrong shard stays, since the update that deleted it is lost. */
    private final boolean repeated;

    /** Whether an obstacle has the message of an exception, which can quote any row. */
    private final boolean quotesData;

    private final Function<String, TypeHistory> historyOf;
    private final Function<ServiceMethod, @Nullable String> missingStepOf;
    private final Map<String, Shard> shards;
    private final Map<String, String> obstacles = new LinkedHashMap<>();
    /** By the prefixes of left tables. */
    private final Map<Long, Boolean> returnsToLastJar = new HashMap<>();

    private final FieldCheck fieldCheck;
    private final Map<String, FieldCheck.Finding> fields = new LinkedHashMap<>();
    private long steps;

    public StoredDataCheck(Rows state, @Nullable Placement deployed, Placement next, Consent consent, Limits limits) {
        Program running = deployed == null ? null : deployed.program();
        String application = next.release().application();
        Map<String, TypeHistory> histories = new HashMap<>();
        this.fieldCheck = new FieldCheck(state, running, next.program(), consent.erased());
        this.state = state;
        this.consent = consent;
        this.homes = next.homes();
        this.leftovers = Leftovers.of(state);
        this.deployed = running;
        this.quotesData = true;
        this.shards = next.shards().collect(Collectors.toMap(Shard::name, shard -> shard));
        this.limits = limits;
        this.rollback = PastReleases.isRollback(state, next.release());
        this.quarantined = Deployment.of(state.get(Deployment.key())).quarantined();
        this.repeated = quarantined && LostReleases.includes(state, next.release());
        this.unrecorded = new HashMap<>();
        for (Leftovers.Service removed : leftovers.services()) {
            String step = removed.dropped() ? null : TypeRecovery.missingStep(state, next.release(), removed.name());
            if (step != null) {
                unrecorded.put(removed.name(), step);
            }
        }
        Map<ServiceMethod, Optional<String>> missingSteps = new HashMap<>();
        this.missingStepOf = method -> missingSteps
                .computeIfAbsent(
                        method, _ -> Optional.ofNullable(TypeRecovery.missingStep(state, next.release(), method)))
                .orElse(null);
        this.historyOf =
                service -> histories.computeIfAbsent(service, _ -> PastTypes.of(state, application, service, running));
    }

    private StoredDataCheck(StoredDataCheck other, boolean quotesData) {
        this.quotesData = quotesData;
        this.fieldCheck = other.fieldCheck;
        this.state = other.state;
        this.consent = other.consent;
        this.homes = other.homes;
        this.leftovers = other.leftovers;
        this.unrecorded = other.unrecorded;
        this.deployed = other.deployed;
        this.shards = other.shards;
        this.limits = other.limits;
        this.rollback = other.rollback;
        this.quarantined = other.quarantined;
        this.repeated = other.repeated;
        this.historyOf = other.historyOf;
        this.missingStepOf = other.missingStepOf;
    }

    /** One for the same releases, which has tried nothing. */
    public StoredDataCheck anew() {
        return new StoredDataCheck(this, quotesData);
    }

    /** The same, with obstacles that any caller may be told. They have only names from the code. */
    StoredDataCheck anewForCaller() {
        return new StoredDataCheck(this, false);
    }

    /** The obstacles that are fields, by their reasons. */
    public Map<String, FieldCheck.Finding> fields() {
        return Collections.unmodifiableMap(fields);
    }

    /** The first reason for each table and each method, and one for each of their fields that stands in the way. */
    public List<String> obstacles() {
        return List.copyOf(obstacles.values());
    }

    /** The work so far, in steps of service code. A value also counts for its length. */
    public long steps() {
        return steps;
    }

    /** The release's shard of this name, or that into which it was merged. */
    @Nullable
    Shard shard(String name) {
        return shards.get(MergedQueues.heirOf(
                homes, each -> shards.containsKey(each) || leftovers.serviceOf(each) != null, name));
    }

    public void tryRow(Shard shard, TableType table, Entry row) {
        String what = table + ": cannot read a row";
        judgeFields(shard, table, "row", StoredType.of(table), row.value());
        judge(shard, what, row.value().length, reader -> {
            TableType own = reader.rowsOf(table);
            if (own != null) {
                Object key = Tables.findableKey(own, row.key());
                own.value().fromBytes(row.value());
                RowOwner owner = own.owner();
                String misplaced = owner == null || repeated ? null : owner.whyNotIn(key, shard.index(), shard.count());
                if (misplaced != null) {
                    throw new IllegalArgumentException(
                            misplaced + ". Declare the right shard key, or first move such rows");
                }
            }
        });
        ServiceType service = deployedAs(shard);
        TableType old = service == null ? null : service.rowsOf(table);
        if (old != null
                || !returnsToLastJar.computeIfAbsent(
                        shard.prefixOf(table), _ -> LeftVersions.wasLastIn(state, shard, table))) {
            judgeMembers(
                    shard,
                    what,
                    row.value(),
                    reader -> Optional.ofNullable(reader.rowsOf(table)).map(TableType::value));
        }
        table.indexes().forEach(index -> tryEntry(shard, index, row));
        RowExpiry expiry = table.expiry();
        if (expiry != null) {
            tryLifetime(
                    shard,
                    table,
                    expiry,
                    old == null ? LeftExpiries.of(state, shard, table) : old.expiry(),
                    row.value());
            tryInstant(shard, table, expiry, old, row.value());
        }
    }

    /** About what a row's entries will take in the unique indexes that the release adds. A row that the function fails on gets none. */
    public long newKeyBytes(TableType table, Entry row) {
        List<@Nullable IndexEntry> entries = new ArrayList<>();
        for (IndexType index : table.indexes()) {
            if (index.isUnique() && index.counterpartIn(deployed) == null) {
                var _ = failureOf(_ -> entries.add(index.entryOf(row.key(), row.value())), table.service());
            }
        }
        return entries.stream()
                .filter(Objects::nonNull)
                .mapToLong(IndexEntry::storedBytes)
                .sum();
    }

    /** No row may be due sooner than it was, unless the operator has named its table. */
    private void tryLifetime(Shard shard, TableType table, RowExpiry expiry, @Nullable RowExpiry old, byte[] value) {
        long wasDueMicros = old == null ? RowExpiry.NEVER : old.dueMicros(value, 0, value.length);
        if (expiry.dueMicros(value, 0, value.length) < wasDueMicros
                && !consent.expiring().contains(table.toString())) {
            obstacles.computeIfAbsent(
                    table + ": lifetime",
                    _ -> table + ": this jar's expiry would delete a row in " + shard.name()
                            + (wasDueMicros == RowExpiry.NEVER
                                    ? " that is now kept for ever"
                                    : " sooner than it is now due")
                            + ". To keep such rows, build the jar with the expiry that they have now, if any."
                            + " To let them be deleted for good, deploy it with --expire " + table);
        }
    }

    /** Rows expire by their bytes, so the code must see the instant that those hold, or at least what the deployed code sees. */
    private void tryInstant(Shard shard, TableType table, RowExpiry expiry, @Nullable TableType old, byte[] value) {
        String what = table + ": instant";
        if (obstacles.containsKey(what)) {
            return;
        }
        Object shown = shownIn(table, expiry, value);
        RowExpiry before = old == null ? null : old.expiry();
        if (Objects.equals(shown, expiry.storedIn(value))
                || (old != null
                        && before != null
                        && before.fieldName().equals(expiry.fieldName())
                        && Objects.equals(shown, shownIn(old, before, value)))) {
            return;
        }
        obstacles.put(
                what,
                table + ": its constructor changes the field " + expiry.fieldName() + " of a row in " + shard.name()
                        + ", but the row would expire by what is stored. First deploy this version without the table's expiry,"
                        + " and put each row again in a backfill");
    }

    /** A row that cannot be read is another obstacle, so it counts here as it is stored. */
    private @Nullable Object shownIn(TableType table, RowExpiry expiry, byte[] value) {
        List<@Nullable Object> shown = new ArrayList<>(1);
        String failure =
                whyUnreadable(_ -> shown.add(expiry.shownIn(table.value().fromBytes(value))), table.service());
        return failure == null ? shown.getFirst() : expiry.storedIn(value);
    }

    /** An index that both releases have keeps its entries, so both must give a row the same. A row that the deployed one fails on has none yet. */
    private void tryEntry(Shard shard, IndexType index, Entry row) {
        IndexType old = index.counterpartIn(deployed);
        if (old == null || (!obstacles.isEmpty() && obstacles.containsKey(index.toString()))) {
            return;
        }
        List<@Nullable IndexEntry> entries = new ArrayList<>(2);
        Throwable before = failureOf(
                _ -> entries.add(old.entryOf(row.key(), row.value())),
                old.table().service());
        if (before != null && !(before instanceof OverBudget)) {
            return;
        }
        String failure = before != null
                ? describe(before)
                : whyUnreadable(_ -> entries.add(index.entryOf(row.key(), row.value())), shard.service());
        if (failure != null || !Objects.equals(entries.getFirst(), entries.getLast())) {
            obstacles.put(
                    index.toString(),
                    index + ": does not give a row in " + shard.name() + " the key that the deployed version does"
                            + (failure == null ? "" : " (" + failure + ")") + "; " + IndexType.RENAME);
        }
    }

    /** Tries what its receiver will read, and what its sender's callback will be given back. */
    public void tryLetter(Channel channel, Letter letter) {
        tryTypesOf(channel, letter);
        tryCall(shard(channel.to()), letter.method(), letter.kind(), letter.argument(), letter.reply());
        tryCall(shard(channel.from()), letter.callback(), ServiceMethod.Kind.CALLBACK, letter.context(), null);
        requireRecordOf(channel, letter);
    }

    /** A message at one end of which is a dropped service would be taken for the returning one's. */
    public void requireNoneOf(List<String> dropped, String end) {
        Shard shard = shard(end);
        if (shard != null && dropped.contains(shard.service().name())) {
            String name = shard.service().name();
            obstacles.put(
                    name,
                    name + ": was dropped, but some of its messages are left; first finish with `stillframe drop "
                            + name + "`");
        }
    }

    /** So would the outcome of one that a dropped service has sent. That is still to run, so no drop of its sender ends it. */
    public void requireNoSenderOf(List<String> dropped, Channel channel, Rows state) {
        Shard sender = shard(channel.from());
        if (sender != null && dropped.contains(sender.service().name())) {
            String name = sender.service().name();
            Leftovers.Service removed = Leftovers.of(state).serviceOf(channel.to());
            String to = removed == null ? null : removed.name();
            obstacles.putIfAbsent(
                    name,
                    name + ": was dropped, but its messages to " + channel.to() + " still wait to call it back; "
                            + (to == null
                                    ? "let them run first: see `stillframe messages list`"
                                    : "first deploy a version that has " + to
                                            + ", with an empty service in the place of " + name
                                            + ", or `stillframe drop " + to + "`"));
        }
    }

    /** A timer or a failed message, which a rollback may leave for the version that can read it. */
    public void tryKept(Channel channel, Letter letter) {
        if (rollback) {
            tryTypesOf(channel, letter);
            tryShardOf(shard(channel.to()), letter);
        } else {
            tryLetter(channel, letter);
        }
        requireRecordOf(channel, letter);
    }

    /**
     * The callback of an outside call, which not even a rollback may remove. Only a group that is quarantined leaves it to fail, since
     * it can end no call before it has the release.
     */
    public void tryOutsideCall(Channel channel, Letter letter) {
        if (quarantined) {
            tryKept(channel, letter);
            return;
        }
        tryLetter(channel, letter);
        Shard shard = shard(channel.to());
        ServiceType old = deployed == null ? null : deployed.service(letter.sender());
        if (old != null
                && find(old, letter.method(), letter.kind()) != null
                && (shard == null || find(shard.service(), letter.method(), letter.kind()) == null)) {
            String what = old + "." + letter.method();
            obstacles.put(
                    what,
                    what
                            + ": was removed, but outside calls still need it; see `stillframe calls list`. First let them end,"
                            + " or fail them with `stillframe endpoint remove`, and then `stillframe calls drop` the failed ones");
        }
    }

    /** One that can be read will run where it lies. */
    private void tryShardOf(@Nullable Shard shard, Letter letter) {
        ServiceMethod method = shard == null ? null : find(shard.service(), letter.method(), letter.kind());
        if (shard != null
                && method != null
                && whyUnreadable(_ -> method.argument().fromBytes(letter.argument()), shard.service()) == null) {
            tryCall(shard, letter.method(), letter.kind(), letter.argument(), null);
        }
    }

    /** An earlier release of Stillframe may have removed a method and kept its service. */
    private void requireRecordOf(Channel channel, Letter letter) {
        requireRecordOf(shard(channel.to()), letter.method(), letter.kind());
        requireRecordOf(shard(channel.from()), letter.callback(), ServiceMethod.Kind.CALLBACK);
    }

    private void requireRecordOf(@Nullable Shard shard, @Nullable String name, ServiceMethod.Kind kind) {
        ServiceMethod method = shard == null || name == null ? null : find(shard.service(), name, kind);
        if (shard != null && method != null) {
            judgeTypes(shard, method + ": cannot read a message", history -> {
                String step = history.has(method) ? null : missingStepOf.apply(method);
                return step == null ? null : "no record says which type it has; " + step;
            });
        }
    }

    /** Only whether it would run with other values than were sent. It may still fail to run. */
    private void tryTypesOf(Channel channel, Letter letter) {
        byte[] outcome = letter.reply() instanceof Result.Value(byte[] value) ? value : null;
        if (!consent.erased().isEmpty()) {
            tryLeft(
                    serviceOf(channel.to()),
                    StoredType.argumentSlot(letter.method(), letter.kind()),
                    letter.argument());
            if (outcome != null) {
                tryLeft(serviceOf(channel.to()), StoredType.outcomeSlot(letter.method()), outcome);
            }
            if (letter.callback() != null) {
                tryLeft(
                        serviceOf(channel.from()),
                        StoredType.argumentSlot(letter.callback(), ServiceMethod.Kind.CALLBACK),
                        letter.context());
            }
        }
        ServiceMethod handler =
                tryTypes(shard(channel.to()), letter.method(), letter.kind(), letter.argument(), outcome);
        ServiceMethod callback =
                tryTypes(shard(channel.from()), letter.callback(), ServiceMethod.Kind.CALLBACK, letter.context(), null);
        if (handler != null && callback != null && !callback.takesResultOf(handler) && !disagreed(handler, callback)) {
            obstacles.put(
                    callback.toString(),
                    callback + ": cannot read what " + handler
                            + " returns, but messages that need that are still waiting");
        }
    }

    private String serviceOf(String name) {
        Shard shard = shard(name);
        return shard == null ? leftovers.serviceNameOf(name) : shard.service().name();
    }

    private boolean disagreed(ServiceMethod handler, ServiceMethod callback) {
        ServiceMethod oldHandler = deployedAs(handler);
        ServiceMethod oldCallback = deployedAs(callback);
        return oldHandler != null && oldCallback != null && !oldCallback.takesResultOf(oldHandler);
    }

    /** Returns the method, if the release has it. */
    private @Nullable ServiceMethod tryTypes(
            @Nullable Shard shard,
            @Nullable String name,
            ServiceMethod.Kind kind,
            byte[] argument,
            byte @Nullable [] outcome) {
        ServiceMethod method = shard == null || name == null ? null : find(shard.service(), name, kind);
        if (shard != null
                && method != null
                && unrecorded.containsKey(shard.service().name())) {
            refuse(
                    shard,
                    method + ": cannot read a message",
                    "no record says which type it has; "
                            + unrecorded.get(shard.service().name()) + ", or `stillframe drop " + shard.service()
                            + "`");
        } else if (shard != null && method != null) {
            tryPart(shard, method, StoredType.argumentOf(method), argument);
            if (outcome != null) {
                tryPart(shard, method, StoredType.outcomeOf(method), outcome);
            }
        }
        return method;
    }

    private void tryPart(Shard shard, ServiceMethod method, StoredType type, byte[] value) {
        String what = method + ": cannot read a message";
        judgeTypes(shard, what, history -> history.misreading(type));
        if (!obstacles.containsKey(what)) {
            judgeFields(shard, method, "message", type, value);
        }
    }

    /** Judges those parts of a value for which the release has no code, by what it erases. */
    public void tryLeft(String service, String slot, byte[] value) {
        String field = fieldCheck.doubtfulIn(service, slot, value);
        if (field != null) {
            String owner = service + "." + StoredType.nameIn(slot);
            obstacles.putIfAbsent(
                    owner + " " + field,
                    owner + ": holds data that may be " + field
                            + ", which cannot be erased safely without its code. First erase the field with a version that can read all of "
                            + owner
                            + ", or delete what is left of it, with `stillframe "
                            + (StoredType.isOfTable(slot)
                                    ? "drop " + owner
                                    : "timers cancel` or `stillframe messages drop")
                            + "`");
        }
    }

    private void judgeFields(Shard shard, Object owner, String noun, StoredType type, byte[] value) {
        for (FieldCheck.Finding finding : fieldCheck.findingsIn(type, value)) {
            obstacles.computeIfAbsent(owner + " " + finding.field(), _ -> {
                String reason = owner + ": a " + noun + " in " + shard.name() + " holds " + finding.reason();
                fields.put(reason, finding);
                return reason;
            });
        }
    }

    private void tryCall(
            @Nullable Shard shard,
            @Nullable String name,
            ServiceMethod.Kind kind,
            byte[] argument,
            @Nullable Result reply) {
        if (shard == null || name == null) {
            return;
        }
        String what = shard.service() + "." + name;
        if (find(shard.service(), name, kind) == null) {
            ServiceType old = deployedAs(shard);
            if (old == null || find(old, name, kind) != null) {
                obstacles.put(what, what + ": was removed, but messages that need it are still waiting");
            }
            return;
        }
        String unreadable = what + ": cannot read a message";
        judge(shard, unreadable, argument.length, reader -> {
            ServiceMethod method = find(reader, name, kind);
            if (method != null) {
                int picked = method.shardOf(method.argument().fromBytes(argument), shard.count());
                // A resharded service's timers are sent to whichever shard has their key by then.
                if (picked >= 0 && picked != shard.index() && homes.generationOf(reader.name()) == 0) {
                    throw new IllegalArgumentException("its shard key would pick another shard");
                }
                if (reply instanceof Result.Value(byte[] value)) {
                    method.reply().fromBytes(value);
                }
            }
        });
        judgeMembers(
                shard,
                unreadable,
                argument,
                reader -> Optional.ofNullable(find(reader, name, kind)).map(ServiceMethod::argument));
        if (reply instanceof Result.Value(byte[] value)) {
            judgeMembers(
                    shard,
                    unreadable,
                    value,
                    reader -> Optional.ofNullable(find(reader, name, kind)).map(ServiceMethod::reply));
        }
    }

    /**
     * Equal members leave a value readable, so they are judged apart, and excuse nothing else. A group that needs this release to
     * rejoin takes no update that could merge them first.
     */
    private void judgeMembers(Shard shard, String what, byte[] value, Function<ServiceType, Optional<Codec>> codecOf) {
        ServiceType next = shard.service();
        if (repeated
                || codecOf.apply(next)
                        .filter(next.program().evolution()::comparesMembers)
                        .isEmpty()) {
            return;
        }
        var now = new EqualMembers();
        var before = new EqualMembers();
        Consumer<ServiceType> search = reader ->
                codecOf.apply(reader).ifPresent(codec -> (reader.equals(next) ? now : before).findIn(codec, value));
        judge(shard, what, value.length, search);
        ServiceType old = deployedAs(shard);
        if (now.isEmpty()
                || obstacles.containsKey(what)
                || next.equals(old)
                || (old != null && whyUnreadable(search, old) != null)) {
            return;
        }
        String reason = now.whyNotAfter(before);
        if (reason != null) {
            refuse(shard, what, reason);
        }
    }

    private static @Nullable ServiceMethod find(ServiceType service, String name, ServiceMethod.Kind kind) {
        ServiceMethod method = service.method(name);
        return method != null && method.kind() == kind ? method : null;
    }

    private @Nullable ServiceType deployedAs(Shard shard) {
        return deployed == null ? null : deployed.service(shard.service().name());
    }

    private @Nullable ServiceMethod deployedAs(ServiceMethod method) {
        ServiceType old =
                deployed == null ? null : deployed.service(method.service().name());
        return old == null ? null : find(old, method.name(), method.kind());
    }

    private void judgeTypes(Shard shard, String what, Function<TypeHistory, @Nullable String> misreading) {
        String reason = obstacles.containsKey(what)
                ? null
                : misreading.apply(historyOf.apply(shard.service().name()));
        if (reason != null) {
            refuse(shard, what, reason);
        }
    }

    private void refuse(Shard shard, String what, String reason) {
        obstacles.put(what, what + " that is stored in " + shard.name() + ": " + reason);
    }

    private void judge(Shard shard, String what, int bytes, Consumer<ServiceType> read) {
        steps += bytes;
        String reason = obstacles.containsKey(what) ? null : whyUnreadable(read, shard.service());
        if (reason == null) {
            return;
        }
        ServiceType old = deployedAs(shard);
        if (old == null || whyUnreadable(read, old) == null) {
            refuse(shard, what, reason);
        }
    }

    private @Nullable String whyUnreadable(Consumer<ServiceType> read, ServiceType reader) {
        Throwable failure = failureOf(read, reader);
        return failure == null ? null : describe(failure);
    }

    private @Nullable Throwable failureOf(Consumer<ServiceType> read, ServiceType reader) {
        Allowance allowance = Budget.of(limits).allowance();
        long before = allowance.steps();
        Throwable failure = reader.program().failureOf(allowance, () -> {
            read.accept(reader);
            return true;
        });
        steps += before - allowance.steps();
        return failure;
    }

    private String describe(Throwable failure) {
        String reason = quotesData ? ServiceMethod.describe(failure) : Faults.nameOf(failure);
        return reason.substring(0, Math.min(reason.length(), MOST_REASON_CHARS));
    }
}
