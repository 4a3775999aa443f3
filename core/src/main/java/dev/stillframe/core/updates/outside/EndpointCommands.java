package dev.stillframe.core.updates.outside;

import dev.stillframe.core.across.outside.EndpointChange;
import dev.stillframe.core.across.outside.Endpoints;
import dev.stillframe.core.base.cluster.Endpoint;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Json;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.lead.BlockBuilder;
import java.util.HexFormat;

/** One group's answers about its endpoints. Each takes one block. */
public final class EndpointCommands {
    private EndpointCommands() {}

    /**
     * Its answer has the change's revision, or 0 if the operator must tell the other groups. Under cluster version 7 any other group
     * than the first takes only a pause, which lasts until the next revision. So calls can be stopped while the first group is down.
     */
    public static Answer change(Node node, BlockBuilder builder, String text) throws Refusal {
        if (Deployment.isUnconfirmed(builder.run().state())) {
            // The copy that it is about to get may have been taken before this change.
            throw new Refusal(Code.UNAVAILABLE, "the group is being added, and has yet to copy the endpoints");
        }
        EndpointChange change = OutsideCommands.understood(() -> EndpointChange.parse(text));
        int first = node.topology().groupNumbers().getFirst();
        boolean numbers = hasRevisions(builder) && node.group() == first;
        if (hasRevisions(builder) && !numbers && change.verb() != EndpointChange.Verb.PAUSE) {
            throw new Refusal(Code.UNAVAILABLE, "it takes this change only from " + Topology.groupName(first));
        }
        Endpoints before = Endpoints.of(builder.run().state());
        Endpoints changed = OutsideCommands.understood(() -> change.applyTo(before));
        Endpoints after = numbers ? changed.numberedAfter(before, builder.stamp()) : changed;
        // Even an empty row lets the group end the calls that a shard has brought.
        after.store(builder.writes());
        boolean same = after.all().equals(before.all()) && after.paused().equals(before.paused());
        return new Answer(Json.object(out -> {
            out.writeNumberField("result", same ? 0 : 1);
            out.writeNumberField("revision", numbers ? after.revision() : 0);
        }));
    }

    /** Takes another group's endpoints, if they are newer. */
    public static Answer take(BlockBuilder builder, String hex) throws Refusal {
        if (!hasRevisions(builder)) {
            throw new Refusal(Code.UNAVAILABLE, "the group has yet to enter the cluster's version");
        }
        OutsideCommands.understood(() -> Endpoints.read(HexFormat.of().parseHex(hex)))
                .offerTo(builder.writes());
        return new Answer(Json.object(out -> out.writeBooleanField("result", true)));
    }

    private static boolean hasRevisions(BlockBuilder builder) {
        return builder.run().regime().version() >= Version.SEVEN;
    }

    public static Answer list(BlockBuilder builder) {
        Endpoints endpoints = Endpoints.of(builder.run().state());
        return new Answer(Json.object(out -> {
            out.writeNumberField("revision", endpoints.revision());
            out.writeArrayFieldStart("endpoints");
            for (Endpoint endpoint : endpoints.all()) {
                out.writeStartObject();
                out.writeStringField("name", endpoint.name());
                out.writeStringField("url", endpoint.url());
                out.writeStringField("secret", endpoint.secret());
                out.writeStringField("secret_header", endpoint.secretHeader());
                out.writeStringField("signing_secret", endpoint.signingSecret());
                out.writeNumberField("timeout_ms", endpoint.timeoutMs());
                out.writeNumberField("reply_bytes", endpoint.replyBytes());
                out.writeNumberField("concurrency", endpoint.concurrency());
                out.writeNumberField("give_up_ms", endpoint.giveUpMs());
                out.writeBooleanField("paused", endpoints.paused().contains(endpoint.name()));
                out.writeEndObject();
            }
            out.writeEndArray();
        }));
    }
}
