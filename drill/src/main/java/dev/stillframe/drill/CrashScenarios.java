package dev.stillframe.drill;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.Faults;
import dev.stillframe.cluster.Faults.DiskFaults;
import dev.stillframe.cluster.Installation;
import dev.stillframe.cluster.Member;
import dev.stillframe.history.Reply;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A kill in the middle of something. Each slows that work down, so that the kill lands inside it. */
final class CrashScenarios {
    private static final int SYNC_MS = 150;
    private static final int LINK_DELAY_MS = 120;
    private static final int CHAINS = 12;
    private static final int LATEST_DEPLOYMENT_CRASH_MS = 500;

    /** More than a log keeps behind its checkpoint, so an empty replica cannot catch up from the log alone. */
    private static final int BALLAST_ROWS = 64;

    private static final String BALLAST = "x".repeat(256 << 10);
    private static final Duration BALLAST_GAP = Duration.ofMillis(40);

    private CrashScenarios() {}

    static void inCheckpoint(Act act) {
        Stage stage = act.stage();
        Member victim = act.anyMember();
        Disk disk = stage.diskOf(victim);
        stage.await("a kill to leave half a checkpoint", () -> {
            stage.inject("slow the disk of", List.of(victim), Faults.of(new DiskFaults(SYNC_MS, false, false)));
            stage.await("a checkpoint", () -> {
                addBallast(act, 1);
                return disk.isWritingCheckpoint();
            });
            stage.kill(List.of(victim));
            boolean hit = disk.isWritingCheckpoint();
            stage.heal(List.of(victim));
            return hit;
        });
    }

    /** First the receiver dies, and on its next try every replica that can be its source. */
    static void inTransfer(Act act) {
        Stage stage = act.stage();
        addBallast(act, BALLAST_ROWS);
        List<Member> receiver = act.followers().subList(0, 1);
        List<Member> sources = act.members().stream()
                .filter(member -> !receiver.contains(member))
                .toList();
        stage.kill(receiver);
        stage.diskOf(receiver.getFirst()).replaceWith(Map.of());
        for (Member source : sources) {
            stage.admin.inject(
                    source.node(), Faults.delay(Map.of(receiver.getFirst().id(), LINK_DELAY_MS)));
        }
        for (List<Member> victims : List.of(receiver, sources)) {
            // The copy may end before the receiver opens its port, so only its disk shows it.
            long sinceMs = System.currentTimeMillis();
            Disk disk = act.replicaDiskOn(receiver.getFirst());
            stage.revive(receiver);
            stage.await("a state transfer", () -> disk.pageBytesSince(sinceMs) > 4L * BALLAST.length());
            stage.kill(victims);
            if (disk.pageBytesSince(sinceMs) >= (long) BALLAST_ROWS * BALLAST.length()) {
                throw new ClusterException("the kill came only after the state transfer");
            }
        }
        stage.heal(act.members());
    }

    /** The first node takes the deployment. Once it dies, and once a leader. Deploying again must finish the job. */
    static void inDeployment(Act act) {
        Stage stage = act.stage();
        for (boolean coordinator : List.of(true, false)) {
            List<Member> victim = coordinator
                    ? List.of(stage.config.holderOf(stage.config.members().getFirst()))
                    : act.leader();
            Path jar = newVersion(stage.diskOf(victim.getFirst()).path().resolveSibling("probe.jar"), act.random());
            stage.inject("slow the disk of", act.members(), Faults.of(new DiskFaults(SYNC_MS, false, false)));
            var deployment =
                    CompletableFuture.supplyAsync(() -> stage.admin.deploy(jar, 1), Thread::startVirtualThread);
            Time.pass(Duration.ofMillis(act.random().nextInt(LATEST_DEPLOYMENT_CRASH_MS)));
            stage.kill(victim);
            stage.heal(Stream.concat(victim.stream(), act.members().stream())
                    .distinct()
                    .toList());
            stage.say(deployment
                    .handle((_, failure) -> "the deployment " + (failure == null ? "succeeded" : "failed"))
                    .join());
            JsonNode version = stage.admin.deploy(jar, 1).at("/result/version");
            stage.await(
                    "every node to run the new version",
                    () -> stage.admin.status().stream()
                            .allMatch(status -> status.json()
                                    .path("applications")
                                    .valueStream()
                                    .anyMatch(version::equals)));
        }
    }

    /** The leader hears other groups late, so it dies with their answers on the way. */
    static void inChain(Act act) {
        Stage stage = act.stage();
        List<Member> lineUp = act.lineUp();
        List<Member> leader = lineUp.subList(0, 1);
        Map<String, Integer> delays = stage.config.processes().stream()
                .filter(member -> !lineUp.contains(member))
                .collect(Collectors.toMap(Member::id, _ -> LINK_DELAY_MS));
        stage.inject("delay other groups at", leader, Faults.delay(delays));
        stage.load.startChains(act.group(), lineUp.getLast(), CHAINS);
        Time.pass(Duration.ofMillis(LINK_DELAY_MS / 2 + act.random().nextInt(LINK_DELAY_MS)));
        stage.kill(leader);
        act.endure(Act.MOMENT, leader);
    }

    private static void addBallast(Act act, int rows) {
        for (int row = 0; row < rows; row++) {
            String key = "~ballast-" + row;
            act.stage()
                    .await(
                            "ballast to be written",
                            () -> act.stage()
                                            .load
                                            .putAside(act.group(), act.members().getFirst(), key, BALLAST)
                                    instanceof Reply.Answered);
            Time.pass(BALLAST_GAP);
        }
    }

    /** The same code with another hash, so that one model holds across the upgrade. */
    private static Path newVersion(Path jar, Random random) {
        try {
            Files.copy(Installation.current().application("probe"), jar, StandardCopyOption.REPLACE_EXISTING);
            try (FileSystem contents = FileSystems.newFileSystem(jar)) {
                Files.writeString(contents.getPath("version"), Long.toString(random.nextLong()));
            }
            return jar;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
