package dev.stillframe.simulator.run;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.ledger.EpochRegister;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.history.Json;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Operators who propose the next epoch at once, each through any node until it has an answer. All must hear the same. */
record Proposals(SimulatedCluster cluster, Dice dice) {
    private static final long RETRY_MICROS = 30_000;

    void agree(List<Topology> wanted, Consumer<Topology> then) {
        long epoch = wanted.getFirst().epoch();
        List<String> changes = IntStream.range(0, wanted.size())
                .mapToObj(operator -> "operator " + operator + " in epoch " + epoch)
                .toList();
        List<String> heard = new ArrayList<>();
        for (String change : changes) {
            cluster.timeline()
                    .after(
                            dice.duration(1, 20),
                            () -> propose(new Command.ProposeEpoch(epoch, change), agreed -> {
                                heard.add(agreed);
                                if (!changes.contains(agreed) || !agreed.equals(heard.getFirst())) {
                                    throw new IllegalStateException(
                                            "epoch " + epoch + " was not agreed: its operators heard " + heard);
                                }
                                if (heard.size() == changes.size()) {
                                    then.accept(wanted.get(changes.indexOf(agreed)));
                                }
                            }));
        }
    }

    long epochToRetireIn() {
        return cluster.topology().epoch();
    }

    private void propose(Command command, Consumer<String> then) {
        int group = EpochRegister.groupOf(cluster.topology());
        cluster.administer(dice.pick(cluster.machines()).node(), group, command, response -> {
            if (response instanceof Answer answer) {
                then.accept(Json.parse(answer.json()).path("change").asText());
            } else {
                cluster.timeline().after(RETRY_MICROS, () -> propose(command, then));
            }
        });
    }
}
