package dev.stillframe.simulator.planted;

import java.util.List;

/** The scripted bugs in the rules that keep a group from serving when it may have forgotten something. */
final class WitnessBugs {
    static final List<ScriptedBug> ALL = List.of(
            new ScriptedBug(
                    new PlantedBug(
                            "Witnesses: a disk that lacks what all have held counts",
                            "group/consensus/RaftMember.java",
                            "entries.lastIndex() < held.index()",
                            "false"),
                    "OldVolumesTest",
                    "aHostThatWasAwayShowsThatTheOthersHaveGoneBack"),
            new ScriptedBug(
                    new PlantedBug(
                            "Witnesses: a neighbour's doubt is not heard",
                            "across/witness/Vouching.java",
                            "node.sendToLeader(asker, new WitnessNote.Doubt(question));",
                            ""),
                    "OldVolumesTest",
                    "soItDoesIfOnlyAReaderKnowsBetter"),
            new ScriptedBug(
                    new PlantedBug(
                            "Witnesses: a silent neighbour counts as cleared",
                            "across/witness/Vouching.java",
                            ": !hasWaitedOnOneNode()",
                            ": waitedMicros() <= SAME_NODE_MICROS"),
                    "OldVolumesTest",
                    "theNeighboursOfAGroupThatIsGoneGoOnWithConsent"),
            new ScriptedBug(
                    new PlantedBug(
                            "Witnesses: an archive is not heard",
                            "updates/archive/BlockSource.java",
                            "savedStamps.accept(saved.stamp());",
                            ""),
                    "OldVolumesTest",
                    "soDoesAnArchive"),
            new ScriptedBug(
                    new PlantedBug(
                            "Witnesses: one with no state remembers nothing",
                            "across/witness/Recollection.java",
                            "&& !hasHeardBackers()",
                            "&& false"),
                    "OldVolumesTest",
                    "aWitnessWhoseBestLogHasNoStateStillKnowsOfOldDisks"),
            new ScriptedBug(
                    new PlantedBug(
                            "Witnesses: a consented loss asks again",
                            "across/rejoin/MissingBlocks.java",
                            "lostSeal < last.noticedAt()",
                            "lostSeal < 0"),
                    "WaitingGroupTest",
                    "oneLossNeedsOnlyOneConsent"),
            new ScriptedBug(
                    new PlantedBug(
                            "Witnesses: one undamaged disk makes a quorum",
                            "group/consensus/Quorum.java",
                            "isEveryone() && !mayHaveForgotten()",
                            "isEveryone() && notBlank > 0"),
                    "dev.stillframe.core.group.consensus.ReturningReplicaTest",
                    "aMajorityOfEmptyDisksElectsNobodyUntilOneReturns"),
            new ScriptedBug(
                    new PlantedBug(
                            "Witnesses: a leader commits with a majority that has restarted",
                            "group/consensus/Leadership.java",
                            "vouchedFor = vouchedFor && !isAmplyBacked();",
                            "vouchedFor = true;"),
                    "dev.stillframe.core.group.consensus.ReturningReplicaTest",
                    "aLeaderThatWakesBesideAMajorityThatHasRestartedCommitsNothing"),
            new ScriptedBug(
                    new PlantedBug(
                            "Witnesses: none is awaited",
                            "across/witness/Vouching.java",
                            "return hasEnoughAnswers() && !knowsLaterBlock();",
                            "return !knowsLaterBlock();"),
                    "WaitingGroupTest",
                    "itTakesNoUpdateForAShardThatHadLeft"),
            new ScriptedBug(
                    new PlantedBug(
                            "Witnesses: their seals are compared only after the election",
                            "across/witness/Vouching.java",
                            "return hasEnoughAnswers() && !knowsLaterBlock();",
                            "return hasEnoughAnswers();"),
                    "WaitingGroupTest",
                    "mostOfTheRightDisksAreEnoughBesideAnOldOne"),
            new ScriptedBug(
                    new PlantedBug(
                            "Witnesses: they store nothing",
                            "updates/propose/Proposer.java",
                            "if (witnessed != null)",
                            "if (witnessed != null && tick < 0)"),
                    "WaitingGroupTest",
                    "mostOfTheRightDisksAreEnoughBesideAnOldOne"),
            new ScriptedBug(
                    new PlantedBug(
                            "Witnesses: one of two is enough", "base/cluster/Witnesses.java", "witnesses / 2 + 1", "1"),
                    "WaitingGroupTest",
                    "mostOfItsWitnessesAreEnough"),
            new ScriptedBug(
                    new PlantedBug(
                            "Witnesses: they may share the group's nodes",
                            "base/cluster/Witnesses.java",
                            "topology.heldBy(homeOf(group)).size() == all.size()",
                            "true"),
                    "WaitingGroupTest",
                    "aGrownClusterNoticesThatOneSetOfNodesWentBack"),
            new ScriptedBug(
                    new PlantedBug(
                            "Witnesses: the slowest is not awaited",
                            "across/witness/Vouching.java",
                            "waitedMicros() < ALL_MICROS",
                            "waitedMicros() < 0"),
                    "WaitingGroupTest",
                    "itHearsASlowWitnessOutThoughMostHaveAnswered"),
            new ScriptedBug(
                    new PlantedBug(
                            "Witnesses: only a leader answers",
                            "across/witness/Recollection.java",
                            "(!raft.needsWitnesses() || raft.lacksDisks())",
                            "(!raft.needsWitnesses() || !raft.lacksDisks())"),
                    "WaitingGroupTest",
                    "mostOfItsWitnessesAreEnough"),
            new ScriptedBug(
                    new PlantedBug(
                            "Witnesses: a new name wipes out the last",
                            "across/witness/WitnessedSeals.java",
                            "MOST_NAMES = 3",
                            "MOST_NAMES = 1"),
                    "WaitingGroupTest",
                    "aWitnessThatWasAwayStillTellsLater"),
            new ScriptedBug(
                    new PlantedBug(
                            "Witnesses: one consent covers a later loss",
                            "across/rejoin/MissingBlocks.java",
                            "raft.endConsent();",
                            ""),
                    "WaitingGroupTest",
                    "aLossThatShowsAfterItHasServedNeedsAnotherConsent"),
            new ScriptedBug(
                    new PlantedBug(
                            "Witnesses: their own row counts as a change",
                            "updates/block/Block.java",
                            "WitnessedSeals.isAllOf(internal)",
                            "internal.isEmpty()"),
                    "WaitingGroupTest",
                    "idleWitnessesWriteNothing"));

    private WitnessBugs() {}
}
