package dev.stillframe.drill;

import dev.stillframe.cluster.Member;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.history.Span;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Minorities that lose their links. */
final class NetworkScenarios {
    private NetworkScenarios() {}

    static void cutOff(Act act) {
        cutOff(act, act.minorityWithLeader());
        cutOff(act, act.followers());
    }

    /** Such a minority may pass calls on through other groups, so its answers need only be right. */
    static void cutFromGroup(Act act) {
        List<Member> minority = act.minorityWithLeader();
        act.stage().cut(minority, act.members());
        act.endure(Act.SPELL, minority);
    }

    /** The group keeps its majority, and acknowledges updates without the others' seals. */
    static void splitGroups(Act act) {
        act.stage().cut(act.members(), act.stage().config.processes());
        act.endure(Act.SPELL, act.members());
    }

    private static void cutOff(Act act, List<Member> minority) {
        Stage stage = act.stage();
        Set<String> ids = minority.stream().map(Member::id).collect(Collectors.toSet());
        long stalenessMicros = stage.config.limits().micros(Limit.STALENESS_MS);
        long cutMicros = stage.cut(minority, stage.config.processes()).toMicros();
        Time.pass(Act.SPELL);
        long endMicros = Time.nowMicros();
        stage.expect.noneAnswered(
                "a cut-off minority refuses updates and fresh reads",
                new Span(cutMicros, endMicros),
                call -> ids.contains(call.node()) && (call.argument().updates() || call.isFresh()));
        stage.expect.noneAnswered(
                "a cut-off minority refuses every read past the staleness limit",
                new Span(cutMicros + stalenessMicros, endMicros),
                call -> ids.contains(call.node()) && !call.argument().updates());
        stage.heal(minority);
    }
}
