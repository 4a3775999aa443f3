package dev.stillframe.server.lane;

import dev.stillframe.core.runtime.metrics.Metric;

/** The metrics that a node makes from its status and its clients' calls, beside its replicas' counters and gauges. */
public enum NodeMetric implements Metric {
    READY(Type.GAUGE, "1 if the node can serve calls by itself", "Run `status` if it stays 0"),
    LEADER(Type.GAUGE, "1 if the node leads its group", "The sum should equal `groups`"),
    READER(Type.GAUGE, "1 if the node is a reader"),
    GROUPS(Type.GAUGE, "the groups that the cluster has"),
    WARNINGS(Type.GAUGE, "warnings in the node's status", "Read them with `status`"),
    LAG_SECONDS(Type.GAUGE, "how far the newest certified height is behind the cluster clock", "It should be under 1"),
    TERM(Type.GAUGE, "the Raft term"),
    HEIGHT(Type.GAUGE, "the newest certified height"),
    EPOCH(Type.GAUGE, "changes of nodes that this node knows of", "Nodes should agree"),
    CLUSTER_VERSION(Type.GAUGE, "the version that the cluster has recorded"),
    BUILD(Type.INFO, "the release that the node runs", "Nodes should agree"),
    READ_SECONDS(
            Type.HISTOGRAM,
            "time from arrival to reply, of clients' reads that were not refused as overloaded",
            "Run `stillframe top` if it rises"),
    UPDATE_SECONDS(
            Type.HISTOGRAM, "time from arrival to reply, of clients' updates that were not refused as overloaded"),
    FAILURES(
            Type.COUNTER,
            "calls that failed, by code, but for those with a bad key or header",
            "Look into any code but `rejected`"),
    OVERLOADS(
            Type.COUNTER,
            "calls that were refused as overloaded, by reason",
            "The list of errors has a remedy for each"),
    METHOD_CALLS(Type.COUNTER, "clients' calls to this node, by service and method"),
    METHOD_SECONDS(Type.COUNTER, "time from arrival to reply, by service and method"),
    METHOD_FAILURES(Type.COUNTER, "clients' calls that failed, by service, method and code"),
    SERVICE_CALLS(Type.COUNTER, "calls run here, by service, but for those whose result was reused"),
    SERVICE_UPDATES(Type.COUNTER, "calls and messages that this node logged, as the shard's leader"),
    SERVICE_ERRORS(Type.COUNTER, "clients' calls to this node that failed, by service and code"),
    SERVICE_ROWS(Type.GAUGE, "about how many rows a shard has"),
    SERVICE_BYTES(Type.GAUGE, "about the heap that a shard's rows take");

    public enum Type {
        GAUGE,
        COUNTER,
        HISTOGRAM,
        INFO
    }

    private final Type type;
    private final String meaning;
    private final String advice;

    NodeMetric(Type type, String meaning) {
        this(type, meaning, "");
    }

    NodeMetric(Type type, String meaning, String advice) {
        this.type = type;
        this.meaning = meaning;
        this.advice = advice;
    }

    @Override
    public String meaning() {
        return meaning;
    }

    @Override
    public String advice() {
        return advice;
    }

    public Type type() {
        return type;
    }
}
