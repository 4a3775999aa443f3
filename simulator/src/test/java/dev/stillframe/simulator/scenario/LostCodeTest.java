package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.reads.watch.WatchEvent;
import dev.stillframe.core.reads.watch.WatchRequest;
import dev.stillframe.core.reads.watch.Watcher;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedWatch;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Every group of a cluster loses a deployment. A client that was written for it is told of the loss. */
class LostCodeTest {
    private static final String SOURCE = """
            @Application(name = "shop", services = Cells.class) class Shop {}
            @Service(name = "cells") class Cells {
                static final Table<Integer, Integer> ALL = Table.of("all", Integer.class, Integer.class);
                @Exposed public static void put%1$d(Update cx, int key) { cx.put(ALL, key, 1); }
                @Exposed public static int get%1$d(Read cx, int key) { return cx.get(ALL, key).orElse(0); }
                %2$s
            }
            """;

    private static final String OLD_METHODS = """
            @Exposed public static void put1(Update cx, int key) {}
            @Exposed public static int get1(Read cx, int key) { return 0; }
            """;

    @Test
    void aCallOfALostMethodIsRefusedForItsToken() {
        var stage = new Stage(TestJars.compile(SOURCE.formatted(1, "")), 1).consentingToLosses();
        stage.runFor(1_500);
        stage.cluster.machine(2).kill();
        stage.runFor(1_500);
        stage.cluster.submitDeployment(0, TestJars.compile(SOURCE.formatted(2, OLD_METHODS)), 1, _ -> {});
        stage.runFor(3_000);
        String lost = stage.update(0, "cells.put2", 1).body().get("token").asText();
        List.of(0, 1).forEach(node -> stage.cluster.machine(node).kill());
        stage.forceElectionOn(2);

        assertThat(List.of(
                        stage.readAfter(lost, 0, "cells.get2", 1),
                        stage.readAfter(lost, 0, "added.get", 1),
                        stage.updateAfter(lost, 0, "cells.put2", 1, "key")))
                .extracting(Stage.Reply::code)
                .containsExactly("bad_token", "bad_token", "bad_token");
        assertThat(stage.read(0, "cells.get2", 1).code()).isEqualTo("not_found");
        assertThat(endOfWatch(stage, lost)).isEqualTo(Code.BAD_TOKEN);
        assertThat(endOfWatch(stage, null)).isEqualTo(Code.NOT_FOUND);
        assertThat(stage.update(0, "cells.put2", 1).code()).isEqualTo("not_found");
    }

    /** g1 has no shard of the service. */
    @Test
    void alsoAtAnotherGroupsNodeIfAllHaveLostIt() {
        var stage = new Stage(TestJars.compile(SOURCE.formatted(1, "")), 2).consentingToLosses();
        stage.runFor(1_500);
        List.of(2, 5).forEach(node -> stage.cluster.machine(node).kill());
        stage.runFor(3_000);
        stage.cluster.submitDeployment(0, TestJars.compile(SOURCE.formatted(2, OLD_METHODS)), 1, _ -> {});
        stage.runFor(3_000);
        String lost = stage.update(0, "cells.put2", 1).body().get("token").asText();
        for (int node : List.of(0, 1, 3, 4)) {
            stage.cluster.machine(node).kill();
            stage.cluster.machine(node).drive().insert(new MemoryDisk());
        }
        stage.cluster.machines().forEach(Machine::start);
        stage.runFor(10_000);
        stage.cluster.awaitReady();

        assertThat(List.of(
                        stage.readAfter(lost, 3, "cells.get2", 1), stage.updateAfter(lost, 3, "cells.put2", 1, "key")))
                .extracting(Stage.Reply::code)
                .containsExactly("bad_token", "bad_token");
        String later = stage.update(3, "cells.put1", 1).body().get("token").asText();
        assertThat(stage.readAfter(later, 3, "cells.get2", 1).code()).isEqualTo("not_found");
    }

    private static Code endOfWatch(Stage stage, String token) {
        List<Failure> ends = new ArrayList<>();
        var request = new WatchRequest(List.of(Request.read("cells", "get2", new byte[] {'1'}, null)), token, false);
        var _ = SimulatedWatch.open(stage.cluster, 0, request, new Watcher() {
            @Override
            public boolean isReady() {
                return true;
            }

            @Override
            public void show(WatchEvent event) {}

            @Override
            public void end(Failure why) {
                ends.add(why);
            }
        });
        stage.cluster.await("the watch's end", () -> !ends.isEmpty());
        return ends.getFirst().code();
    }
}
