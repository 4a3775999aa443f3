package dev.stillframe.simulator.planted;

import java.util.List;

/** The scripted bugs in moves, reshardings and backups. */
final class ShardBugs {
    static final List<ScriptedBug> ALL = List.of(
            new ScriptedBug(
                    new PlantedBug(
                            "A get in the wrong shard finds nothing",
                            "group/run/Run.java",
                            "RowPlaces.whyNotSought(shard, table, key)",
                            "null"),
                    "WrongShardTest",
                    "theRefusalNamesTheRowAndBothShards"),
            new ScriptedBug(
                    new PlantedBug(
                            "A scan that finds some rows may miss those of other shards",
                            "group/run/Run.java",
                            "return rows != null &&",
                            "return rows != null && rows.isEmpty() &&"),
                    "WrongShardTest",
                    "aScanOfRowsThatLieInEveryShardFailsThoughItFindsSome"),
            new ScriptedBug(
                    new PlantedBug(
                            "An update goes on after a lookup in the wrong shard",
                            "updates/block/UpdateRun.java",
                            "return task.shardKeyHash().isEmpty() &&",
                            "return"),
                    "WrongShardTest",
                    "anUpdateThatLooksInTheWrongShardChangesNothing"),
            new ScriptedBug(
                    new PlantedBug(
                            "A call that moves forgets that its shard was named",
                            "reads/chain/Question.java",
                            "new Invocation(owner, read, value, byNumber)",
                            "new Invocation(owner, read, value)"),
                    "WrongShardTest",
                    "aCallThatHasMovedIsJudgedAsItWasMade"),
            new ScriptedBug(
                    new PlantedBug(
                            "A call by key repeats one to a named shard",
                            "reads/chain/Repeats.java",
                            "&& known.byNumber == call.byNumber",
                            ""),
                    "WrongShardTest",
                    "theAnswerOfANamedShardIsNotReusedForACallByKey"),
            new ScriptedBug(
                    new PlantedBug(
                            "A stored jar writes its undeclared table",
                            "group/run/RowPlaces.java",
                            "return table.isUndeclared() ?",
                            "return table.index() < 0 ?"),
                    "UndeclaredTablesTest",
                    "aStoredJarReadsAndDeletesButPutsNothingUntilItIsReplaced"),
            new ScriptedBug(
                    new PlantedBug(
                            "A message fails for an undeclared table",
                            "updates/block/UpdateRun.java",
                            "task.letter() != null ? Code.UNAVAILABLE",
                            "task.letter() == null ? Code.UNAVAILABLE"),
                    "UndeclaredTablesTest",
                    "itsMessagesWaitInOrder"),
            new ScriptedBug(
                    new PlantedBug(
                            "A constructor may alter a shard key",
                            "group/run/Arguments.java",
                            "ServiceMethod::keptKey",
                            "_ -> KeptKey.NONE"),
                    "KeptKeysTest",
                    "soIsARead"),
            new ScriptedBug(
                    new PlantedBug(
                            "A retry is not sought where a constructor had sent it",
                            "updates/submit/Parsed.java",
                            "Arguments.bindPast(",
                            "Arguments.bind("),
                    "ReroutedRetriesTest",
                    "aRetryGetsItsFirstReplyFromTheMendedVersion"),
            new ScriptedBug(
                    new PlantedBug(
                            "A method returns with another shard key",
                            "updates/deploy/ReturningServiceCheck.java",
                            "checkReturningMethods(service, own);",
                            ""),
                    "ReturningShardKeysTest",
                    "aMethodCannotReturnWithAnotherHoweverItsTablesAreDeclared"),
            new ScriptedBug(
                    new PlantedBug(
                            "Code that uses the numbers of shards is resharded",
                            "across/reshard/Obstacles.java",
                            "String reason = service.whyNotResharded();",
                            "String reason = null;"),
                    "ReshardTest",
                    "whereShardNumbersAreUsedOnlyAServiceThatSaysSoIsResharded"),
            new ScriptedBug(
                    new PlantedBug(
                            "A move begins between a deployment's rounds",
                            "across/move/Move.java",
                            "|| Reservation.inForce(state, stamp) != null",
                            ""),
                    "RacingCommandsTest",
                    "aDeploymentThatMeetsAMoveOrAReshardingIsDoneOrRefused"),
            new ScriptedBug(
                    new PlantedBug(
                            "Keys go to the wrong heir",
                            "across/reshard/Sorter.java",
                            "shardOf(hash, plan.shards())",
                            "shardOf(hash + 1, plan.shards())"),
                    "IdempotencyKeysTest",
                    "eachKeyGoesToOneShardThroughSplitsAndMergesAndKeepsItsTime"),
            new ScriptedBug(
                    new PlantedBug(
                            "Members: a group whose removal lost stays retired",
                            "across/move/Retirement.java",
                            "state.delete(key());",
                            ""),
                    "RacingOperatorsTest",
                    "aGroupWhoseRemovalLostTakesShardsAgain"),
            new ScriptedBug(
                    new PlantedBug(
                            "Members: a group that missed a later deployment denies what it added",
                            "across/backup/Founding.java",
                            "copied.unconfirmed(true)",
                            "copied.unconfirmed(false)"),
                    "GrowingTest",
                    "aNewGroupThatMissedALaterDeploymentDeniesNothingThatItAdded"),
            new ScriptedBug(
                    new PlantedBug(
                            "A resharding leaves idempotency keys with the old shard",
                            "across/reshard/Sorter.java",
                            "share(row, keys);",
                            ""),
                    "ReshardTest",
                    "aSplitAndAMergeFailNoKeyedCallAndEveryFrameSeesEachRowOnce"),
            new ScriptedBug(
                    new PlantedBug(
                            "A resharding does not wait for messages on their way",
                            "across/reshard/Coordinator.java",
                            "boolean quiet = sent ==",
                            "boolean quiet = sent >="),
                    "ReshardTest",
                    "aSplitWaitsForMessagesThatAreSlowToArrive"),
            new ScriptedBug(
                    new PlantedBug(
                            "A resharding does not check a row's shard key",
                            "across/reshard/Sorter.java",
                            "if (misplaced != null)",
                            "if (misplaced == \"\")"),
                    "RowOwnerTest",
                    "aRowThatStrayedDuringTheDeploymentUndoesAReshardingUntilItIsDeleted"),
            new ScriptedBug(
                    new PlantedBug(
                            "A moved shard's ids start again",
                            "across/move/Arrivals.java",
                            "edit.raiseIds(parcel.ids());",
                            ""),
                    "ShardMoveTest",
                    "keysIdsTimersAndFailedMessagesGoWithIt"),
            new ScriptedBug(
                    new PlantedBug(
                            "A move leaves timers behind",
                            "across/move/ShardRows.java",
                            "ShardState.in(kind) != null",
                            "ShardState.in(kind) != null && kind != PlatformRow.TIMERS"),
                    "ShardMoveTest",
                    "keysIdsTimersAndFailedMessagesGoWithIt"),
            new ScriptedBug(
                    new PlantedBug(
                            "A copy goes on though its changes are lost",
                            "across/move/Copy.java",
                            "long height = from.isAtStart() ?",
                            "long height = from.next() != null ?"),
                    "ShardMoveTest",
                    "aKillAtAnyStepFinishesItOrUndoesIt"),
            new ScriptedBug(
                    new PlantedBug(
                            "No other group hears of a move",
                            "across/move/Forwarding.java",
                            "tell(group, true); repeatAt",
                            "repeatAt"),
                    "ShardMoveTest",
                    "aGroupThatWasDownFindsTheShardWithoutItsOldGroup"),
            new ScriptedBug(
                    new PlantedBug(
                            "A move leaves the counts of a timer's merged queue behind",
                            "across/move/ShardRows.java",
                            "ShardState.in(kind) != null",
                            "ShardState.in(kind) != null && kind != PlatformRow.MERGED_QUEUES"),
                    "TimerBacklogTest",
                    "aShardThatIsMergedAwayAndComesBackElsewhereGoesOnCounting"));

    private ShardBugs() {}
}
