package dev.mulberry.protocol;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.w3c.dom.Comment;
import org.w3c.dom.Element;
import org.w3c.dom.Node;
import org.w3c.dom.NodeList;

/** Formats the types and messages of an SBE schema as Markdown tables. */
final class SchemaReference {
    private final StringBuilder text = new StringBuilder();
    private final Map<String, Integer> sizesByType = new HashMap<>(
            Map.of("char", 1, "uint8", 1, "int16", 2, "uint16", 2, "int32", 4, "uint32", 4, "int64", 8, "uint64", 8));

    private SchemaReference() {}

    static String formatSchema(Element schema) {
        SchemaReference reference = new SchemaReference();
        reference.appendTypes(listChildren(schema, "types").get(0));
        reference.text.append("\n## Messages\n");
        listChildren(schema, "sbe:message").forEach(reference::appendMessage);
        return reference.text.toString();
    }

    static List<Element> listChildren(Element parent, String tagRegex) {
        NodeList nodes = parent.getChildNodes();
        return IntStream.range(0, nodes.getLength())
                .mapToObj(nodes::item)
                .filter(node -> node.getNodeName().matches(tagRegex))
                .map(Element.class::cast)
                .toList();
    }

    private void appendTypes(Element types) {
        text.append("\n## Types\n");
        appendHeader("Type", "Encoding", "Meaning");
        for (Element type : listChildren(types, "type")) {
            String primitive = type.getAttribute("primitiveType");
            int length = type.hasAttribute("length") ? Integer.parseInt(type.getAttribute("length")) : 1;
            sizesByType.put(type.getAttribute("name"), length * sizesByType.get(primitive));
            appendRow(formatName("", type), (length > 1 ? length + " × " : "") + primitive, describeElement(type));
        }
        for (Element type : listChildren(types, "enum|set")) {
            String encoding = type.getAttribute("encodingType");
            sizesByType.put(type.getAttribute("name"), sizesByType.get(encoding));
            text.append("\n### %s (%s)\n".formatted(type.getAttribute("name"), encoding));
            appendHeader(type.getTagName().equals("set") ? "Bit" : "Value", "Name", "Meaning");
            for (Element value : listChildren(type, "validValue|choice")) {
                appendRow(value.getTextContent(), formatName("", value), describeElement(value));
            }
        }
    }

    private void appendMessage(Element message) {
        Node comment = message.getPreviousSibling().getPreviousSibling();
        if (!(comment instanceof Comment)) {
            throw new IllegalArgumentException("message " + message.getAttribute("name") + " has no comment");
        }
        text.append("\n### %s\n\nTemplate %s, block length %s. %s\n"
                .formatted(
                        message.getAttribute("name"),
                        message.getAttribute("id"),
                        computeBlockLength(message),
                        (comment.getTextContent() + describeElement(message))
                                .strip()
                                .replaceAll("\\s+", " ")));
        if (message.hasChildNodes()) {
            appendHeader("Offset", "Field", "Type", "Meaning");
            appendFields(message, "");
        }
    }

    private void appendFields(Element parent, String prefix) {
        int offset = 0;
        for (Element field : listChildren(parent, "field")) {
            appendRow(
                    Integer.toString(offset),
                    formatName(prefix, field),
                    field.getAttribute("type"),
                    describeElement(field));
            offset += sizesByType.get(field.getAttribute("type"));
        }
        for (Element group : listChildren(parent, "group")) {
            appendRow(
                    "",
                    formatName(prefix, group),
                    "group, row length " + computeBlockLength(group),
                    describeElement(group));
            appendFields(group, group.getAttribute("name") + ".");
        }
        for (Element data : listChildren(parent, "data")) {
            appendRow("", formatName(prefix, data), data.getAttribute("type"), describeElement(data));
        }
    }

    private int computeBlockLength(Element parent) {
        return listChildren(parent, "field").stream()
                .mapToInt(field -> sizesByType.get(field.getAttribute("type")))
                .sum();
    }

    private void appendHeader(String... names) {
        text.append('\n');
        appendRow(names);
        text.append("|---".repeat(names.length)).append("|\n");
    }

    private void appendRow(String... cells) {
        text.append("| ").append(String.join(" | ", cells)).append(" |\n");
    }

    private static String formatName(String prefix, Element element) {
        return "`" + prefix + element.getAttribute("name") + "`";
    }

    private static String describeElement(Element element) {
        String version = element.hasAttribute("sinceVersion")
                ? " (since schema version " + element.getAttribute("sinceVersion") + ")"
                : "";
        return (element.getAttribute("description") + version).strip();
    }
}
