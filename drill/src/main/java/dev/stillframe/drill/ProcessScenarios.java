package dev.stillframe.drill;

import dev.stillframe.cluster.Member;
import dev.stillframe.core.base.cluster.NodeSets;
import dev.stillframe.history.Span;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Processes that die, freeze or are stopped. */
final class ProcessScenarios {
    private ProcessScenarios() {}

    static void calm(Act act) {
        Time.pass(Act.SPELL);
    }

    static void killLeader(Act act) {
        List<Member> leader = act.leader();
        act.stage()
                .expect
                .timeOutage("a leader's kill", act.group(), act.stage().kill(leader));
        act.endure(Act.SPELL, leader);
    }

    static void freezeLeader(Act act) {
        List<Member> leader = act.leader();
        act.stage()
                .expect
                .timeOutage("a leader's freeze", act.group(), act.stage().freeze(leader));
        act.endure(Act.SPELL, leader);
    }

    static void killFollowers(Act act) {
        List<Member> followers = act.followers();
        act.stage().kill(followers);
        act.endure(Act.SPELL, followers);
    }

    static void freezeFollowers(Act act) {
        List<Member> followers = act.followers();
        act.stage().freeze(followers);
        act.endure(Act.SPELL, followers);
    }

    /** The minorities are still down when the rest die, so they return with logs that trail. */
    static void killAll(Act act) {
        Stage stage = act.stage();
        List<Member> minorities = new ArrayList<>();
        for (List<Integer> set : new NodeSets(stage.config.topology()).sets()) {
            List<Member> members = new ArrayList<>(stage.nodesOf(set.getFirst()));
            Collections.shuffle(members, act.random());
            minorities.addAll(members.subList(0, stage.minority()));
        }
        stage.kill(minorities);
        Time.pass(Act.SPELL);
        stage.kill(stage.config.processes().stream()
                .filter(member -> !minorities.contains(member))
                .toList());
        stage.heal(stage.config.processes());
    }

    static void noMajority(Act act) {
        List<Member> members = new ArrayList<>(act.members());
        Collections.shuffle(members, act.random());
        List<Member> victims = members.subList(0, act.stage().minority() + 1);
        act.stage().kill(victims);
        act.expectNoUpdates("a group without a majority acknowledges nothing");
        act.stage().heal(victims);
    }

    static void plannedStop(Act act) {
        Stage stage = act.stage();
        long fromMicros = Time.nowMicros();
        for (Member member : act.lineUp()) {
            stage.stop(member);
            stage.heal(List.of(member));
        }
        stage.expect.noneFailed("no call fails in a rolling restart", new Span(fromMicros, Time.nowMicros()));
        // The last of those calls must end before the next fault.
        Time.pass(Act.MOMENT);
    }
}
