package dev.stillframe.cluster;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;

/**
 * Keeps apart the commands of one folder that change its nodes or their keys. A wish may need a replacement to finish, so
 * those two lock different parts. A rotation locks all, since it would miss any node that another command made meanwhile.
 */
final class ChangeLock implements AutoCloseable {
    private final FileChannel file;

    private ChangeLock(ClusterFolder folder, long position, long size) {
        try {
            file = Ownership.openLock(folder.path().resolve(".change.lock"));
            if (file.tryLock(position, size, false) == null) {
                file.close();
                throw new OverlappingFileLockException();
            }
        } catch (OverlappingFileLockException e) {
            throw new ClusterException("another command is changing this cluster. Wait for it, or stop it", e);
        } catch (IOException e) {
            throw ClusterException.of("cannot lock " + folder.path(), e);
        }
    }

    static ChangeLock ofWish(ClusterFolder folder) {
        return new ChangeLock(folder, 0, 1);
    }

    static ChangeLock ofNode(ClusterFolder folder, int node) {
        return new ChangeLock(folder, 1L + node, 1);
    }

    static ChangeLock ofAll(ClusterFolder folder) {
        return new ChangeLock(folder, 0, Long.MAX_VALUE);
    }

    @Override
    public void close() {
        try {
            file.close();
        } catch (IOException e) {
            throw ClusterException.of("cannot unlock the cluster's folder", e);
        }
    }
}
