package dev.mulberry.client.session;

import dev.mulberry.client.model.MulberryException;
import dev.mulberry.protocol.KeyRevocation;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;

/**
 * Opens byte streams to the nodes of one site. Listeners are called on the session's thread, never from these methods.
 */
public interface Connector {
    int getNodeCount();

    /** Returns the node that a new session prefers. */
    default int chooseHomeIndex(RandomGenerator random) {
        return random.nextInt(getNodeCount());
    }

    /** Starts to connect to node {@code nodeIndex}, from 0 to {@code getNodeCount() - 1}. */
    Connection openConnection(int nodeIndex, Listener listener);

    /** Returns a connector like this one for the nodes at {@code addresses}, which belong to another site. */
    Connector withAddresses(List<InetSocketAddress> addresses);

    /** An ordered, reliable byte stream. */
    interface Connection {
        /** Copies and sends the bytes. Called only after {@link Listener#onConnected}. */
        void write(DirectBuffer buffer, int offset, int length);

        /** Passes on the node's unverified report of a revoked key, for all later connections of the client. */
        default void recordRevocation(KeyRevocation revocation) {}

        void close();

        /** Closes once the node has read all output and closed its end. By default, {@link #close} loses no output. */
        default void closeAfterPeer() {
            close();
        }
    }

    /** The events of one connection. Events that follow {@link Connection#close} are ignored. */
    interface Listener {
        void onConnected();

        void onBytes(DirectBuffer buffer, int offset, int length);

        /**
         * Reports that the connection ended or could not be made; an ordinary network failure is {@code UNAVAILABLE}.
         */
        void onClosed(MulberryException cause);
    }
}
