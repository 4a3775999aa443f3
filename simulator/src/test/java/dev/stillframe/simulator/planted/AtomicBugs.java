package dev.stillframe.simulator.planted;

import java.util.List;

/** The scripted bugs in atomic updates. */
final class AtomicBugs {
    static final List<ScriptedBug> ALL = List.of(
            seeded(
                    "a read locks nothing, so updates skew",
                    "updates/loan/Lendings",
                    "(writing && each.loan.borrower() != group)",
                    "false"),
            seeded(
                    "a write ignores the ranges that were read",
                    "updates/loan/Lendings",
                    "(writing && each.loan.borrower() != group)",
                    "(writing && each.loan.borrower() != group && Spans.isOneKey(each.loan.span()))"),
            seeded(
                    "a plain update ignores loans",
                    "updates/lead/UpdateAttempt",
                    "leading.loans().bindsUpdates() || loans != null",
                    "false"),
            seeded(
                    "a get ignores amendments, so frames tear",
                    "reads/chain/LentRows",
                    "amendment = amendmentOf(call, loan); } byte[] value",
                    "amendment = Source.NO_ROW; } byte[] value"),
            seeded("a scan ignores amendments", "reads/chain/LentRows", "!amend(call, marks, rows)", "false"),
            seeded("a compiled scan ignores marks", "reads/chain/CompiledRun", "marks.count() > 0", "false"),
            seeded(
                    "a shared loan keeps a row that its borrower has changed",
                    "updates/loan/Borrower",
                    "each.rows.put(key, value);",
                    "title.rows.put(key, value);"),
            seeded("a new leader forgets its amendments", "updates/loan/RowLoans", "debts.load(block.state());", ""),
            seeded("a new leader forgets its loans", "updates/loan/RowLoans", "lendings.load(block.state());", ""),
            seeded(
                    "notes leave before their block is certified",
                    "updates/loan/Correspondence",
                    "block.sendWhenReleased(",
                    "block.send("),
            seeded(
                    "a follower is not told of amendments",
                    "reads/export/ChangeLog",
                    "prefix == Amendment.TABLE && !row.isDelete()",
                    "false"),
            seeded("a page ignores amendments", "reads/export/LentScanParts", "part.stored.get(i).length > 0", "false"),
            seeded(
                    "the younger update never gives way",
                    "updates/loan/Borrower",
                    "!holding.pinned.isBefore(holding.recalled)",
                    "holding.pinned.equals(Age.YOUNGEST)"),
            scripted(
                    "a callee that throws is not undone",
                    "updates/block/UpdateRun",
                    "transaction.undoTo(savepoint);",
                    "",
                    "AtomicUpdateTest",
                    "aCalleeThatThrowsIsUndoneAndItsCallerMayGoOn"),
            scripted(
                    "a stuck update keeps its other rows",
                    "updates/loan/RowLoans",
                    "stuck && !isStuck(need)",
                    "false",
                    "AtomicUpdateTest",
                    "anUpdateThatWaitsForADeadLenderHoldsNoOtherRow"),
            scripted(
                    "a shard leaves without its lent rows",
                    "across/move/Move",
                    "Loan.on(state, tables)",
                    "List.of()",
                    "AtomicUpdateTest",
                    "aShardStaysUntilItsRowsAreBackAndTakesUpdatesMeanwhile"),
            scripted(
                    "a deployment does not wait for lent rows",
                    "updates/loan/RowLoans",
                    "return !lent;",
                    "return true;",
                    "AtomicUpdateTest",
                    "aDeploymentWaitsForLentRows"),
            scripted(
                    "a lent row expires",
                    "updates/mail/Expirer",
                    "!builder.gate().isLent(key) &&",
                    "",
                    "AtomicUpdateTest",
                    "aLentRowDoesNotExpire"),
            scripted(
                    "ids are not set aside",
                    "updates/lead/LoanWait",
                    "builder.add(new Item.RaiseIds(counts.getLast()));",
                    "",
                    "AtomicUpdateTest",
                    "rowsThatDependOnIdsTheTimeOrABusyRowAreReached"),
            scripted(
                    "an update that has strayed is overtaken for ever",
                    "updates/loan/RowLoans",
                    "kept.add(need.range, waiter);",
                    "",
                    "AtomicUpdateTest",
                    "rowsThatDependOnIdsTheTimeOrABusyRowAreReached"),
            scripted(
                    "a timer takes an id that was set aside",
                    "updates/block/UpdateRun",
                    "transaction.nextTimerId(",
                    "transaction.nextId(",
                    "AtomicTimeTest",
                    "itsTimersFireWhileOthersWaitForAGroupThatIsDown"),
            scripted(
                    "an update keeps a time that its rows do not depend on",
                    "updates/lead/UpdateAttempt",
                    "if (ran != null && loans.strays())",
                    "if (false)",
                    "AtomicTimeTest",
                    "oneWhoseRowsKeepChangingIsToldThePresentTime"),
            scripted(
                    "the time binds only the shard that asked last",
                    "updates/block/UpdateRun",
                    "firstShard().name()",
                    "shard.name()",
                    "AtomicTimeTest",
                    "itsTimeBindsItsShardThoughACalleeAskedLast"),
            scripted(
                    "scans that begin alike count as one",
                    "updates/loan/Need",
                    "Arrays.equals(whole.to(), other.whole.to())",
                    "true",
                    "AtomicTimeTest",
                    "aScanUpToThePresentTimeEnds"),
            scripted(
                    "a lender's limit is ignored",
                    "updates/lead/StateQuota",
                    "ready.borrowed().requireRoom(transaction, inTheWay);",
                    "",
                    "AtomicUpdateTest",
                    "aFullTableOfAnotherGroupTakesOnlyDeletes"),
            scripted(
                    "a fence goes up over a lent row",
                    "updates/deploy/DataCheck",
                    "loans.callIn(builder.run().state(), builder.run().catalog(), release.application())",
                    "true",
                    "AtomicFenceTest",
                    "aRowThatIsStillWithItsBorrowerIsChecked"),
            scripted(
                    "a borrower ignores its lender's fence",
                    "updates/loan/Borrower",
                    "fences.containsAll(holding.grant.conditions().fences())",
                    "true",
                    "AtomicFenceTest",
                    "aBorrowerThatHasNoFenceYetCannotWriteBehindItsLenders"),
            scripted(
                    "a row that an update has claimed is lent again and again",
                    "updates/lead/UpdateAttempt",
                    "waiting && leading.loans().isSought()",
                    "false",
                    "AtomicUpdateTest",
                    "aPlainUpdateThatCallsAReadGetsItsTurnAtARowThatKeepsBeingLent"),
            scripted(
                    "a torn update's row is not named",
                    "reads/export/LoanHistory",
                    "keep(changed, true, stamp);",
                    "",
                    "AtomicUpdateTest",
                    "theOtherGroupsNameTheRowsOfTheUpdatesThatAForcedElectionTore"),
            scripted(
                    "a resharding does not wait for lent rows",
                    "across/reshard/Participant",
                    "!Move.awaitedLoans(state(), own.tables()).isEmpty()",
                    "false",
                    "AtomicUpdateTest",
                    "aReshardingWaitsForLentRows"),
            scripted(
                    "a kept result does not depend on its rows' marks",
                    "reads/chain/CompiledRun",
                    "recording.addRow(table.group(), host.key);",
                    "",
                    "AtomicUpdateTest",
                    "aKeptResultEndsWhenItsRowIsLent"),
            scripted(
                    "a filter of marks outlives its frame",
                    "reads/chain/UnlentRows",
                    "filter.filled = false;",
                    "",
                    "AtomicUpdateTest",
                    "aKeptResultEndsWhenItsRowIsLent"));

    private AtomicBugs() {}

    private static ScriptedBug seeded(String name, String file, String right, String wrong) {
        return new ScriptedBug(
                bug(name, file, right, wrong),
                "dev.stillframe.simulator.run.AtomicRunTest",
                "manySeedsKeepEveryPromise");
    }

    private static ScriptedBug scripted(
            String name, String file, String right, String wrong, String scenario, String method) {
        return new ScriptedBug(bug(name, file, right, wrong), scenario, method);
    }

    private static PlantedBug bug(String name, String file, String right, String wrong) {
        return new PlantedBug("Atomic: " + name, file + ".java", right, wrong);
    }
}
