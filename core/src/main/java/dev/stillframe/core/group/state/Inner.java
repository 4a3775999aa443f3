package dev.stillframe.core.group.state;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Children, and a page of the separators between them. Child {@code i} holds the keys below separator {@code i}. */
final class Inner extends Subtree {
    static final int MAX_CHILDREN = 16;

    private static final VarHandle PREIMAGE = findPreimage();

    private Subtree @Nullable [] children;

    /** Whether the page came from an older version of this node, so that this version did not allocate it. */
    final boolean sharesPage;

    /**
     * What was last hashed for this node or an older version of it. Gathering that again would miss the cache at every
     * child. It passes from each version to the next, so old snapshots do not pay for it.
     */
    byte @Nullable [] preimage;

    /** A bit for each child that differs from the last version's. */
    int changed;

    /** The last version's {@link #bytes}, without the children that have changed. */
    long unchangedBytes;

    private Inner(byte @Nullable [] page, Subtree @Nullable [] children, boolean sharesPage) {
        super(page);
        this.children = children;
        this.sharesPage = sharesPage;
    }

    Inner(byte[] page, Subtree[] children) {
        this(page, children, false);
    }

    /** One that is on disk. */
    Inner() {
        this(null, null, false);
    }

    static Inner above(Split split) {
        return new Inner(Page.ofKeys(split.separator()), new Subtree[] {split.left(), split.right()});
    }

    Subtree[] children() {
        Subtree[] loaded = acquired(children);
        return loaded != null ? loaded : ((Inner) load()).children();
    }

    /** Null if this node is not loaded. */
    @Nullable
    Subtree loadedChildFor(byte[] key) {
        byte[] separators = loadedPage();
        Subtree[] loaded = acquired(children);
        return separators == null || loaded == null ? null : loaded[Page.countUpTo(separators, key)];
    }

    int indexFor(byte[] key) {
        return Page.countUpTo(page(), key);
    }

    Subtree childFor(byte[] key) {
        return children()[indexFor(key)];
    }

    /** The heap that the node takes without its children. */
    long ownBytes() {
        return OVERHEAD_BYTES + page().length + 16 + 4L * children().length;
    }

    long allocatedBytes() {
        return sharesPage ? ownBytes() - page().length : ownBytes();
    }

    /** Changes this node if the draft owns it, or else a copy. */
    Inner withChild(int index, Subtree child) {
        Inner owned = isHashed() ? nextVersion() : this;
        if ((owned.changed & (1 << index)) == 0) {
            owned.changed |= 1 << index;
            owned.unchangedBytes -= children()[index].bytes();
        }
        owned.children()[index] = child;
        return owned;
    }

    Inner withSplitChild(int index, Split split) {
        Subtree[] next = Arrays.copyOf(children(), children().length + 1);
        System.arraycopy(children(), index, next, index + 1, children().length - index);
        next[index] = split.left();
        next[index + 1] = split.right();
        return new Inner(Page.with(page(), index, index, split.separator(), Page.NO_VALUE), next);
    }

    /** A node in which {@code child} stands for both the child at {@code index} and the one after it. */
    Inner withOneForTwo(int index, Subtree child) {
        Subtree[] next = Arrays.copyOf(children(), children().length - 1);
        System.arraycopy(children(), index + 1, next, index, next.length - index);
        next[index] = child;
        return new Inner(Page.without(page(), index), next);
    }

    @Override
    @Nullable
    Pageable[] loadedParts() {
        Subtree[] loaded = acquired(children);
        return loaded == null ? NO_PARTS : loaded;
    }

    @Override
    @Nullable
    Pageable[] parts() {
        return children();
    }

    @Override
    long contentBytes() {
        byte[] kept = preimage;
        return super.contentBytes() + (kept == null ? 0 : kept.length);
    }

    @Override
    void share(Pageable copy) {
        if (isLoaded()) {
            ((Inner) copy).children = children;
        } else {
            children = released(((Inner) copy).children);
        }
        super.share(copy);
    }

    @Override
    void dropContents() {
        super.dropContents();
        children = null;
        preimage = null;
    }

    @Override
    boolean isOverfull() {
        return children().length > MAX_CHILDREN;
    }

    @Override
    int fill() {
        return 100 * children().length / MAX_CHILDREN;
    }

    @Override
    Split split(byte[] key) {
        int cut = cut(page(), indexFor(key) - 1);
        return new Split(slice(0, cut), Page.key(page(), cut), slice(cut + 1, Page.count(page())));
    }

    @Override
    Subtree merge(byte[] separator, Subtree right) {
        Subtree[] others = ((Inner) right).children();
        List<Entry> rows = Page.rows(page());
        rows.add(new Entry(separator, Page.NO_VALUE));
        rows.addAll(Page.rows(right.page()));
        Subtree[] merged = Arrays.copyOf(children(), children().length + others.length);
        System.arraycopy(others, 0, merged, children().length, others.length);
        return new Inner(Page.of(rows), merged);
    }

    private static VarHandle findPreimage() {
        try {
            return MethodHandles.lookup().findVarHandle(Inner.class, "preimage", byte[].class);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("the field is there", e);
        }
    }

    private Inner nextVersion() {
        Inner next = new Inner(page(), children().clone(), true);
        next.unchangedBytes = bytes();
        // Two threads may edit versions that share this node, and only one of them may have the array.
        next.preimage = (byte[]) PREIMAGE.getAndSet(this, (byte[]) null);
        return next;
    }

    private Inner slice(int from, int to) {
        return new Inner(Page.slice(page(), from, to), Arrays.copyOfRange(children(), from, to + 1));
    }
}
