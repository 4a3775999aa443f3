package dev.stillframe.drill;

import dev.stillframe.cluster.Faults;
import dev.stillframe.cluster.Faults.DiskFaults;
import dev.stillframe.cluster.Member;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Disks that are slow, fail, or come back different. One disk of a group is damaged at a time. */
final class DiskScenarios {
    private static final int SLOW_SYNC_MS = 800;

    private DiskScenarios() {}

    static void slow(Act act) {
        List<Member> minority = act.minorityWithLeader();
        act.stage().inject("slow the disk of", minority, Faults.of(new DiskFaults(SLOW_SYNC_MS, false, false)));
        act.endure(Act.SPELL, minority);
    }

    static void full(Act act) {
        fail(act, "fill the disk of", new DiskFaults(0, true, false));
    }

    static void failedSync(Act act) {
        fail(act, "fail the syncs of", new DiskFaults(0, false, true));
    }

    static void corrupt(Act act) {
        for (String kind : List.of("log-", "checkpoint-", "vote")) {
            Member victim = act.anyMember();
            act.stage().kill(List.of(victim));
            act.stage().say("corrupt " + act.stage().diskOf(victim).corrupt(kind, act.random()));
            act.stage().heal(List.of(victim));
        }
    }

    static void empty(Act act) {
        comeBackWith(act, act.anyMember(), Map.of());
    }

    static void old(Act act) {
        Member victim = act.anyMember();
        comeBackWith(act, victim, backUp(act, victim));
    }

    static void emptyWhileDown(Act act) {
        tempt(act, act.anyMember(), Map.of());
    }

    static void oldWhileDown(Act act) {
        Member victim = act.anyMember();
        tempt(act, victim, backUp(act, victim));
    }

    private static void fail(Act act, String fault, DiskFaults disk) {
        for (int place : List.of(0, 1)) {
            Member victim = act.lineUp().get(place);
            act.stage().breakDisk(fault, victim, disk);
            act.stage().heal(List.of(victim));
        }
    }

    private static Map<String, byte[]> backUp(Act act, Member member) {
        act.stage().kill(List.of(member));
        Map<String, byte[]> copy = act.stage().diskOf(member).copy();
        act.stage().heal(List.of(member));
        Time.pass(Act.MOMENT);
        return copy;
    }

    private static void comeBackWith(Act act, Member victim, Map<String, byte[]> files) {
        act.stage().kill(List.of(victim));
        act.stage().diskOf(victim).replaceWith(files);
        act.stage().heal(List.of(victim));
    }

    /**
     * The case that loses updates in plain Raft. A minority misses some updates, and one of those that hold them forgets
     * them. Together they are a majority, and every replica that knows better is down.
     */
    private static void tempt(Act act, Member forgetful, Map<String, byte[]> files) {
        Stage stage = act.stage();
        List<Member> others = act.lineUp().stream()
                .filter(member -> !member.equals(forgetful))
                .toList();
        List<Member> trailing = others.subList(0, stage.minority());
        List<Member> knowing = others.subList(stage.minority(), others.size());
        stage.cut(trailing, stage.config.processes());
        Time.pass(Act.MOMENT);
        stage.kill(Stream.concat(Stream.of(forgetful), knowing.stream()).toList());
        stage.diskOf(forgetful).replaceWith(files);
        stage.revive(List.of(forgetful));
        stage.revive(trailing);
        stage.await(
                forgetful.id() + " to start",
                () -> !stage.admin.status(forgetful.node()).isDown());
        act.expectNoUpdates("a majority that has forgotten updates acknowledges nothing");
        stage.heal(act.members());
    }
}
