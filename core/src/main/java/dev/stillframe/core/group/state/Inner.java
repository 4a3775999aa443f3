package dev.stillframe.core.group.state;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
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

    /** Whether it may have {@link StoredChildren}, from its own record or an older version's. Looking would miss the cache at every child. */
    private boolean hasRecord;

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

    int count() {
        return slots().length;
    }

    Subtree child(int index) {
        return childIn(slots(), index);
    }

    Subtree[] children() {
        Subtree[] slots = slots();
        for (int i = 0; i < slots.length; i++) {
            var _ = childIn(slots, i);
        }
        return slots;
    }

    /** Each child, or {@link StoredChildren} in its place. */
    Subtree[] slots() {
        Subtree[] loaded = acquired(children);
        return loaded != null ? loaded : ((Inner) load()).slots();
    }

    /** Whether it is loaded, and lacks an object for some child. */
    boolean hasStoredChildren() {
        for (Pageable part : loadedParts()) {
            if (part instanceof StoredChildren) {
                return true;
            }
        }
        return false;
    }

    /** Keeps one of the objects that {@link #parts} made. */
    void keep(int index, Subtree child) {
        @Nullable Pageable[] slots = loadedParts();
        synchronized (slots) {
            if (slots.length > 0 && slots[index] instanceof StoredChildren) {
                slots[index] = released(child);
            }
        }
    }

    /** Takes those children from its own new record, since the old one keeps older files open. */
    void renew(StoredChildren written) {
        @Nullable Pageable[] slots = loadedParts();
        synchronized (slots) {
            for (int i = 0; i < slots.length; i++) {
                if (slots[i] instanceof StoredChildren) {
                    slots[i] = released(written);
                }
            }
        }
    }

    /** Null if this node is not loaded. */
    @Nullable
    Subtree loadedChildFor(byte[] key) {
        byte[] separators = loadedPage();
        Subtree[] loaded = acquired(children);
        return separators == null || loaded == null ? null : childIn(loaded, Page.countUpTo(separators, key));
    }

    int indexFor(byte[] key) {
        return Page.countUpTo(page(), key);
    }

    Subtree childFor(byte[] key) {
        return child(indexFor(key));
    }

    /** The heap that the node takes without its children. */
    long ownBytes() {
        return OVERHEAD_BYTES + page().length + 16 + 4L * count();
    }

    long allocatedBytes() {
        return sharesPage ? ownBytes() - page().length : ownBytes();
    }

    /** Changes this node if the draft owns it, or else a copy. */
    Inner withChild(int index, Subtree child) {
        Inner owned = isHashed() ? nextVersion() : this;
        if ((owned.changed & (1 << index)) == 0) {
            owned.changed |= 1 << index;
            owned.unchangedBytes -= child(index).bytes();
        }
        owned.slots()[index] = child;
        return owned;
    }

    Inner withSplitChild(int index, Split split) {
        Subtree[] next = Arrays.copyOf(children(), count() + 1);
        System.arraycopy(children(), index, next, index + 1, count() - index);
        next[index] = split.left();
        next[index + 1] = split.right();
        return new Inner(Page.with(page(), index, index, split.separator(), Page.NO_VALUE), next);
    }

    /** A node in which {@code child} stands for both the child at {@code index} and the one after it. */
    Inner withOneForTwo(int index, Subtree child) {
        Subtree[] next = Arrays.copyOf(children(), count() - 1);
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

    /** It does not keep the objects that it makes for this. */
    @Override
    @Nullable
    Pageable[] parts() {
        Subtree[] all = slots().clone();
        for (int i = 0; i < all.length; i++) {
            all[i] = acquired(all[i]) instanceof StoredChildren stored ? stored.child(i) : all[i];
        }
        return all;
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
            hasRecord = true;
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
        return count() > MAX_CHILDREN;
    }

    @Override
    int fill() {
        return 100 * count() / MAX_CHILDREN;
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
        Subtree[] merged = Arrays.copyOf(children(), count() + others.length);
        System.arraycopy(others, 0, merged, count(), others.length);
        return new Inner(Page.of(rows), merged);
    }

    private static Subtree childIn(Subtree[] slots, int index) {
        Subtree child = slots[index];
        return acquired(child) instanceof StoredChildren ? makeChild(slots, index) : child;
    }

    private static Subtree makeChild(Subtree[] slots, int index) {
        synchronized (slots) {
            if (slots[index] instanceof StoredChildren stored) {
                slots[index] = Objects.requireNonNull(released(stored.child(index)));
            }
            return slots[index];
        }
    }

    private static VarHandle findPreimage() {
        try {
            return MethodHandles.lookup().findVarHandle(Inner.class, "preimage", byte[].class);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("the field is there", e);
        }
    }

    private Inner nextVersion() {
        Subtree[] slots = slots();
        boolean stored = hasRecord;
        // A node that is copied before it is written may be copied for ever, and so would never be renewed.
        boolean keepsRecord = stored && isWritten();
        Inner next = new Inner(page(), (stored && !keepsRecord ? children() : slots).clone(), true);
        next.hasRecord = keepsRecord;
        next.unchangedBytes = bytes();
        // Two threads may edit versions that share this node, and only one of them may have the array.
        next.preimage = (byte[]) PREIMAGE.getAndSet(this, (byte[]) null);
        return next;
    }

    private Inner slice(int from, int to) {
        return new Inner(Page.slice(page(), from, to), Arrays.copyOfRange(children(), from, to + 1));
    }
}
