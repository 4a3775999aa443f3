package dev.stillframe.server.routes;

import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.server.net.PolledLoop;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/** What the routes of all lanes have in common. {@code replica}, {@code reports} and {@code admin} are for its thread. */
public final class Shared {
    final Limits limits;
    final Supplier<Catalog> likelyCatalog;
    final Access access;
    final PolledLoop replicaThread;
    final ReplicaGuard replica;
    final Reports reports;
    final AdminRoutes admin;
    final Health health;
    final FailureLog failures = new FailureLog(LoggerFactory.getLogger("call"), System::nanoTime);

    public Shared(
            Limits limits,
            Supplier<Catalog> likelyCatalog,
            Access access,
            PolledLoop replicaThread,
            ReplicaGuard replica,
            Reports reports,
            AdminRoutes admin,
            Health health) {
        this.limits = limits;
        this.likelyCatalog = likelyCatalog;
        this.access = access;
        this.replicaThread = replicaThread;
        this.replica = replica;
        this.reports = reports;
        this.admin = admin;
        this.health = health;
    }
}
