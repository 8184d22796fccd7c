package dev.mulberry.audit.recorder;

import dev.mulberry.client.model.Request;
import java.util.function.LongSupplier;

/** Supplies the new requests of a {@link RecordingSession}. */
@FunctionalInterface
interface RequestSource {
    Request drawRequest(LongSupplier requestIds);
}
