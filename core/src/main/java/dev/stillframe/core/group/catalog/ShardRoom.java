package dev.stillframe.core.group.catalog;

import dev.stillframe.core.app.Program;
import dev.stillframe.core.app.ServiceType;
import java.util.Optional;

/** The heap that shards take while they are empty. Every node pays it for all of them, whichever groups they lie in. */
public final class ShardRoom {
    /** What every node has room for. */
    static final long LEAST_BYTES = 4 << 20;

    /** A shard's name, its place among the names, and the counts of its calls. */
    private static final long RELEASE_BYTES = 1_500;

    /** Its {@link Shard}, in each catalog. */
    private static final long CATALOG_BYTES = 112;

    /** Its entry in a catalog's {@link Homes}, once it has moved. */
    private static final long HOME_BYTES = 160;

    private static final long COUNTED_CATALOGS = 4;

    private ShardRoom() {}

    /** What the shards of a loaded release take, with a few catalogs. */
    public static long bytesOf(Program program, Homes homes) {
        return program.services().stream()
                .mapToLong(service -> homes.countOf(service).shards() * bytesOfOne(service))
                .sum();
    }

    public static long bytesOf(Catalog catalog) {
        return catalog.placements().stream()
                .mapToLong(each -> bytesOf(each.program(), catalog.homes()))
                .sum();
    }

    public static long bytesOfOne(ServiceType service) {
        return RELEASE_BYTES
                + COUNTED_CATALOGS * CATALOG_BYTES
                + (long) Long.BYTES * service.tables().size();
    }

    /** What one more catalog of the same releases takes. */
    static long addedBy(Catalog catalog) {
        return CATALOG_BYTES * catalog.shards().size()
                + HOME_BYTES * catalog.homes().moved().size();
    }

    /** Shards may take half of a node's share for code, since it holds two releases during a deployment. */
    public static Optional<String> excessOn(String node, long bytes, long codeShareBytes) {
        long mostBytes = Math.max(LEAST_BYTES, codeShareBytes / 2);
        return bytes <= mostBytes
                ? Optional.empty()
                : Optional.of("the shards of all services would take " + Math.ceilDiv(bytes, 1 << 20)
                        + " MiB of each node's heap, at about 2 KiB each, and " + node + " has room for "
                        + (mostBytes >> 20) + " MiB; use fewer shards, or give the nodes more heap");
    }
}
