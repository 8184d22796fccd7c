package dev.mulberry.server.monitoring;

import static java.net.HttpURLConnection.HTTP_BAD_METHOD;
import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Serves a node's flight recorder as JSON Lines. It streams from the rings, so a slow reader holds no memory and no
 * lock.
 */
public final class TraceHandler implements HttpHandler {
    public static final String PATH = "/trace";

    private static final Pattern QUERY = Pattern.compile("seconds=(\\d{1,9})");
    private static final String DEFAULT_QUERY = "seconds=60";

    /** The events of a node. */
    @FunctionalInterface
    public interface Source {
        /** Writes the events that ended at or after {@code sinceNanos}, a value of {@link System#nanoTime}. */
        void writeTrace(long sinceNanos, Writer output) throws IOException;
    }

    private final Source source;

    TraceHandler(Source source) {
        this.source = source;
    }

    @Override
    public void handle(HttpExchange exchange) throws IOException {
        Matcher query = QUERY.matcher(
                Objects.requireNonNullElse(exchange.getRequestURI().getQuery(), DEFAULT_QUERY));
        if (!exchange.getRequestMethod().equals("GET")) {
            MonitoringServer.sendText(exchange, HTTP_BAD_METHOD, PATH + " accepts only GET");
        } else if (!query.matches()) {
            MonitoringServer.sendText(
                    exchange, HTTP_BAD_REQUEST, "the only parameter is seconds, an integer from 0 to 999999999");
        } else {
            exchange.getResponseHeaders().set("Content-Type", "application/jsonl");
            exchange.sendResponseHeaders(HTTP_OK, /* responseLength= */ 0);
            try (exchange;
                    Writer output = new BufferedWriter(new OutputStreamWriter(exchange.getResponseBody(), UTF_8))) {
                source.writeTrace(System.nanoTime() - TimeUnit.SECONDS.toNanos(Long.parseLong(query.group(1))), output);
            }
        }
    }
}
