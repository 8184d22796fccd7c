package dev.mulberry.cli.export;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.CharArrayWriter;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Writes each row as a JSON object on a line of its own. */
final class JsonRowWriter implements RowWriter {
    private static final ObjectMapper JSON = new ObjectMapper();

    private final CharArrayWriter text = new CharArrayWriter();
    private final JsonGenerator generator;

    JsonRowWriter() {
        try {
            generator = JSON.createGenerator(text).setRootValueSeparator(null);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void putValue(String column, Object value) {
        try {
            if (generator.getOutputContext().inRoot()) {
                generator.writeStartObject();
            }
            switch (value) {
                case String string -> generator.writeStringField(column, string);
                case Long number -> generator.writeNumberField(column, number);
                case Integer number -> generator.writeNumberField(column, number);
                default -> generator.writeObjectField(column, value);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void endRow() throws IOException {
        generator.writeEndObject();
        generator.writeRaw('\n');
    }

    @Override
    public String finishText() throws IOException {
        generator.close();
        return text.toString();
    }
}
