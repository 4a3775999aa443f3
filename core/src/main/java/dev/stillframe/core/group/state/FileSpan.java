package dev.stillframe.core.group.state;

import dev.stillframe.core.base.wire.MalformedException;
import java.util.Arrays;
import java.util.Map;

/**
 * The page files that a subtree lies in. A file stays readable for as long as a span has it, also after it has been cleaned and
 * deleted. That is all that pins a snapshot, so whoever holds one can read all of it, and has nothing to release.
 */
final class FileSpan {
    final PageFile[] files;

    private final long oldestNumber;
    private final PageFile newest;

    private FileSpan(PageFile[] files, long oldestNumber, PageFile newest) {
        this.files = files;
        this.oldestNumber = oldestNumber;
        this.newest = newest;
    }

    static FileSpan of(PageFile[] files, long oldestNumber, long newestNumber) {
        int first = indexOf(files, oldestNumber);
        int last = indexOf(files, newestNumber);
        Map<PageFile, FileSpan> shared = files[first].spans();
        if (shared == null) {
            // Only an old snapshot gets here, and it has all of these files already.
            return new FileSpan(files, oldestNumber, files[last]);
        }
        FileSpan span = shared.get(files[last]);
        if (span == null) {
            span = new FileSpan(Arrays.copyOfRange(files, first, last + 1), oldestNumber, files[last]);
            shared.put(files[last], span);
        }
        return span;
    }

    long oldestNumber() {
        return oldestNumber;
    }

    PageFile newest() {
        return newest;
    }

    private static int indexOf(PageFile[] files, long number) {
        // Numbers seldom have gaps, so the first guess is nearly always right.
        for (int i = Math.clamp(number - files[0].number, 0, files.length - 1); i >= 0; i--) {
            if (files[i].number == number) {
                return i;
            }
        }
        throw new MalformedException("a page lies in " + PageFile.nameOf(number) + ", which its checkpoint lacks");
    }
}
