package dev.stillframe.core.read;

import dev.stillframe.core.cluster.Topology;
import dev.stillframe.core.frame.Leaders;
import dev.stillframe.core.node.Node;
import java.util.stream.IntStream;

/**
 * The replicas with this node's number, one in each group, which share a site and fetch rows from each other. Under load
 * the first few in line, the <em>runners</em>, run the wide reads of all. A batch costs far more than anything in it, so
 * a few busy runners need a fraction of the processor that the whole pool would, each a little busy.
 *
 * <p>Nobody decides for the pool. Each member works out the number of runners from the efforts that they report, and a
 * disagreement costs only some batches.
 */
public final class Pool {
    static final int NOBODY = -1;

    /** The most of a core that a runner should use. The rest absorbs bursts. */
    private static final int TARGET_PERCENT = 45;

    /** A rise past this cannot wait to show that it lasts. */
    private static final int URGENT_PERCENT = 65;

    private static final long REPORT_MICROS = 100_000;
    private static final long REPORT_LIFE_MICROS = 3 * REPORT_MICROS;
    private static final long NARROW_AFTER_MICROS = 4_000_000;

    /** How long a member that failed must have run its own reads before it gets others' again. */
    private static final long PROBATION_MICROS = 1_000_000;

    /** The same for one whose link broke, which has probably restarted, and is cold. */
    private static final long COLD_PROBATION_MICROS = 10_000_000;

    /** From this size a pool keeps a second runner, so that the loss of one leaves another that is warm. */
    private static final int LARGE_POOL = 8;

    private static final class Member {
        final int node;
        Effort effort = new Effort(0, false, false);
        long effortUntil;
        long heardAt;
        long probationMicros;
        long probationSince;
        int underWay;

        Member(int node) {
            this.node = node;
        }
    }

    private final Node node;
    private final Leaders leaders;
    private final Member[] byGroup;
    private final int leastRunners;
    private int runners;
    private int settledPercent;
    private long countedAt;
    private long narrowAt;
    private long reportAt;
    private long warmUntil;

    public Pool(Node node, Leaders leaders) {
        Topology topology = node.topology();
        int replica = node.settings().replica();
        this.node = node;
        this.leaders = leaders;
        this.byGroup = IntStream.range(0, topology.groups())
                .mapToObj(group -> new Member(topology.node(group, replica)))
                .toArray(Member[]::new);
        this.leastRunners = byGroup.length >= LARGE_POOL ? 2 : 1;
        this.runners = leastRunners;
    }

    /**
     * The runner with the fewest of this node's reads, or {@link #NOBODY} if this node is a runner itself or there is
     * none. Leaders stay out of the line, since every update and every frame waits for them.
     *
     * @param fit whether this node could run a read itself
     */
    int pick(boolean fit) {
        Member best = null;
        for (int place = 0, found = 0; found < runners; place++) {
            if (place == byGroup.length) {
                return fit || best == null ? NOBODY : best.node;
            }
            int group = node.topology().groupInLine(node.settings().replica(), place);
            Member member = byGroup[group];
            if (leaders.node(group) == member.node || member.probationMicros > 0) {
                continue;
            }
            if (member.node != node.self()) {
                best = best == null || burden(member) < burden(best) ? member : best;
                found++;
            } else if (fit) {
                return NOBODY;
            }
        }
        return best == null ? NOBODY : best.node;
    }

    /** Counts a read as being with a runner until it is {@link #back}. */
    void sent(int runner) {
        memberOf(runner).underWay++;
    }

    void back(int runner) {
        memberOf(runner).underWay--;
    }

    /** Hears any batch. */
    public void heard(int peer) {
        if (memberOf(peer).node == peer) {
            memberOf(peer).heardAt = node.now();
        }
    }

    boolean hasHeardSince(int runner, long micros) {
        return memberOf(runner).heardAt > micros;
    }

    /** Leaves a runner out of the line. It still takes itself for one, so its efforts will show when it is well. */
    void shun(int runner) {
        putOnProbation(runner, PROBATION_MICROS);
    }

    void linkDown(int peer) {
        putOnProbation(peer, COLD_PROBATION_MICROS);
    }

    private void putOnProbation(int peer, long micros) {
        Member member = memberOf(peer);
        if (member.node == peer) {
            member.probationMicros = Math.max(member.probationMicros, micros);
            member.probationSince = 0;
        }
    }

    /** Notes that this node is running a wide read, and now and then tells the pool what its reads cost it. */
    void ran(boolean paced) {
        if (node.now() < reportAt) {
            return;
        }
        reportAt = node.now() + REPORT_MICROS;
        Effort effort = new Effort(node.load().cpuPercent(), node.load().isSaturated(), paced);
        receive(node.self(), effort);
        for (Member member : byGroup) {
            if (member.node != node.self()) {
                node.outbox().sendSoon(member.node, effort);
            }
        }
    }

    public void receive(int from, Effort effort) {
        Member member = memberOf(from);
        member.effort = effort;
        member.effortUntil = node.now() + REPORT_LIFE_MICROS;
        warmUntil = from == node.self() ? warmUntil : member.effortUntil;
        member.probationSince = member.probationSince == 0 ? node.now() : member.probationSince;
        if (node.now() - member.probationSince >= member.probationMicros) {
            member.probationMicros = 0;
        }
        if (effort.paced()) {
            node.load().crowded(node.now());
        }
        if (node.now() - countedAt >= REPORT_MICROS) {
            countedAt = node.now();
            count();
        }
    }

    /** A new runner is slow until its code is compiled and its caches are warm, so the number changes reluctantly. */
    private void count() {
        int percent = 0;
        boolean saturated = false;
        for (Member member : byGroup) {
            if (node.now() < member.effortUntil) {
                percent += member.effort.cpuPercent();
                saturated |= member.effort.saturated();
            }
        }
        settledPercent = (7 * settledPercent + percent) / 8;
        int needed = Math.max(Math.ceilDiv(settledPercent, TARGET_PERCENT), Math.ceilDiv(percent, URGENT_PERCENT));
        // A runner that gets little processor earns one spare at most, or a crowded machine would get ever more
        // batches.
        needed = Math.clamp(needed + (saturated ? 1 : 0), leastRunners, byGroup.length);
        if (needed > runners && !node.load().isStarved()) {
            runners = needed;
        } else if (needed < runners && node.now() >= narrowAt) {
            runners = Math.max(needed, runners * 3 / 4);
        } else if (needed < runners) {
            return;
        }
        narrowAt = node.now() + NARROW_AFTER_MICROS;
    }

    /** Whether another member is running wide reads. */
    boolean hasWarmRunner() {
        return node.now() < warmUntil;
    }

    public int runners() {
        return runners;
    }

    /** Reads under way show a stall at once. Effort evens out machines of different speeds. */
    private static int burden(Member runner) {
        return (runner.underWay + 1) * (runner.effort.cpuPercent() + 10);
    }

    private Member memberOf(int peer) {
        return byGroup[node.topology().groupOf(peer)];
    }
}
