package dev.stillframe.bench.load;

import dev.stillframe.bench.draw.Shuffle;
import dev.stillframe.bench.http.Fleet;
import dev.stillframe.bench.http.Target;
import dev.stillframe.bench.market.Call;
import dev.stillframe.bench.workload.Phase;
import dev.stillframe.bench.workload.UpdateKind;
import dev.stillframe.bench.workload.Workload;
import dev.stillframe.core.runtime.call.Consistency;
import io.netty.channel.EventLoop;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One event loop's share of a run: some users, their sessions, and the ledgers of their requests. */
final class Lane {
    /** Arrivals closer together than this share one wake-up. The wait counts in their latency. */
    private static final long TICK_NANOS = 200_000;

    /** A lane that has fallen behind still reads responses between bursts. */
    private static final int BURST = 128;

    private static final int WHOLE_PAGES = 10_000;
    private static final int WHOLE_FAILURES = 10_000;

    private final Plan plan;
    private final Share share;
    private final EventLoop loop;
    private final Fleet fleet;
    private final Pulse pulse;
    private final Arrivals arrivals;
    private final List<Shoppers> shoppers;
    private final Shuffle users;
    private final Sessions sessions;
    private final int firstSellerSlot;
    private final String keyPrefix;
    private final long originNanos;
    private final long wholePageEvery;
    private final Ledger reads = new Ledger();
    private final Ledger updates = new Ledger();
    private final CompletableFuture<@Nullable Void> done = new CompletableFuture<>();
    private boolean arriving;
    private int underWay;
    private int serials;
    private long pages;
    private long failures;

    Lane(Plan plan, int number, int lanes, EventLoop loop, Target target, Pulse pulse) {
        Workload workload = plan.workload();
        this.plan = plan;
        this.loop = loop;
        this.pulse = pulse;
        originNanos = pulse.originNanos();
        share = plan.generator().part(number, lanes);
        fleet = new Fleet(loop, lanes, target);
        arrivals = new Arrivals(plan, share);
        shoppers = workload.phases().stream()
                .map(phase -> new Shoppers(workload.seed(), plan.market(), phase))
                .toList();
        users = Shoppers.usersByRank(workload);
        firstSellerSlot = share.slot(workload.data().users()) + 1;
        sessions = new Sessions(firstSellerSlot + workload.data().sellers());
        keyPrefix = plan.keyPrefix() + number + ".";
        double mostPages =
                workload.phases().stream().mapToDouble(Phase::pages).max().orElseThrow();
        double ownPages = plan.rate()
                * mostPages
                * (workload.warmupS() + workload.seconds())
                / plan.generator().of();
        wholePageEvery = 1 + (long) (ownPages / WHOLE_PAGES);
    }

    CompletableFuture<?> play() {
        loop.execute(() -> {
            Priority.raiseForThisThread();
            fleet.open();
            arriving = arrivals.advance();
            tick();
        });
        return done;
    }

    private void tick() {
        try {
            long now = System.nanoTime();
            for (int sent = 0; arriving && untilDue(now) <= 0 && sent < BURST; sent++) {
                arrive(now);
                arriving = arrivals.advance();
                now = System.nanoTime();
            }
            if (arriving || underWay > 0) {
                long wait = !arriving ? 50 * TICK_NANOS : untilDue(now) <= 0 ? 1 : Math.max(untilDue(now), TICK_NANOS);
                var _ = loop.schedule(this::tick, wait, TimeUnit.NANOSECONDS);
            } else {
                fleet.close();
                done.complete(null);
            }
        } catch (RuntimeException | OutOfMemoryError e) {
            done.completeExceptionally(e);
        }
    }

    private long untilDue(long now) {
        return originNanos + arrivals.dueNanos() - now;
    }

    private void arrive(long now) {
        SplittableRandom random = arrivals.details();
        Shoppers phase = shoppers.get(arrivals.phase());
        int slot = share.slot(arrivals.userRank());
        Call call = phase.draw(random, arrivals.dueNanos(), users.idAt(arrivals.userRank()), sessions.number(slot));
        int session = switch (call) {
            case Call.Page page when page.user() == Call.NO_USER -> Request.NO_SESSION;
            case Call.Update update
            when update.user() == Call.NO_USER ->
                firstSellerSlot + plan.market().seller(update.product());
            default -> slot;
        };
        boolean update = call instanceof Call.Update;
        boolean paired = update && phase.readsAfterWrite(random);
        send(
                new Request(
                        this, call, session, update ? serials++ : 0, paired, originNanos + arrivals.dueNanos(), now),
                now);
    }

    void acknowledged(Call.Update update, int session, Body body, boolean pageFollows, long now) {
        if (update.kind() == UpdateKind.LOGIN) {
            sessions.loggedIn(session, body.firstNumber());
        }
        if (pageFollows) {
            var page = new Call.Page(
                    update.kind().pageAfter(), update.user(), sessions.number(session), update.product(), 1);
            send(new Request(this, page, session, 0, true, now, now), now);
        }
    }

    private void send(Request request, long now) {
        underWay++;
        if (request.isTooLate()) {
            request.lost(now);
        } else {
            fleet.send(request, now);
        }
    }

    void ended(Visit visit) {
        underWay--;
        pulse.add(visit);
        (visit.call() instanceof Call.Update ? updates : reads).add(visit);
    }

    /** Keeps an even sample of whole pages, and failures' messages ever more sparsely. */
    boolean keepsWhole(Call call, boolean answered) {
        if (answered) {
            return call instanceof Call.Page && pages++ % wholePageEvery == 0;
        }
        return failures++ < WHOLE_FAILURES || failures % WHOLE_FAILURES == 0;
    }

    Sessions sessions() {
        return sessions;
    }

    String keyPrefix() {
        return keyPrefix;
    }

    Consistency consistency() {
        return plan.consistency();
    }

    long originNanos() {
        return originNanos;
    }

    Ledger reads() {
        return reads;
    }

    Ledger updates() {
        return updates;
    }
}
