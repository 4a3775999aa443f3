package dev.stillframe.core.app;

import dev.stillframe.core.codec.JsonComparison;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a new version does to the clients of the deployed one. That is no obstacle by itself, since only the operator knows who calls what. */
public final class BrokenCallers {
    private BrokenCallers() {}

    /** A sentence for each change that could fail such a client. */
    public static List<String> between(Program deployed, Program next) {
        List<String> breaks = new ArrayList<>();
        for (ServiceType service : deployed.services()) {
            ServiceType successor = next.service(service.name());
            for (ServiceMethod method : service.methods()) {
                if (method.exposed() && method.backfilled() == null) {
                    changesOf(method, successor == null ? null : successor.method(method.name()))
                            .forEach(change -> breaks.add(method + ": " + change));
                }
            }
        }
        return breaks;
    }

    private static List<String> changesOf(ServiceMethod old, @Nullable ServiceMethod next) {
        if (next == null || !next.exposed()) {
            return List.of(next == null ? "was removed" : "is no longer @Exposed");
        }
        if (old.kind() != next.kind()) {
            return List.of(next.kind() == ServiceMethod.Kind.READ ? "is now a read" : "is now an update");
        }
        if (next.backfilled() != null) {
            return List.of("is now a backfill");
        }
        List<String> changes = new ArrayList<>();
        if (old.service().isSharded() && !shardKeyOf(old).equals(shardKeyOf(next))) {
            changes.add("had " + shardKeyOf(old) + ", and now has " + shardKeyOf(next));
        }
        if (old.rowList() != null && next.rowList() == null) {
            changes.add("no longer takes a bulk load");
        }
        if (next.adminOnly() && !old.adminOnly()) {
            changes.add("now needs the admin key");
        }
        if (old.forUsers() && !next.forUsers()) {
            changes.add("is no longer for end users");
        }
        changes.addAll(JsonComparison.ofArgument(old.argument(), next.argument()));
        changes.addAll(JsonComparison.ofResult(old.result(), next.result()));
        return changes;
    }

    /** With none, callers must name a shard. With another, the shard that they name may be wrong, or the key missing. */
    private static String shardKeyOf(ServiceMethod method) {
        ServiceMethod.Key key = method.key();
        if (key == null) {
            return "no shard key";
        }
        return key.isWhole() ? "its argument as its shard key" : "the shard key " + key.component();
    }
}
