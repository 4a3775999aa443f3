package dev.stillframe.cli;

import dev.stillframe.cluster.Installation;
import dev.stillframe.cluster.StartCache;
import picocli.CommandLine.Command;

@Command(
        name = "prepare",
        description = "Makes this installation's nodes and commands start sooner, with caches of their classes.",
        footer =
                "Run it again after a change of Stillframe or the JDK. Of STILLFRAME_JAVA_OPTS it takes only the collector and the layout of objects.")
final class PrepareCommand implements Runnable {
    @Override
    public void run() {
        Progress.during("recording a short run", () -> StartCache.make(Installation.current()))
                .forEach(file -> System.out.println("Made " + file));
    }
}
