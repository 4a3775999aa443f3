package dev.stillframe.simulator.planted;

import java.util.List;

/** The scripted bugs in the rule that running code knows every stored field, and in erasing. */
final class FieldBugs {
    static final List<ScriptedBug> ALL = List.of(
            bug(
                    "a rollback may lack a stored field",
                    "updates/lead/StoredDataCheck.java",
                    "judgeFields(shard, table, \"row\", StoredType.of(table), row.value());",
                    "",
                    "aRollbackIsRefusedAndItsAdviceBringsTheOldLogicBack"),
            bug(
                    "a verdict holds whatever is erased",
                    "group/catalog/Candidates.java",
                    "&& consent.equals(given)",
                    "",
                    "aTryThatErasesLendsItsVerdictToNoneThatDoesNot"),
            bug(
                    "a handler drops a new field",
                    "updates/block/UpdateRun.java",
                    "known.refusalOf(method, task.letter())",
                    "null",
                    "aNewFieldWaitsForItsReceiversGroup"),
            bug(
                    "a read drops a new field of its argument",
                    "reads/chain/Question.java",
                    "StoredFields.requireKnown(read.argument(), argument);",
                    "",
                    "aNewFieldWaitsForItsReceiversGroup"),
            bug(
                    "an update drops a new field of an answer",
                    "updates/block/UpdateRun.java",
                    "StoredFields.requireKnown(read.result(), bytes);",
                    "",
                    "anOldUpdateStoresNoCopyOfWhatANewReadReturns"),
            bug(
                    "an update's read drops a new field of an answer",
                    "reads/chain/ReadRun.java",
                    "StoredFields.requireKnown(own, bytes);",
                    "",
                    "norOfWhatAnOldReadPassesOnThoughAClientMayHaveThat"),
            bug(
                    "an erasure takes the values of a field that has returned",
                    "updates/block/KnownFields.java",
                    "Offers.areOpen(state, program.name())",
                    "state == null",
                    "alsoIfItWasOnceErased"),
            bug(
                    "an erasure outlasts its field's return",
                    "updates/deploy/Erasing.java",
                    ".standingUnder(next.program())",
                    "",
                    "aFieldThatHasReturnedIsProtectedAgain"),
            bug(
                    "an erased field returns with its old values",
                    "updates/lead/FieldCheck.java",
                    "if (returning != null)",
                    "if (value == null)",
                    "andTheFieldCannotReturnHalfErased"),
            bug(
                    "a field returns that only some groups have erased",
                    "group/catalog/ErasureReport.java",
                    "activated < other.erasedBy",
                    "false",
                    "norWhileOneGroupHasErasedItAndAnotherHasNot"),
            bug(
                    "a move passes the sweep",
                    "across/move/Move.java",
                    "|| Sweep.isUnderWay(state)",
                    "",
                    "aMoveWaitsForIt"),
            bug(
                    "the sweep ends after a page",
                    "updates/deploy/SweepJob.java",
                    "Sweep.advance(state, Range.of(page.getLast().key()).to());",
                    "Sweep.end(state);",
                    "aSweepGoesOnUnderAnotherLeaderAndAfterItsWholeGroupWasKilled"));

    private FieldBugs() {}

    private static ScriptedBug bug(String name, String file, String right, String wrong, String scenario) {
        return new ScriptedBug(new PlantedBug("Fields: " + name, file, right, wrong), "StoredFieldsTest", scenario);
    }
}
