package dev.mulberry.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.w3c.dom.Element;

/** Keeps docs/integrating/messages.md equal to the schema. */
class ProtocolPageTest {
    private static final Path PAGE = Path.of("../docs/integrating/messages.md");
    private static final Path PROTOCOL_PAGE = Path.of("../docs/integrating/protocol.md");
    private static final String MARKER =
            "<!-- The rest is generated from protocol.xml by: ./mulberry test -pl protocol -Dprotocol.writePage=true -->\n";

    private Element schema;

    @BeforeEach
    void readSchema() throws Exception {
        schema = DocumentBuilderFactory.newInstance()
                .newDocumentBuilder()
                .parse(new File("src/main/sbe/protocol.xml"))
                .getDocumentElement();
    }

    @Test
    void listsEveryTypeMessageAndFieldWithTheBlockLengthsOfTheCodecs() throws Exception {
        String page = Files.readString(PAGE);
        String expectedPage = page.substring(0, page.indexOf(MARKER)) + MARKER + SchemaReference.formatSchema(schema);
        if (Boolean.getBoolean("protocol.writePage")) {
            Files.writeString(PAGE, expectedPage);
        }

        assertThat(Files.readString(PAGE).lines())
                .as(MARKER)
                .containsExactlyElementsOf(expectedPage.lines().toList());
        assertThat(Files.readString(PROTOCOL_PAGE))
                .contains("schema `version` (" + MessageHeaderEncoder.SCHEMA_VERSION + ")");
        for (Element message : SchemaReference.listChildren(schema, "sbe:message")) {
            String name = message.getAttribute("name");
            Class<?> encoder = Class.forName(getClass().getPackageName() + "." + name + "Encoder");
            assertThat(expectedPage)
                    .contains("### %s\n\nTemplate %s, block length %s."
                            .formatted(
                                    name,
                                    encoder.getField("TEMPLATE_ID").get(null),
                                    encoder.getField("BLOCK_LENGTH").get(null)));
        }
    }
}
