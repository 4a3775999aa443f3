package dev.stillframe.drill;

import dev.stillframe.cluster.Member;
import dev.stillframe.history.Span;
import java.time.Duration;
import java.util.List;
import java.util.Random;

/**
 * One playing of a scenario, aimed at one group. It starts and ends with every replica of that group ready. Its members are
 * the nodes that hold those replicas, so a fault strikes all that a shared node holds.
 */
record Act(Stage stage, int group, Random random) {
    /** Long enough for an election, for the staleness limit to pass, and for calls to fail after that. */
    static final Duration SPELL = Duration.ofSeconds(4);

    /** Long enough for a group to commit much that an absent replica misses. */
    static final Duration MOMENT = Duration.ofMillis(1_500);

    /** The leader first. */
    List<Member> lineUp() {
        return stage.lineUp(group, random);
    }

    List<Member> leader() {
        return lineUp().subList(0, 1);
    }

    /** As many followers as the group can do without. */
    List<Member> followers() {
        return lineUp().subList(1, 1 + stage.minority());
    }

    /** As many replicas as the group can do without, the leader among them. */
    List<Member> minorityWithLeader() {
        return lineUp().subList(0, stage.minority());
    }

    List<Member> members() {
        return stage.nodesOf(group);
    }

    /** The folder of this group's replica on one of its nodes. */
    Disk replicaDiskOn(Member node) {
        return stage.diskOf(stage.config.membersOf(group).get(members().indexOf(node)));
    }

    Member anyMember() {
        return members().get(random.nextInt(members().size()));
    }

    /** Lets the faults of these members last a while, and ends them. */
    void endure(Duration duration, List<Member> members) {
        Time.pass(duration);
        stage.heal(members);
    }

    /** Lets time pass in which the group must acknowledge nothing. */
    void expectNoUpdates(String claim) {
        long fromMicros = Time.nowMicros();
        Time.pass(SPELL);
        stage.expect.noneAnswered(
                claim, new Span(fromMicros, Time.nowMicros()), call -> stage.expect.updates(call, group));
    }
}
