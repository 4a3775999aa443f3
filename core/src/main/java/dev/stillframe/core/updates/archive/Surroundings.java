package dev.stillframe.core.updates.archive;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Response;
import java.io.IOException;
import java.util.function.Consumer;

/** All that an {@link Archiver} sees of the world, but for its folder. Every callback comes later, on the archiver's one thread. */
public interface Surroundings {
    long monotonicMicros();

    long wallMillis();

    /** Any thread may call it. */
    void after(long micros, Runnable action);

    /** The cluster's groups and replicas, as far as is known. */
    Topology topology();

    /** Begins to find out whether the cluster's nodes have changed. */
    void refreshTopology();

    /** Passes a question to a replica's {@link BlockSource}. The response may never come. */
    void ask(int node, AskArchive ask, Consumer<Response> done);

    /** Takes a backup at a frame that is yet to come, and puts it in the folder, whole or not at all. */
    void takeBase(long series, Consumer<Base> done, Consumer<String> failed);

    /** Any thread: reads every file of a base, as a restore would, and throws if one is missing or damaged. */
    void readWhole(Base base) throws IOException;

    /** Whether the folder has a file now. */
    boolean has(String file);

    /** Runs a slow job on another thread, one at a time. */
    void runAside(Runnable job);

    /** Any thread: a line for the operator. */
    void say(String line);

    /** The archiver has stopped, and does nothing more. */
    void refuse(String why);
}
