package dev.stillframe.cluster;

import java.nio.channels.ClosedChannelException;
import java.nio.channels.UnresolvedAddressException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.regex.Pattern;

/** A problem that an operator can put right. Its message names the cause, and is shown without a stack trace. */
public sealed class ClusterException extends RuntimeException permits UnknownVersionException {
    private static final Pattern KEY = Pattern.compile("sfk_\\p{XDigit}{8,}");

    public ClusterException(String message) {
        super(withoutKeys(message));
    }

    public ClusterException(String message, Throwable cause) {
        super(withoutKeys(message), cause);
    }

    /** Messages end in logs, and may quote a client key that was put in the wrong place. */
    public static String withoutKeys(String message) {
        return KEY.matcher(message).replaceAll("sfk_(a key, left out)");
    }

    /** Reports that {@code doing} failed, in the words of {@link #reason}. */
    public static ClusterException of(String doing, Throwable cause) {
        return new ClusterException(doing + ": " + reason(cause), cause);
    }

    /** A failure in plain words. Several of the JDK's exceptions say what happened only by their type. */
    public static String reason(Throwable failure) {
        return withoutKeys(
                switch (failure) {
                    case ClusterException e -> String.valueOf(e.getMessage());
                    case NoSuchFileException e -> e.getFile() + " does not exist";
                    case AccessDeniedException e -> "no permission for " + e.getFile();
                    case FileAlreadyExistsException e -> e.getFile() + " already exists";
                    case CharacterCodingException _ -> "it is not UTF-8 text";
                    case UnresolvedAddressException _ -> "unknown host";
                    case ClosedChannelException _ -> "connection refused or closed";
                    default -> {
                        if (failure.getCause() != null) {
                            yield reason(failure.getCause());
                        }
                        yield failure.getMessage() != null ? failure.getMessage() : failure.toString();
                    }
                });
    }
}
