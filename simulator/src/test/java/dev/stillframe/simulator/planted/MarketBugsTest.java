package dev.stillframe.simulator.planted;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Undoes the fixes of bugs that lay where two features meet, each of which is named after its script. Edits with one name go together. */
class MarketBugsTest {
    private static final List<PlantedBug> EDITS = List.of(
            new PlantedBug(
                    "callee-repeats-new-id",
                    "updates/block/UpdateRun.java",
                    "return transaction.nextId(settings);",
                    "return transaction.nextId(settings) - settings.group() + shard.group();"),
            new PlantedBug(
                    "reshard-during-fill-loses-entries",
                    "updates/deploy/FillJob.java",
                    "!builder.gate().admits(Writer.NEW_WORK, shard.name())",
                    "builder.gate().isStopped() || dev.stillframe.core.across.move.Move.isPaused(builder.run().state(), shard.name())"),
            new PlantedBug(
                    "reshard-during-fill-loses-entries",
                    "updates/lead/BlockBuilder.java",
                    "gate.require(Writer.WORK_UNDER_WAY, item.subject().shard());",
                    ""),
            new PlantedBug(
                    "local-key-is-claimed-twice",
                    "updates/block/IndexWrites.java",
                    "after != null && index.isUnique()",
                    "after != null && index.isUnique() && !index.isLocal()"),
            new PlantedBug(
                    "local-scan-stays-in-its-shard",
                    "app/IndexType.java",
                    "if (localKeys != null) {",
                    "if (localKeys != null && localKeys.shardOf(keys, low, high, shards).isEmpty()) {"),
            new PlantedBug(
                    "outside-call-has-many-keys",
                    "updates/outside/CallsJob.java",
                    "endpoint, call.idempotencyKey(timer.id()),",
                    "endpoint, call.idempotencyKey(timer.id() + call.tries()),"),
            new PlantedBug(
                    "outside-call-outlives-callback",
                    "updates/outside/CallsJob.java",
                    "timer.remove(builder.writes()); tell(",
                    "tell("),
            new PlantedBug(
                    "outside-call-forgets-doubt",
                    "updates/outside/CallsJob.java",
                    "Verdict.of(reply, attempt.wasInDoubt())",
                    "Verdict.of(reply, false)"),
            new PlantedBug(
                    "outside-call-survives-restore-unpaused",
                    "across/outside/Endpoints.java",
                    "saved.names(),",
                    "saved.paused,"),
            new PlantedBug(
                    "follower-forgets-borrower",
                    "reads/export/TableLog.java",
                    "borrowings.remove(borrowing);",
                    "borrowings.removeIf(other -> other.group() == borrowing.group());"),
            new PlantedBug(
                    "plain-update-fails-on-torn-lent-rows",
                    "updates/lead/UpdateAttempt.java",
                    "readLentRow = mayMeetLoans()",
                    "readLentRow = false"),
            new PlantedBug(
                    "dropped-table-keeps-backfill-place",
                    "updates/deploy/DropJob.java",
                    "Backfills.drop(builder.writes(), builder.run().catalog(), name);",
                    "{};"),
            new PlantedBug(
                    "read-after-outage-has-old-time", "runtime/frame/Choice.java", "toldTime = wasToldTime;", ""),
            new PlantedBug(
                    "returned-leader-runs-retry-twice", "updates/block/ReceiptIndex.java", "shelves.clear();", ""),
            new PlantedBug(
                    "rejoin-and-deployment-wait-for-each-other",
                    "across/rejoin/Rejoiner.java",
                    "return !quarantined || heardByAll;",
                    "return !quarantined;"));

    static Stream<String> chosen() {
        return EDITS.stream()
                .map(PlantedBug::name)
                .distinct()
                .filter(name -> name.matches(System.getProperty("planted")));
    }

    @Test
    void everyBugStillHasItsPlace() {
        assertThat(EDITS).allSatisfy(edit -> assertThat(edit.editedSource()).contains(edit.wrong()));
    }

    @EnabledIfSystemProperty(named = "planted", matches = ".+", disabledReason = "it takes minutes")
    @ParameterizedTest(allowZeroInvocations = true)
    @MethodSource("chosen")
    void isCaught(String name, @TempDir Path scratch) throws Exception {
        List<PlantedBug> edits =
                EDITS.stream().filter(edit -> edit.name().equals(name)).toList();
        try (URLClassLoader loader = PlantedBug.plantAll(edits, scratch)) {
            Supplier<?> hunt = (Supplier<?>) loader.loadClass(Hunt.class.getName())
                    .getMethod("inTheMarket")
                    .invoke(null);
            Optional<?> report = (Optional<?>) hunt.get();
            assertThat(report).as(name).isPresent();
            System.out.println("| " + name + " | " + report.orElseThrow() + " |");
        }
    }
}
