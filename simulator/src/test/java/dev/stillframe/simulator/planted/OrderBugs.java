package dev.stillframe.simulator.planted;

import java.util.List;

/** The scripted bugs in the order of different groups' updates. */
final class OrderBugs {
    private static final String REGISTER = "dev.stillframe.core.runtime.frame.RegisterTest";
    private static final String SEALS = "dev.stillframe.core.runtime.frame.SealsTest";
    private static final String VOUCHING = "dev.stillframe.core.runtime.frame.VouchingTest";

    static final List<ScriptedBug> ALL = List.of(
            bug(
                    "work is stamped without regard to its round",
                    "OrderGate",
                    "Math.max(least, floor + 1)",
                    "least",
                    SEALS,
                    "workIsStampedAboveWhatWasStoredBeforeItArrived"),
            bug(
                    "a round serves work that came after it began",
                    "OrderGate",
                    "cleared = Math.max(cleared, upTo);",
                    "cleared = arrived;",
                    SEALS,
                    "aRoundDoesNotServeWorkThatArrivesAfterItBegan"),
            bug(
                    "a reply does not wait for the store",
                    "OrderGate",
                    "stamp <= eras.stored()",
                    "stamp > 0",
                    SEALS,
                    "aReplyAHandoverAndAWordWaitForTheStore"),
            bug(
                    "a shard is let go before the store",
                    "Seals",
                    "&& release(deferred.element().stamp())",
                    "",
                    SEALS,
                    "aReplyAHandoverAndAWordWaitForTheStore"),
            bug(
                    "a word goes beyond what is stored",
                    "Drafts",
                    "Math.min(sealed, confirmed)",
                    "sealed",
                    SEALS,
                    "aReplyAHandoverAndAWordWaitForTheStore"),
            bug(
                    "a new leader vouches for the last one's stamps",
                    "OrderGate",
                    "Math.max(most + 1, lastStamp)",
                    "most + 1",
                    SEALS,
                    "aNewLeaderVouchesForNothingOfTheLast"),
            bug(
                    "a group that returns doubts only its own stamps",
                    "OrderGate",
                    "Math.max(most + 1, lastStamp)",
                    "lastStamp",
                    SEALS,
                    "itReturnsAboveAllThatItHasMissed"),
            bug(
                    "a leader waits for lost timekeepers for ever",
                    "OrderGate",
                    "|| node.timers().isDue(giveUpAt(heldSince))",
                    "",
                    SEALS,
                    "p8WithoutTimekeepersItGoesOnAloneAndVouchesForNothing"),
            bug(
                    "a group that is alone names its last era",
                    "Drafts",
                    "gate.isAlone() ? Era.ALONE :",
                    "",
                    SEALS,
                    "p8WithoutTimekeepersItGoesOnAloneAndVouchesForNothing"),
            bug(
                    "one timekeeper is a majority",
                    "Era",
                    "keepers.size() / 2 + 1",
                    "1",
                    REGISTER,
                    "whatOnlyAMinorityHoldsIsNotStored"),
            bug(
                    "the most that a timekeeper reports counts as stored",
                    "Register",
                    "eras.hear(round.era, least)",
                    "eras.hear(round.era, most)",
                    REGISTER,
                    "whatOnlyAMinorityHoldsIsNotStored"),
            bug(
                    "a restarted timekeeper counts",
                    "Register",
                    "this.run = node.host().random().nextLong();",
                    "this.run = 1;",
                    REGISTER,
                    "aTimekeeperThatHasRestartedDoesNotCount"),
            bug(
                    "what was stored outlives its era",
                    "Eras",
                    "stored = 0;",
                    "",
                    REGISTER,
                    "whatIsStoredInOneEraIsNotInAnother"),
            bug(
                    "a read combines words of two eras",
                    "Cover",
                    "oneEra &= word.era() == era;",
                    "",
                    VOUCHING,
                    "wordsOfTwoErasDoNotCombine"),
            bug(
                    "the stable frame combines words of two eras",
                    "Vantage",
                    "&& (era == Era.ALONE || word.era() == era)",
                    "",
                    VOUCHING,
                    "wordsOfTwoErasDoNotCombine"),
            bug(
                    "groups that are alone are in one era",
                    "Cover",
                    "oneEra = era != Era.ALONE",
                    "oneEra = true",
                    VOUCHING,
                    "groupsThatAreAloneDoNotCombine"),
            bug(
                    "a word vouches below its low",
                    "OrderReport",
                    "low <= frame ?",
                    "low >= 0 ?",
                    VOUCHING,
                    "aFrameBetweenTwoSpellsIsNeverInOrder"),
            bug(
                    "the stable frame includes a group whose word is older",
                    "Vantage",
                    "word.high() >= frame &&",
                    "",
                    VOUCHING,
                    "aReadStepsDownToTheFrameOfALateGroup"),
            bug(
                    "the stable frame includes any group",
                    "Vantage",
                    "return group < 0;",
                    "return true;",
                    VOUCHING,
                    "aGroupThatThisNodeDoesNotKnowOfDoesNot"),
            bug(
                    "a round dates the frame that it returned",
                    "Anchors",
                    "ofEras[i].stamp() < frame",
                    "ofEras[i].stamp() <= frame",
                    VOUCHING,
                    "aFreshReadNeedsAFrameStrictlyAboveARoundOfItsEra"),
            bug(
                    "a round dates a word that ends at its result",
                    "Anchors",
                    "word.high() > anchor.stamp()",
                    "word.high() >= anchor.stamp()",
                    VOUCHING,
                    "aFreshReadNeedsAFrameStrictlyAboveARoundOfItsEra"),
            bug(
                    "a round dates another era",
                    "Anchors",
                    "word.era() == anchor.era()",
                    "word.era() != Era.ALONE",
                    VOUCHING,
                    "aFreshReadNeedsAFrameStrictlyAboveARoundOfItsEra"),
            bug(
                    "the stable frame suits any token",
                    "Vantage",
                    "token <= tokensUpTo ?",
                    "token >= 0 ?",
                    VOUCHING,
                    "aTokenThatSomeGroupHasNotVouchedForMakesAReadFresh"),
            bug(
                    "a token needs no word of a silent group",
                    "Cover",
                    "least, from, upTo)",
                    "least, from, least)",
                    VOUCHING,
                    "aTokenThatSomeGroupHasNotVouchedForMakesAReadFresh"),
            bug(
                    "a token needs no word of an unknown group",
                    "Cover",
                    "&& word.groups() == newWords.length",
                    "",
                    VOUCHING,
                    "soDoesOneThatALeaderWithAnotherListOfGroupsHasVouchedFor"),
            bug(
                    "a token from a group that was alone is served at its own frame",
                    "Choice",
                    "Math.max(recent, cover.completeFrom())",
                    "recent",
                    VOUCHING,
                    "aTokenFromBeforeAGroupReturnedNeedsAFrameFromAfterThat"),
            bug(
                    "work that has given the timekeepers up waits for them again",
                    "OrderGate",
                    "cleared = arrived;",
                    "",
                    SEALS,
                    "p8WorkThatHasOutwaitedItsRoundStartsThoughEveryProbeReturnsAtOnce"),
            bug(
                    "the groups of shared nodes name no era by themselves",
                    "EraSearch",
                    "alone && sharesItsNode()",
                    "false",
                    "ErasTest",
                    "theGroupsOfSharedNodesAreReadTogetherThoughNoOtherNodeIsLeft"),
            bug(
                    "a rival era is borne for longer than the staleness limit",
                    "EraSearch",
                    "MOST_BACKOFF_MICROS = 1_200_000",
                    "MOST_BACKOFF_MICROS = 2_400_000",
                    "ErasTest",
                    "aGroupThatReachesOnlyOneOtherIsStillReadWithIt"),
            bug(
                    "reads leave the last whole frame at once",
                    "LastCompleteFrame",
                    "kept = whole ? Vantage.NONE : lastWhole;",
                    "kept = Vantage.NONE;",
                    "LateGroupTest",
                    "norDoesAFeedThatStopsWhileItsGroupsWordsGoOn"),
            new ScriptedBug(
                    new PlantedBug(
                            "Order: a follower claims the reach that it had before its links slowed down",
                            "group/certify/RoundTrips.java",
                            "return reachMicros(atLeast);",
                            "return reachMicros(trips);"),
                    "LateGroupTest",
                    "aLeaderWhoseFollowersHaveBecomeAsSlowKeepsItsPlace"),
            new ScriptedBug(
                    new PlantedBug(
                            "Order: a leader goes by the reaches from before its rest",
                            "group/certify/RoundTrips.java",
                            "surveyedAt > 2 * SURVEY_MICROS",
                            "surveyAt > SURVEY_MICROS"),
                    "LateGroupTest",
                    "soDoesOneWhoseSurveysRestJustAsTheLinksSlowDown"),
            bug(
                    "lost timekeepers are never replaced",
                    "EraSearch",
                    "name(search);",
                    "",
                    "TimekeepersTest",
                    "whenAllAreFrozenOthersTakeTheirPlace"),
            bug(
                    "one lost timekeeper is not replaced",
                    "EraSearch",
                    "name(ended);",
                    "",
                    "TimekeepersTest",
                    "oneAfterAnotherIsKilledAndNoCallNotices"));

    private OrderBugs() {}

    private static ScriptedBug bug(String name, String type, String right, String wrong, String test, String method) {
        return new ScriptedBug(
                new PlantedBug("Order: " + name, "runtime/frame/" + type + ".java", right, wrong), test, method);
    }
}
