package dev.mulberry.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.resolver.AddressResolver;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BackgroundResolversTest {
    private final CompletableFuture<Boolean> slowAnswer = new CompletableFuture<>();
    private final List<String> queriedHosts = new CopyOnWriteArrayList<>();
    private final AddressResolver<InetSocketAddress> resolver =
            new BackgroundResolvers(this::findAddresses).newResolver(GlobalEventExecutor.INSTANCE);

    @Test
    void aSlowLookupBlocksNeitherItsCallerNorOtherHostsAndRunsOnce() throws Exception {
        Future<InetSocketAddress> first = resolveHost("slow");
        Future<InetSocketAddress> second = resolveHost("slow");

        assertThat(resolveHost("missing").await().cause()).isInstanceOf(UnknownHostException.class);
        assertThat(first.isDone()).isFalse();
        slowAnswer.complete(true);

        assertThat(List.of(first.get(), second.get()))
                .containsOnly(new InetSocketAddress(InetAddress.getLoopbackAddress(), 1));
        assertThat(queriedHosts).containsExactlyInAnyOrder("slow", "missing");
    }

    private Future<InetSocketAddress> resolveHost(String host) {
        return resolver.resolve(InetSocketAddress.createUnresolved(host, 1));
    }

    private InetAddress[] findAddresses(String host) throws UnknownHostException {
        queriedHosts.add(host);
        if (!host.equals("slow")) {
            throw new UnknownHostException(host);
        }
        slowAnswer.join();
        return new InetAddress[] {InetAddress.getLoopbackAddress()};
    }
}
