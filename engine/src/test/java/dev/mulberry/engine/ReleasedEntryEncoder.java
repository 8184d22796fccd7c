package dev.mulberry.engine;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Random;
import org.agrona.concurrent.UnsafeBuffer;

/** Encodes entries as releases 0.4.0 to 0.6.0 did. It avoids the generated encoders, whose commands gain fields. */
final class ReleasedEntryEncoder {
    private static final int SCHEMA_ID = 2;
    private static final int MESSAGE_HEADER_BYTES = 8;
    private static final long[] EDGE_VALUES = {0, 1, -1, Long.MIN_VALUE, Long.MAX_VALUE, 1_000_000_000_000_000L};

    /** Each digit of {@code fieldSizes} is the size of one field in bytes. */
    enum Command {
        ENTRY_HEADER(1, "881"),
        POST(2, "48418884"),
        AMEND(3, "484888"),
        ORDER(4, "484118884"),
        CANCEL(5, "4848"),
        MASS_CANCEL(6, "484"),
        IMPORT(7, "114888"),
        HALT(8, "841"),
        DISABLE_ACCOUNT(9, "841"),
        POLICY(10, "81444"),
        DISCONNECT_TIMEOUT(12, "44"),
        EARLY_CANCEL(13, "4848"),
        SITE_CONTACT(14, "1188"),
        FENCE_VOTE(15, "1"),
        RETIRE_SITE(16, "14"),
        JOIN_SITE(17, "14"),
        CONFIRMATION(19, "8"),
        VERSION_4_ORDER(4, "4841188844"),
        VERSION_4_MASS_CANCEL(6, "4848118"),
        CLOSE(25, "44"),
        ADVANCE_FRONTIER(30, ""),
        INSTRUMENT(31, "8441"),
        VERSION_5_ENTRY_HEADER(1, "88188144"),
        VERSION_5_POST(2, "484188848"),
        VERSION_5_ORDER(4, "48411888448"),
        EARLY_MASS_CANCEL(32, "48481"),
        OPERATOR_WATERMARK(33, "884114");

        private final int templateId;
        private final String fieldSizes;

        Command(int templateId, String fieldSizes) {
            this.templateId = templateId;
            this.fieldSizes = fieldSizes;
        }

        int getBlockLength() {
            return fieldSizes.chars().map(digit -> digit - '0').sum();
        }
    }

    private final ByteBuffer bytes = ByteBuffer.allocate(1 << 20).order(ByteOrder.LITTLE_ENDIAN);
    private final Command entryHeader;
    private final int schemaVersion;
    private int commandOffset;

    ReleasedEntryEncoder(int schemaVersion) {
        this.schemaVersion = schemaVersion;
        entryHeader = schemaVersion < 5 ? Command.ENTRY_HEADER : Command.VERSION_5_ENTRY_HEADER;
        bytes.position(MESSAGE_HEADER_BYTES + entryHeader.getBlockLength());
    }

    void addCommand(Command command, long... fields) {
        commandOffset = bytes.putInt(0).position();
        putMessage(command, schemaVersion, fields);
        putCommandLength();
    }

    void addImport(byte[] events, long... fields) {
        addCommand(Command.IMPORT, fields);
        bytes.putInt(events.length).put(events);
        putCommandLength();
    }

    /** Overwrites a part of the last command's fields, or truncates it. */
    void damageLastCommand(Random random) {
        int offset = random.nextInt(commandOffset + MESSAGE_HEADER_BYTES, bytes.position());
        switch (random.nextInt(3)) {
            case 0 -> bytes.put(offset, (byte) random.nextInt());
            case 1 -> bytes.putLong(offset, EDGE_VALUES[random.nextInt(EDGE_VALUES.length)]);
            default -> bytes.position(offset);
        }
        putCommandLength();
    }

    /** Applies the commands as one entry, and starts the next. */
    void applyTo(ShardEngine engine, int rulesVersion, long... headerFields) {
        int length = bytes.position();
        bytes.position(0);
        putMessage(entryHeader, rulesVersion, headerFields);
        engine.apply(new UnsafeBuffer(bytes), 0, length);
    }

    private void putMessage(Command command, int version, long... fields) {
        bytes.putShort((short) command.getBlockLength())
                .putShort((short) command.templateId)
                .putShort((short) SCHEMA_ID)
                .putShort((short) version);
        for (int field = 0; field < fields.length; field++) {
            for (int index = 0; index < command.fieldSizes.charAt(field) - '0'; index++) {
                bytes.put((byte) (fields[field] >> (index * Byte.SIZE)));
            }
        }
    }

    private void putCommandLength() {
        bytes.putInt(commandOffset - Integer.BYTES, bytes.position() - commandOffset);
    }
}
