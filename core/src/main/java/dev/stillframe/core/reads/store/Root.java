package dev.stillframe.core.reads.store;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The branches of an {@link Index}, whose entries' numbers are leaves' cells. A branch may be replaced by one as low. */
final class Root {
    private static final VarHandle BRANCH = MethodHandles.arrayElementVarHandle(Branch[].class);

    private final Branch[] branches;
    private final Branch top;
    private final int skip;
    private final boolean needsKeys;

    Root(List<Branch> branches, int skip) {
        this.branches = branches.toArray(new Branch[0]);
        this.skip = skip;
        this.top = Branch.of(branches.stream().map(Branch::low).toList(), new int[branches.size()], 0, skip);
        this.needsKeys = top.needsKeys() || branches.stream().anyMatch(Branch::needsKeys);
    }

    /** Routes among the branches. */
    Branch top() {
        return top;
    }

    /** Whether the top or any branch does. */
    boolean needsKeys() {
        return needsKeys;
    }

    int count() {
        return branches.length;
    }

    Branch branch(int place) {
        return (Branch) BRANCH.getAcquire(branches, place);
    }

    /** The place of the branch that holds a key. */
    int placeOf(long word, byte[] key, int length) {
        if (branches.length == 1) {
            return 0;
        }
        long head = top.head(word, key, length);
        int high = top.floor(head);
        if (top.headAt(high) != head) {
            return high;
        }
        int low = top.floor(head - 1);
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            byte[] fence = branch(middle).low();
            if (Arrays.compareUnsigned(fence, 0, fence.length, key, 0, length) <= 0) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    /** Puts any number of branches in the place of one, and returns this root if it could take them. */
    Root with(int place, List<Branch> replacements) {
        if (replacements.size() == 1
                && (needsKeys || !replacements.getFirst().needsKeys())
                && Arrays.equals(replacements.getFirst().low(), branches[place].low())) {
            BRANCH.setRelease(branches, place, replacements.getFirst());
            return this;
        }
        List<Branch> next = new ArrayList<>(Arrays.asList(branches));
        next.remove(place);
        next.addAll(place, replacements);
        return new Root(next, skip);
    }
}
