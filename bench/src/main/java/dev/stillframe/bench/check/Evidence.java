package dev.stillframe.bench.check;

import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** What the cluster has to show for a run. */
public interface Evidence {
    /** One more than the highest number that a group has had. */
    int groups();

    /** A group's blocks as JSON lines, from the first that was followed, which may be from an earlier run. */
    Stream<String> log(int group);

    /** A group's height when this run began. */
    long startHeight(int group);

    /** The stamp of each height that some replica of the group reported as certified. */
    Map<Long, Long> reportedStamps(int group);

    /** An order as the storefront has it now, unless it cannot be read, for which the run fails in another way. */
    Optional<String> order(int user, int number);
}
