# Packaging

The goal is one archive that needs only a JDK, and libraries that a separate project can use before they are in any
public repository.

- **One launcher** serves the checkout and the archive, which it recognizes by `lib/`. A second script would repeat the
  JVM options. The archive had 92 MB when it was introduced. 50 MB of that is the HDFS client of `bench`, which is in
  `lib/benchmarks` and so not on a node's classpath.
- **A Maven repository inside the archive**, rather than `mvn install` from a checkout, which needs JDK 25 on the
  consumer's machine.
- **One template unit** for the three roles, since they would differ in one word.
- **`--format-only`.** `--format` goes on to run the node, so a guide had to say "start it, then interrupt it", or put
  `--format` into the unit. In the unit it would format the mount point of a disk that failed to mount.
- **The examples listen on `0.0.0.0`.** Debian resolves a machine's own name to 127.0.1.1, where no peer reaches it.

`DeploymentTest` builds a separate project with a local repository that lacks LeaseFS. That found what no test inside
the build could: Maven 3 does not apply a library's `dependencyManagement` to its transitive dependencies, so a consumer
got Netty 4.2.17 from gRPC beside our 4.2.21. `protocol` now declares the three modules that gRPC uses, and the test
requires one version.

The unit passes `systemd-analyze verify`, and the test runs its command line. It has not run under systemd. The recipes
of `docs/gateway.md` were run as an unprivileged user, from an archive that this user could not write to.
