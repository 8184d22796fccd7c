package dev.mulberry.testbed.record;

import java.util.Arrays;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * The job of a thread of a node or of the generator. The first constant whose pattern matches the thread's name
 * applies.
 */
public enum ThreadRole {
    SHARD("\\w+/shard-\\d+"),
    GATEWAY("\\w+/gateway-\\d+"),
    /** Linux keeps only 15 characters of a name. */
    APPLY("\\w+/shard-\\d+-ap.*"),
    SENDER("\\w+/sender-\\d+"),
    LOG("log-writer|iou-.*"),
    GENERATOR("mulberry-client.*"),
    EMULATOR("link-emulator.*"),
    GC("Z[A-Z].*|G1 .*|GC Thread.*|Shenandoah.*|RuntimeWorker.*|VM Thread"),
    JIT("C[12] Compiler.*"),
    BACKGROUND(".*");

    private final Pattern namePattern;

    ThreadRole(String namePattern) {
        this.namePattern = Pattern.compile(namePattern, Pattern.DOTALL);
    }

    public static ThreadRole findRole(String threadName) {
        return Arrays.stream(values())
                .filter(role -> role.namePattern.matcher(threadName).matches())
                .findFirst()
                .orElseThrow();
    }

    public String getKey() {
        return name().toLowerCase(Locale.ROOT);
    }
}
