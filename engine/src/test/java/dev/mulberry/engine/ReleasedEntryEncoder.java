package dev.mulberry.engine;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Random;
import org.agrona.concurrent.UnsafeBuffer;

/** Encodes entries as releases 0.4.0 to 0.7.0 did. It avoids the generated encoders, whose commands gain fields. */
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
        OPERATOR_WATERMARK(33, "884114"),
        VERSION_6_ENTRY_HEADER(1, "881881441"),
        VERSION_6_POST(2, "4841888484481"),
        VERSION_6_AMEND(3, "484888481"),
        VERSION_6_ORDER(4, "48411888448481"),
        VERSION_6_MASS_CANCEL(6, "484811881"),
        VERSION_6_INSTRUMENT(31, "84414"),
        VERSION_6_EARLY_MASS_CANCEL(32, "484818"),
        OPERATOR_WITHDRAWAL(34, "8841"),
        OPERATOR_CANCEL(40, "4448"),
        PRE_OPEN(41, "81"),
        BUST(50, ""),
        VALUE_RULES(70, "8481"),
        DAILY_LIMIT(71, "8488111"),
        TIME_ZONE(72, "84"),
        ALLOWANCE_REFRESH(73, "4"),
        ACCOUNT_FIRMS(90, "844"),
        DEALER_RULE(91, "841"),
        QUOTE_PROTECTION(92, "8844"),
        PROTECTION_TRIGGER(93, "441");

        private final int templateId;
        private final String fieldSizes;

        Command(int templateId, String fieldSizes) {
            this.templateId = templateId;
            this.fieldSizes = fieldSizes;
        }

        /** Returns the command of schema version 6 that has the fields of this one, and perhaps more. */
        Command toVersion6() {
            return Arrays.stream(values())
                    .filter(command -> command.templateId == templateId)
                    .toList()
                    .getLast();
        }

        int getBlockLength() {
            return sumSizes(fieldSizes);
        }
    }

    private final ByteBuffer bytes = ByteBuffer.allocate(1 << 20).order(ByteOrder.LITTLE_ENDIAN);
    private final Command entryHeader;
    private final int schemaVersion;
    private int commandOffset;

    ReleasedEntryEncoder(int schemaVersion) {
        this.schemaVersion = schemaVersion;
        entryHeader = switch (schemaVersion) {
            case 6 -> Command.VERSION_6_ENTRY_HEADER;
            case 5 -> Command.VERSION_5_ENTRY_HEADER;
            default -> Command.ENTRY_HEADER;
        };
        bytes.position(MESSAGE_HEADER_BYTES + entryHeader.getBlockLength());
    }

    /** Under schema version 6, the fields that {@code command} lacks are 0. */
    void addCommand(Command command, long... fields) {
        commandOffset = bytes.putInt(0).position();
        Command layout = schemaVersion < 6 ? command : command.toVersion6();
        putMessage(
                layout, schemaVersion, schemaVersion < 6 ? fields : Arrays.copyOf(fields, layout.fieldSizes.length()));
        putCommandLength();
    }

    void addImport(byte[] events, long... fields) {
        addCommandWithData(Command.IMPORT, events, fields);
    }

    void addCommandWithData(Command command, byte[] data, long... fields) {
        addCommand(command, fields);
        bytes.putInt(data.length).put(data);
        putCommandLength();
    }

    /** Adds a command that an engine has written. */
    void addEncodedCommand(byte[] command) {
        bytes.putInt(command.length).put(command);
    }

    /** Overwrites the last fields of the last command, which has the layout {@code command}. */
    void setLastFields(Command command, long... fields) {
        String sizes = command.fieldSizes.substring(command.fieldSizes.length() - fields.length);
        bytes.position(bytes.position() - sumSizes(sizes));
        putFields(sizes, fields);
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
        putFields(command.fieldSizes, fields);
    }

    private static int sumSizes(String fieldSizes) {
        return fieldSizes.chars().map(digit -> digit - '0').sum();
    }

    private void putFields(String fieldSizes, long... fields) {
        for (int field = 0; field < fields.length; field++) {
            for (int index = 0; index < fieldSizes.charAt(field) - '0'; index++) {
                bytes.put((byte) (fields[field] >> (index * Byte.SIZE)));
            }
        }
    }

    private void putCommandLength() {
        bytes.putInt(commandOffset - Integer.BYTES, bytes.position() - commandOffset);
    }
}
