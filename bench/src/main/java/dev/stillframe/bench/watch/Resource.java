package dev.stillframe.bench.watch;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.bench.workload.Labelled;
import java.util.OptionalLong;

/** What a node holds, and should not hold ever more of. */
public enum Resource implements Labelled {
    HEAP_LIVE_BYTES("/heap_live_bytes"),
    RESIDENT_BYTES("/rss_bytes"),
    DISK_BYTES("/disk_bytes"),
    DESCRIPTORS("/open_descriptors"),
    STATE_BYTES("/gauges/state_bytes"),
    SNAPSHOT_BYTES("/gauges/snapshot_bytes");

    private final String pointer;

    Resource(String pointer) {
        this.pointer = pointer;
    }

    OptionalLong in(JsonNode status) {
        JsonNode amount = status.at(pointer);
        return amount.isMissingNode() ? OptionalLong.empty() : OptionalLong.of(amount.asLong());
    }
}
