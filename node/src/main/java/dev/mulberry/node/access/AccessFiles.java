package dev.mulberry.node.access;

import dev.mulberry.storage.FileSystem;
import dev.mulberry.storage.FileSystem.OpenMode;
import dev.mulberry.storage.StorageFile;
import java.io.IOException;
import java.util.List;
import java.util.regex.Pattern;

/**
 * One directory of numbered files of lines. Each write appends to the last, and the oldest is deleted. Every method
 * blocks.
 */
final class AccessFiles {
    static final int MAX_FILE_COUNT = 16;

    private static final Pattern FILE_NAME = Pattern.compile("\\d{9}\\.jsonl");

    private final FileSystem fileSystem;
    private final String directory;
    private final int maxFileBytes;

    AccessFiles(FileSystem fileSystem, String directory, int maxFileBytes) {
        this.fileSystem = fileSystem;
        this.directory = directory;
        this.maxFileBytes = maxFileBytes;
    }

    /** Returns the paths, oldest first. */
    List<String> listPaths() throws IOException {
        return fileSystem.listFiles(directory).stream()
                .filter(FILE_NAME.asMatchPredicate())
                .map(name -> directory + "/" + name)
                .toList();
    }

    /** Appends whole lines. It does not sync them, because that would delay the commits on the same disk. */
    void appendLines(byte[] lines) throws IOException {
        List<String> paths = listPaths();
        if (!paths.isEmpty() && tryAppend(paths.getLast(), lines)) {
            return;
        }
        int number = paths.isEmpty() ? 1 : Integer.parseInt(paths.getLast().replaceAll("\\D", "")) + 1;
        tryAppend("%s/%09d.jsonl".formatted(directory, number), lines);
        for (String path : paths.subList(0, Math.max(0, paths.size() + 1 - MAX_FILE_COUNT))) {
            fileSystem.delete(path);
        }
    }

    byte[] readFile(String path) throws IOException {
        try (StorageFile file = fileSystem.open(path, OpenMode.READ)) {
            return file.readExactly(0, Math.toIntExact(file.getSizeBytes()));
        }
    }

    /**
     * Returns false if the file is full. A crash or a full disk can leave a partial line, which a line feed then ends.
     */
    private boolean tryAppend(String path, byte[] lines) throws IOException {
        try (StorageFile file = fileSystem.open(path, OpenMode.PACED)) {
            long position = file.getSizeBytes();
            if (position >= maxFileBytes) {
                return false;
            }
            if (position > 0 && file.readExactly(position - 1, 1)[0] != '\n') {
                file.write(position++, new byte[] {'\n'}, 0, 1);
            }
            file.write(position, lines, 0, lines.length);
            return true;
        }
    }
}
