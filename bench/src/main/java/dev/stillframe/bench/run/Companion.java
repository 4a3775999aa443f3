package dev.stillframe.bench.run;

import dev.stillframe.bench.check.Hindsight;
import dev.stillframe.bench.http.Target;
import dev.stillframe.bench.load.Plan;
import dev.stillframe.cluster.LocalCluster;

/** Clients of another kind, which play beside a workload and are checked against the same history. */
public interface Companion {
    Companion NONE = new Companion() {};

    /** For the readers of a cluster that is started for the run. */
    default LocalCluster.Options readerOptions(LocalCluster.Options usual) {
        return usual;
    }

    /** Returns at once. They must end with the plan. */
    default void begin(Plan plan, Target target) {}

    default void check(Hindsight hindsight) {}
}
