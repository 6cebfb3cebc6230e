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
