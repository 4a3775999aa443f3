package dev.stillframe.core.group.state;

import dev.stillframe.core.base.wire.MalformedException;
import org.jspecify.annotations.Nullable;

/** Finds, in a replica's own older state, the pages that a peer's chunks leave out. */
final class KnownTree {
    private final Subtree root;

    // Pages are sought in the order of their keys, so the last node of each level is all that is worth keeping.
    private final @Nullable Subtree[] path = new Subtree[Subtree.MAX_DEPTH + 1];
    private final Subtree[] loaded = new Subtree[Subtree.MAX_DEPTH + 1];

    KnownTree(Snapshot known) {
        root = known.root();
    }

    /** The node with the hash and size of one whose keys lie in a range. */
    Subtree find(Pruned wanted, KeyRange keys) {
        Subtree found = root.hasHashOf(wanted) ? root : findBelow(root, 0, wanted, keys);
        if (found == null) {
            throw lacking();
        }
        return found;
    }

    Blob findValue(byte[] key) {
        Subtree node = peek(root, 0);
        for (int depth = 1; node instanceof Inner inner; depth++) {
            node = peek(inner.childFor(key), depth);
        }
        Blob blob = node.asLeaf().blobOf(key);
        if (blob == null) {
            throw lacking();
        }
        return blob;
    }

    private @Nullable Subtree findBelow(Subtree node, int depth, Pruned wanted, KeyRange keys) {
        if (!(node instanceof Inner) || node.bytes() <= wanted.bytes()) {
            return null;
        }
        Inner inner = (Inner) peek(node, depth);
        Subtree[] children = inner.children();
        int first = inner.indexFor(keys.from());
        int last = Page.countBelow(inner.page(), keys.to());
        for (int i = first; i <= last; i++) {
            if (children[i].hasHashOf(wanted)) {
                return children[i];
            }
        }
        Subtree found = null;
        for (int i = first; i <= last && found == null; i++) {
            found = findBelow(children[i], depth + 1, wanted, keys);
        }
        return found;
    }

    private Subtree peek(Subtree node, int depth) {
        if (path[depth] != node) {
            loaded[depth] = (Subtree) node.peek();
            path[depth] = node;
        }
        return loaded[depth];
    }

    private static MalformedException lacking() {
        return new MalformedException("a page was left out that this replica does not have");
    }
}
