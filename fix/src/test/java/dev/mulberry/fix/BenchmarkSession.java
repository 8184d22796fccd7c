package dev.mulberry.fix;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.fix.message.FixText;
import dev.mulberry.fix.message.Framing;
import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.time.Instant;

/**
 * A trader's connection that only buys single units, cheaply enough not to disturb a measurement. One thread may send
 * while another reads.
 */
final class BenchmarkSession {
    private final Socket socket;
    private final String account;
    private final byte[] buffer = new byte[1 << 16];
    private String receivedText = "";
    private int readOffset;
    private int sentCount;

    BenchmarkSession(Socket socket, String account) throws IOException {
        this.socket = socket;
        this.account = account;
        sendMessage("A", FixText.formatTime(Instant.now()), "98=0|108=0|" + FixVenue.PASSWORD_FIELD);
        assertThat(receiveMessage()).contains("|35=A|");
    }

    void sendOrder(int clOrdId, String symbolField) throws IOException {
        String time = FixText.formatTime(Instant.now());
        sendMessage("D", time, "11=" + clOrdId + "|54=1|40=2|44=100|38=1|59=3|60=" + time + "|" + symbolField);
    }

    /**
     * Returns the ClOrdID of the next answer, which must be a complete fill at the offered price. Skips confirmations.
     */
    int receiveFill() throws IOException {
        String message = receiveMessage();
        while (message.contains("|35=AE|")) {
            message = receiveMessage();
        }
        if (!message.contains("|150=F|") || !message.contains("|39=2|") || !message.contains("|31=100|")) {
            throw new AssertionError("expected a complete fill at 100, got " + message);
        }
        return Integer.parseInt(FixClient.getField(message, 11));
    }

    private void sendMessage(String type, String time, String fields) throws IOException {
        String body =
                "35=" + type + "|34=" + ++sentCount + "|49=" + account + "|52=" + time + "|56=MULBERRY|" + fields + "|";
        socket.getOutputStream()
                .write(Framing.frameBody(body.replace('|', Framing.SOH)).getBytes(ISO_8859_1));
    }

    private String receiveMessage() throws IOException {
        while (true) {
            int trailerOffset = receivedText.indexOf("|10=", readOffset) + 1;
            if (trailerOffset > 0 && trailerOffset + Framing.TRAILER_LENGTH <= receivedText.length()) {
                String message = receivedText.substring(readOffset, trailerOffset);
                readOffset = trailerOffset + Framing.TRAILER_LENGTH;
                return message;
            }
            int byteCount = socket.getInputStream().read(buffer);
            if (byteCount < 0) {
                throw new EOFException("the gateway closed the connection of " + account);
            }
            receivedText = receivedText.substring(readOffset)
                    + new String(buffer, 0, byteCount, ISO_8859_1).replace(Framing.SOH, '|');
            readOffset = 0;
        }
    }
}
