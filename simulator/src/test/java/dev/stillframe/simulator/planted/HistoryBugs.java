package dev.stillframe.simulator.planted;

import java.util.List;

/** The scripted bugs in what follows a loss of history. */
final class HistoryBugs {
    static final List<ScriptedBug> ALL = List.of(
            new ScriptedBug(
                    new PlantedBug(
                            "Names: every leader draws the same run",
                            "across/message/Courier.java",
                            "MessageName.drawRun(node.clock().now(), node.host().random())",
                            "1"),
                    "OldDisksTest",
                    "aSendersNewMessagesRunAndTheOperatorIsTold"),
            new ScriptedBug(
                    new PlantedBug(
                            "Names: a loss is not noted",
                            "across/message/LostHistory.java",
                            "message.sequence() != before.sequence() + 1",
                            "stamp < 0"),
                    "OldDisksTest",
                    "aSendersNewMessagesRunAndTheOperatorIsTold"),
            new ScriptedBug(
                    new PlantedBug(
                            "Names: a receiver waits for a pruned message",
                            "updates/mail/InboxJob.java",
                            "message.sequence() == batch.pruned() + 1",
                            "message.sequence() == 1"),
                    "OldDisksTest",
                    "aReceiverWaitsForNoMessageThatItsSenderHasForgotten"),
            new ScriptedBug(
                    new PlantedBug(
                            "Names: runs that are no longer listed count as new",
                            "across/message/NameSet.java",
                            "name.run() <= older.run() &&",
                            "name.run() == 0 &&"),
                    "OldDisksTest",
                    "soTheyDoIfTheCopyIsOlderThanEveryRunThatTheReceiverLists"),
            new ScriptedBug(
                    new PlantedBug(
                            "Names: new runs count as no longer listed",
                            "across/message/NameSet.java",
                            "name.run() <= older.run() &&",
                            "name.run() >= 0 &&"),
                    "OldDisksTest",
                    "soTheyDoIfTheCopyIsOlderThanEveryRunThatTheReceiverLists"),
            new ScriptedBug(
                    new PlantedBug(
                            "Names: a digest leaves the letter out",
                            "across/message/MessageName.java",
                            "letter.write(posted);",
                            ""),
                    "OldDisksTest",
                    "soIsOneThatAlsoHasTheStampOfTheLostOne"),
            new ScriptedBug(
                    new PlantedBug(
                            "Names: a message in doubt has a callback",
                            "updates/mail/InboxJob.java",
                            "message.letter().withoutCallback()",
                            "message.letter()"),
                    "OldDisksTest",
                    "soIsOneOfAMachineThatWentBackWithItsMemory"),
            new ScriptedBug(
                    new PlantedBug(
                            "Names: a receiver acknowledges a name that it only seems to have",
                            "across/message/Acknowledgements.java",
                            "received.last(), endOfRun, stamp",
                            "message.name(), endOfRun, stamp"),
                    "OldDisksTest",
                    "aMessageIsKeptIfTheCopyIsOlderThanEveryListedRunAndSoIsTheClock"),
            new ScriptedBug(
                    new PlantedBug(
                            "Names: the end of a run is not acknowledged",
                            "across/message/Courier.java",
                            "List.of(delivered.last(), delivered.endOfRun())",
                            "List.of(delivered.last())"),
                    "OldDisksTest",
                    "thoseOfACopyOfAStoppedGroupNeedNoOperator"),
            new ScriptedBug(
                    new PlantedBug(
                            "Names: an acknowledgement goes by the number alone",
                            "across/message/Channel.java",
                            "Message.nameOf(row).equals(name)",
                            "row.length > 0"),
                    "OldDisksTest",
                    "aLateAcknowledgementPrunesNoNewMessage"),
            new ScriptedBug(
                    new PlantedBug(
                            "Names: a message is in turn by its number alone",
                            "updates/mail/InboxJob.java",
                            "message.previous().equals(received.last())",
                            "message.sequence() == received.last().sequence() + 1"),
                    "OldDisksTest",
                    "aNewMessageDoesNotPassThoseBeforeIt"),
            new ScriptedBug(
                    new PlantedBug(
                            "Names: a callback runs for a forgotten message",
                            "across/message/Channel.java",
                            "posted.has(request) &&",
                            "request.run() >= 0 &&"),
                    "OldDisksTest",
                    "aCallbackIsNotCalledForAMessageThatItsSenderHasForgotten"),
            new ScriptedBug(
                    new PlantedBug(
                            "Names: a callback runs twice",
                            "across/message/Channel.java",
                            "request.sequence() > answered",
                            "request.sequence() > 0"),
                    "OldDisksTest",
                    "aCallbackIsNotCalledTwice"),
            new ScriptedBug(
                    new PlantedBug(
                            "Names: a failed message replaces another",
                            "across/message/FailedMessages.java",
                            "if (later.isEmpty())",
                            "if (later.size() < 2)"),
                    "OldDisksTest",
                    "aFailedMessageTakesNoOthersPlace"),
            new ScriptedBug(
                    new PlantedBug(
                            "Losses: the stamps do not leap",
                            "across/rejoin/HistoryLoss.java",
                            "+ ClusterClock.HISTORY_MICROS",
                            "+ 0"),
                    "LostHistoryTest",
                    "everyClockMayBeSlow"),
            new ScriptedBug(
                    new PlantedBug(
                            "Losses: a leap in the lost history is not passed",
                            "across/rejoin/LossNotice.java",
                            "+ ClusterClock.HISTORY_MICROS",
                            "+ 0"),
                    "LostHistoryTest",
                    "theLostHistoryMayItselfHaveLeapt"),
            new ScriptedBug(
                    new PlantedBug(
                            "Losses: a leap counts from the slowest clock",
                            "replica/ClockPoll.java",
                            "latestIs(shown[shown.length - 1])",
                            "latestIs(shown[0])"),
                    "LostHistoryTest",
                    "oneSlowClockHidesNoLossThatGoesBackBeyondAnEarlierOne"),
            new ScriptedBug(
                    new PlantedBug(
                            "Losses: the reply to an update has no mark",
                            "updates/submit/Settled.java",
                            "where.mark()",
                            "0"),
                    "LostMajorityTest",
                    "soDoesEveryTokenThatOtherGroupsGiveForItHoweverOftenItsClientCallsThem"),
            new ScriptedBug(
                    new PlantedBug(
                            "Losses: a group rejoins before all have heard of its loss",
                            "across/rejoin/LossNotice.java",
                            "return unheard.isEmpty();",
                            "return true;"),
                    "LostMajorityTest",
                    "soDoesOneFromAGroupThatWasLateToHearOfTheLoss"),
            new ScriptedBug(
                    new PlantedBug(
                            "Losses: a client's own token is passed over",
                            "runtime/call/TokenMark.java",
                            "ofOne(own), frameOf(own)",
                            "ofOne(own)"),
                    "LostMajorityTest",
                    "soDoesALaterTokenFromElsewhereWithTheClientsOwnBehindIt"),
            new ScriptedBug(
                    new PlantedBug(
                            "Losses: a new group hears of none",
                            "group/catalog/Equipment.java",
                            "LostTime.ofNewGroup(Deployment.of(state.get(Deployment.key())).lost())",
                            "List.of()"),
                    "LostMajorityTest",
                    "soDoesOneFromAGroupThatWasAddedSince"),
            new ScriptedBug(
                    new PlantedBug(
                            "Losses: a dropped sender keeps its callbacks",
                            "updates/mail/DroppedMail.java",
                            "channel.dropCallback(builder.writes(), message)",
                            "channel.keeps(state, message.name())"),
                    "LostDropTest",
                    "itFinishesTheDropAloneAndNothingOldReachesTheNewService"),
            new ScriptedBug(
                    new PlantedBug(
                            "Losses: a message to a dropped service has no outcome",
                            "updates/mail/DroppedMail.java",
                            "here && !channel",
                            "here && channel"),
                    "LostDropTest",
                    "itFinishesTheDropAloneAndNothingOldReachesTheNewService"),
            new ScriptedBug(
                    new PlantedBug(
                            "Losses: a lost drop is not finished",
                            "across/rejoin/Reconciliation.java",
                            "requireNoLostDrop(lostDrops);",
                            ""),
                    "LostDropTest",
                    "itFinishesTheDropAloneAndNothingOldReachesTheNewService"),
            new ScriptedBug(
                    new PlantedBug(
                            "Losses: old messages reach a service that has returned",
                            "updates/mail/DroppedMail.java",
                            "settle(builder, channel)",
                            "channel != null"),
                    "LostDropTest",
                    "itFinishesTheDropAloneAndNothingOldReachesTheNewService"));

    private HistoryBugs() {}
}
