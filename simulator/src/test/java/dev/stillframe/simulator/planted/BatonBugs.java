package dev.stillframe.simulator.planted;

import java.util.List;

/** The scripted bugs in the rules by which a clean restart keeps its vote. */
final class BatonBugs {
    private static final String STORIES = "dev.stillframe.core.group.consensus.CleanRestartTest";

    static final List<ScriptedBug> ALL = List.of(
            bug(
                    "one is good for many starts",
                    "HeldBaton",
                    "if (claimant == NONE)",
                    "if (true)",
                    "aBatonIsGoodForOneStart"),
            bug(
                    "a late deposit renews one",
                    "HeldBaton",
                    "slot = NONE; } if (claimant ==",
                    "} if (claimant ==",
                    "aLateDepositDoesNotRenewIt"),
            bug(
                    "a grant is for any process",
                    "Batons",
                    "&& grant.nonce() == firstNonce",
                    "",
                    "aLateGrantIsForNoOtherStart"),
            bug(
                    "each peer that offers gets one",
                    "Departure",
                    "if (holder == RaftMember.NOBODY) { holder = from;",
                    "if (true) { holder = from;",
                    "onlyOnePeerHoldsItEvenIfThatSeemsNotTo"),
            bug(
                    "any log may claim one",
                    "HeldBaton",
                    "!baton.stored().equals(claim.found())",
                    "baton.stored().term() != claim.found().term()",
                    "anOlderDiskCannotClaimItButTheRightOneStillCan"),
            bug(
                    "any vote may claim one",
                    "HeldBaton",
                    "!baton.stored().equals(claim.found())",
                    "!baton.stored().last().equals(claim.found().last())",
                    "norCanOneThatLacksOnlyTheLastVote"),
            bug(
                    "a replica goes on after leaving one",
                    "Batons",
                    "return departure != null;",
                    "return false;",
                    "aReplicaThatHasLeftItsBatonAcknowledgesNothing"),
            bug(
                    "a replica that has not joined leaves one",
                    "Batons",
                    "&& member.standing().remembers()",
                    "",
                    "aReplicaWithNoFullVoteLeavesNone"),
            bug(
                    "a resumed process has no successor",
                    "RaftMember",
                    "joins.resume(position);",
                    "joins.resume(new LogPosition(0, Integer.MAX_VALUE));",
                    "anUnspentBatonIsVoidOnceALaterProcessHasJoined"),
            bug(
                    "the joins do not go with one",
                    "RaftMember",
                    "!(message instanceof Message.Ack)",
                    "!(message instanceof Message.Ack || message instanceof BatonMessage)",
                    "aReplicaStillKnowsOfThatAfterItsOwnCleanRestart"),
            bug(
                    "a leader cancels one that is being claimed",
                    "Progress",
                    "&& !claims",
                    "",
                    "aLeaderLetsItClaimBeforeItJoins"),
            bug(
                    "a resumed process serves at once",
                    "RaftMember",
                    "joins.resume(position);",
                    "joins.resume(position); joined = true;",
                    "itServesOnlyOnceItHasCaughtUp"),
            new ScriptedBug(
                    new PlantedBug(
                            "Batons: a node leaves none",
                            "replica/NodeReplicas.java",
                            "life.run(Replica::depart)",
                            "{}"),
                    "CleanRestartsTest",
                    "soDoesOneOfThreeSharedNodes"));

    private BatonBugs() {}

    private static ScriptedBug bug(String name, String type, String right, String wrong, String story) {
        return new ScriptedBug(
                new PlantedBug("Batons: " + name, "group/consensus/" + type + ".java", right, wrong), STORIES, story);
    }
}
