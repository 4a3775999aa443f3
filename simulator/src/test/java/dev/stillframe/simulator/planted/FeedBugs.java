package dev.stillframe.simulator.planted;

import java.util.List;

/** The scripted bugs in the feed and the followers of tables. */
final class FeedBugs {
    static final List<ScriptedBug> ALL = List.of(
            new ScriptedBug(
                    new PlantedBug(
                            "Feed: a returning reader asks no stand-in for reads",
                            "reads/read/Rehearsal.java",
                            ".limit(STAND_INS)",
                            ".limit(0)"),
                    "RehearsalSamplesTest",
                    "aReaderRehearsesWhatTheStandInsHaveTurnedAwayAndIsReadyOnlyThen"),
            new ScriptedBug(
                    new PlantedBug(
                            "Feed: relays are chosen without regard to bytes",
                            "reads/feed/RelayPlan.java",
                            "bytes += blockBytes;",
                            ""),
                    "FeedRelayTest",
                    "aHeavyGroupIsPassedOnToFewerReadersUntilItIsLightAgain"),
            new ScriptedBug(
                    new PlantedBug(
                            "Feed: a reader is slow to ask a second source",
                            "reads/feed/Feed.java",
                            "? HASTE_MICROS :",
                            "? PATIENCE_MICROS :"),
                    "FeedRelayTest",
                    "aSealedBlockThatHasNotComeIsSoonAskedOfASecondSource"),
            new ScriptedBug(
                    new PlantedBug(
                            "Feed: a relay serves while it fills", "reads/feed/FeedRelay.java", "filling || ", ""),
                    "FeedRelayTest",
                    "aRelayThatIsStillFillingTakesNoSubscribers"),
            new ScriptedBug(
                    new PlantedBug(
                            "Feed: a relay passes each block on by itself",
                            "reads/feed/FeedRelay.java",
                            "else if (!urgent)",
                            "else if (!urgent && !news)"),
                    "FeedRelayTest",
                    "aReaderHearsEachRoundInOneBatch"),
            new ScriptedBug(
                    new PlantedBug(
                            "Feed: a reader asks only the relay's replica for rows",
                            "reads/feed/Filler.java",
                            "nodes.indexOf(feed.replica()) + detour",
                            "nodes.indexOf(feed.replica())"),
                    "FeedRelayTest",
                    "aReaderFillsThoughItCannotReachTheRelaysReplicas"),
            new ScriptedBug(
                    new PlantedBug(
                            "Late group: a feed is blamed for its group's slowness",
                            "reads/feed/Feeds.java",
                            "beingRead ? frames.sealOf(feed.group)",
                            "beingRead ? node.clock().now()"),
                    "LateGroupTest",
                    "noOtherReplicaIsTriedWhileTheWholeGroupIsSlow"),
            new ScriptedBug(
                    new PlantedBug(
                            "Overload: a voter follows every group",
                            "reads/feed/Feeds.java",
                            "MOST_FOR_A_STAND_IN = 2",
                            "MOST_FOR_A_STAND_IN = 1000"),
                    "FallbackBudgetTest",
                    "p11AVoterStandsInForReadersWithinABudgetAndFollowsFewGroups"),
            new ScriptedBug(
                    new PlantedBug(
                            "A follower's changes have a gap between two holders",
                            "reads/export/Tenure.java",
                            "tenure.from <= reached[at]",
                            "tenure.from > 0"),
                    "FollowedPastTest",
                    "p9AShardThatPassedThroughARemovedGroupIsMissed"),
            new ScriptedBug(
                    new PlantedBug(
                            "A follower is answered though a shard has no holder",
                            "reads/export/Gathering.java",
                            "reach >= leastUpTo(holders)",
                            "reach > 0"),
                    "FollowedPastTest",
                    "p9TheChangesOfARemovedGroupAreNotLeftOut"),
            new ScriptedBug(
                    new PlantedBug(
                            "A follower's copy outlives its table's shape",
                            "reads/export/ChangeLog.java",
                            "Arrays.equals(known.shape(), shape)",
                            "shape.length > 0"),
                    "FollowedPastTest",
                    "p9ADeploymentEndsACopyOnlyIfItChangesHowRowsLook"),
            new ScriptedBug(
                    new PlantedBug(
                            "A follower's copy outlives a constructor",
                            "reads/export/TableLog.java",
                            "altered ? release.version() : \"\"",
                            "\"\""),
                    "FollowedPastTest",
                    "p9AConstructorEndsACopyOnlyIfItMayAlterTheRows"),
            new ScriptedBug(
                    new PlantedBug(
                            "A follower's copy outlives its table",
                            "reads/export/ChangeLog.java",
                            "tables = kept;",
                            "tables.forEach(kept::putIfAbsent); tables = kept;"),
                    "FollowedPastTest",
                    "p9ADroppedTableIsNotTakenForItsSuccessor"),
            new ScriptedBug(
                    new PlantedBug(
                            "A follower's table gives way to a busy one",
                            "reads/export/ChangeLog.java",
                            "largest.trimTo(largest.bytes() * 15 / 16);",
                            "tables.values().forEach(log -> log.trimTo(0)); bytes = 0;"),
                    "FollowedPastTest",
                    "p9AFollowerMayBeAwayForMinutesWhileAnotherServiceWritesHeavily"),
            new ScriptedBug(
                    new PlantedBug(
                            "A follower's changes leave the window before they are kept",
                            "reads/export/ExportServer.java",
                            "ledger.beforeDropping(this::keepUpTo);",
                            ""),
                    "FollowedPastTest",
                    "p9ABurstThatOverrunsTheWindowCostsAFollowerNothing"),
            new ScriptedBug(
                    new PlantedBug(
                            "A follower's page forgets the frame before it",
                            "reads/export/Exports.java",
                            "token == null ? earlierToken : token",
                            "token"),
                    "FollowedPastTest",
                    "p9APageOfAnotherClusterOrFromBeforeARestoreIsRefused"),
            new ScriptedBug(
                    new PlantedBug(
                            "A follower is not told of changes that were forgotten",
                            "reads/export/TableLog.java",
                            "since = blocks.firstStamp();",
                            ""),
                    "FollowedTableTest",
                    "aFollowerThatIsTooSlowIsToldSoAndHoldsNothingBack"),
            new ScriptedBug(
                    new PlantedBug(
                            "A follower is denied its table by replicas that trail",
                            "reads/export/Exports.java",
                            "code == Code.NOT_FOUND && token != null",
                            "code == Code.NOT_FOUND && false"),
                    "FollowedPastTest",
                    "p9ReplicasThatTrailDenyNoTableThatIsBack"));

    private FeedBugs() {}
}
