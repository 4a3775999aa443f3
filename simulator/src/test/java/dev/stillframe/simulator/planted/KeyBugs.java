package dev.stillframe.simulator.planted;

import java.util.List;

/** One for each rule by which nodes and files agree on the client keys. */
final class KeyBugs {
    static final List<ScriptedBug> ALL = List.of(
            bug(
                    "an old file revives a secret",
                    "Keyring",
                    ".filter(each -> !revocations.end(each.name, each.text, each.known))",
                    ""),
            bug("a grant outlives its successor", "Keyring", ".filter(grant -> !ended.contains(grant.id))", ""),
            bug("one of two rival grants wins", "Keyring", "rights = rights.and(grant.rights);", ""),
            bug(
                    "what no table shows stays alive",
                    "Keyring",
                    "granted = grants.stream()",
                    "granted = grants.stream().filter(grant -> byName.containsKey(grant.name))"),
            bug(
                    "a revocation spares the secret of another copy",
                    "Revocations",
                    "|| !(known.contains(entry) || entry.endsWith(\"_\" + mark))",
                    ""),
            bug(
                    "a deleted table leaves its secret",
                    "KeyFile",
                    ".filter(mark -> !left.contains(mark))",
                    ".filter(mark -> false)"),
            bug("no service in common means all", "Rights", "(both.isEmpty() && !services.isEmpty()) ||", ""),
            bug("an old file's edit gives", "KeyFile", "isPassedBy(known) ? withoutGifts(known) :", "false ? null :"),
            bug("an old file's second edit gives", "HeldKeys", "isAsLastRead(file.ends());", "true;"),
            bug(
                    "a secret ends under one name",
                    "Keyring",
                    "|| !ended.contains(Marks.ofCredential(each.text))",
                    "|| true"),
            new ScriptedBug(
                    new PlantedBug(
                            "Keyring: a second edit by hand is missed",
                            "base/keys/HeldKeys.java",
                            "if (second) {",
                            "if (false) {"),
                    "EditedKeysTest",
                    "eachNewTextCountsOnEveryHostAndAnEarlierOneOnlyTakesAway"),
            new ScriptedBug(
                    new PlantedBug(
                            "Keyring: an old disk takes an old edit for a new one",
                            "base/keys/HeldKeys.java",
                            "if (!informed) {",
                            "if (false) {"),
                    "EditedKeysTest",
                    "anOldDiskDoesNotTakeAnOldEditForANewOne"),
            newIssuerLikeADeletion("spares a rival issuer", "aRevocationEndsAnIssuerThatItsFileDidNotKnow"),
            newIssuerLikeADeletion("works only once", "anIssuerThatWasGrantedAgainEndsAgain"),
            new ScriptedBug(
                    new PlantedBug(
                            "Keyring: an earlier issuer returns",
                            "base/keys/Admission.java",
                            "offered.revocations().keys().containsAll(ends)",
                            "true"),
                    "EditedKeysTest",
                    "eachNewIssuerCountsAlsoIfAHostMissesOneAndAnEarlierOneDoesNotReturn"),
            bug(
                    "an earlier release's file spreads its keys",
                    "HeldKeys",
                    "return hear(file.revocationsOnly());",
                    "return hear(file.keyring());"),
            bug(
                    "an earlier release's file limits nothing",
                    "HeldKeys",
                    "? within(file, table) : table;",
                    "? table : table;"));

    private static ScriptedBug bug(String name, String file, String right, String wrong) {
        return new ScriptedBug(
                new PlantedBug("Keyring: " + name, "base/keys/" + file + ".java", right, wrong),
                "dev.stillframe.simulator.run.KeyRunTest",
                "noOldFileOrDiskGivesRightsBackAndEveryChangeCounts");
    }

    private static ScriptedBug newIssuerLikeADeletion(String effect, String scenario) {
        return new ScriptedBug(
                new PlantedBug(
                        "Keyring: an issuer's end " + effect,
                        "base/keys/KeyFile.java",
                        "table == null ? noted.id() :",
                        "table == null || table.rights().users() != null ? noted.id() :"),
                "EditedKeysTest",
                scenario);
    }

    private KeyBugs() {}
}
