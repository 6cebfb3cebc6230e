# Launcher and local cluster

Problem: scripts and tests kill, pause, wipe and restart nodes from several processes at once, and must never signal
the wrong process or run stale classes. The options below were compared by reasoning, not by measurement.

- **Process identity.** A pid alone can be reused. `ProcessHandle` derives its start time from the wall clock and
  reports a zombie as alive. The command line is empty while a killed process still holds its ports. Chosen: the pid,
  the start time in clock ticks from `/proc`, and the boot id. The cost is that a local cluster needs Linux.
- **Free ports.** Probing TCP ports and releasing them races with parallel test JVMs, also while a killed node's port
  is free. Chosen: hold the UDP ports with the same numbers for the cluster's lifetime.
- **Which classes a node runs.** Under `mvn test` the jars are stale or missing. A node therefore inherits its starter's
  classpath through `LEASEFS_CLASSPATH`, and still goes through `bin/leasefs`, so the JVM options exist once.
- **SIGTERM in `record`.** A read of `System.in` cannot be ended, so a hook could not tell whether it had returned
  bytes. Closing a `FileChannel` over stdin ends the read, and a read that got bytes still returns them.
- **Not done: an AOT cache.** A transport experiment measured a first round trip of 0.8 s without one and 0.25 s with
  one. It needs a training run after each build, and a classpath of jars only.

## A local cluster stays in plaintext by default

On a shared machine, a user who binds the port of a stopped node receives tokens, so TLS by default was considered. The condition was that the README's first commands stay as short.
On a cluster with `--tls`, its ffmpeg command works with `https`, but only because ffmpeg 5.1 verifies no certificate, so it would hand its token to that user all the same.
With `-tls_verify 1` it fails without a CA file, and so does curl. The status page would open with a browser's warning. The default would thus protect the `leasefs` command alone,
and lengthen every other first command. It stays plaintext on loopback, and the manual prescribes `--tls` for a shared machine.

## Heap sizes in a container

`-Xmx4g` let a gateway exceed a limit of 512 MiB. `MaxRAMPercentage=50` with `ErgoHeapSizeLimit` keeps the former sizes on a large machine, and needs no reading of cgroup files in the
launcher. With the JVM told of 512 MiB, 96 downloads then peaked at 448 MiB of resident memory. No real cgroup was tried. Direct buffers may in theory take as much as the heap.
