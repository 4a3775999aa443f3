package dev.stillframe.server.routes;

import dev.stillframe.cluster.Faults;
import dev.stillframe.cluster.NodeFolder;
import dev.stillframe.core.base.keys.Keyring;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What an operator can do to the whole process.
 *
 * @param keys takes what a command knows of the client keys, and returns what the node then does
 * @param faults null unless the node allows them
 * @param stop begins a planned stop
 * @param trustOwnKeys has the node go by the revocations that it knows of, though no peer has vouched for them
 */
public record NodeControls(
        Supplier<NodeFolder> folder,
        Consumer<byte[]> rosters,
        UnaryOperator<Keyring> keys,
        @Nullable Consumer<Faults> faults,
        Runnable stop,
        Runnable trustOwnKeys) {}
