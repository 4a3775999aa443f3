package dev.stillframe.bench.fault;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import dev.stillframe.cluster.ClusterException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * One victim of one fault, and one line of a fault record.
 *
 * @param fault its place among the workload's faults, from 1
 * @param fromMs the wall clock's time, in milliseconds since 1970
 * @param spared whether it was left alone, so that its group kept a healthy majority
 */
public record Strike(int fault, String node, long fromMs, long toMs, boolean spared) {
    /** Stands for the node of a fault that strikes none, such as a deployment. */
    static final String CLUSTER = "cluster";

    private static final ObjectMapper JSON =
            new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

    public static List<Strike> read(List<Path> records, int faults) {
        List<Strike> strikes = new ArrayList<>();
        for (Path record : records) {
            try {
                List<String> lines =
                        Files.readString(record).replace("\uFEFF", "").lines().toList();
                for (int i = 0; i < lines.size(); i++) {
                    if (!lines.get(i).isBlank()) {
                        strikes.add(parse(record + ", line " + (i + 1), lines.get(i), faults));
                    }
                }
            } catch (IOException e) {
                throw new ClusterException("cannot read the fault record: " + ClusterException.reason(e), e);
            }
        }
        return strikes;
    }

    public static void write(Path record, List<Strike> strikes) {
        try {
            Files.write(
                    record,
                    strikes.stream().map(s -> JSON.valueToTree(s).toString()).toList());
        } catch (IOException e) {
            throw new ClusterException("cannot write the fault record: " + ClusterException.reason(e), e);
        }
    }

    private static Strike parse(String where, String line, int faults) {
        try {
            Strike strike = JSON.readValue(line, Strike.class);
            if (strike == null || strike.node == null || strike.fromMs <= 0 || strike.toMs < strike.fromMs) {
                throw new ClusterException(where + ": it needs a node, and a from_ms no later than its to_ms");
            }
            if (strike.fault < 1 || strike.fault > faults) {
                throw new ClusterException(where + ": fault must be from 1 to the workload's " + faults);
            }
            return strike;
        } catch (JsonProcessingException e) {
            throw new ClusterException(where + ": " + e.getOriginalMessage(), e);
        }
    }
}
