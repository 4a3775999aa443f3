package dev.stillframe.core.app;

import dev.stillframe.core.codec.Codec;
import dev.stillframe.core.codec.Evolution;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether one version may replace another. Groups change version one by one, so for a while each version calls
 * the other and receives its messages.
 *
 * <p>A rollback may also remove a service, whose rows and messages wait for its return, and a read that others call,
 * which is unavailable to them for a moment, as it was when it was added.
 *
 * <p>Behind the deployment's fence the stored data decides the rest: either version may lack enum constants and subtypes of the other's, and
 * a rollback may remove a handler or a callback.
 */
final class Upgrade {
    private static final long TRIAL_STEPS = 5_000_000;
    private static final long TRIAL_BYTES = 32 << 20;

    private final List<String> obstacles = new ArrayList<>();
    private final boolean rollback;

    private Upgrade(boolean rollback) {

        this.rollback = rollback;
    }

    static List<String> obstacles(Program deployed, Program next, boolean rollback) {
        var upgrade = new Upgrade(rollback);
        List<String> order = next.services().stream().map(ServiceType::name).toList();
        for (int place = 0; place < deployed.services().size(); place++) {
            ServiceType old = deployed.services().get(place);
            int newPlace = order.indexOf(old.name());
            if (newPlace < 0) {
                if (!rollback) {
                    upgrade.refuse(
                            old,
                            "was removed, which only a rollback to a jar that has run may do; keep it, with no methods if need be");
                }
                continue;
            }
            if (newPlace != place) {
                upgrade.refuse(old, "moved in @Application's list, which places its data; add services at the end");
            }
            upgrade.compare(old, next.services().get(newPlace));
        }
        return List.copyOf(upgrade.obstacles);
    }

    private void compare(ServiceType old, ServiceType next) {
        if (old.shards() != next.shards()) {
            String remedy = old.isSharded()
                    ? "keep its @Service and --spread as they were, and use `stillframe reshard`"
                    : "add a sharded service, and send it the rows";
            refuse(
                    old,
                    "would go from " + old.shards() + " to " + next.shards()
                            + " shards, but a deployment moves no rows; " + remedy);
        }
        next.indexes().forEach(index -> compare(index.counterpartIn(old.program()), index));
        for (TableType table : next.declaredTables()) {
            TableType stored = old.counterpartOf(table);
            if (stored != null) {
                refuse(table, "cannot read stored keys", table.key().conflictsWith(stored.key()));
                refuse(table, "cannot read stored values", unreadable(table, stored));
            }
        }
        List<TableType> removed = old.tablesMissingFrom(next);
        List<TableType> added = next.tablesMissingFrom(old);
        if (!rollback && !removed.isEmpty() && !added.isEmpty()) {
            refuse(
                    old,
                    "removes the tables " + namesOf(removed) + " and adds " + namesOf(added)
                            + ", which looks like a rename, but rows do not follow one; if both are meant, deploy them in two versions");
        }
        for (ServiceMethod method : old.methods()) {
            ServiceMethod successor = next.method(method.name());
            if (successor != null) {
                compare(method, successor);
            } else if (method.isLinked() && !rollback) {
                refuse(method, "was removed, but the deployed version uses it; first deploy one that does not");
            }
        }
    }

    /** Whether the functions agree is for the stored rows to tell. */
    private void compare(@Nullable IndexType old, IndexType next) {
        if (old != null && !old.key().layout().equals(next.key().layout())) {
            refuse(next, "has another type of key; " + IndexType.RENAME);
        } else if (old != null && old.isUnique() != next.isUnique()) {
            refuse(next, "is unique in only one of the two versions; " + IndexType.RENAME);
        } else if (old != null && old.isUnique() && old.isLocal() != next.isLocal()) {
            // While the groups switch, one would claim keys without a look at those that another has given out.
            refuse(next, "is unique, and local in only one of the two versions; " + IndexType.RENAME);
        }
    }

    private static List<String> namesOf(List<TableType> tables) {
        return tables.stream().map(TableType::name).toList();
    }

    private void compare(ServiceMethod old, ServiceMethod next) {
        if (old.service().isSharded() && !picksTheSameShard(old.key(), next.key())) {
            refuse(
                    old,
                    lacksItsMark(old.key(), next.key())
                            ? "its shard key was an int, so mark it as @WasInt"
                            : TypeHistory.OTHER_KEY);
        }
        if (!old.isLinked() && !next.isLinked()) {
            return;
        }
        if (old.kind() != next.kind()) {
            refuse(old, "changed from " + old.kind() + " to " + next.kind() + "; add a method with a new name");
            return;
        }
        // Whichever version has callers, they may meet the other version's method.
        if (old.isLinked()) {
            checkCall(old, next, "the deployed version");
        }
        if (next.isLinked()) {
            checkCall(next, old, "the new version");
        }
    }

    private void checkCall(ServiceMethod caller, ServiceMethod callee, String callers) {
        String call = "when " + callers + " calls the other, ";
        refuse(caller, call + "the argument is unreadable", unreadable(ServiceMethod::argument, caller, callee));
        refuse(caller, call + "the result is unreadable", unreadable(ServiceMethod::result, callee, caller));
        refuse(caller, call + "the outcome is unreadable", unreadable(ServiceMethod::reply, caller, callee));
    }

    private List<String> unreadable(Function<ServiceMethod, Codec> part, ServiceMethod writer, ServiceMethod reader) {
        Codec reading = part.apply(reader);
        Codec writing = part.apply(writer);
        return unreadable(reader.service().program(), reading, writing, reading.conflictsWith(writing));
    }

    /** A table may trade one field for another, since the rows tell whether that loses anything. */
    private List<String> unreadable(TableType reader, TableType writer) {
        return unreadable(
                reader.service().program(),
                reader.value(),
                writer.value(),
                Evolution.retypings(reader.value(), writer.value()));
    }

    private List<String> unreadable(Program program, Codec reader, Codec writer, List<String> conflicts) {
        if (!conflicts.isEmpty()) {
            return conflicts;
        }
        try {
            return program.metered(
                    new Allowance(TRIAL_STEPS, TRIAL_BYTES),
                    () -> program.evolution().missingFields(reader, writer));
        } catch (OverBudget e) {
            return List.of("when its constructors were tried, " + e.getMessage());
        }
    }

    private static boolean lacksItsMark(ServiceMethod.@Nullable Key old, ServiceMethod.@Nullable Key next) {
        return old != null
                && next != null
                && old.component().equals(next.component())
                && old.codec().layout().equals("Integer")
                && next.codec().layout().equals("Long");
    }

    private boolean picksTheSameShard(ServiceMethod.@Nullable Key old, ServiceMethod.@Nullable Key next) {
        if (old == null || next == null) {
            return old == null && next == null;
        }
        return old.component().equals(next.component())
                && next.codec().conflictsWith(old.codec()).isEmpty();
    }

    private void refuse(Object what, String problem, List<String> causes) {
        causes.forEach(cause -> refuse(what, problem + ": " + cause));
    }

    private void refuse(Object what, String problem) {
        obstacles.add(what + ": " + problem);
    }
}
