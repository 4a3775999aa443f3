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
                            "backlog.posted().has(request) &&",
                            "request.run() >= 0 &&"),
                    "OldDisksTest",
                    "aCallbackIsNotCalledForAMessageThatItsSenderHasForgotten"),
            new ScriptedBug(
                    new PlantedBug(
                            "Names: a callback runs twice",
                            "across/message/Channel.java",
                            "request.sequence() > backlog.answered()",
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
                    "aFailedMessageTakesNoOthersPlace"));

    private HistoryBugs() {}
}
