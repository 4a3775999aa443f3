package dev.stillframe.simulator.planted;

import java.util.List;

/** The scripted bugs in consensus and the members of groups. */
final class GroupBugs {
    static final List<ScriptedBug> ALL = List.of(
            new ScriptedBug(
                    new PlantedBug(
                            "Epochs: a certificate mixes the signatures of two",
                            "reads/proof/SignatureCollector.java",
                            "signers.clear();",
                            ""),
                    "dev.stillframe.core.reads.proof.SignatureCollectorTest",
                    "aCertificateHasTheMajorityOfOneEpoch"),
            new ScriptedBug(
                    new PlantedBug(
                            "Stop: a stopped group runs updates",
                            "updates/lead/WriteGate.java",
                            "stopped = isStopped();",
                            "stopped = false;"),
                    "FinalStopTest",
                    "updatesAreRefusedAcrossRestartsAndRetriesGetTheirReplies"),
            new ScriptedBug(
                    new PlantedBug(
                            "Keys: a leader runs a revoked key's update",
                            "updates/propose/CallJob.java",
                            "requireRight(builder);",
                            ""),
                    "RevokedKeysTest",
                    "anUpdateThatIsOnItsWayDoesNotRunButAnotherKeysDoes"),
            new ScriptedBug(
                    new PlantedBug(
                            "Keys: a leader runs a revoked key's command",
                            "updates/propose/UntilStopped.java",
                            "changes || endsWithKey(ticket)\n",
                            "false\n"),
                    "RevokedKeysTest",
                    "aCommandDoesNotRunThoughItsNodeIsGone"),
            new ScriptedBug(
                    List.of(
                            new PlantedBug(
                                    "Stop: a stopped group handles messages",
                                    "updates/propose/UntilStopped.java",
                                    "return new UntilStopped(job, null, leading.node(), true, false);",
                                    "return job;"),
                            new PlantedBug(
                                    "Its gate lets them",
                                    "updates/lead/WriteGate.java",
                                    "case WORK_UNDER_WAY -> !isStopped();",
                                    "case WORK_UNDER_WAY -> true;")),
                    "FinalStopTest",
                    "messagesAndTimersWaitForTheRestoredClusterAndRunOnceThere"),
            new ScriptedBug(
                    new PlantedBug(
                            "Stop: the restored cluster is stopped too",
                            "across/backup/Restoration.java",
                            "!outlivesItsCluster(kind)",
                            "!outlivesItsCluster(kind) && kind != PlatformRow.FINAL_STOP"),
                    "FinalStopTest",
                    "messagesAndTimersWaitForTheRestoredClusterAndRunOnceThere"),
            new ScriptedBug(
                    new PlantedBug(
                            "Stop: a stopped group takes a new release",
                            "updates/propose/UntilStopped.java",
                            " && !repeatsDeployment(builder)",
                            " && ticket == null"),
                    "FinalStopTest",
                    "anOperatorsChangesAreRefusedToo"),
            new ScriptedBug(
                    new PlantedBug(
                            "Stop: it falls between the rounds of a deployment",
                            "across/backup/FinalStop.java",
                            "Reservation.inForce(state, stamp) != null",
                            "stamp < 0"),
                    "FinalStopTest",
                    "aStopNeverFallsBetweenTheRoundsOfADeployment"),
            new ScriptedBug(
                    new PlantedBug(
                            "Stop: a stopped group refuses an erasing that it has done",
                            "updates/deploy/RepeatedDeployment.java",
                            "&& running.release().equals(release)",
                            "&& erased.isEmpty() && running.release().equals(release)"),
                    "FinalStopTest",
                    "aGroupThatHasLostAnErasingDeploymentRejoinsTheStopped"),
            new ScriptedBug(
                    new PlantedBug(
                            "Time: a sole voter trusts its monotonic clock",
                            "replica/ClockPoll.java",
                            "time.set(time.now() - aheadMicros);",
                            ""),
                    "WallClockTest",
                    "aGroupOfOneThatHearsNoOtherDoesNotRunAheadWithItsMonotonicClock"),
            new ScriptedBug(
                    new PlantedBug(
                            "A follower reproduces far ahead of its log",
                            "updates/reproduce/Reproducer.java",
                            "!hasRoomFor(next)",
                            "false"),
                    "ReproducerMemoryTest",
                    "aFollowerRunsOnlyALittleAheadOfItsLogAndCountsThat"),
            new ScriptedBug(
                    new PlantedBug(
                            "The log counts for nothing once a checkpoint has begun",
                            "replica/Applier.java",
                            "Math.max(loggedBytes, raft.logBytes())",
                            "loggedBytes"),
                    "KeptEntriesTest",
                    "whatTheLogHoldsIsNeverOfferedToALongReply"),
            new ScriptedBug(
                    new PlantedBug(
                            "Time: any one wall clock holds it back",
                            "replica/ClockPoll.java",
                            "mosts[majority - 1]);",
                            "mosts[0]); earliest = Math.min(earliest, node.now() + mosts[0]); latest = earliest;"),
                    "WallClockTest",
                    "noMinoritySetsTheTimeThroughRestartsAndJumps"),
            new ScriptedBug(
                    new PlantedBug(
                            "Time: a small correction turns it back",
                            "group/ledger/Skew.java",
                            "standsStill ? toldMicros : 0",
                            "0"),
                    "WallClockTest",
                    "oneFastClockMakesNoTimerEarlyAndNeverTurnsTheTimeBack"),
            new ScriptedBug(
                    new PlantedBug(
                            "Time: a sole voter trusts its own clock",
                            "replica/ClockPanel.java",
                            "GROUPS_A_SOLE_VOTER_ASKS = 8",
                            "GROUPS_A_SOLE_VOTER_ASKS = 0"),
                    "WallClockTest",
                    "aGroupOfOneGoesByTheOtherGroups"),
            new ScriptedBug(
                    new PlantedBug(
                            "One node's death condemns the update that it was running",
                            "group/work/Quarantine.java",
                            "return earlier != null && (",
                            "return earlier == null || ("),
                    "SuspectedUpdatesTest",
                    "anUpdateWhoseLeaderDiedUnderItRunsAgainAfterAPause"),
            new ScriptedBug(
                    new PlantedBug(
                            "An update may end every leader in turn",
                            "group/work/Quarantine.java",
                            "node.now() >= earlier.waitsUntil()",
                            "node.now() < 0"),
                    "SuspectedUpdatesTest",
                    "oneUnderWhichTwoHaveDiedIsNotHandedToAThird"),
            new ScriptedBug(
                    new PlantedBug(
                            "A turn is skipped for an update that no tick will take up",
                            "replica/VoterDispatcher.java",
                            "&& replication.awaitsTick()",
                            ""),
                    "SkippedTurnsTest",
                    "aLoneUpdateWaitsForNoTimer"),
            new ScriptedBug(
                    new PlantedBug(
                            "A call does not end a follower's lull", "replica/Lull.java", "untilMicros = 0;", ""),
                    "SkippedTurnsTest",
                    "aLoneUpdateWaitsForNoTimer"),
            new ScriptedBug(
                    new PlantedBug(
                            "A turn is skipped for the echo that completes a majority",
                            "group/certify/Pulses.java",
                            "followedAt > before || newlyEager",
                            "newlyEager"),
                    "SkippedTurnsTest",
                    "aFreshReadWaitsForNoTimer"),
            new ScriptedBug(
                    new PlantedBug(
                            "Members: a sole replica leads at once after a restart",
                            "group/consensus/Election.java",
                            "return Timing.ALONE_MICROS;",
                            "return 0;"),
                    "ResizingTest",
                    "aDiskFromBeforeTheGroupGrewLosesNoUpdateWhileItsPeersAreUp"),
            new ScriptedBug(
                    new PlantedBug(
                            "Members: a disk that has led alone is kept",
                            "base/cluster/Topology.java",
                            "return replicasThen == 1 && voting > 1;",
                            "return false;"),
                    "ResizingTest",
                    "aDiskThatHasLedAloneNeverOverwritesItsGrownGroup"),
            new ScriptedBug(
                    new PlantedBug(
                            "Members: the log goes on in the segment that init wrote",
                            "group/log/Recovery.java",
                            "&& found.getFirst().number() != Segments.FIRST",
                            "&& true"),
                    "ResizingTest",
                    "aNewGroupsFilesCopiedOverUsedDisksChangeNothing"),
            new ScriptedBug(
                    new PlantedBug(
                            "A replica with no vote counts toward a majority",
                            "group/consensus/Quorum.java",
                            "if (replica >= replicas)",
                            "if (replica < 0)"),
                    "ResizingTest",
                    "replicasThatDoNotVoteYetMakeNoMajority"),
            new ScriptedBug(
                    new PlantedBug(
                            "The only voter trusts its disk",
                            "group/consensus/Campaign.java",
                            "&& !mayBeOutdated()",
                            ""),
                    "ResizingTest",
                    "anOldDiskThatHearsOfHavingTheOnlyVoteAsksTheOthers"),
            new ScriptedBug(
                    new PlantedBug(
                            "A disk that forgot leading alone is trusted",
                            "group/consensus/Raft.java",
                            "knownVoting > 1 &&",
                            "knownVoting < 0 &&"),
                    "ResizingTest",
                    "anOldDiskThatHearsOfHavingBeenAloneDoesNotLead"),
            new ScriptedBug(
                    new PlantedBug(
                            "An epoch is settled as soon as the leader has it",
                            "group/consensus/Leadership.java",
                            "member.commitIndex >= markIndex && !waived",
                            "!waived"),
                    "ResizingTest",
                    "anEpochIsNotSettledUntilItsOwnMajorityHasIt"),
            new ScriptedBug(
                    new PlantedBug(
                            "Two votes come or go in one epoch",
                            "base/cluster/NextEpoch.java",
                            "next.voting += Integer.signum(wanted - now.voting());",
                            "next.voting = wanted;"),
                    "ResizingTest",
                    "replicasThatMissAnEpochCannotLeadBesideThoseThatHaveIt"),
            new ScriptedBug(
                    new PlantedBug(
                            "A reader keeps the lead",
                            "group/consensus/Handover.java",
                            "boolean suits = member.isReader(member.self)",
                            "boolean suits = member.self < 0"),
                    "ResizingTest",
                    "aReaderLeadsOnlyWhileNoOtherReplicaCan"));

    private GroupBugs() {}
}
