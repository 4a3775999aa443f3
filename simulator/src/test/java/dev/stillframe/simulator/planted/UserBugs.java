package dev.stillframe.simulator.planted;

import java.util.List;

/** The scripted bugs that let something pass between end users, or let one reach too far. */
final class UserBugs {
    private static final String REQUEST = "runtime/call/Request";

    static final List<ScriptedBug> ALL = List.of(
            bug("one user's result is kept for all", "reads/chain/CompiledRun", "recording.spoilForReuse();", ""),
            bug("users share their watches", "reads/watch/Watches", "read.write(out);", "out.bytes(read.argument());"),
            bug("every exposed method is for users", "group/run/Arguments", "!method.forUsers() &&", "false &&"),
            bug("users share their idempotency keys", REQUEST, "+ owner() +", "+"),
            bug("a key's users count as one", REQUEST, "caller.indexOf('&')", "caller.indexOf(\"?\")"),
            bug("new claims make a new user", REQUEST, "claims < 0 ?", "true ?"),
            bug("one user bars another's call", "updates/block/Tombstone", "+ call.owner()", "+ call.byUser()"));

    private UserBugs() {}

    private static ScriptedBug bug(String name, String file, String right, String wrong) {
        return new ScriptedBug(
                new PlantedBug("Users: " + name, file + ".java", right, wrong),
                "dev.stillframe.simulator.run.UserRunTest",
                "nothingPassesBetweenUsers");
    }
}
