package dev.stillframe.simulator.planted;

import java.util.List;

/** The scripted bugs in indexes. */
final class IndexBugs {
    private static final String WRITES = "updates/block/IndexWrites";
    private static final String CURSORS = "group/run/CursorText";
    private static final String FOREIGN = "anotherOrderIndexTableKeyOrClusterRejectsIt";

    static final List<ScriptedBug> ALL = List.of(
            seeded("a delete leaves its entry", "updates/block/UpdateRun", "keepIndexes(type, row, null);", ""),
            seeded(
                    "a changed row keeps its old entry",
                    WRITES,
                    "change.before() != null",
                    "change.after() == null && change.before() != null"),
            seeded("an expired row leaves its entries", "updates/mail/Expirer", "deletedEntries.addAll(entries);", ""),
            seeded(
                    "an unfilled index is read",
                    "app/IndexReads",
                    "!hasReached(IndexFill.Stage::servesScans, cx, in)",
                    "false"),
            seeded("a fill ends after its first step", WRITES, "rows.size() == limit ||", ""),
            seeded(
                    "a shard whose entries run out is not asked again",
                    "group/run/IndexScan",
                    "expected > 0",
                    "expected >= 0"),
            seeded("a key is claimed without a look", WRITES, "after != null && index.isUnique()", "false"),
            seeded("a fill looks for no duplicates", "app/IndexFill", "unique ? CHECKING : WHOLE", "WHOLE"),
            scripted(
                    "a changed function is deployed",
                    "updates/lead/StoredDataCheck",
                    "!Objects.equals(entries.getFirst(), entries.getLast())",
                    "false",
                    "aFunctionMayChangeOnlyWhileItGivesEachStoredRowTheSameKey"),
            scripted(
                    "a kept index raises no fence",
                    "app/IndexType",
                    "!fingerprint.isSameAs(kept.fingerprint)",
                    "false",
                    "aGroupThatAwaitsAnotherFunctionStoresNoRowOnWhichTheyDiffer"),
            scripted(
                    "an index that returns keeps its old entries",
                    "group/catalog/IndexFills",
                    "Stage.CLEARING",
                    "Stage.FILLING",
                    "anIndexThatReturnsHasNothingOfItsLastTime"),
            scripted(
                    "a resharding leaves the entries behind",
                    "across/reshard/Sorter",
                    "service.tables()",
                    "service.declaredTables()",
                    "entriesFollowTheirRowsThroughASplitAndAMerge"),
            scripted(
                    "a move leaves the index behind",
                    "across/move/Move",
                    "shard.service().tables()",
                    "shard.service().declaredTables()",
                    "anAddedIndexIsRefusedUntilItIsWholeThoughALeaderDiesAndAShardMoves"),
            scripted(
                    "a resharding ends a fill",
                    "across/reshard/Participant",
                    "rows.bequeathFills(edit.state());",
                    "",
                    "aFillGoesOnThroughAMerge"),
            scripted(
                    "a merge goes on from the foremost fill",
                    "app/IndexFill",
                    "? this : other",
                    "? other : this",
                    "aMergedShardGoesOnFromTheHindmostFill"),
            scripted(
                    "a group that has lost updates trusts its indexes",
                    "across/rejoin/Reconciliation",
                    "refillIndexes();",
                    "",
                    "aSecondHolderThatAForcedElectionBringsBackIsNamed"),
            scripted(
                    "a lender trusts what such a group gave back",
                    "across/rejoin/Rejoiner",
                    "borrowing.group() == group",
                    "false",
                    "aLenderMendsItsEntriesWhenItsBorrowerLosesItsMajority"),
            new ScriptedBug(
                    bug(
                            "an index of cluster version 4 is trusted",
                            "app/IndexFill",
                            "beginning(Stage.AUDITING_ENTRIES)",
                            "beginning(Stage.WHOLE)"),
                    "IndexAuditTest",
                    "aLostEntryComesBack"),
            scripted(
                    "a plain update may claim a key",
                    WRITES,
                    "transaction.atomicRows() == null",
                    "false",
                    "ofManyWhoRaceForAKeyOneGetsIt"),
            local(
                    "a local key may be another tenant's",
                    "app/IndexType",
                    "!localKeys.isOwnedBy(rowKey, out)",
                    "false",
                    "aKeyOfAnotherTenantIsNeitherStoredNorDeployed"),
            local(
                    "a range that leaves its tenant asks one shard",
                    "app/LocalKeys",
                    "&& endsWithin",
                    "",
                    "aScanBeyondItsOwnTenantMissesNothing"),
            local(
                    "a local cursor needs the first shard",
                    "group/run/IndexScan",
                    "low, shards.getFirst()",
                    "low, calls.shards().getFirst()",
                    "aTenantIsServedWhileTheOtherGroupIsDown"),
            local(
                    "a merge voids the cursors of all shards",
                    "group/catalog/IndexFills",
                    "? old.index() == 0",
                    "? true",
                    "aKeyOfAnotherTenantIsNeitherStoredNorDeployed"),
            local(
                    "one filled shard vouches for the next",
                    WRITES,
                    "index.isLocal() ? null : transaction",
                    "transaction",
                    "anAtomicUpdateClaimsNoKeyInAShardThatIsStillBeingFilled"),
            local(
                    "a local fill finds no duplicates",
                    WRITES,
                    "shard.index() ? 1 : 0",
                    "shard.index() ? 2 : 0",
                    "aFillFindsDuplicatesAndHoldsUpOnlyItsOwnShard"),
            ofCursors("a cursor names no index", "app/Cursors", ".string(index.toString())", "", FOREIGN),
            ofCursors("a cursor names no direction", CURSORS, ".bool(range.isBackward())", "", FOREIGN),
            ofCursors("a cursor names no key", CURSORS, "? null : low", "? null : null", FOREIGN),
            ofCursors("a cursor names no cluster", "app/Cursors", ".bytes(foundingSecret)", "", FOREIGN),
            ofCursors(
                    "a cursor names no jar",
                    "app/Cursors",
                    ".string(jarVersion)",
                    "",
                    "anIndexThatReturnsTakesItOnlyInTheSameJar"),
            ofCursors(
                    "a resharding voids cursors",
                    "group/catalog/IndexFills",
                    "old.index() == 0",
                    "false",
                    "itGoesOnThroughDeploymentsAndReshardingsOnAnyNode"),
            ofCursors(
                    "a cursor's page names no table",
                    "reads/export/ScanPart",
                    "|| !in.string().equals(table)",
                    "",
                    "p9APageOfAnotherTableHasItsFollowerBeginAgain"));

    private IndexBugs() {}

    private static ScriptedBug seeded(String name, String file, String right, String wrong) {
        return new ScriptedBug(
                bug(name, file, right, wrong),
                "dev.stillframe.simulator.run.IndexRunTest",
                "manySeedsKeepEveryPromise");
    }

    private static ScriptedBug scripted(String name, String file, String right, String wrong, String method) {
        return new ScriptedBug(bug(name, file, right, wrong), "IndexTest", method);
    }

    private static ScriptedBug local(String name, String file, String right, String wrong, String method) {
        return new ScriptedBug(bug(name, file, right, wrong), "LocalIndexTest", method);
    }

    private static ScriptedBug ofCursors(String name, String file, String right, String wrong, String method) {
        return new ScriptedBug(bug(name, file, right, wrong), "CursorsTest", method);
    }

    private static PlantedBug bug(String name, String file, String right, String wrong) {
        return new PlantedBug("Index: " + name, file + ".java", right, wrong);
    }
}
