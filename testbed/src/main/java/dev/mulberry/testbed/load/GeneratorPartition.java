package dev.mulberry.testbed.load;

/** The connections that generator {@code index} of {@code count} drives. */
public record GeneratorPartition(int index, int count) {
    public static final GeneratorPartition ALL = new GeneratorPartition(0, 1);

    public GeneratorPartition {
        if (index < 0 || index >= count) {
            throw new IllegalArgumentException(
                    "generator number " + (index + 1) + " must be between 1 and the generator count " + count);
        }
    }

    /** Parses {@code NUMBER/COUNT}, with numbers from 1. */
    public static GeneratorPartition parse(String text) {
        if (!text.matches("\\d{1,4}/\\d{1,4}")) {
            throw new IllegalArgumentException("expected NUMBER/COUNT such as 2/3, got '" + text + "'");
        }
        int slash = text.indexOf('/');
        return new GeneratorPartition(
                Integer.parseInt(text.substring(0, slash)) - 1, Integer.parseInt(text.substring(slash + 1)));
    }

    /** If {@code count} is a multiple of {@code siteCount}, each generator serves one site and can run inside it. */
    boolean ownsConnection(int account, int site, int siteCount) {
        int key = count % siteCount == 0 ? account - account % siteCount + site : account;
        return key % count == index;
    }
}
