package dev.stillframe.simulator.planted;

import java.util.List;

/** The scripted bugs in messages and timers. */
final class MessageBugs {
    static final List<ScriptedBug> ALL = List.of(
            new ScriptedBug(
                    new PlantedBug(
                            "Timers: one is sought among half-deleted rows",
                            "across/message/Timer.java",
                            "|| Move.isPartial(state, shard)",
                            ""),
                    "HalfMovedCallsTest",
                    "theGroupThatTheyHaveLeftFindsNone"),
            new ScriptedBug(
                    new PlantedBug(
                            "Timers: half-deleted outside calls fall due",
                            "across/message/CallQueue.java",
                            "&& !Move.isPaused(state, queue.shard)",
                            ""),
                    "HalfMovedCallsTest",
                    "theGroupThatTheyHaveLeftFindsNone"),
            new ScriptedBug(
                    new PlantedBug(
                            "A message takes over the trial of another",
                            "updates/mail/InboxJob.java",
                            "trial == null || !tried.equals(message.name())",
                            "trial == null"),
                    "DiscardedMessagesTest",
                    "noneGetsTheOutcomeOfAnother"),
            new ScriptedBug(
                    new PlantedBug(
                            "A resharding's timer runs in the first shard",
                            "updates/mail/Addressee.java",
                            "name = ownerOf(builder, limits, subject).name();",
                            "name = catalog.reshardedAs(name).name();"),
                    "ReshardTest",
                    "messagesStayInOrderForEachKeyAndTimersFindTheirShard"),
            new ScriptedBug(
                    new PlantedBug(
                            "A message fails although its version is on its way",
                            "updates/mail/InboxJob.java",
                            "|| Candidates.hasOneFor(",
                            "|| !Candidates.hasOneFor("),
                    "EvolvingTypesTest",
                    "aMessageWithANewConstantWaitsForItsReceiversDeployment"),
            new ScriptedBug(
                    new PlantedBug(
                            "A failed message is not kept",
                            "across/message/FailedMessages.java",
                            "state.put(failed.key(), row);",
                            ""),
                    "FailedMessagesTest",
                    "aFailedMessageOutlivesAPowerCutAndRunsOnceAfterTheFix"),
            new ScriptedBug(
                    new PlantedBug(
                            "A retried message is still kept",
                            "across/message/FailedMessages.java",
                            "state.delete(failed.key());",
                            ""),
                    "FailedMessagesTest",
                    "aFailedMessageOutlivesAPowerCutAndRunsOnceAfterTheFix"),
            new ScriptedBug(
                    new PlantedBug(
                            "A failure past the bound is dropped",
                            "across/message/FailedMessages.java",
                            "return false;",
                            "return true;"),
                    "FailedMessagesTest",
                    "pastItsBoundAFailureWaitsInItsQueueAndNoneIsLost"),
            new ScriptedBug(
                    new PlantedBug(
                            "A full group looks no further than its window",
                            "across/message/Courier.java",
                            "if (stalled.wantedAfter() > 0 &&",
                            "if (stalled.wantedAfter() < 0 &&"),
                    "FailedMessagesTest",
                    "aDeleteRunsBehindMoreThanTheWindowHolds"),
            new ScriptedBug(
                    new PlantedBug(
                            "A full group fails messages that are in nobody's way",
                            "updates/mail/InboxJob.java",
                            "if (search == null && !inTheWay) {",
                            "if (!inTheWay) { return fail(builder, message, e.failure()); } if (search == null) {"),
                    "FailedMessagesTest",
                    "aFullGroupKeepsItsQueueInOrderAndSaysWhyItWaits"),
            new ScriptedBug(
                    new PlantedBug(
                            "A full group fails messages that are in the way of a delete",
                            "updates/mail/InboxJob.java",
                            "&& message.sequence() > skippedUpTo)",
                            "&& message.sequence() > skippedUpTo && makesRoom == 0)"),
                    "FailedMessagesTest",
                    "messagesThatOutgrowTheReserveWaitAndNoneOvertakesThem"),
            new ScriptedBug(
                    new PlantedBug(
                            "Held timers stop their shard's later ones",
                            "updates/mail/DueTimers.java",
                            "frontier = timer.place().next();",
                            "if (!held.isEmpty()) { return; } frontier = timer.place().next();"),
                    "HeldTimersTest",
                    "theyHoldUpNoLaterTimerOfTheirShard"),
            new ScriptedBug(
                    new PlantedBug(
                            "Due timers fill their queue",
                            "updates/mail/DueTimers.java",
                            "1, MOST_QUEUED)",
                            "1_000_000, 1_000_000)"),
                    "TimerBacklogTest",
                    "aBacklogRefusesNoUpdateAndHoldsUpNoOtherAddressee"),
            new ScriptedBug(
                    new PlantedBug(
                            "A timer that is set behind a backlog is missed",
                            "updates/mail/DueTimers.java",
                            "if (place.isBefore(frontier))",
                            "if (place.isBefore(Timer.Place.FIRST))"),
                    "TimerBacklogTest",
                    "aBacklogRefusesNoUpdateAndHoldsUpNoOtherAddressee"),
            new ScriptedBug(
                    new PlantedBug(
                            "A timer waits for ever behind clients' messages",
                            "updates/mail/DueTimers.java",
                            ">= waiting.turnAfter()",
                            "< 0"),
                    "TimerBacklogTest",
                    "aQueueThatClientsKeepFullStillTakesTimers"),
            new ScriptedBug(
                    new PlantedBug(
                            "A timer cannot be cancelled until it is sorted",
                            "across/message/TimerSorting.java",
                            "index < sorting.before",
                            "index < 0"),
                    "TimerBacklogTest",
                    "aKeyCancelsItsTimerAtEveryMomentOfASplit"),
            new ScriptedBug(
                    new PlantedBug(
                            "A rejection past the bound is dropped",
                            "across/message/FailedMessages.java",
                            "return false;",
                            "return rejected;"),
                    "FailedMessagesTest",
                    "rejectionsThatFindNoRoomHoldTheirSenderBackAndNoneIsLost"),
            new ScriptedBug(
                    new PlantedBug(
                            "A cancelled timer stays",
                            "across/message/Timer.java",
                            "state.delete(key(shard, new Place(new Decoder(due).varint(), id)));",
                            ""),
                    "DelayedMessagesTest",
                    "anIdleClusterRingsOnTimeUnlessItWasCancelled"),
            new ScriptedBug(
                    new PlantedBug(
                            "A timer fires early with another",
                            "updates/mail/TimerJob.java",
                            ", Long.MAX_VALUE);",
                            " + 100_000, Long.MAX_VALUE);"),
                    "DelayedMessagesTest",
                    "noneGoesEarlyWithAnother"));

    private MessageBugs() {}
}
