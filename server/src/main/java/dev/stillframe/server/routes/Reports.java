package dev.stillframe.server.routes;

import dev.stillframe.cluster.ClientKey;
import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.KeyReport;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.replica.HostedReplica;
import dev.stillframe.core.replica.Replica;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.metrics.Gauge;
import dev.stillframe.core.runtime.survey.Vitals;
import dev.stillframe.server.http.Reply;
import dev.stillframe.server.lane.CallStats;
import dev.stillframe.server.site.Site;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** What a node tells about itself and its cluster. Its thread only takes the facts; they are written {@link Aside}. */
public final class Reports {
    private static final Reply SETTLING = new Reply(503, "application/json", """
            {"error":{"code":"unavailable","reason":"warming","message":"this reader takes calls, but is not warm yet"}}\
            """.getBytes(StandardCharsets.UTF_8));

    /** Answers that take longer are in the next survey. */
    private static final int SURVEY_WAIT_MS = 200;

    private final Supplier<ClusterConfig> config;
    private final String id;
    private final Path data;
    private final ReplicaGuard replica;
    private final Predicate<Replica> isReady;
    private final Collection<HostedReplica> held;
    private final Supplier<Map<Gauge, Long>> gauges;
    private final Supplier<CallStats.Totals> calls;
    final Aside aside;

    /** For what needs no key, so that strangers cannot take the places of operators and programs. */
    private final Aside forAnybody;

    private final ScheduledExecutorService loop;

    public Reports(
            Supplier<ClusterConfig> config,
            String id,
            Path data,
            ReplicaGuard replica,
            Predicate<Replica> isReady,
            Collection<HostedReplica> held,
            Supplier<Map<Gauge, Long>> gauges,
            Supplier<CallStats.Totals> calls,
            Executor worker,
            ScheduledExecutorService loop) {
        this.config = config;
        this.id = id;
        this.data = data;
        this.replica = replica;
        this.isReady = isReady;
        this.held = held;
        this.gauges = gauges;
        this.calls = calls;
        this.aside = new Aside(worker, loop);
        this.forAnybody = new Aside(worker, loop);
        this.loop = loop;
    }

    void status(Consumer<Reply> done) {
        if (!aside.admits(done)) {
            return;
        }
        read(reading -> aside.reply(
                () -> StatusJson.render(reading, config.get().limits(), isHeld() ? null : ProcessUsage.measure(data)),
                done));
    }

    void metrics(ClientKey caller, Consumer<Reply> done) {
        if (!aside.admits(done)) {
            return;
        }
        replica.run(it -> {
            Predicate<String> shown = Access.namesOpenTo(caller, it.catalog());
            List<Reading> replicas = new ArrayList<>();
            CallStats.Totals totals = calls.get();
            held.forEach(life ->
                    life.run(each -> replicas.add(Reading.of(life.name(), each, each.isReady(), Map.of(), totals))));
            read(reading -> aside.reply(
                    () -> PrometheusText.render(reading, replicas, shown, ProcessUsage.measure(data)), done));
        });
    }

    void openApi(ClientKey caller, boolean needsKey, Consumer<Reply> done) {
        ofCatalog(catalog -> OpenApi.render(catalog, caller, needsKey), done);
    }

    void tables(Consumer<Reply> done) {
        ofCatalog(TablesJson::render, done);
    }

    private void ofCatalog(Function<Catalog, Reply> render, Consumer<Reply> done) {
        replica.run(it -> {
            Catalog catalog = it.catalog();
            if (catalog.shards().isEmpty() && !it.isReady()) {
                done.accept(Reply.failure(Code.UNAVAILABLE, "this node does not know the applications yet"));
            } else {
                aside.reply(() -> render.apply(catalog), done);
            }
        });
    }

    void nodes(String cluster, ClientKey caller, Consumer<Reply> done) {
        int lanes = calls.get().lanes();
        replica.run(it -> {
            // While rows fit in memory, clients had better take the readers in turn, which loads them evenly.
            Catalog keyed = it.counters().get(Counter.STORE_DISK_WRITES) > 0 ? it.catalog() : Catalog.EMPTY;
            aside.reply(() -> NodesJson.render(cluster, config.get(), id, lanes, keyed, caller), done);
        });
    }

    void keys(Access access, boolean admin, Consumer<Reply> done) {
        Aside places = admin ? aside : forAnybody;
        places.reply(
                () -> {
                    KeyReport report = access.report(config.get(), id);
                    return KeysJson.render(admin ? report : report.withoutDetails());
                },
                done);
    }

    /** It gives no reason, because it needs no key. */
    void readiness(Consumer<Reply> done) {
        replica.run(it -> done.accept(
                isReady.test(it)
                        ? Reply.json("{\"ok\":true,\"weight\":" + calls.get().lanes() + "}")
                        : it.rehearsal().isSettling()
                                ? SETTLING
                                : Reply.failure(Code.UNAVAILABLE, "this node is not ready; see `stillframe status`")));
    }

    void consoleFile(String name, Consumer<Reply> done) {
        forAnybody.reply(() -> new Site(Reports.class.getClassLoader(), "console").file(name), done);
    }

    void survey(boolean admin, boolean withReports, Consumer<Reply> done) {
        replica.run(it -> {
            if (withReports) {
                it.survey().wantReports();
            }
            it.survey().poll();
        });
        var _ = loop.schedule(() -> endSurvey(admin, done), SURVEY_WAIT_MS, TimeUnit.MILLISECONDS);
    }

    private void endSurvey(boolean admin, Consumer<Reply> done) {
        replica.run(it -> {
            Catalog catalog = it.catalog();
            Map<Integer, Vitals> answers = it.survey().answers();
            aside.reply(() -> SurveyJson.render(config.get(), id, catalog, answers, admin), done);
        });
    }

    private boolean isHeld() {
        return config.get().processes().stream()
                .noneMatch(process -> process.id().equals(id));
    }

    private void read(Consumer<Reading> use) {
        replica.run(it -> use.accept(Reading.of(id, it, isReady.test(it), gauges.get(), calls.get())));
    }
}
