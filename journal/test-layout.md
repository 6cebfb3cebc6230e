# Where tests live

## Problem

`client` had 8,323 lines of source and 110 of tests, and `chunkserver` 9,541 and 216. Their real tests were in
`verification`, beside the simulator, so one writer test after a one-line change rebuilt seven modules.

## Options

A writer test needs real metadata and chunk servers on the simulated network, and Maven forbids a cycle between modules.

| Option | Verdict |
|---|---|
| One `testkit` with everything that is simulated | A cycle: it would depend on `chunkserver`, whose tests need it. |
| `testkit`, and a `simulator` module that also holds the client's tests | No test jar, but a change to the client compiles two modules, and its tests are not beside it. |
| `testkit` (loop, network, disk), `testkit-servers` (servers without a client), and the simulated client in `client`'s test jar | Chosen. A change to the client compiles only the client. |

The price is that `simulator` depends on a test jar, and that the disk interfaces moved from `chunkserver` to `protocol`.

The tests of the gateway, the mount and the monitoring ports need real sockets, but most of them never signal a process. They
run on `EmbeddedCluster`, in their own module. A class with both kinds of test was split, and no kill became a `close`.

Tests that start `bin/leasefs` need the whole packaged product, so they stay in `verification`. In `cli` they would also
delay every module above it, because Maven finishes a module's tests before it starts a dependent one.

## The time of the suite

The suite took 17 to 19 minutes on 32 cores, and its classes summed to 113 minutes on 2. The tests of processes take three quarters of
that, and most of their CPU time is the start of JVMs. Every child process got the test's classpath, and the launcher then ignores its
ahead-of-time caches. The figures are single runs on a busy machine, so only their ratios count.

| Start of a cluster of ten nodes with TLS | CPU seconds of the nodes | of one `leasefs ls` |
|---|---|---|
| with the test's classpath | 84 | 3.5 |
| from the packaged jars, with the caches | 55 | 2.0 |
| also without the optimizing compiler | 32 | 1.7 |

`bin/test` turns that compiler off only with at most 4 cores, so a larger machine tests the production options.

On many cores the limit is Maven's order: a module starts only after the tests of its dependencies. The benchmarks' process tests
therefore moved to `verification`, which had waited for them, and four modules run at once instead of two.

| Not done | Reason |
|---|---|
| two test JVMs on 2 cores | a starting cluster occupies both cores, and would delay the timeouts of a fault test beside it |
| a second Maven run beside the first, for the process tests | both would write the same jars |
| one cluster for several classes | most classes kill nodes, fill disks or need their own settings |

## One queue for all modules

The suite had grown to 24 minutes on 32 cores, while it needs about 230 core-minutes. Maven's order was the limit: the slowest
module, `verification`, started last.

| Option | Verdict |
|---|---|
| One module that runs all test jars with Surefire's `dependenciesToScan` and `runOrder=balanced` | Not tried. It has one class path and one working directory, but Hadoop's suites need an older AssertJ, the shaded adapter must not see the client, and several tests read files of their module. |
| One Maven run per module, in parallel | Not tried. It needs installed artifacts, and has no common budget of cores. |
| `xargs -P` over JUnit's console | It cannot give a class that starts nine JVMs more cores than a unit test. |
| `TestQueue`, 200 lines over JUnit's console | Chosen. Maven still builds, and writes each module's class path. |

The first run took 11 min 5 s with the build, in alphabetical order, while other builds used the same 32 cores. Its load average reached 100,
and no test failed for that reason. The classes on a simulated clock run with `nice`, so that they delay no test with a real timeout.

The static checks compile into a second directory beside the tests, because a build with Error Prone takes about twice as long.

`LocalCluster` stays in `cli`. A module of its own would need the credentials, the configuration files and the status probes, and so
everything that `cli` depends on, and it starts its nodes from `cli`'s jars in any case.

## The intermittent `OperatorDecisionTest`

Three of its tests assumed that one pipeline holds a file's bytes. A flush that takes over 80 ms is hedged, and then six servers hold them.
One failure showed six replicas where the test expected three. That the hedge caused it is inferred, not traced.

| Option | Verdict |
|---|---|
| Before the kill, wait until only one chunk holds the bytes | The hedge's packets can still be in a slow server's socket when the test looks. |
| Count the replicas, and expect that number | The count comes from heartbeats, so it can be from before the hedge. |
| Decommission the other three servers during the recording | Chosen for the two recoveries. Any hedge then reaches the same three servers. |
| Restart the leader, and wait until the new reports sum to the expected count | Chosen for the unknown replicas. No assertion changed. |
