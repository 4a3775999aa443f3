package dev.stillframe.core.reads.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.catalog.LostTime;
import dev.stillframe.core.group.catalog.OwnLosses;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.consensus.Raft;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.run.Arguments;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Json;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.frame.Leaders;
import dev.stillframe.core.runtime.node.Node;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Tells an operator what this replica's {@link LoanHistory} knows of a forced election. */
public final class TornRows {
    private record Place(Shard shard, TableType table) {}

    /** Why there may be more rows than it names. */
    private record Gaps(boolean forgotten, List<String> movedShards, List<String> removedGroups) {
        void write(JsonGenerator out) throws IOException {
            out.writeBooleanField("complete", !forgotten && movedShards.isEmpty() && removedGroups.isEmpty());
            if (forgotten) {
                out.writeBooleanField("forgotten", true);
            }
            writeAny("moved", movedShards, out);
            writeAny("removed", removedGroups, out);
        }

        private static void writeAny(String field, List<String> names, JsonGenerator out) throws IOException {
            if (!names.isEmpty()) {
                out.writeFieldName(field);
                out.writeArray(names.toArray(String[]::new), 0, names.size());
            }
        }
    }

    private final Node node;
    private final Ledger ledger;
    private final ChangeLog log;
    private final Leaders leaders;

    TornRows(Node node, Ledger ledger, ChangeLog log, Leaders leaders) {
        this.leaders = leaders;
        this.node = node;
        this.ledger = ledger;
        this.log = log;
    }

    /** The times of which this replica's own group may have lost blocks. */
    public Response lostTimes() {
        Deployment deployment = Deployment.of(ledger.newestState().get(Deployment.key()));
        if (deployment.quarantined()) {
            return Deployment.whileQuarantined(node.group());
        }
        List<LostTime> own = OwnLosses.of(ledger.newestState());
        // Earlier releases kept only the times whose tokens are refused.
        List<LostTime> times = own.isEmpty() && hasHadALoss(node.group()) ? LostTime.own(deployment.lost()) : own;
        return new Answer(Json.object(out -> {
            out.writeArrayFieldStart("lost");
            for (LostTime time : times) {
                out.writeArray(new long[] {time.after(), time.until()}, 0, 2);
            }
            out.writeEndArray();
        }));
    }

    /** The rows that crossed between this group and another in a time which that one has lost. A worker decodes their keys. */
    public void list(int group, LostTime lost, Consumer<Response> done) {
        List<LoanHistory.Crossing> crossings = log.loans().tornBy(group, lost);
        var gaps = new Gaps(
                !log.loans().covers(group, lost) || log.reached() < lost.until(),
                log.loans().movedIn(peer -> peer == group || hasHadALoss(peer), lost),
                log.loans().removedSince(lost, node.topology()));
        Catalog code = Objects.requireNonNullElse(log.code(), Catalog.EMPTY);
        Limits limits = node.limits();
        node.host().proofWorker().submit(() -> answer(crossings, gaps, code, limits), done);
    }

    /** A shard may have passed through such a group on its way, and no replica need remember the other step. */
    private boolean hasHadALoss(int group) {
        return leaders.term(group) >= Raft.TERMS_IN_ERA;
    }

    private static Response answer(List<LoanHistory.Crossing> crossings, Gaps gaps, Catalog code, Limits limits) {
        Map<Long, Place> places = new HashMap<>();
        for (Shard shard : code.shards()) {
            shard.service().tables().forEach(table -> places.put(shard.prefixOf(table), new Place(shard, table)));
        }
        Map<byte[], Boolean> rows = new TreeMap<>(Arrays::compareUnsigned);
        crossings.forEach(crossing -> rows.put(crossing.row(), crossing.own()));
        // Indexes mend their own entries.
        rows.keySet().removeIf(row -> {
            Place place = places.get(StateKeys.tableOf(row));
            return place != null && place.table().hiddenBy() != null;
        });
        return new Answer(Json.object(out -> {
            gaps.write(out);
            out.writeArrayFieldStart("rows");
            for (Map.Entry<byte[], Boolean> row : rows.entrySet()) {
                // As text, which the command prints without parsing a user's key.
                byte[] line = Json.object(fields -> {
                    describe(row.getKey(), places.get(StateKeys.tableOf(row.getKey())), limits, fields);
                    fields.writeStringField("write", row.getValue() ? "kept" : "lost");
                });
                out.writeString(new String(line, UTF_8));
            }
            out.writeEndArray();
        }));
    }

    /** A row has no place if its service has since been resharded or removed. */
    private static void describe(byte[] row, @Nullable Place place, Limits limits, JsonGenerator out)
            throws IOException {
        if (place != null) {
            TableType table = place.table();
            out.writeStringField("shard", place.shard().name());
            out.writeStringField("table", table.name());
            try {
                byte[] key = Arguments.convert(
                        place.shard(),
                        limits,
                        Code.SERVICE_ERROR,
                        () -> table.key()
                                .asValue()
                                .toJson(table.key().read(new Decoder(row, Long.BYTES, row.length - Long.BYTES))));
                out.writeFieldName("key");
                out.writeRawValue(new String(key, UTF_8));
                return;
            } catch (Refusal _) {
                // Its constructor refuses it by now.
            }
        }
        out.writeStringField("stored_key", HexFormat.of().formatHex(row));
    }
}
