package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.thread.Owner;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Heights;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Picks and judges the frames of one node's reads, with or without a group. Each method says which threads may call it. */
public final class Frames {
    /** How far a feed may trail its group's attestation before the stable frame leaves it out. An attestation may trail at least as far. */
    private static final long SILENT_MICROS = 800_000;
    /** How long a read waits for a frame that suits every group, before it tries one that may suit its own. */
    private static final long PATIENCE_MICROS = 60_000;
    /** How long a wait is left to the rounds that are under way, before it asks for anything. */
    private static final long ROUND_MICROS = 8_000;
    /** For this long after a read, a node keeps itself informed. */
    private static final long DEMAND_MICROS = 5_000_000;
    /** A clock that jumps this far against the monotonic one may mean that the machine was suspended. */
    private static final long JUMP_MICROS = 100_000;
    /** For a node whose own leader is silent, or that has none: the age of an anchor that shows it well informed. */
    private static final long PROMPT_MICROS = 2 * Questions.LISTEN_MICROS;

    /** How often the waiting reads' groups are gone through, to find those that should be asked. */
    private static final long ASK_AROUND_MICROS = 2_000;

    /** Beyond a few, each waiting read puts off the next review of all by this much, so that reviews leave the thread to the feed. */
    private static final long REVIEW_MICROS_EACH = 12;

    private static final int FEW_WAITING = 16;

    /** To pick out those that a new view suits is far cheaper. So many put off the next such look by a microsecond. */
    private static final int LOOKS_PER_MICRO = 4;

    /** How far a late group's feed may trail its attestation, and still be waited for. */
    private static final long FEED_MICROS = 100_000;

    private static final int MOST_SOUGHT = 64;

    private record Sought(long frame, Heights groups, long sinceMicros) {}

    private final Owner owner = Owner.current();
    private final Node node;
    private final Horizon horizon;
    private final SealTable table;
    private final Questions questions;
    private final HeardNames names;
    private final TokenCheck tokenCheck;
    /** The staleness limit, less a part for the drift of this node's clock. */
    private final long stalenessMicros;
    /** By group, the stamp that this node's store has reached, or 0. */
    private final long[] followed;

    private final LastCompleteFrame refuge;
    private final LateReads lateReads;
    private final RecentLeast leastWallLead;
    private final Delayed pastFeeds = new Delayed();
    private final List<Sought> sought = new ArrayList<>();
    private final List<WaitingRead> waiting = new ArrayList<>();
    private Cover cover = Cover.NONE;
    private LongPredicate hasFreshCode = _ -> false;
    private long coverVersion = -1;
    private boolean fed;
    private boolean stableIsInStore;

    private long askAroundAt;
    private long reviewAt;
    private long lookAt;
    private View lookedAt = View.NONE;

    /** So many of the waiting reads have had a first review. */
    private int reviewed;

    private long hubCheckedAt;
    private long fedARoundAgo;
    private long promptThreshold;

    /** Whether the prompt frame leaves out some group that has not pledged it either. */
    private boolean straggling;

    private long wallLeadMicros;
    private long clockOffset;
    private long jumpedAt;
    /** Whether the stable frame has left the store behind in over a quarter of the groups. */
    private boolean trails;

    private volatile View view = View.NONE;
    private volatile long promptUntil = Long.MIN_VALUE;
    private volatile long demandAt = Long.MIN_VALUE / 2;

    public Frames(Node node, Horizon horizon) {
        this.node = node;
        this.horizon = horizon;
        this.table = horizon.table;

        this.questions = new Questions(node, horizon);
        this.names = new HeardNames(node, table);
        this.tokenCheck = new TokenCheck(node, frame -> view.cover().isSteadyAt(frame), names);
        this.stalenessMicros = node.limits().micros(Limit.STALENESS_MS) / 100 * 99;
        this.followed = new long[node.settings().groupRoom()];
        this.refuge = new LastCompleteFrame(node);
        this.lateReads = new LateReads(node.timers());
        this.wallLeadMicros = wallLead(node.now());
        this.leastWallLead = new RecentLeast(stalenessMicros, wallLeadMicros, node.now());
    }

    /** The replica's thread: names the frames whose code has only just begun to run. Reads leave the last one before those by degrees. */
    public void easeInto(LongPredicate framesWithFreshCode) {
        hasFreshCode = framesWithFreshCode;
    }

    /** For one thread's use. */
    public Tokens newTokens() {
        return new Tokens(node.settings()::secrets, names::nameFor);
    }

    /** Any thread. A call whose frame is not chosen here must pass this too. */
    public TokenCheck tokenCheck() {
        return tokenCheck;
    }

    /** Any thread: begins the choice for a read that has just arrived, with its token's frame or 0. */
    public Choice choose(long token, boolean fresh) {
        return choose(token, fresh, 0);
    }

    /** Any thread: the same for a watch, whose frame must stay within the staleness limit for a quarter of that at least. */
    public Choice chooseLasting(long token, boolean fresh) {
        return choose(token, fresh, stalenessMicros / 4);
    }

    /** Any thread: for how long after a moment the frame of such a choice, which stands, is within the staleness limit. */
    public long microsUntilStale(Choice lasting, long now) {
        View known = view;
        if (known.jumpedAt() > lasting.arrivedAt
                || hasJumped(known.wallLeadMicros(), wallLead(node.host().monotonicMicros()))) {
            // The machine may have been suspended since the choice began.
            return 0;
        }
        return Math.max(0, lasting.arrivedAt + stalenessMicros / 4 + lasting.spareMicros() - now);
    }

    private Choice choose(long token, boolean fresh, long lastingMicros) {
        long now = node.host().monotonicMicros();
        noteDemand(now);

        View known = view;
        long wallLead = wallLead(now);
        boolean suspended = hasJumped(known.wallLeadMicros(), wallLead);
        // Suspensions that are too short to count as jumps have still made the anchors older than they look.
        long lostMicros = Math.clamp(wallLead - known.leastWallLeadMicros(), 0, stalenessMicros);
        lostMicros = Math.min(stalenessMicros, lostMicros + lastingMicros);
        return new Choice(this, token, now, fresh || suspended ? now : now - stalenessMicros + lostMicros);
    }

    /** Any thread: whether a read is likely to get a frame here without a long wait, and on a reader its rows too. */
    public boolean isPrompt() {
        return node.host().monotonicMicros() <= promptUntil;
    }

    /** Any thread: the frame that a read with no token would get now, or 0. */
    public long stable() {
        return view.stable().frame();
    }

    /** Any thread: a refusal that names the first of these groups that is late, lost or alone, or null if none is. */
    public @Nullable Failure whyLate(IntStream groups) {
        Cover now = view.cover();
        return groups.filter(now::isLate).mapToObj(Choice::late).findFirst().orElse(null);
    }

    /** Any thread: whether a group is late, lost or alone. */
    public boolean isLate(int group) {
        return view.cover().isLate(group);
    }

    /** The replica's thread: whether the groups have a crowd of updates. */
    public boolean isCrowded() {
        return horizon.isCrowded();
    }

    /** The replica's thread: the seal in a group's latest attestation, which most of its replicas have heard of, or 0. */
    public long sealOf(int group) {
        owner.check();
        return table.attestation(group).high();
    }

    /**
     * Any thread: whether these groups' updates are in their true order at a frame that cannot move, as for an update's
     * reads or a backup. {@link Verdict#RUN} means that only a later frame will do, and {@link Verdict#WAIT} that the
     * caller should {@link #seek} the answer and ask again.
     */
    public Verdict orders(long frame, Heights groups) {
        noteDemand(node.host().monotonicMicros());
        Cover now = view.cover();
        if (now.latestInOrder(groups, frame) == frame) {
            return Verdict.STAND;
        }
        return now.earliestInOrder(groups) > frame ? Verdict.RUN : Verdict.WAIT;
    }

    /** The replica's thread: works toward a verdict of {@link #orders}, for a while. */
    public void seek(long frame, Heights groups) {
        owner.check();
        if (sought.size() < MOST_SOUGHT) {
            sought.add(new Sought(frame, groups, node.now()));
            node.timers().wakeIn(ROUND_MICROS);
        }
    }

    /** The replica's thread: takes a choice that must {@link Verdict#WAIT}, and gives it back with another verdict. */
    public void await(Choice choice, long untilMicros, Consumer<Verdict> done) {
        owner.check();
        node.counters().increment(Counter.FRAMES_AWAITED);
        if (choice.awaitsTokenCheck()) {
            tokenCheck.check(choice.token, choice.mark(), choice.tokens(), untilMicros, refusal -> {
                Verdict verdict = choice.tokenChecked(refusal);
                if (verdict == Verdict.WAIT) {
                    await(choice, untilMicros, done);
                } else {
                    done.accept(verdict);
                }
            });
            return;
        }
        node.clock().hearToken(choice.token);
        waiting.add(new WaitingRead(choice, node.now(), untilMicros, done));
    }

    /** The replica's thread: this node's store has a group's changes through a stamp. Frames will not outrun that. */
    public void followed(int group, long stamp) {
        owner.check();
        followed[group] = stamp;
        table.fed(group, stamp);
        fed = true;
    }

    /** The replica's thread: this node no longer follows a group. */
    public void unfollowed(int group) {
        followed(group, 0);
    }

    public void receive(int from, Confirmation confirmation) {
        questions.receive(from, confirmation);
    }

    /** The replica's thread: whether this node has had a use for frames of late. */
    public boolean isInDemand() {
        return node.now() - demandAt < DEMAND_MICROS;
    }

    /** How many reads wait for a frame, apart from those of {@link #lateCount}. */
    public int count() {
        return waiting.size();
    }

    /** How many wait for a late group to reach their token. */
    public int lateCount() {
        return lateReads.count();
    }

    /** Call it after anything that may have brought seals or attestations, and before the turn's batches leave. */
    public void turn() {
        watchForSuspension();
        refreshView();
        names.turn();
        tokenCheck.turn();
        promptUntil = view.stable().frame() == 0 || (trails && node.settings().isReader())
                ? Long.MIN_VALUE
                : Math.max(horizon.inTouchUntil(), questions.answeredAt() + PROMPT_MICROS);
        if (node.settings().isReader() || !node.settings().hasGroup() || horizon.isListenedTo() || isInDemand()) {
            questions.listen(node.settings().hasGroup()
                    || node.settings().isReader()
                    || isInDemand()
                    || node.topology().readers().isEmpty());
        } else {
            questions.keepDated();
        }
        if (!waiting.isEmpty()) {
            reviewWaiting();
        }
        lateReads.turn(this::reachOf, this::askLateGroup);
        sought.removeIf(this::isFound);
        horizon.register().turn();
    }

    View view() {
        return view;
    }

    LastCompleteFrame refuge() {
        return refuge;
    }

    private void noteDemand(long now) {
        // Lanes share this line of cache, so they seldom write it.
        if (now - demandAt > DEMAND_MICROS / 8) {
            demandAt = now;
        }
    }

    /** The wall clock may have been put right after a suspension, and the cluster clock is by the first batch heard. */
    private void watchForSuspension() {
        long now = node.host().monotonicMicros();
        long wallLead = wallLead(now);
        long offset = node.clock().isSet() ? node.clock().offset() : 0;
        if (hasJumped(wallLeadMicros, wallLead) || (clockOffset != 0 && hasJumped(clockOffset, offset))) {
            node.counters().increment(Counter.CLOCK_JUMPS);
            horizon.anchors = Anchors.after(node.now() - 1);
            refuge.forget();
            leastWallLead.restart(wallLead, now);
            jumpedAt = now;
        } else if (clockOffset == 0) {
            jumpedAt = now;
        }
        leastWallLead.add(wallLead, now);
        wallLeadMicros = wallLead;
        clockOffset = offset;
    }

    private long wallLead(long monotonicMicros) {
        return node.host().wallMicros() - monotonicMicros;
    }

    /** A jump back counts too, since a clock that is set back can hide a suspension's jump ahead. */
    private static boolean hasJumped(long leadBefore, long lead) {
        return Math.abs(lead - leadBefore) > JUMP_MICROS;
    }

    @SuppressWarnings("ReferenceEquality") // Anchors that have not changed are the same object.
    private void refreshView() {
        table.turn();
        fedARoundAgo = pastFeeds.follow(table.newest(), node.now(), SealTable.STRAGGLER_MICROS);
        long version = table.version() + node.topology().epoch();
        boolean attested = version != coverVersion;
        if (attested) {
            coverVersion = version;
            // A reader waits for a slow group while the staleness limit allows, so that its reads are older instead of
            // slower.
            cover = cover.next(
                    node.topology(),
                    table,
                    Math.max(SILENT_MICROS, node.settings().isReader() ? refuge.mostAgeMicros() : 0));
        }

        boolean news = attested
                || horizon.anchors != view.anchors()
                || (table.promptThreshold() != promptThreshold && !waiting.isEmpty());
        if (news || fed) {
            fed = false;
            promptThreshold = table.promptThreshold();
            renewView(news);
        }
    }

    /** Each frame is the newest that its groups' attestations cover and the store has reached, leaving out feeds that are far behind. */
    private void renewView(boolean news) {
        long covered = cover.covered();
        long prompt = Long.MAX_VALUE;
        int outrun = 0;
        Heights live = cover.live();
        for (int group = live.next(0); group >= 0; group = live.next(group + 1)) {
            long high = cover.attestationOf(group).high();
            boolean keepsUp = followed[group] > Math.max(0, high - SILENT_MICROS);
            long reach = keepsUp ? Math.min(high, followed[group]) : high;
            covered = Math.min(covered, reach);
            prompt = high < promptThreshold || reach < table.lateThreshold() ? prompt : Math.min(prompt, reach);
            outrun += keepsUp ? 0 : 1;
        }
        trails = outrun > live.count() / 4;

        boolean advanced = live.next(0) >= 0 && covered > horizon.stable;
        horizon.stable = advanced ? covered : horizon.stable;
        stableIsInStore = advanced ? outrun == 0 : stableIsInStore;
        prompt = prompt == Long.MAX_VALUE ? horizon.stable : Math.max(prompt, horizon.stable);

        if (news || advanced || prompt != view.prompt().frame()) {
            Vantage stable = Vantage.of(horizon.stable, cover, horizon.anchors);
            Vantage ahead = prompt == horizon.stable ? stable : Vantage.of(prompt, cover, horizon.anchors);
            straggling = !ahead.includes(cover.all()) && ahead.tokensUpTo() < prompt;
            view = new View(
                    stable, ahead, cover, horizon.anchors, wallLeadMicros, leastWallLead.get(), clockOffset, jumpedAt);
            refuge.note(stable, stableIsInStore && stable.includes(cover.all()), hasFreshCode.test(stable.frame()));
        }
    }

    private void reviewWaiting() {
        boolean all = node.timers().isDue(reviewAt);
        if (!all) {
            releaseSuited();
        }
        boolean askingAround = all && node.now() >= askAroundAt;
        askAroundAt = askingAround ? node.now() + ASK_AROUND_MICROS : askAroundAt;
        List<WaitingRead> due = waiting.subList(all ? 0 : reviewed, waiting.size());
        List<WaitingRead> taken = List.copyOf(due);
        due.clear();
        taken.forEach(read -> review(read, askingAround));
        reviewed = waiting.size();
        reviewAt = all ? node.now() + REVIEW_MICROS_EACH * (reviewed - FEW_WAITING) : reviewAt;
    }

    /** The pages that follow a tick's updates wait in hundreds, and all for the same frame. They must not wait for a review too. */
    @SuppressWarnings("ReferenceEquality") // The same view suits no more of them.
    private void releaseSuited() {
        if (view != lookedAt && node.timers().isDue(lookAt)) {
            lookedAt = view;
            List<WaitingRead> suited = new ArrayList<>();
            waiting.subList(0, reviewed).removeIf(read -> read.choice().canBeginAt(lookedAt) && suited.add(read));
            reviewed -= suited.size();
            // They are reviewed at once, like those that have just come.
            waiting.addAll(reviewed, suited);
            lookAt = node.now() + reviewed / LOOKS_PER_MICRO;
        }
    }

    private void review(WaitingRead read, boolean askingAround) {
        Choice choice = read.choice();
        Heights touched = choice.touched();
        Verdict verdict =
                choice.awaitsLateGroup() ? choice.catchUp(reachOf(choice.lateGroup())) : choice.reconsider(view);
        if (verdict == Verdict.WAIT && choice.awaitsLateGroup()) {
            verdict = lateReads.isFull() ? choice.losePatience() : verdict;
        } else if (verdict == Verdict.WAIT && touched == null && node.timers().isDue(giveUpAt(read))) {
            verdict = choice.guess(view);
        }
        if (verdict != Verdict.WAIT || node.timers().isDue(read.untilMicros())) {
            node.timers().wakeIn(0);
            read.done().accept(verdict == Verdict.WAIT ? Verdict.REFUSE : verdict);
            return;
        }
        if (choice.awaitsLateGroup()) {
            lateReads.add(read);
            return;
        }
        waiting.add(read);
        if (touched != null) {
            askAfterRun(read, touched, askingAround);
        } else {
            askBeforeRun(read, askingAround);
        }
    }

    private long reachOf(int group) {
        long high = cover.attestationOf(group).high();
        return followed[group] > high - FEED_MICROS ? Math.min(high, followed[group]) : high;
    }

    /** If yet another group is late, the read will be judged as a fresh one, and then needs an anchor that is hardly newer than itself. */
    private void askLateGroup(WaitingRead read) {
        Choice choice = read.choice();
        if (view.anchors().last().atMicros() < choice.arrivedAt) {
            questions.round(choice.arrivedAt, choice.earliest(), view.prompt().groups());
        }
        if (cover.attestationOf(choice.lateGroup()).high() < choice.earliest()
                && node.timers().isDue(read.sinceMicros() + ROUND_MICROS)) {
            questions.askAround(choice.lateGroup(), choice.earliest());
        }
    }

    /** While every group is prompt, a token's attestations are most likely on their way, and it needs no anchor of its own. */
    private void askBeforeRun(WaitingRead read, boolean askingAround) {
        Choice choice = read.choice();
        boolean overdue = node.timers().isDue(read.sinceMicros() + ROUND_MICROS);
        if (overdue || straggling || choice.isFresh() || view.prompt().vouchedAt() < choice.since) {
            askForAnchor(read);
        }

        if (overdue && askingAround && node.now() >= hubCheckedAt + ASK_AROUND_MICROS) {
            hubCheckedAt = node.now();
            askPastHubs();
        }
    }

    private void askForAnchor(WaitingRead read) {
        Choice choice = read.choice();
        boolean timed = node.topology().groupCount() > 1;
        if (timed) {
            questions.round(choice.arrivedAt, choice.earliest(), view.prompt().groups());
        }
        if (!timed || node.timers().isDue(read.sinceMicros() + PATIENCE_MICROS / 3)) {
            questions.anchor(choice.arrivedAt, choice.earliest());
        }
    }

    /** If a group's blocks come and its attestations do not, a hub is late. */
    private void askPastHubs() {
        for (int group : node.topology().groupNumbers()) {
            if (table.attestation(group).high() < Math.min(followed[group], fedARoundAgo)
                    && questions.hasQuestionsToSpare()) {
                questions.askAround(group, followed[group]);
            }
        }
    }

    /** For a read that has run. One group is asked at once. For several, one round serves all, unless it is slow to come. */
    private void askAfterRun(WaitingRead read, Heights touched, boolean askingAround) {
        Choice choice = read.choice();
        int only = touched.onlyGroup();
        if (only != Topology.NO_GROUP) {
            if (node.topology().hasGroup(only)) {
                questions.confirm(only, choice.earliest());
            }
            return;
        }

        if (choice.needed() == 0 || !questions.mayAskAround()) {
            askForAnchor(read);
        }
        long aroundAt = read.sinceMicros() + (choice.needed() == 0 ? PATIENCE_MICROS / 3 : ROUND_MICROS);
        if (!askingAround || node.now() < aroundAt) {
            node.timers().wakeAt(Math.max(askAroundAt, aroundAt));
        } else if (choice.needed() > 0) {
            askForOrder(touched, choice.needed());
        } else {
            for (int group = touched.next(0); group >= 0; group = touched.next(group + 1)) {
                if (choice.lacksBoundOf(group)) {
                    questions.askAround(group, choice.earliest());
                }
            }
        }
    }

    /** Groups of several eras are all asked, since the question tells each of the highest. */
    private void askForOrder(Heights groups, long frame) {
        boolean apart = cover.earliestInOrder(groups) == 0;
        for (int group = groups.next(0); group >= 0; group = groups.next(group + 1)) {
            if (apart || cover.attestationOf(group).high() < frame) {
                questions.askAround(group, frame);
            }
        }
    }

    /** A read with little time keeps half of it for running. */
    private static long giveUpAt(WaitingRead read) {
        return read.sinceMicros() + Math.min(PATIENCE_MICROS, (read.untilMicros() - read.sinceMicros()) / 2);
    }

    private boolean isFound(Sought wish) {
        if (orders(wish.frame(), wish.groups()) != Verdict.WAIT) {
            return true;
        }
        if (!node.timers().isDue(wish.sinceMicros() + PATIENCE_MICROS / 2)) {
            return false;
        }
        askForOrder(wish.groups(), wish.frame());
        return true;
    }
}
