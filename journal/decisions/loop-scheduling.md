# How a node's threads are scheduled

## Loops do not spin

In release 0.6.0 a pinned loop polled epoll while its node was busy. At 150,000 orders/s the gateway loops spun for 15 µs per request and the
shard loops for 0.8, so the host had 2.4 idle cores and CPU time said nothing about work. A prototype without spinning in the gateways and the
generator had 8.0 idle cores at the same p50. In it, a sleep until a tick of 100 µs cost a gateway 3 µs per request less than blocking in epoll.

Shard loops now block. A gateway loop sleeps until the tick while its mean wait in epoll is under a third of the tick (`InputCoalescer`),
and blocks otherwise, so a quiet node adds no delay. The setting `batch_interval_micros`, which did the same for every loop at every load, is gone.
