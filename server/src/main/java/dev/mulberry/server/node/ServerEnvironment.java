package dev.mulberry.server.node;

import dev.mulberry.clock.NtpSamples;
import dev.mulberry.clock.TimeSource;
import dev.mulberry.server.loop.FailureHandler;
import dev.mulberry.server.network.HandshakeGroup;
import dev.mulberry.server.network.PeerDirectory;

/** What a {@link NodeServer} uses but does not own. */
public record ServerEnvironment(
        TimeSource timeSource,
        NtpSamples ntpSamples,
        HandshakeGroup handshakes,
        PeerDirectory peerDirectory,
        FailureHandler failureHandler) {}
