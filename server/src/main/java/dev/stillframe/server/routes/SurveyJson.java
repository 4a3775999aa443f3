package dev.stillframe.server.routes;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.Member;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Placement;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.runtime.call.Json;
import dev.stillframe.core.runtime.survey.Vitals;
import dev.stillframe.server.http.Reply;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The body of {@code /v1/survey}. */
final class SurveyJson {
    private static final List<String> WITHHELD = List.of("it has warnings, which `stillframe status` shows");

    private SurveyJson() {}

    /** A warning can quote a service's exception, and so its rows. Only the admin is shown their text, or a report of calls. */
    static Reply render(ClusterConfig config, String self, Catalog catalog, Map<Integer, Vitals> heard, boolean admin) {
        Map<Integer, Vitals> answers = new HashMap<>(heard);
        answers.replaceAll(
                (_, vitals) -> admin ? vitals : vitals.with(vitals.warnings().isEmpty() ? List.of() : WITHHELD, ""));
        return Reply.json(Json.object(out -> {
            out.writeStringField("node", self);
            out.writeObjectFieldStart("applications");
            for (Placement placement : catalog.placements()) {
                out.writeStringField(
                        placement.release().application(), placement.release().version());
            }
            out.writeEndObject();
            out.writeArrayFieldStart("groups");
            for (int group : config.topology().groupNumbers()) {
                writeGroup(group, config, catalog, answers, out);
            }
            out.writeEndArray();
            List<Member> apart = config.readers().stream()
                    .filter(member -> config.topology().isNonVoting(member.node()))
                    .toList();
            writeNodes("readers", apart, config, answers, out);
            writeNodes(
                    "shared_nodes",
                    config.topology().sharedNodes().stream().map(config::member).toList(),
                    config,
                    answers,
                    out);
        }));
    }

    private static void writeGroup(
            int group, ClusterConfig config, Catalog catalog, Map<Integer, Vitals> answers, JsonGenerator out)
            throws IOException {
        out.writeStartObject();
        out.writeStringField("name", Topology.groupName(group));
        Stream<Shard> shards = catalog.shards().stream().filter(shard -> shard.group() == group);
        writeStrings("shards", shards.map(Shard::name).toList(), out);
        writeNodes("nodes", config.membersOf(group), config, answers, out);
        out.writeEndObject();
    }

    private static void writeNodes(
            String name, List<Member> members, ClusterConfig config, Map<Integer, Vitals> answers, JsonGenerator out)
            throws IOException {
        out.writeArrayFieldStart(name);
        for (Member member : members) {
            out.writeStartObject();
            out.writeStringField("id", member.id());
            out.writeStringField("node", config.holderOf(member).id());
            out.writeBooleanField("reader", config.topology().isReader(member.node()));
            Vitals vitals = answers.get(member.node());
            if (vitals != null) {
                writeVitals(vitals, out);
            }
            out.writeEndObject();
        }
        out.writeEndArray();
    }

    private static void writeVitals(Vitals vitals, JsonGenerator out) throws IOException {
        out.writeObjectFieldStart("vitals");
        out.writeNumberField("at_us", vitals.atMicros());
        out.writeStringField("role", vitals.role());
        out.writeNumberField("term", vitals.term());
        out.writeNumberField("height", vitals.height());
        out.writeNumberField("lag_ms", vitals.lagMs());
        out.writeBooleanField("ready", vitals.ready());
        out.writeBooleanField("stopped", vitals.stopped());
        out.writeNumberField("reads", vitals.reads());
        out.writeNumberField("updates", vitals.updates());
        writeCounts("calls", vitals.calls(), out);
        writeCounts("failures", vitals.failures(), out);
        writeStrings("warnings", vitals.warnings(), out);
        if (!vitals.report().isEmpty()) {
            out.writeFieldName("report");
            out.writeRawValue(vitals.report());
        }
        out.writeEndObject();
    }

    private static void writeCounts(String name, List<Vitals.Count> counts, JsonGenerator out) throws IOException {
        out.writeObjectFieldStart(name);
        for (Vitals.Count count : counts) {
            out.writeNumberField(count.name(), count.total());
        }
        out.writeEndObject();
    }

    private static void writeStrings(String name, List<String> strings, JsonGenerator out) throws IOException {
        out.writeFieldName(name);
        out.writeArray(strings.toArray(String[]::new), 0, strings.size());
    }
}
