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
                    "updates/loan/Spans",
                    "byStem.isEmpty() && isOneKey(span)",
                    "isOneKey(span)"),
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
            seeded("a page ignores amendments", "reads/export/LentPages", "part.stored.get(i).length > 0", "false"),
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
                    "aCalleeThatThrowsIsUndoneAndItsCallerMayGoOn"),
            scripted(
                    "a stuck update keeps its other rows",
                    "updates/loan/RowLoans",
                    "stuck && !isStuck(need)",
                    "false",
                    "anUpdateThatWaitsForADeadLenderHoldsNoOtherRow"),
            scripted(
                    "a shard leaves without its lent rows",
                    "across/move/Move",
                    "Loan.on(state, tables)",
                    "List.of()",
                    "aShardStaysUntilItsRowsAreBackAndTakesUpdatesMeanwhile"),
            scripted(
                    "a deployment does not wait for lent rows",
                    "updates/loan/RowLoans",
                    "return !lent;",
                    "return true;",
                    "aDeploymentWaitsForLentRows"),
            scripted(
                    "a lent row expires", "updates/mail/Expirer", "free.contains(key) &&", "", "aLentRowDoesNotExpire"),
            scripted(
                    "ids are not set aside",
                    "updates/lead/LoanWait",
                    "cut.add(new Item.RaiseIds(counts.getLast()));",
                    "",
                    "rowsThatDependOnIdsTheTimeOrABusyRowAreReached"),
            scripted(
                    "an update that has strayed is overtaken for ever",
                    "updates/loan/RowLoans",
                    "kept.add(need.range, waiter);",
                    "",
                    "rowsThatDependOnIdsTheTimeOrABusyRowAreReached"),
            scripted(
                    "a lender's limit is ignored",
                    "updates/lead/LoanWait",
                    "last.requireRoom(transaction);",
                    "",
                    "aFullTableOfAnotherGroupTakesOnlyDeletes"));

    private AtomicBugs() {}

    private static ScriptedBug seeded(String name, String file, String right, String wrong) {
        return new ScriptedBug(
                bug(name, file, right, wrong),
                "dev.stillframe.simulator.run.AtomicRunTest",
                "manySeedsKeepEveryPromise");
    }

    private static ScriptedBug scripted(String name, String file, String right, String wrong, String method) {
        return new ScriptedBug(bug(name, file, right, wrong), "AtomicUpdateTest", method);
    }

    private static PlantedBug bug(String name, String file, String right, String wrong) {
        return new PlantedBug("Atomic: " + name, file + ".java", right, wrong);
    }
}
