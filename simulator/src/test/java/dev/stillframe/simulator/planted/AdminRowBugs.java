package dev.stillframe.simulator.planted;

import java.util.List;

/** The scripted bugs in an admin's view and changes of rows. */
final class AdminRowBugs {
    private static final String CHANGE = "app/RowChange";
    private static final String SCAN = "app/RowScan";

    static final List<ScriptedBug> ALL = List.of(
            seeded("a change expects nothing", CHANGE, "if (!expected) {", "if (false) {"),
            seeded(
                    "a page begins with the row that ended the last",
                    SCAN,
                    "part.rest.past(key, later && query.table.isKeptByEachShard())",
                    "part.rest.past(key, true)"),
            scripted(
                    "a shard whose rows run out is not asked again",
                    SCAN,
                    "answer.next()[0] == 't'",
                    "answer.next()[0] == 'x'",
                    "pagesMergeTheShardsInTheOrderOfTheKeys"),
            scripted(
                    "a repeated change is refused",
                    CHANGE,
                    ": areAlike(before, after)",
                    ": false",
                    "aChangeNeedsTheValueThatItExpectsAndMayBeRepeated"),
            scripted(
                    "a change cannot claim a unique key",
                    "app/RowMethods",
                    "table.owner() != null, claimsKeys",
                    "table.owner() != null, false",
                    "typesIndexesAndUniqueKeysHold"),
            scripted(
                    "any key may change rows",
                    "app/ServiceMethod",
                    "this.adminOnly = traits.forAdmins();",
                    "this.adminOnly = false;",
                    "onlyAnAdminMay"));

    private AdminRowBugs() {}

    private static ScriptedBug seeded(String name, String file, String right, String wrong) {
        return new ScriptedBug(
                bug(name, file, right, wrong),
                "dev.stillframe.simulator.run.IndexRunTest",
                "manySeedsKeepEveryPromise");
    }

    private static ScriptedBug scripted(String name, String file, String right, String wrong, String method) {
        return new ScriptedBug(bug(name, file, right, wrong), "AdminRowsTest", method);
    }

    private static PlantedBug bug(String name, String file, String right, String wrong) {
        return new PlantedBug("Rows: " + name, file + ".java", right, wrong);
    }
}
