package dev.mulberry.storage;

import java.io.IOException;
import java.util.List;

/**
 * A node's data directory. Paths are relative to it and separated by {@code /}; directories are created on demand.
 *
 * <p>Every method may block, so event loops call them only at start-up or through a {@link BackgroundExecutor}.
 */
public interface FileSystem {
    /** How a file is accessed. The writable modes create a missing file, which is durable after its first sync. */
    enum OpenMode {
        /** Read-only access to an existing file. */
        READ,
        /** Background writes, which reach the device in small pieces so that they never delay a commit for long. */
        PACED,
        /**
         * Latency-critical access that bypasses the page cache. Offsets and lengths are multiples of the block size.
         */
        DIRECT
    }

    StorageFile open(String path, OpenMode mode) throws IOException;

    boolean exists(String path);

    /** Returns the sorted names of the regular files in {@code directory}, or none if it does not exist. */
    List<String> listFiles(String directory) throws IOException;

    /** Returns the sorted names of the top-level directories. */
    List<String> listDirectories() throws IOException;

    /** Returns a number that changes with the size or the modification time of an existing file. */
    long getModificationStamp(String path) throws IOException;

    /**
     * Durably moves {@code source} over {@code target}. The replacement is atomic, but between directories a failure
     * can leave both files.
     */
    void move(String source, String target) throws IOException;

    /**
     * Like {@link #move}, but returns false and changes nothing if {@code target} exists, or if another process creates
     * it first.
     */
    boolean moveIfAbsent(String source, String target) throws IOException;

    /**
     * Like {@link #move} within one directory, but may leave the replaced file at {@code source}, to be overwritten.
     * Freeing its blocks instead would delay concurrent commits; see journal/measurements/background-write-pacing.md.
     */
    void moveAndRecycle(String source, String target) throws IOException;

    /** Durably deletes {@code path} if it exists. */
    void delete(String path) throws IOException;

    /** Durably renames the directory {@code source}, if it exists, to {@code target}, which must not. */
    void renameDirectory(String source, String target) throws IOException;

    /** Durably deletes {@code directory} and everything in it, if it exists. */
    void deleteDirectory(String directory) throws IOException;

    long getUsableBytes() throws IOException;

    /** Returns the block size: an interrupted write damages no block but the ones it touches. */
    int getBlockBytes();
}
