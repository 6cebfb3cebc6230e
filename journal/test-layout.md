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

Tests that start `bin/leasefs` need the whole packaged product, so they stay in `verification`. In `cli` they would also
delay every module above it, because Maven finishes a module's tests before it starts a dependent one.
