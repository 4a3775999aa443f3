package dev.stillframe.simulator.planted;

import java.util.List;

/** The scripted bugs in deployments and values. */
final class DeploymentBugs {
    static final List<ScriptedBug> ALL = List.of(
            new ScriptedBug(
                    new PlantedBug(
                            "Members: equipment undoes a later deployment",
                            "group/catalog/Equipment.java",
                            "awaited && last",
                            "last"),
                    "GrowingTest",
                    "equippingANewGroupNeverUndoesALaterDeployment"),
            new ScriptedBug(
                    new PlantedBug(
                            "An update may put the rows of other keys in its shard",
                            "app/RowOwner.java",
                            "updateKeyHash.getAsLong() == hashOf(key)",
                            "hashOf(key) == hashOf(key)"),
                    "RowOwnerTest",
                    "anUpdateWithAShardKeyPutsOnlyThatKeysRows"),
            new ScriptedBug(
                    new PlantedBug(
                            "An update with no shard key may put any row",
                            "app/RowOwner.java",
                            "return whyNotIn(key, shard, shards);",
                            "return null;"),
                    "RowOwnerTest",
                    "anUpdateWithNoShardKeyWritesOnlyItsShardsRows"),
            new ScriptedBug(
                    new PlantedBug(
                            "A new shard key is not tried on the stored rows",
                            "app/TableType.java",
                            "!owner.isDeclaredAs(old.owner)",
                            "false"),
                    "RowOwnerTest",
                    "aShardKeyThatStoredRowsContradictIsNotDeployed"),
            new ScriptedBug(
                    new PlantedBug(
                            "A table may be sharded by another field than its methods",
                            "app/RowOwner.java",
                            "&& names.contains(other.getName())",
                            "&& names.contains(field)"),
                    "RowOwnerTest",
                    "aShardKeyThatNoCallCouldUseIsNoApplication"),
            new ScriptedBug(
                    new PlantedBug(
                            "The last rows of a table are not read again",
                            "updates/deploy/Reread.java",
                            "rows -> !rows.isEmpty(),",
                            "rows -> rows.size() == PAGE_ROWS,"),
                    "StoredDataTest",
                    "oneRowAmongManyKeepsOutAVersionThatCannotReadIt"),
            new ScriptedBug(
                    new PlantedBug(
                            "A lost constant is not looked for in keys",
                            "app/TableType.java",
                            "|| !key.cannotRead(old.key).isEmpty()",
                            ""),
                    "EvolvingTypesTest",
                    "onlyAConstantThatIsStoredBlocksARollback"),
            new ScriptedBug(
                    new PlantedBug(
                            "A type that only loses a field is not read again",
                            "codec/Evolution.java",
                            "|| !TypeShape.of(reader).equals(TypeShape.of(other))",
                            ""),
                    "StoredFieldsTest",
                    "aRollbackIsRefusedAndItsAdviceBringsTheOldLogicBack"),
            new ScriptedBug(
                    new PlantedBug(
                            "A deployment does not read messages again",
                            "updates/deploy/Reread.java",
                            "if (!doubtful.isEmpty() || next.program().mayRefuseMessagesOf(trusted))",
                            "if (next == null)"),
                    "StoredDataTest",
                    "soDoesATimer"),
            new ScriptedBug(
                    new PlantedBug(
                            "A constructor is not tried without its new fields",
                            "codec/Evolution.java",
                            "components[field.index()] = field.absent()",
                            "field.absent()"),
                    "StoredDataTest",
                    "aNewFieldMayNotBeRequiredEvenIfNothingIsStoredYet"),
            new ScriptedBug(
                    new PlantedBug(
                            "A removed table forgets its key's constants",
                            "group/catalog/LeftKeys.java",
                            "state.put(keyOf(prefix), row.toBytes());",
                            ""),
                    "StoredDataTest",
                    "aTableReturnsOnlyWithTheOrderOfItsKeysConstants"));

    private DeploymentBugs() {}
}
