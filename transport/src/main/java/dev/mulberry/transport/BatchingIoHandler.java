package dev.mulberry.transport;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;

/** Netty's epoll handler, followed by the {@link InputBatch} in which its events have collected the streams. */
final class BatchingIoHandler implements IoHandler {
    private final IoHandler delegate;
    private final InputBatch batch = new InputBatch();

    BatchingIoHandler(IoHandler delegate) {
        this.delegate = delegate;
    }

    @Override
    public int run(IoHandlerContext context) {
        int eventCount = delegate.run(context);
        batch.processStreams();
        return eventCount;
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        if (handle instanceof NativeTlsStream stream) {
            stream.setInputBatch(batch);
        }
        return delegate.register(handle);
    }

    @Override
    public void initialize() {
        delegate.initialize();
    }

    @Override
    public void prepareToDestroy() {
        delegate.prepareToDestroy();
    }

    @Override
    public void destroy() {
        delegate.destroy();
    }

    @Override
    public void wakeup() {
        delegate.wakeup();
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> handleType) {
        return delegate.isCompatible(handleType);
    }
}
