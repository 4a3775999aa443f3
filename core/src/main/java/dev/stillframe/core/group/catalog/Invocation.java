package dev.stillframe.core.group.catalog;

import dev.stillframe.core.app.ServiceMethod;
import org.jspecify.annotations.Nullable;

/** A method of a shard, and an argument of that release's own type. */
public record Invocation(
        Shard shard, ServiceMethod method, @Nullable Object argument) {}
