package dev.stillframe.bench.fault;

import dev.stillframe.bench.workload.Fault;
import dev.stillframe.cluster.Faults;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;

/** Delays all that one group's replicas send to anyone outside the group. The receivers do that, so every host takes part. */
final class LateGroup implements Episode {
    private final Stage stage;
    private final int number;
    private final Fault fault;
    private final List<Integer> replicas;
    private final List<Integer> receivers;
    private final List<Integer> delaying = new CopyOnWriteArrayList<>();
    private long beganMs;

    LateGroup(Stage stage, int number, Fault fault) {
        this.stage = stage;
        this.number = number;
        this.fault = fault;
        this.replicas = stage.topology().nodesOf(stage.layout().firstGroupOf(fault.group()));
        this.receivers = stage.striker().nodes().stream()
                .filter(node -> !replicas.contains(node))
                .toList();
    }

    @Override
    public void strike() {
        Map<String, Integer> delays = replicas.stream().collect(Collectors.toMap(stage::id, _ -> fault.lagMs()));
        beganMs = System.currentTimeMillis();
        stage.sideBySide(receivers, node -> {
            stage.striker().injections().add(node, number, Faults.delay(delays));
            delaying.add(node);
        });
        stage.progress().println("fault " + number + ": " + fault.describe() + " strikes " + delays.keySet());
    }

    @Override
    public void heal() {
        if (delaying.size() == receivers.size()) {
            stage.own(replicas.stream().map(stage.topology()::holderOf).toList())
                    .forEach(node -> stage.struck(number, node, beganMs));
        }
        stage.sideBySide(delaying, node -> stage.striker().injections().remove(node, number));
    }
}
