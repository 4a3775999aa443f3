package dev.stillframe.core.base.cluster;

/** What an operator lets a group's replicas share, against the rules of {@link Spread}. Each includes those before it. */
public enum Sharing {
    NOTHING,
    ZONE,
    HOST
}
