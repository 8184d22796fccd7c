package dev.mulberry.cli.base;

import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.Objects;

/** Describes an exception to a user, without the names of Java classes. */
public final class ErrorMessages {
    private ErrorMessages() {}

    /** Returns the message of {@code error}. Where it embeds a cause's {@code toString()}, that is described too. */
    public static String describeError(Throwable error) {
        String message = describeWithoutCauses(error);
        for (Throwable cause = error.getCause(); cause != null; cause = cause.getCause()) {
            message = message.replace(cause.toString(), describeWithoutCauses(cause));
        }
        return message;
    }

    private static String describeWithoutCauses(Throwable error) {
        String message = Objects.requireNonNullElse(error.getMessage(), error.toString());
        // Without a reason, the message of a file system exception is only the path.
        return switch (error) {
            case FileSystemException failure when failure.getReason() != null -> message;
            case NoSuchFileException _ -> message + " does not exist";
            case AccessDeniedException _ -> message + ": permission denied";
            case FileAlreadyExistsException _ -> message + " already exists";
            case NotDirectoryException _ -> message + " is not a directory";
            case DirectoryNotEmptyException _ -> message + " is not empty";
            case FileSystemException _ -> error.toString();
            case CharacterCodingException _ -> "the text has an invalid byte sequence";
            default -> message;
        };
    }
}
