package dev.stillframe.drill;

import dev.stillframe.cluster.Faults;
import dev.stillframe.cluster.Member;
import dev.stillframe.core.base.cluster.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Slow groups and lost timekeepers, and what they cost the calls that have nothing to do with them. Each prints its times. */
final class BystanderScenarios {
    private static final int SECONDS = 10;
    private static final Duration LENGTH = Duration.ofSeconds(SECONDS);
    private static final int SHORT_MS = 150;
    private static final int LATE_MS = 600;

    private BystanderScenarios() {}

    static void calm(Act act) {
        watch(act, act.leader(), () -> Time.pass(LENGTH));
    }

    static void pausingLeader(Act act) {
        List<Member> leader = act.leader();
        watch(act, leader, () -> {
            for (int second = 0; second < SECONDS; second++) {
                act.stage().freeze(leader);
                Time.pass(Duration.ofMillis(SHORT_MS));
                act.stage().revive(leader);
                Time.pass(Duration.ofSeconds(1).minusMillis(SHORT_MS));
            }
        });
        act.stage().heal(leader);
    }

    static void dyingLeader(Act act) {
        List<Member> leader = act.leader();
        watch(act, leader, () -> {
            act.stage().kill(leader);
            Time.pass(LENGTH);
        });
        act.stage().heal(leader);
    }

    static void lateGroup(Act act) {
        List<Member> others = new ArrayList<>(act.stage().config.processes());
        others.removeAll(act.members());
        delay(act, others, LATE_MS);
    }

    static void slowGroup(Act act) {
        delay(act, act.members(), SHORT_MS);
    }

    static void freezeTimekeepers(Act act) {
        loseTimekeepers(act, act.stage()::freeze);
    }

    static void killTimekeepers(Act act) {
        loseTimekeepers(act, act.stage()::kill);
    }

    private static void loseTimekeepers(Act act, Consumer<List<Member>> blow) {
        Stage stage = act.stage();
        for (int most : new int[] {1, Integer.MAX_VALUE}) {
            List<Member> victims = new ArrayList<>();
            stage.await(
                    "a timekeeper",
                    () -> victims.addAll(stage.config.processes().stream()
                            .filter(member -> stage.admin
                                            .status(member.node())
                                            .json()
                                            .at("/gauges/timekeeper")
                                            .asInt()
                                    == 1)
                            .limit(most)
                            .toList()));

            watch(act, victims, () -> {
                blow.accept(victims);
                Time.pass(Act.SPELL);
            });
            stage.heal(victims);
            Time.pass(Act.MOMENT);
        }
    }

    /** The receivers hold back what the group's nodes send them. */
    private static void delay(Act act, List<Member> receivers, int millis) {
        Stage stage = act.stage();
        watch(act, act.members(), () -> {
            for (Member receiver : receivers) {
                Map<String, Integer> delays = act.members().stream()
                        .filter(sender -> !sender.equals(receiver))
                        .collect(Collectors.toMap(Member::id, _ -> millis));
                stage.inject("delay " + delays.size() + " links of", List.of(receiver), Faults.delay(delays));
            }
            Time.pass(LENGTH);
        });
        stage.heal(receivers);
    }

    /** Calls go to readers that are spared, if there are any. A call is unrelated if the victims hold none of its groups. */
    private static void watch(Act act, List<Member> victims, Runnable faults) {
        Stage stage = act.stage();
        Topology topology = stage.config.topology();
        List<Member> spared = stage.config.processes().stream()
                .filter(member -> !victims.contains(member))
                .toList();
        List<Member> readers = spared.stream()
                .filter(member -> topology.isReader(member.node()))
                .toList();
        Set<Integer> groups = victims.stream()
                .flatMap(member -> topology.groupsOn(member.node()).stream())
                .collect(Collectors.toSet());

        stage.load
                .playBystanders(readers.isEmpty() ? spared : readers, groups, faults)
                .report(stage::say);
    }
}
