# The time of a CI run

`.ci/run` took 967 s on the CI machine, against a limit of 15 minutes, and about 10 minutes on a host with 32 vCPUs. Tests were about
half of the latter. Every figure here is one run on that shared host, with all dependencies downloaded.

| Change | Effect |
|---|---|
| Maven's JVM without the optimizing compiler, with the serial collector | Building and linting on two CPUs: 317 s of CPU time before, 225 after |
| The same with the parallel collector, a 1 GiB initial heap and a larger code cache | 190 s. Kept |
| One second of warm-up for the nodes of `FixGatewayTest` and `VenueSessionTest` | None on 30 CPUs: 48 and 30 s, against 47 and 33. Not measured alone on two, where the compiler takes longer to settle |
| One module at a time per eight cores | Not measured alone. Most modules form one chain of dependencies |
| Script checks and Spin models beside the build | The models alone take 25 s on four threads |

Together: 432 s on 30 CPUs and 682 s on two. What remains is mostly tests of real processes, some of which wait for production timeouts.
