package dev.stillframe.simulator.planted;

import java.util.List;

/**
 * A planted bug, and the scenario that must catch it. A test that is not among the scenarios goes by its full name.
 *
 * @param edits one for each guard of the rule, since any of them would hide the loss of another
 */
record ScriptedBug(List<PlantedBug> edits, String scenario, String method) {
    ScriptedBug(PlantedBug bug, String scenario, String method) {
        this(List.of(bug), scenario, method);
    }

    PlantedBug bug() {
        return edits.getFirst();
    }

    String className() {
        return scenario.contains(".") ? scenario : "dev.stillframe.simulator.scenario." + scenario;
    }

    @Override
    public String toString() {
        return bug().name();
    }
}
