package dev.stillframe.simulator.planted;

import java.util.List;

/** The scripted bugs in continuous backups. */
final class MomentBugs {
    static final List<ScriptedBug> ALL = List.of(
            bug(
                    "a moment lacks its last blocks",
                    "BlockCursor",
                    "block.header().stamp() > frame",
                    "block.header().stamp() > frame - 20_000"),
            bug(
                    "a moment lacks receipts and messages",
                    "BlockReplay",
                    "header, changes, internal)",
                    "header, changes, Changes.NONE)"),
            bug(
                    "a moment's blocks never come from the log",
                    "BlockSource",
                    "next >= raft.firstIndex() &&",
                    "next < 0 &&"));

    private MomentBugs() {}

    private static ScriptedBug bug(String name, String file, String right, String wrong) {
        return new ScriptedBug(
                new PlantedBug(name, "updates/archive/" + file + ".java", right, wrong),
                "MomentsTest",
                "eachMomentHoldsExactlyTheUpdatesOfItsFrame");
    }
}
