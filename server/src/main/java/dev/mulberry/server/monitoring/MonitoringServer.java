package dev.mulberry.server.monitoring;

import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.exporter.httpserver.MetricsHandler;
import io.prometheus.metrics.instrumentation.jvm.JvmBufferPoolMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmCompilationMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryPoolAllocationMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmRuntimeInfoMetric;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.Executors;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Serves {@code /metrics}, {@code /trace}, {@code /health/live} and {@code /health/ready} over HTTP. It can change
 * nothing.
 */
public final class MonitoringServer implements AutoCloseable {
    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final HttpServer server;

    public MonitoringServer(InetSocketAddress address, Supplier<Readiness> readinessSource) throws IOException {
        // The JDK's server takes its limits only as system properties.
        System.setProperty("jdk.httpserver.maxConnections", "64");
        System.setProperty("sun.net.httpserver.maxReqTime", "10");
        try {
            server = HttpServer.create(address, 0);
        } catch (IOException e) {
            throw new IOException("cannot listen on " + address + ": " + e.getMessage(), e);
        }
        // Without the thread metrics, whose search for deadlocks stops every thread.
        JvmGarbageCollectorMetrics.builder().register(registry);
        JvmMemoryMetrics.builder().register(registry);
        JvmMemoryPoolAllocationMetrics.builder().register(registry);
        JvmBufferPoolMetrics.builder().register(registry);
        JvmCompilationMetrics.builder().register(registry);
        JvmRuntimeInfoMetric.builder().register(registry);
        ProcessMetrics.builder().register(registry);
        // The other metrics exist only once the node has started.
        registerGauge(
                "ready",
                "1 if the readiness endpoint answers 200",
                () -> readinessSource.get().ready() ? 1 : 0);
        server.createContext("/metrics", new MetricsHandler(registry));
        server.createContext("/health/live", exchange -> sendText(exchange, HTTP_OK, "live"));
        server.createContext(Readiness.PATH, exchange -> {
            Readiness readiness = readinessSource.get();
            sendText(exchange, readiness.ready() ? HTTP_OK : HTTP_UNAVAILABLE, readiness.description());
        });
        server.setExecutor(Executors.newCachedThreadPool(
                Thread.ofPlatform().daemon().name("monitoring").factory()));
        server.start();
    }

    public int getPort() {
        return server.getAddress().getPort();
    }

    public void registerGauge(String name, String help, LongSupplier value) {
        GaugeWithCallback.builder()
                .name(NodeMetrics.PREFIX + name)
                .help(help)
                .callback(gauge -> gauge.call((double) value.getAsLong()))
                .register(registry);
    }

    public void registerCounter(String name, String help, LongSupplier value) {
        CounterWithCallback.builder()
                .name(NodeMetrics.PREFIX + name)
                .help(help)
                .callback(counter -> counter.call((double) value.getAsLong()))
                .register(registry);
    }

    public void registerMetrics(MultiCollector collector) {
        registry.register(collector);
    }

    public void registerTrace(TraceHandler.Source source) {
        server.createContext(TraceHandler.PATH, new TraceHandler(source));
    }

    @Override
    public void close() {
        server.stop(0);
    }

    static void sendText(HttpExchange exchange, int status, String text) throws IOException {
        try (exchange) {
            byte[] body = (text + "\n").getBytes(UTF_8);
            exchange.getResponseHeaders().set("Content-Type", "text/plain; charset=utf-8");
            if (exchange.getRequestMethod().equals("HEAD")) {
                exchange.getResponseHeaders().set("Content-Length", Integer.toString(body.length));
                exchange.sendResponseHeaders(status, /* responseLength= */ -1);
            } else {
                exchange.sendResponseHeaders(status, body.length);
                exchange.getResponseBody().write(body);
            }
        }
    }
}
