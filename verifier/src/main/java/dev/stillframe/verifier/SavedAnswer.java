package dev.stillframe.verifier;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.base.wire.Sha256;
import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.reads.proof.Evidence;
import dev.stillframe.core.reads.proof.Excerpt;
import dev.stillframe.core.reads.proof.Extract;
import dev.stillframe.core.reads.proof.Proof;
import dev.stillframe.core.reads.proof.Shown;
import dev.stillframe.core.reads.proof.Signature;
import dev.stillframe.core.reads.proof.TraceDigest;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An answer with a proof, parsed and not yet believed. */
record SavedAnswer(
        JsonValue result,
        Map<String, Long> heights,
        long frame,
        String token,
        long subReads,
        byte @Nullable [] traceDigest,
        Proof proof,
        byte[] signature) {

    static SavedAnswer parse(byte[] json, Topology topology) throws InvalidProof {
        JsonValue answer = JsonValue.parse(json);
        if (!answer.node().has("proof")) {
            throw new InvalidProof("the answer has no proof: ask for one with the header Stillframe-Proof: true");
        }
        JsonValue proof = answer.get("proof");
        long format = proof.get("format").number();
        if (format < Excerpt.FORMAT || format > Proof.FORMAT) {
            throw new InvalidProof("the proof has format " + format + ", and this release reads 1 to " + Proof.FORMAT);
        }
        answer.only("result", "heights", "frame", "token", "sub_reads", "trace", "proof");
        return new SavedAnswer(
                answer.get("result"),
                heights(answer.get("heights")),
                frame(answer.get("frame")),
                answer.get("token").text(),
                answer.get("sub_reads").number(),
                answer.node().has("trace") ? traceDigest(answer.get("trace")) : null,
                proof((int) format, proof, topology),
                proof.get("signature").bytes());
    }

    private static byte[] traceDigest(JsonValue trace) throws InvalidProof {
        try {
            return TraceDigest.of(trace.node().toString());
        } catch (UncheckedIOException | ArithmeticException _) {
            throw new InvalidProof("the trace is not one that a node writes");
        }
    }

    private static Map<String, Long> heights(JsonValue heights) throws InvalidProof {
        heights.require(heights.node().isObject(), "an object");
        Map<String, Long> byGroup = new LinkedHashMap<>();
        for (Map.Entry<String, JsonNode> group : heights.node().properties()) {
            byGroup.put(group.getKey(), heights.get(group.getKey()).number());
        }
        return Collections.unmodifiableMap(byGroup);
    }

    private static long frame(JsonValue frame) throws InvalidProof {
        frame.require(frame.text().matches("0|[1-9][0-9]{0,17}"), "a stamp in decimal");
        return Long.parseLong(frame.text());
    }

    private static Proof proof(int format, JsonValue proof, Topology topology) throws InvalidProof {
        proof.only("format", "call", "cluster", "node", "shard", "signature", "groups");
        JsonValue call = proof.get("call").only("service", "method", "argument", "caller");
        List<Evidence> groups = new ArrayList<>();
        for (JsonValue item : proof.get("groups").items()) {
            Evidence evidence = evidence(format, item, topology);
            item.require(
                    groups.isEmpty() || groups.getLast().group() < evidence.group(), "a later group than the last");
            groups.add(evidence);
        }
        return new Proof(
                format,
                proof.get("cluster").bytes(),
                node(proof.get("node"), topology),
                new Proof.Call(
                        call.get("service").text(),
                        call.get("method").text(),
                        call.get("argument").text(),
                        call.get("caller").text()),
                groups,
                proof.node().has("shard") ? proof.get("shard").text() : null);
    }

    private static Evidence evidence(int format, JsonValue evidence, Topology topology) throws InvalidProof {
        Shown shown = format == Excerpt.FORMAT ? excerpt(evidence) : extract(format, evidence);
        long epoch = format < Proof.FORMAT_WITH_EPOCHS
                ? Evidence.NO_EPOCH
                : evidence.get("epoch").number();
        evidence.require(format < Proof.FORMAT_WITH_EPOCHS || epoch >= 0, "of an epoch from 0 on");
        List<Signature> certificate = new ArrayList<>();
        for (JsonValue signature : evidence.get("certificate").items()) {
            signature.only("node", "signature");
            certificate.add(new Signature(
                    node(signature.get("node"), topology),
                    signature.get("signature").bytes()));
        }
        return new Evidence(
                evidence.get("group").named(topology.groupBound(), Topology::groupName, "a group of this cluster"),
                epoch,
                shown,
                certificate);
    }

    private static Extract extract(int format, JsonValue evidence) throws InvalidProof {
        if (format < Proof.FORMAT_WITH_EPOCHS) {
            evidence.only("group", "height", "certificate", "rows");
        } else {
            evidence.only("group", "epoch", "height", "certificate", "rows");
        }
        return new Extract(evidence.get("height").number(), evidence.get("rows").bytes());
    }

    private static Excerpt excerpt(JsonValue evidence) throws InvalidProof {
        evidence.only("group", "headers", "certificate", "rows");
        List<Header> headers = new ArrayList<>();
        for (JsonValue header : evidence.get("headers").items()) {
            headers.add(header(header));
        }
        evidence.get("headers").require(headers.size() == 1 || headers.size() == 2, "one or two headers");
        return new Excerpt(headers, evidence.get("rows").bytes());
    }

    private static Header header(JsonValue encoded) throws InvalidProof {
        try {
            byte[] bytes = encoded.bytes();
            Header header = Header.read(new Decoder(bytes));
            encoded.require(Arrays.equals(header.digest(), Sha256.of(bytes)), "a header in its canonical form");
            return header;
        } catch (MalformedException e) {
            throw new InvalidProof(encoded.path() + " is not a header: " + e.getMessage());
        }
    }

    private static int node(JsonValue name, Topology topology) throws InvalidProof {
        return name.named(topology.nodes(), topology::nodeName, "a node of this cluster");
    }
}
