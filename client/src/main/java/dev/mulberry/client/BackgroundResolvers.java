package dev.mulberry.client;

import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.InetNameResolver;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Function;

/**
 * Resolves host names off the event loop, where Netty's default would let one slow DNS answer stall every session.
 * Concurrent lookups of a host share one thread.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every outcome is passed to a promise.
final class BackgroundResolvers extends AddressResolverGroup<InetSocketAddress> {
    /** A lookup that may block. */
    interface HostLookup {
        InetAddress[] findAddresses(String host) throws UnknownHostException;
    }

    static final BackgroundResolvers SYSTEM = new BackgroundResolvers(InetAddress::getAllByName);

    private final Executor threads =
            Executors.newCachedThreadPool(new DefaultThreadFactory("mulberry-dns", /* daemon= */ true));
    private final Map<String, CompletableFuture<List<InetAddress>>> lookupsByHost = new ConcurrentHashMap<>();
    private final HostLookup hostLookup;

    BackgroundResolvers(HostLookup hostLookup) {
        this.hostLookup = hostLookup;
    }

    @Override
    protected AddressResolver<InetSocketAddress> newResolver(EventExecutor eventLoop) {
        return new InetNameResolver(eventLoop) {
            @Override
            protected void doResolve(String host, Promise<InetAddress> promise) {
                resolveHost(host, addresses -> addresses.get(0), promise);
            }

            @Override
            protected void doResolveAll(String host, Promise<List<InetAddress>> promise) {
                resolveHost(host, Function.identity(), promise);
            }
        }.asAddressResolver();
    }

    private <T> void resolveHost(String host, Function<List<InetAddress>, T> selection, Promise<T> promise) {
        CompletableFuture<List<InetAddress>> created = new CompletableFuture<>();
        CompletableFuture<List<InetAddress>> running = lookupsByHost.putIfAbsent(host, created);
        if (running == null) {
            threads.execute(() -> runLookup(host, created));
        }
        (running == null ? created : running).whenComplete((addresses, failure) -> {
            if (failure == null) {
                promise.trySuccess(selection.apply(addresses));
            } else {
                promise.tryFailure(failure);
            }
        });
    }

    private void runLookup(String host, CompletableFuture<List<InetAddress>> result) {
        try {
            result.complete(List.of(hostLookup.findAddresses(host)));
        } catch (UnknownHostException | RuntimeException e) {
            result.completeExceptionally(e);
        } finally {
            lookupsByHost.remove(host);
        }
    }
}
