package dev.mulberry.transport;

import static dev.mulberry.transport.CompactRecordLayer.BAD_RECORD_MAC;
import static dev.mulberry.transport.CompactRecordLayer.CLOSE_NOTIFY;
import static dev.mulberry.transport.CompactRecordLayer.DECODE_ERROR;
import static dev.mulberry.transport.CompactRecordLayer.ILLEGAL_PARAMETER;
import static dev.mulberry.transport.CompactRecordLayer.KEY_UPDATE;
import static dev.mulberry.transport.CompactRecordLayer.MAX_RECORDS_WITHOUT_DATA;
import static dev.mulberry.transport.CompactRecordLayer.NEW_SESSION_TICKET;
import static dev.mulberry.transport.CompactRecordLayer.RECORD_OVERFLOW;
import static dev.mulberry.transport.CompactRecordLayer.UNEXPECTED_MESSAGE;
import static dev.mulberry.transport.CompactRecordLayer.USER_CANCELED;
import static dev.mulberry.transport.TlsSocketPair.createBytes;
import static dev.mulberry.transport.TrafficKey.ALERT;
import static dev.mulberry.transport.TrafficKey.APPLICATION_DATA;
import static dev.mulberry.transport.TrafficKey.HANDSHAKE;
import static dev.mulberry.transport.TrafficKey.MAX_CONTENT_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.HexFormat;
import javax.net.ssl.SSLException;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Records that no TLS library sends on request. {@link TlsStreamTest} and {@link OpenSslPeerTest} check the ordinary
 * ones.
 */
class CompactRecordLayerTest {
    private static final TrafficSecret INBOUND_SECRET = new TrafficSecret(createBytes(32));
    private static final TrafficSecret OUTBOUND_SECRET = INBOUND_SECRET.deriveNextSecret();
    private static final byte[] DATA = {7, 0, 0};

    private final RecordBuffers buffers = RecordBuffers.ofCurrentThread();
    private CompactRecordLayer layer = createLayer(/* isClient= */ true);
    private TrafficKey peerKey = new TrafficKey(INBOUND_SECRET);
    private int ciphertextLength;

    @BeforeEach
    void requireLibrary() {
        assumeTrue(CipherFunctions.INSTANCE != null);
    }

    @Test
    void refusesARecordWithAnyBitInverted() {
        int recordLength = RecordCipher.HEADER_BYTES + DATA.length + 1 + RecordCipher.TAG_BYTES;
        for (int bitIndex = 0; bitIndex < recordLength * Byte.SIZE; bitIndex++) {
            layer = createLayer(/* isClient= */ true);
            peerKey = new TrafficKey(INBOUND_SECRET);
            appendRecord(APPLICATION_DATA, DATA);
            int offset = bitIndex / Byte.SIZE;
            UnsafeBuffer record = buffers.getCiphertext();
            record.putByte(offset, (byte) (record.getByte(offset) ^ 1 << bitIndex % Byte.SIZE));

            assertFailureAlert(offset == 0 ? UNEXPECTED_MESSAGE : BAD_RECORD_MAC);
        }
    }

    @Test
    void refusesAReplayedRecord() throws SSLException {
        appendRecord(APPLICATION_DATA, DATA);
        assertThat(decryptInput()).isEqualTo(DATA);
        peerKey = new TrafficKey(INBOUND_SECRET);
        appendRecord(APPLICATION_DATA, DATA);

        assertFailureAlert(BAD_RECORD_MAC);
    }

    @Test
    void refusesARecordAfterAMissingOne() {
        peerKey.skipRecord();
        appendRecord(APPLICATION_DATA, DATA);

        assertFailureAlert(BAD_RECORD_MAC);
    }

    @Test
    void refusesOneByteAboveTheSizeLimit() throws SSLException {
        appendRecord(APPLICATION_DATA, createBytes(MAX_CONTENT_BYTES));
        assertThat(decryptInput()).isEqualTo(createBytes(MAX_CONTENT_BYTES));
        appendRecord(APPLICATION_DATA, createBytes(MAX_CONTENT_BYTES + 1));

        assertFailureAlert(RECORD_OVERFLOW);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "only padding, 0, 0000, " + UNEXPECTED_MESSAGE,
        "change_cipher_spec, 20, 01, " + UNEXPECTED_MESSAGE,
        "short alert, 21, 01, " + DECODE_ERROR,
        "two alerts, 21, 015a0100, " + DECODE_ERROR,
        "empty handshake record, 22, '', " + UNEXPECTED_MESSAGE,
        "certificate request, 22, 0d000001, " + UNEXPECTED_MESSAGE,
        "long key update, 22, 180000020000, " + DECODE_ERROR,
        "unknown key update request, 22, 1800000102, " + ILLEGAL_PARAMETER,
        "key update before the end of its record, 22, 180000010004, " + UNEXPECTED_MESSAGE
    })
    void refusesAMalformedControlRecord(String description, byte contentType, String hexContent, byte expectedAlert) {
        appendRecord(contentType, HexFormat.of().parseHex(hexContent));

        assertFailureAlert(expectedAlert);
    }

    @Test
    void readsHandshakeMessagesThatShareAndSpanRecords() throws SSLException {
        appendRecord(HANDSHAKE, new byte[] {NEW_SESSION_TICKET, 0, 0, 3, KEY_UPDATE});
        appendRecord(HANDSHAKE, new byte[] {0, 0, KEY_UPDATE, 0});
        appendRecord(HANDSHAKE, new byte[] {0, 1, 0});
        peerKey = peerKey.deriveNextKey();
        appendRecord(APPLICATION_DATA, DATA);

        assertThat(decryptInput()).isEqualTo(DATA);
    }

    @Test
    void refusesDataInsideAHandshakeMessage() {
        appendRecord(HANDSHAKE, new byte[] {KEY_UPDATE});
        appendRecord(APPLICATION_DATA, DATA);

        assertFailureAlert(UNEXPECTED_MESSAGE);
    }

    @Test
    void refusesATicketFromAClient() {
        layer = createLayer(/* isClient= */ false);
        appendRecord(HANDSHAKE, new byte[] {NEW_SESSION_TICKET, 0, 0, 1, 0});

        assertFailureAlert(UNEXPECTED_MESSAGE);
    }

    @Test
    void answersARequestedKeyUpdateOnceBeforeItsNextData() throws SSLException {
        appendRecord(HANDSHAKE, new byte[] {KEY_UPDATE, 0, 0, 1, 1});
        assertThat(decryptInput()).isEmpty();
        TrafficKey key = new TrafficKey(OUTBOUND_SECRET);

        layer.encryptRecords(buffers, new UnsafeBuffer(DATA), 0, 1);

        assertThat(decryptOutput(key, 0)).containsExactly(KEY_UPDATE, 0, 0, 1, 0, HANDSHAKE);
        key = key.deriveNextKey();
        assertThat(decryptOutput(key, TrafficKey.readRecordLength(buffers.getCiphertext(), 0)))
                .containsExactly(DATA[0], APPLICATION_DATA);
        layer.encryptRecords(buffers, new UnsafeBuffer(DATA), 0, 1);
        assertThat(decryptOutput(key, 0)).containsExactly(DATA[0], APPLICATION_DATA);
    }

    @Test
    void limitsConsecutiveRecordsWithoutData() throws SSLException {
        appendRecord(APPLICATION_DATA, new byte[0]);
        appendRecord(APPLICATION_DATA, DATA);
        for (int count = 0; count < MAX_RECORDS_WITHOUT_DATA; count++) {
            appendRecord(APPLICATION_DATA, new byte[0]);
        }
        assertThat(decryptInput()).isEqualTo(DATA);
        appendRecord(APPLICATION_DATA, new byte[0]);

        assertFailureAlert(UNEXPECTED_MESSAGE);
    }

    @Test
    void ignoresUserCanceledAndEverythingAfterCloseNotify() throws SSLException {
        appendRecord(ALERT, new byte[] {1, USER_CANCELED});
        appendRecord(APPLICATION_DATA, DATA);
        appendRecord(ALERT, new byte[] {1, CLOSE_NOTIFY});
        appendRecord(APPLICATION_DATA, DATA);

        assertThat(decryptInput()).isEqualTo(DATA);
        assertThat(layer.isEndOfInput()).isTrue();
    }

    @Test
    void reportsThePeersErrorAlertAndAnswersNothing() {
        appendRecord(ALERT, new byte[] {2, BAD_RECORD_MAC});

        assertThatThrownBy(this::decryptInput).hasMessage("the peer sent TLS alert 20");
        assertThat(layer.encryptFinalAlert(buffers)).isZero();
    }

    private static CompactRecordLayer createLayer(boolean isClient) {
        return new CompactRecordLayer(new TrafficKey(INBOUND_SECRET), new TrafficKey(OUTBOUND_SECRET), isClient);
    }

    private void appendRecord(byte contentType, byte[] content) {
        ciphertextLength = peerKey.encryptRecord(
                buffers, ciphertextLength, contentType, new UnsafeBuffer(content), 0, content.length);
    }

    private byte[] decryptInput() throws SSLException {
        int length = ciphertextLength;
        ciphertextLength = 0;
        buffers.getReceived().putBytes(0, buffers.getCiphertext(), 0, length);
        byte[] input = new byte[layer.decryptRecords(buffers, 0, length)];
        buffers.getInput().getBytes(0, input);
        return input;
    }

    /** Returns the content and its type. */
    private byte[] decryptOutput(TrafficKey key, int recordOffset) {
        byte[] plaintext =
                new byte[key.decryptRecord(buffers, buffers.getCiphertext(), recordOffset, buffers.getScratch(), 0)];
        buffers.getScratch().getBytes(0, plaintext);
        return plaintext;
    }

    private void assertFailureAlert(byte expectedAlert) {
        assertThatThrownBy(this::decryptInput).isInstanceOf(SSLException.class);
        layer.encryptFinalAlert(buffers);
        assertThat(decryptOutput(new TrafficKey(OUTBOUND_SECRET), 0)).containsExactly(2, expectedAlert, ALERT);
    }
}
