package dev.stillframe.simulator.planted;

/** A planted bug, and the scenario that must catch it. A test that is not among the scenarios goes by its full name. */
record ScriptedBug(PlantedBug bug, String scenario, String method) {
    String className() {
        return scenario.contains(".") ? scenario : "dev.stillframe.simulator.scenario." + scenario;
    }

    @Override
    public String toString() {
        return bug.name();
    }
}
