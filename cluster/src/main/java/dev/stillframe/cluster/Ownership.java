package dev.stillframe.cluster;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.nio.file.attribute.PosixFilePermission.GROUP_WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFilePermission;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Gives what a command creates to the owner of its folder, so that a command run as root locks no node or operator out. */
public final class Ownership {
    private Ownership() {}

    /** For a new file, or a new folder with all that is in it. A user who may not give files away keeps them. */
    public static void inherit(Path created) throws IOException {
        Path folder = created.toAbsolutePath().getParent();
        if (folder == null || Files.getOwner(folder).equals(Files.getOwner(created, NOFOLLOW_LINKS))) {
            return;
        }
        try (Stream<Path> files = Files.walk(created)) {
            for (Path file : files.toList().reversed()) {
                copy(folder, file);
            }
        }
    }

    /** Opens a file that exists only to be locked. If its folder's group may write there, it may also take the lock. */
    public static FileChannel openLock(Path file) throws IOException {
        try {
            Files.newByteChannel(file, CREATE_NEW, WRITE).close();
            inherit(file);
            shareWithGroup(file);
        } catch (FileAlreadyExistsException _) {
            // An earlier command has made it.
        }
        return FileChannel.open(file, WRITE);
    }

    private static void shareWithGroup(Path file) throws IOException {
        Path folder = Objects.requireNonNull(file.toAbsolutePath().getParent());
        if (Files.getPosixFilePermissions(folder).contains(GROUP_WRITE)) {
            copy(folder, file);
            Set<PosixFilePermission> mode = Files.getPosixFilePermissions(file, NOFOLLOW_LINKS);
            mode.add(GROUP_WRITE);
            Files.getFileAttributeView(file, PosixFileAttributeView.class, NOFOLLOW_LINKS)
                    .setPermissions(mode);
        }
    }

    /** Returns whether the file now has the model's owner and group. */
    static boolean copy(Path model, Path file) throws IOException {
        boolean same = true;
        for (String id : List.of("unix:gid", "unix:uid")) {
            Object wanted = Files.getAttribute(model, id);
            try {
                if (!wanted.equals(Files.getAttribute(file, id, NOFOLLOW_LINKS))) {
                    Files.setAttribute(file, id, wanted, NOFOLLOW_LINKS);
                }
            } catch (FileSystemException _) {
                same = false;
            }
        }
        return same;
    }

    /** Or a node's user could plant a link, and have root overwrite any file through it. */
    static void requireOwnTarget(Path link, Path target) throws IOException {
        if (!Files.isSymbolicLink(link)) {
            return;
        }
        Object planter = Files.getAttribute(link, "unix:uid", NOFOLLOW_LINKS);
        Object owner = Files.getAttribute(Files.exists(target) ? target : target.getParent(), "unix:uid");
        if (!planter.equals(0) && !planter.equals(owner)) {
            throw new ClusterException(link + " is a link to another user's file, " + target
                    + ". If it is meant to be, run `chown -h root " + link + "`, and then this again");
        }
    }
}
