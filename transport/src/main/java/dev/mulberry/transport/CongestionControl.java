package dev.mulberry.transport;

import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Selects Reno for a Linux connection within one data center. BBR, the default of many hosts, costs each message 0.6
 * µs, and limits a connection to four packets in flight for 200 ms of every 10 s. A longer path keeps the host's
 * default, which recovers faster from a loss. See journal/measurements/gateway-cost.md.
 */
final class CongestionControl {
    private static final Logger LOGGER = LoggerFactory.getLogger(CongestionControl.class);

    private static final int IPPROTO_TCP = 6;
    private static final int TCP_INFO = 11;
    private static final int TCP_CONGESTION = 13;

    /** The offset of {@code tcpi_min_rtt} in {@code struct tcp_info}. */
    private static final int MIN_ROUND_TRIP_OFFSET = 148;

    private static final int MAX_LOCAL_ROUND_TRIP_MICROS = 1000;

    private CongestionControl() {}

    /** Call after the TLS handshake, which has measured the round trip. */
    static void selectForPath(Socket socket) {
        try {
            ByteBuffer info =
                    ByteBuffer.allocate(MIN_ROUND_TRIP_OFFSET + Integer.BYTES).order(ByteOrder.nativeOrder());
            socket.getRawOpt(IPPROTO_TCP, TCP_INFO, info);
            int minRoundTripMicros = info.getInt(MIN_ROUND_TRIP_OFFSET);
            if (minRoundTripMicros > 0 && minRoundTripMicros < MAX_LOCAL_ROUND_TRIP_MICROS) {
                socket.setRawOpt(
                        IPPROTO_TCP, TCP_CONGESTION, ByteBuffer.wrap("reno".getBytes(StandardCharsets.US_ASCII)));
            }
        } catch (IOException e) {
            LOGGER.debug("The connection keeps the host's congestion control", e);
        }
    }
}
