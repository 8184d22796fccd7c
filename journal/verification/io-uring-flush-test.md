# The flush of the io_uring log had no test

**Found by** a model, from the tests' coverage. No loss was seen.

The ring submits no fsync and relies on `O_DSYNC`. Tests covered that flag on a single `DsyncFile`, and that an unfinished write is not
durable, but not the descriptors that a running log uses. `RingLogWriterTest.ringWritesEverySegmentThroughADescriptorThatFlushesEachWrite`
now reads their flags from the kernel across three segments. It cannot show that a device honours the flush. The product is unchanged.
