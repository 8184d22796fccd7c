package dev.mulberry.node.access;

import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;

/** One line of the access log. The gateway loop only collects its values; a background task formats them. */
public final class AccessRecord {
    /** Each kind has its own rate limit and files, so that a flood of one displaces no other. */
    public enum Kind {
        REFUSAL("access/refusals", 200),
        LOGON("access/logons", 200),
        REFUSED_LOGON("access/refused-logons", 10);

        final String directory;
        final int maxRecordsPerSecond;

        Kind(String directory, int maxRecordsPerSecond) {
            this.directory = directory;
            this.maxRecordsPerSecond = maxRecordsPerSecond;
        }
    }

    static final String DROPPED_TYPE = "DROPPED";

    private final long timestamp;
    private final String type;
    private final Map<String, Object> values = new LinkedHashMap<>();

    public AccessRecord(Kind kind, long timestamp) {
        this(kind.name(), timestamp);
    }

    AccessRecord(String type, long timestamp) {
        this.timestamp = timestamp;
        this.type = type;
    }

    /** Adds a number, an enum or a text. An empty text is omitted. */
    public AccessRecord put(String name, Object value) {
        if (!value.equals("")) {
            values.put(name, value);
        }
        return this;
    }

    Map<String, Object> toMap(String nodeName) {
        Map<String, Object> members = new LinkedHashMap<>();
        members.put("time", Instant.EPOCH.plusNanos(timestamp).toString());
        members.put("type", type);
        members.putAll(values);
        members.put("node", nodeName);
        members.put("timestamp", timestamp);
        return members;
    }
}
