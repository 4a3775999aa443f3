package dev.stillframe.simulator.planted;

import java.util.List;

/** The scripted bugs in the rows that a reader keeps on its disk. */
final class ReaderDiskBugs {
    private static final String SOUND = "onASoundDiskEveryAnswerIsRightAndNoTableIsLost";
    private static final String FAILING = "onAFailingDiskEveryAnswerIsRight";

    static final List<ScriptedBug> ALL = List.of(
            bug(
                    "a deleted row shows through from its page",
                    "Editor",
                    "merged.add(key, 0, length, Leaf.ABSENT, key, 0);",
                    "merged.count();",
                    SOUND),
            bug(
                    "a changed row is dropped as if it were a copy",
                    "Editor",
                    "Leaf.setBased(patched.buffer(), 0, true);",
                    "Leaf.setBased(patched.buffer(), 0, false);",
                    SOUND),
            bug(
                    "a page serves frames from before its rows",
                    "LeafRun",
                    "stamp = Math.max(stamp, leaf.stamp());",
                    "stamp = 1;",
                    SOUND),
            bug(
                    "a row is kept from a page that has been replaced",
                    "Pager",
                    "top.base() != read.name ||",
                    "top.base() == Page.NONE ||",
                    SOUND),
            bug(
                    "a page that has been replaced is brought back",
                    "DiskTier",
                    "run.base == read.name ?",
                    "(read.isSound() ? run.base != Page.NONE : run.base == read.name) ?",
                    SOUND),
            bug(
                    "a hash index takes a row on disk for absent",
                    "HashReader",
                    "index.partial ? Found.UNKNOWN : Found.ABSENT",
                    "(Found.ABSENT)",
                    SOUND),
            bug(
                    "a scan takes a neighbour's rows from their page",
                    "RangeScan",
                    "at.end(index, neighbour, generation)",
                    "(index.lastKey())",
                    SOUND),
            bug(
                    "a stub is removed as an empty leaf",
                    "GroupRows",
                    "empty.index().canRemove(at)",
                    "at.leafPlace() > 0",
                    SOUND),
            bug(
                    "a page's place is used again before its write has ended",
                    "PageFile",
                    "users[first] == 0 && unwritten(name) == null",
                    "users[first] == 0 && !freeBlocks.get(first)",
                    SOUND),
            bug(
                    "a page's checksum is not checked",
                    "Page",
                    "in.getInt(0) == checksumOf(page)",
                    "page.length > 0",
                    FAILING),
            bug(
                    "any sound page is taken for the one that was wanted",
                    "Page",
                    "in.getLong(NAME) == name",
                    "in.getLong(NAME) != NONE",
                    FAILING));

    private ReaderDiskBugs() {}

    private static ScriptedBug bug(String name, String type, String right, String wrong, String method) {
        return new ScriptedBug(
                new PlantedBug("Reader's disk: " + name, "reads/store/" + type + ".java", right, wrong),
                "ReaderDiskRacesTest",
                method);
    }
}
