package dev.mulberry.node.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mulberry.engine.event.HistoryPacker;
import dev.mulberry.node.backup.Manifest.LogPart;
import dev.mulberry.node.backup.Manifest.ShardPart;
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
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * The files of a backup: numbered increments, each of which counts once its manifest is in place and never changes
 * afterwards. docs/internals/formats.md has the layout. The caller keeps other writers out.
 *
 * <p>An increment is written under a temporary name. A numbered directory without a manifest is therefore no running or
 * failed command, except in the instant between two renames, but part of an incomplete copy.
 */
public final class BackupDirectory {
    private static final String MANIFEST_DIRECTORY = "manifests";
    private static final String MANIFEST_SUFFIX = ".json.gz";
    private static final String PENDING_DIRECTORY = "pending";
    private static final String CHANGES_FILE_NAME = "changes.gz";
    private static final HistorySettings SETTINGS =
            HistorySettings.DEFAULT.withEncoding(new HistoryPacker(), /* newCompress= */ true);

    private final FileSystem fileSystem;
    private final List<Manifest> manifests = new ArrayList<>();

    /** The increment that had a directory and no manifest when the backup was opened, or 0. */
    private final int incompleteNumber;

    /** The {@link Manifest#fileFingerprint} of the files that this object knows to be intact. */
    private long checkedFingerprint;

    /** Reads every manifest. */
    public BackupDirectory(FileSystem fileSystem) throws IOException {
        this.fileSystem = fileSystem;
        // Listed before the manifests, so that an increment that a writer completes meanwhile is not incomplete.
        List<String> directoryNames = fileSystem.listDirectories();
        long count = fileSystem.listFiles(MANIFEST_DIRECTORY).stream()
                .filter(name -> name.matches("\\d+\\.json\\.gz"))
                .count();
        while (manifests.size() < count) {
            String path = formatManifestPath(getNextNumber());
            Manifest manifest = ControlJson.decodeValue(new String(readCompressedFile(path), UTF_8), Manifest.class);
            if (manifest.formatVersion() < 1 || manifest.formatVersion() > Manifest.FORMAT_VERSION) {
                throw new IOException(path + " has format version " + manifest.formatVersion()
                        + ", and this release reads 1 to " + Manifest.FORMAT_VERSION);
            }
            manifests.add(manifest);
        }
        // A failed command leaves one increment without a manifest, but never an earlier one. A name without a leading
        // zero may be the operator's, such as a date.
        for (String name : directoryNames) {
            if (name.equals(formatNumber(getNextNumber() + 1))
                    || (name.matches("0\\d{5}") && Integer.parseInt(name) > getNextNumber())) {
                throw new CorruptDataException(formatManifestPath(getNextNumber())
                        + ": the file is missing, although the backup has the later directory " + name);
            }
        }
        incompleteNumber = directoryNames.contains(formatNumber(getNextNumber())) ? getNextNumber() : 0;
    }

    /** Throws if the increment after the last manifest has a directory, whose events a restore would omit. */
    public void requireComplete() throws CorruptDataException {
        if (incompleteNumber == getNextNumber()) {
            throw new CorruptDataException(formatManifestPath(getNextNumber()) + ": the file is missing, so increment "
                    + getNextNumber() + " has no manifest. If this is a copy, complete it. If a command was"
                    + " interrupted, repeat it, or move the directory " + formatNumber(getNextNumber())
                    + " out of the backup to use the earlier increments");
        }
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

    /**
     * Copies the segments that {@code dataDirectory} lacks, or has with other contents, into its archive, and returns
     * their number. Other commands may write to that archive at the same time.
     *
     * @throws CorruptDataException after copying the intact segments, if the backup has damaged ones
     */
    public int copyToArchive(FileSystem dataDirectory, RandomGenerator random) throws IOException {
        String temporaryName = ".mulberry-" + HexFormat.of().toHexDigits(random.nextLong()) + ".partial";
        List<CorruptDataException> failures = new ArrayList<>();
        int copiedCount = 0;
        for (int shard = 0; shard < getLastManifest().shards().size(); shard++) {
            for (int origin = 0; origin < getLastManifest().siteCount(); origin++) {
                String targetDirectory = formatLogDirectory("archive", shard, origin) + "/";
                for (int number = 1; number <= manifests.size(); number++) {
                    try {
                        for (String path : verifyLogPart(number, shard, origin)) {
                            // The suffix keeps a node's own file of the same name.
                            String target = targetDirectory + path.substring(path.lastIndexOf('/') + 1) + ".backup";
                            byte[] contents = readFile(fileSystem, path);
                            if (!dataDirectory.exists(target)
                                    || !Arrays.equals(readFile(dataDirectory, target), contents)) {
                                replaceFile(dataDirectory, targetDirectory + temporaryName, target, contents);
                                copiedCount++;
                            }
                        }
                    } catch (CorruptDataException e) {
                        failures.add(e);
                    }
                }
            }
        }
        if (!failures.isEmpty()) {
            throw new CorruptDataException(
                    "copied " + copiedCount + " files, and skipped " + failures.size()
                            + " damaged parts of the backup. The first is "
                            + failures.getFirst().getMessage(),
                    failures.getFirst());
        }
        return copiedCount;
    }

    /** Reads every file of changes, and returns the last increment's changes. */
    ChangeHistory verifyChanges() throws IOException {
        return readChangesFrom(1);
    }

    ChangeHistory readChanges() throws IOException {
        int firstNumber = manifests.size();
        while (firstNumber > 1 && manifests.get(firstNumber - 1).inheritedChangeCount() > 0) {
            firstNumber--;
        }
        return readChangesFrom(Math.max(1, firstNumber));
    }

    ArchiveSegmentReader openLog(int shard, int origin) {
        return new ArchiveSegmentReader(
                fileSystem, listSegmentPaths(shard, origin), SETTINGS.packer(), IndexAndHash.START);
    }

    /**
     * Throws if a file that a manifest names is missing or damaged. It reads the files only if the size or the
     * modification time of one has changed since they were last read.
     */
    void checkFiles(ShardExecutor executor) throws IOException {
        if (manifests.isEmpty()) {
            return;
        }
        long fingerprint = 0;
        for (int number = 1; number <= manifests.size(); number++) {
            Manifest manifest = manifests.get(number - 1);
            fingerprint = extendFingerprint(fingerprint, number, manifest.shards(), manifest.hasChangesFile());
        }
        if (fingerprint != getLastManifest().fileFingerprint()) {
            var _ = verifyChanges();
            var _ = executor.runTasks(getLastManifest().shards().size(), shard -> {
                for (int origin = 0; origin < getLastManifest().siteCount(); origin++) {
                    for (int number = 1; number <= manifests.size(); number++) {
                        var _ = verifyLogPart(number, shard, origin);
                    }
                }
                return true;
            });
        }
        checkedFingerprint = fingerprint;
    }

    /** Deletes what a failed command left of the next increment. */
    void beginIncrement() throws IOException {
        fileSystem.deleteDirectory(PENDING_DIRECTORY);
    }

    /** Starts the next increment's part of a log. */
    ArchiveSegmentWriter beginLogPart(int shard, int origin, LogPart previous) {
        String directory = formatLogDirectory(PENDING_DIRECTORY, shard, origin);
        return new ArchiveSegmentWriter(fileSystem, directory, SETTINGS, previous.end(), previous.lastTimestamp());
    }

    /** Reads back the segments that {@code part} adds to a log. */
    void checkLogPart(int shard, int origin, LogPart previous, LogPart part) throws IOException {
        verifySegments(PENDING_DIRECTORY, shard, origin, previous.end(), part);
    }

    /** Completes the next increment, and returns its manifest. */
    Manifest commitIncrement(int siteCount, List<ShardPart> shards, ChangeHistory changes, Manifest.Restore restore)
            throws IOException {
        ChangeHistory earlierChanges = readChanges();
        ChangeHistory newChanges = changes.subtractChanges(earlierChanges);
        // After a retirement, the earlier changes can include some that were lost with the site.
        boolean isExtension = earlierChanges.getCount() + newChanges.getCount() == changes.getCount();
        int inheritedChangeCount = isExtension ? earlierChanges.getCount() : 0;
        boolean hasChangesFile = inheritedChangeCount == 0 || newChanges.getCount() > 0;
        long changesChecksum = 0;
        if (hasChangesFile) {
            ByteArrayOutputStream encodedChanges = new ByteArrayOutputStream();
            (isExtension ? newChanges : changes).writeTo(encodedChanges);
            writeCompressedFile(PENDING_DIRECTORY + "/" + CHANGES_FILE_NAME, encodedChanges.toByteArray());
            changesChecksum = computeChecksum(readCompressedFile(PENDING_DIRECTORY + "/" + CHANGES_FILE_NAME));
        }
        int number = getNextNumber();
        fileSystem.deleteDirectory(formatNumber(number));
        fileSystem.renameDirectory(PENDING_DIRECTORY, formatNumber(number));
        checkedFingerprint = extendFingerprint(checkedFingerprint, number, shards, hasChangesFile);
        Manifest manifest = new Manifest(
                Manifest.FORMAT_VERSION,
                siteCount,
                shards,
                changes.getCount(),
                inheritedChangeCount,
                changesChecksum,
                checkedFingerprint,
                restore);
        writeCompressedFile(formatManifestPath(number), ControlJson.encodeLargeValue(manifest));
        manifests.add(manifest);
        return manifest;
    }

    private int getNextNumber() {
        return manifests.size() + 1;
    }

    private ChangeHistory readChangesFrom(int firstNumber) throws IOException {
        ChangeHistory.Builder builder = new ChangeHistory.Builder();
        for (int number = firstNumber; number <= manifests.size(); number++) {
            Manifest manifest = manifests.get(number - 1);
            if (manifest.inheritedChangeCount() == 0) {
                builder = new ChangeHistory.Builder();
            }
            if (manifest.hasChangesFile()) {
                builder.appendPart(readChangesFile(number));
            }
        }
        return builder.build();
    }

    /** The file may be intact, and still be that of another backup. */
    private ChangeHistory readChangesFile(int number) throws IOException {
        Manifest manifest = manifests.get(number - 1);
        String path = formatNumber(number) + "/" + CHANGES_FILE_NAME;
        byte[] contents = readCompressedFile(path);
        ChangeHistory changes = ChangeHistory.readFrom(new ByteArrayInputStream(contents));
        if (changes.getCount() != manifest.changeCount() - manifest.inheritedChangeCount()
                || (manifest.formatVersion() > 1 && computeChecksum(contents) != manifest.changesChecksum())) {
            throw new CorruptDataException(path + ": the file is not the one that its manifest describes");
        }
        return changes;
    }

    private static long computeChecksum(byte[] contents) {
        CRC32C checksum = new CRC32C();
        checksum.update(contents);
        return checksum.getValue();
    }

    private long extendFingerprint(long fingerprint, int number, List<ShardPart> shards, boolean hasChangesFile)
            throws IOException {
        String directory = formatNumber(number);
        List<String> paths = new ArrayList<>();
        for (int shard = 0; shard < shards.size(); shard++) {
            List<LogPart> logs = shards.get(shard).logs();
            for (int origin = 0; origin < logs.size(); origin++) {
                paths.addAll(formatPaths(directory, shard, origin, logs.get(origin)));
            }
        }
        if (hasChangesFile) {
            paths.add(directory + "/" + CHANGES_FILE_NAME);
        }
        long extended = fingerprint;
        for (String path : paths) {
            requireFile(fileSystem, path);
            extended = 31 * extended + fileSystem.getModificationStamp(path);
        }
        return extended;
    }

    /** Returns the paths of the segments that increment {@code number} adds to a log, once it has read them. */
    private List<String> verifyLogPart(int number, int shard, int origin) throws IOException {
        IndexAndHash start = number == 1
                ? IndexAndHash.START
                : getLogPart(number - 1, shard, origin).end();
        LogPart part = getLogPart(number, shard, origin);
        verifySegments(formatNumber(number), shard, origin, start, part);
        return formatPaths(formatNumber(number), shard, origin, part);
    }

    private void verifySegments(String directory, int shard, int origin, IndexAndHash start, LogPart part)
            throws IOException {
        List<String> paths = formatPaths(directory, shard, origin, part);
        try (ArchiveSegmentReader reader = new ArchiveSegmentReader(fileSystem, paths, SETTINGS.packer(), start)) {
            if (!reader.verifyRemainingEvents().equals(part.end())) {
                throw new CorruptDataException(formatLogDirectory(directory, shard, origin)
                        + ": the events do not end where the manifest says, at " + part.end());
            }
        }
    }

    private LogPart getLogPart(int number, int shard, int origin) {
        return manifests.get(number - 1).shards().get(shard).logs().get(origin);
    }

    private List<String> listSegmentPaths(int shard, int origin) {
        List<String> paths = new ArrayList<>();
        for (int number = 1; number <= manifests.size(); number++) {
            paths.addAll(formatPaths(formatNumber(number), shard, origin, getLogPart(number, shard, origin)));
        }
        return paths;
    }

    private static void requireFile(FileSystem source, String path) throws CorruptDataException {
        if (!source.exists(path)) {
            throw new CorruptDataException(path + ": the file is missing");
        }
    }

    private static byte[] readFile(FileSystem source, String path) throws IOException {
        requireFile(source, path);
        try (StorageFile file = source.open(path, OpenMode.READ)) {
            return file.readExactly(0, Math.toIntExact(file.getSizeBytes()));
        }
    }

    /** The checksum of the gzip format covers the contents. */
    private byte[] readCompressedFile(String path) throws IOException {
        byte[] bytes = readFile(fileSystem, path);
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

    private static List<String> formatPaths(String directory, int shard, int origin, LogPart part) {
        return part.fileNames().stream()
                .map(name -> formatLogDirectory(directory, shard, origin) + "/" + name)
                .toList();
    }

    private static String formatLogDirectory(String directory, int shard, int origin) {
        return directory + "/" + shard + "-" + origin;
    }

    private static String formatManifestPath(int number) {
        return MANIFEST_DIRECTORY + "/" + formatNumber(number) + MANIFEST_SUFFIX;
    }

    /** Returns the name of the directory of increment {@code number}. */
    private static String formatNumber(int number) {
        return String.format(Locale.ROOT, "%06d", number);
    }
}
