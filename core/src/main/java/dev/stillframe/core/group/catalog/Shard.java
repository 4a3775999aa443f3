package dev.stillframe.core.group.catalog;

import dev.stillframe.api.Caller;
import dev.stillframe.core.app.Program;
import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.app.ServiceType;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.sandbox.Meter;
import dev.stillframe.core.sandbox.ThreadCount;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One shard of a service, or the whole of an unsharded one, in one release. */
public final class Shard {
    private static final Pattern NUMBER = Pattern.compile("-\\d+$");

    private final Placement placement;
    private final ServiceType service;
    private final int index;
    private final int count;
    private final int firstGroup;
    private final int group;
    private final String name;
    private final long[] tablePrefixes;
    private final Caller asCaller;
    private final ThreadCount calls;

    Shard(Placement placement, ServiceShards all, int index, int groups, Homes homes) {
        this.placement = placement;
        this.service = all.service();
        this.index = index;
        this.count = all.count().shards();
        this.name = all.names().get(index);
        this.firstGroup = (service.firstSlot() + index) % groups;
        this.group = homes.groupOf(name, firstGroup);
        this.tablePrefixes = all.prefixes().get(index);
        this.asCaller = all.asCaller();
        this.calls = placement.callsOf(name);
    }

    public static String nameOf(String service, int index) {
        return service + "-" + index;
    }

    /** Undoes {@link #nameOf}. A service's own name may end in a number too, so this says nothing of a name that may be one. */
    public static String withoutNumber(String shard) {
        return NUMBER.matcher(shard).replaceFirst("");
    }

    /** What the keys of a table with this {@linkplain TableType#identity identity} start with, whether or not any code has it. */
    public static long prefixOf(String shard, long generation, String table) {
        return StateKeys.tablePrefix(generation == 0 ? shard : shard + "/" + generation, table);
    }

    /** How many shards its service has. */
    public int count() {
        return count;
    }

    /** The shard of its service that an argument's shard key picks, or null if there is no key. */
    public @Nullable Shard siblingFor(ServiceMethod method, @Nullable Object argument) {
        int keyed = method.shardOf(argument, count);
        return keyed < 0 ? null : placement.shardsOf(service).get(keyed);
    }

    /** Whether a call that names no shard may run here. With no shard key it is meant for all rows, so this shard must have them. */
    public boolean takesByServiceName(ServiceMethod method) {
        return count == 1 || method.hasShardKey();
    }

    public Placement placement() {
        return placement;
    }

    public Program program() {
        return service.program();
    }

    public ServiceType service() {
        return service;
    }

    public int index() {
        return index;
    }

    public int group() {
        return group;
    }

    /** Where it lies until it is moved. */
    public int firstGroup() {
        return firstGroup;
    }

    public String name() {
        return name;
    }

    /** How this shard appears to the services that it calls. */
    public Caller asCaller() {
        return asCaller;
    }

    /** What the keys of one of its tables start with. */
    public long prefixOf(TableType table) {
        return tablePrefixes[table.index()];
    }

    public void countCall() {
        countCall(Meter.current());
    }

    public void countCall(Meter meter) {
        callsBy(meter).increment();
    }

    /** Where the thread with this meter counts its calls. */
    public ThreadCount.Line callsBy(Meter meter) {
        return calls.lineOf(meter);
    }

    /** How many calls of this shard this node has run. */
    public long calls() {
        return calls.sum();
    }

    public ServiceMethod method(String method, ServiceMethod.Kind kind) throws Refusal {
        ServiceMethod found = service.method(method);
        if (found == null || found.kind() != kind) {
            throw new Refusal(
                    Code.NOT_FOUND, name + " has no " + kind.name().toLowerCase(Locale.ROOT) + " named " + method);
        }
        return found;
    }
}
