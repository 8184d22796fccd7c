package dev.mulberry.node.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mulberry.engine.event.HistoryPacker;
import dev.mulberry.node.backup.Manifest.LogPart;
import dev.mulberry.node.control.ChangeHistory;
import dev.mulberry.node.control.ControlJson;
import dev.mulberry.storage.CorruptDataException;
import dev.mulberry.storage.FileSystem;
import dev.mulberry.storage.FileSystem.OpenMode;
import dev.mulberry.storage.StorageFile;
import dev.mulberry.storage.history.ArchiveSegmentReader;
import dev.mulberry.storage.history.ArchiveSegmentWriter;
import dev.mulberry.storage.history.HistorySettings;
import dev.mulberry.storage.history.IndexAndHash;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * The files of a backup: numbered increments, each of which counts once its manifest is in place and never changes
 * afterwards. docs/internals/formats.md has the layout. The caller keeps other writers out.
 */
public final class BackupDirectory {
    private static final String MANIFEST_DIRECTORY = "manifests";
    private static final String MANIFEST_SUFFIX = ".json.gz";
    private static final HistorySettings SETTINGS =
            HistorySettings.DEFAULT.withEncoding(new HistoryPacker(), /* newCompress= */ true);

    private final FileSystem fileSystem;
    private final List<Manifest> manifests = new ArrayList<>();

    /** Reads every manifest. */
    public BackupDirectory(FileSystem fileSystem) throws IOException {
        this.fileSystem = fileSystem;
        long count = fileSystem.listFiles(MANIFEST_DIRECTORY).stream()
                .filter(name -> name.matches("\\d+\\.json\\.gz"))
                .count();
        while (manifests.size() < count) {
            String path = formatManifestPath(getNextNumber());
            Manifest manifest = ControlJson.decodeValue(new String(readCompressedFile(path), UTF_8), Manifest.class);
            if (manifest.formatVersion() != Manifest.FORMAT_VERSION) {
                throw new IOException(path + " has format version " + manifest.formatVersion()
                        + ", and this release reads " + Manifest.FORMAT_VERSION);
            }
            manifests.add(manifest);
        }
        // A failed command leaves one increment without a manifest, but never an earlier one.
        if (fileSystem.exists(formatChangesPath(getNextNumber() + 1))) {
            throw new CorruptDataException(formatManifestPath(getNextNumber()) + ": the file is missing");
        }
    }

    /**
     * Returns whether the increment after the last manifest was begun. Its command failed, or its manifest was lost.
     */
    public boolean hasIncompleteIncrement() {
        return fileSystem.exists(formatChangesPath(getNextNumber()));
    }

    public List<Manifest> getManifests() {
        return List.copyOf(manifests);
    }

    public Manifest getLastManifest() {
        if (manifests.isEmpty()) {
            throw new IllegalArgumentException(
                    "the directory holds no complete backup: it has no file " + formatManifestPath(1));
        }
        return manifests.getLast();
    }

    /** Throws unless the backup is empty or is of a cluster with these sizes. */
    public void requireShape(int siteCount, int shardCount) {
        if (!manifests.isEmpty()
                && (getLastManifest().siteCount() != siteCount
                        || getLastManifest().shards().size() != shardCount)) {
            throw new IllegalArgumentException("the backup has "
                    + getLastManifest().siteCount() + " sites and "
                    + getLastManifest().shards().size() + " shards, and the cluster has " + siteCount + " and "
                    + shardCount);
        }
    }

    /** Copies the segments that {@code dataDirectory} lacks into its archive, and returns their number. */
    public int copyToArchive(FileSystem dataDirectory) throws IOException {
        int copiedCount = 0;
        for (int shard = 0; shard < getLastManifest().shards().size(); shard++) {
            for (int origin = 0; origin < getLastManifest().siteCount(); origin++) {
                for (String path : listSegmentPaths(shard, origin)) {
                    // The suffix keeps a node's own file of the same name.
                    String target = "archive" + path.substring(path.indexOf('/')) + ".backup";
                    if (!dataDirectory.exists(target)) {
                        replaceFile(dataDirectory, "archive/.mulberry-backup.partial", target, readFile(path));
                        copiedCount++;
                    }
                }
            }
        }
        return copiedCount;
    }

    ChangeHistory readChanges() throws IOException {
        return readChanges(manifests.size());
    }

    ChangeHistory readChanges(int number) throws IOException {
        return ChangeHistory.readFrom(new ByteArrayInputStream(readCompressedFile(formatChangesPath(number))));
    }

    ArchiveSegmentReader openLog(int shard, int origin) {
        return new ArchiveSegmentReader(
                fileSystem, listSegmentPaths(shard, origin), SETTINGS.packer(), IndexAndHash.START);
    }

    /** Starts the next increment's part of a log, and deletes what a failed command left of it. */
    ArchiveSegmentWriter beginLogPart(int shard, int origin, LogPart previous) throws IOException {
        String directory = formatLogDirectory(getNextNumber(), shard, origin);
        for (String name : fileSystem.listFiles(directory)) {
            fileSystem.delete(directory + "/" + name);
        }
        return new ArchiveSegmentWriter(fileSystem, directory, SETTINGS, previous.end(), previous.lastTimestamp());
    }

    /** Reads back the segments that {@code part} adds to a log. */
    void checkLogPart(int shard, int origin, LogPart previous, LogPart part) throws IOException {
        List<String> paths = formatPaths(getNextNumber(), shard, origin, part);
        try (ArchiveSegmentReader reader =
                new ArchiveSegmentReader(fileSystem, paths, SETTINGS.packer(), previous.end())) {
            reader.verifyRemainingEvents();
        }
    }

    /** Completes the next increment. */
    void commitIncrement(Manifest manifest, ChangeHistory changes) throws IOException {
        ByteArrayOutputStream encodedChanges = new ByteArrayOutputStream();
        changes.writeTo(encodedChanges);
        writeCompressedFile(formatChangesPath(getNextNumber()), encodedChanges.toByteArray());
        var _ = readChanges(getNextNumber());
        writeCompressedFile(formatManifestPath(getNextNumber()), ControlJson.encodeLargeValue(manifest));
        manifests.add(manifest);
    }

    private int getNextNumber() {
        return manifests.size() + 1;
    }

    private List<String> listSegmentPaths(int shard, int origin) {
        List<String> paths = new ArrayList<>();
        for (int index = 0; index < manifests.size(); index++) {
            paths.addAll(formatPaths(
                    index + 1,
                    shard,
                    origin,
                    manifests.get(index).shards().get(shard).logs().get(origin)));
        }
        return paths;
    }

    private byte[] readFile(String path) throws IOException {
        if (!fileSystem.exists(path)) {
            throw new CorruptDataException(path + ": the file is missing");
        }
        try (StorageFile file = fileSystem.open(path, OpenMode.READ)) {
            return file.readExactly(0, Math.toIntExact(file.getSizeBytes()));
        }
    }

    /** The checksum of the gzip format covers the contents. */
    private byte[] readCompressedFile(String path) throws IOException {
        byte[] bytes = readFile(path);
        try (InputStream input = new GZIPInputStream(new ByteArrayInputStream(bytes))) {
            return input.readAllBytes();
        } catch (IOException e) {
            throw new CorruptDataException(path + ": the file is damaged: " + e.getMessage(), e);
        }
    }

    private void writeCompressedFile(String path, byte[] contents) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream output = new GZIPOutputStream(bytes)) {
            output.write(contents);
        }
        replaceFile(fileSystem, path + ".partial", path, bytes.toByteArray());
    }

    private static void replaceFile(FileSystem target, String temporaryPath, String path, byte[] bytes)
            throws IOException {
        try (StorageFile file = target.open(temporaryPath, OpenMode.PACED)) {
            file.truncate(0);
            file.write(0, bytes, 0, bytes.length);
            file.sync();
        }
        target.move(temporaryPath, path);
    }

    private static List<String> formatPaths(int number, int shard, int origin, LogPart part) {
        return part.fileNames().stream()
                .map(name -> formatLogDirectory(number, shard, origin) + "/" + name)
                .toList();
    }

    private static String formatLogDirectory(int number, int shard, int origin) {
        return formatNumber(number) + "/" + shard + "-" + origin;
    }

    private static String formatChangesPath(int number) {
        return formatNumber(number) + "/changes.gz";
    }

    private static String formatManifestPath(int number) {
        return MANIFEST_DIRECTORY + "/" + formatNumber(number) + MANIFEST_SUFFIX;
    }

    /** Returns the name of the directory of increment {@code number}. */
    public static String formatNumber(int number) {
        return String.format(Locale.ROOT, "%06d", number);
    }
}
