package dev.stillframe.simulator.planted;

import java.util.List;

/** The scripted bugs in settling a call. */
final class SettlementBugs {
    static final List<ScriptedBug> ALL = List.of(
            bug(
                    "a shard's first receipt is missed",
                    "propose/RecallJob",
                    "new TreeSet<>(shardsHere(catalog))",
                    "new TreeSet<>()",
                    "aShardsFirstReceiptIsFoundInItsOwnBlock"),
            bug(
                    "a barred try runs",
                    "propose/Tombstones",
                    "holds(builder, call, shard)",
                    "false",
                    "aCallThatRanGivesItsReplyAndOneThatDidNotIsBarred"),
            bug(
                    "a bar holds only from the next block",
                    "propose/Tombstones",
                    "newest.add(tombstone);",
                    "",
                    "aTryInTheSameBlockIsBarredOrAnswered"),
            bug("a bar does not name its caller", "block/Tombstone", "+ call.owner()", "", "nobodyCanBarAnothersCall"),
            bug(
                    "a merge doubles the bars of every shard",
                    "block/KeyInheritance",
                    "numberOf(heir) > source",
                    "numberOf(heir) != source",
                    "reshardingsDoNotMultiplyTheBarsOfEveryShard"),
            bug(
                    "a bar of every shard has no heirs",
                    "block/KeyInheritance",
                    "numberOf(heir) > source",
                    "false",
                    "aCallThatTodaysCodeRefusesStaysBarredUnderTomorrows"),
            bug(
                    "a new service has no bars",
                    "propose/Tombstones",
                    "|| builder.findReceipt(Tombstone.NO_SHARD, tombstone) != null",
                    "",
                    "aCallOfAServiceThatIsNotDeployedYetStaysBarred"),
            bug(
                    "a paused shard takes a bar",
                    "propose/RecallJob",
                    "builder.gate().admits(Writer.BOOKKEEPING, shard)",
                    "true",
                    "aShardThatMovesMeanwhileTakesItsBarsAlong"),
            bug(
                    "bars keep the room full",
                    "propose/Tombstones",
                    "&& ration.take(moreBytes, node.now())",
                    "",
                    "aFullRoomStillSettlesSomeCallsAndIsNotKeptFullByThem"),
            bug(
                    "a busy leader settles nothing",
                    "propose/Admission",
                    "update.settles() &&",
                    "false &&",
                    "aLeaderThatShedsUpdatesSettlesItsRefusals"));

    private SettlementBugs() {}

    private static ScriptedBug bug(String name, String file, String right, String wrong, String scenario) {
        return new ScriptedBug(
                new PlantedBug("Settling: " + name, "updates/" + file + ".java", right, wrong),
                "SettlementTest",
                scenario);
    }
}
