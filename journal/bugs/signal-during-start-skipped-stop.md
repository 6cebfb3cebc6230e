# SIGTERM at the end of a node's start acted like SIGKILL

**Found by** a full CI run, in which `OutagePageTest.gatewayThatStoppedWhileAMemberWasDownIsNotListed` waited in vain for a member to store the gateway's stop.
That run's logs are gone. A script that signals a gateway on one core, as soon as all members list it, had the same result in 6 of 6 runs: exit code 143, and `gateway_down` to follow.

**Cause.** The shutdown hook was installed after the monitoring server had started. By then a gateway accepts uploads and has sent heartbeats, so a signal in that
interval skipped the drain and the last heartbeat. Chunk servers and metadata servers skipped their close in the same way.

**Fix.** A gateway installs the hook before it listens, and the other nodes once their storage is open. The hook waits for the rest of the start. The script then had 5 of 5 regular stops.

**Cost.** Such a stop takes as long as the rest of the start, and at most 30 s more.

**Test.** `OutagePageTest.gatewayThatStopsDuringItsStartIsNotListed`.

**Before the storage is open** a signal still gave 143, for about the first second. The hook is now installed at the first line of `main`, and ends the process with 0 until the node
has something to close. Only the launcher knows the subcommand that early, so it passes a property; `--format-only` does not get it, because an interrupted format is no success.
The JVM's own start is not covered: ignoring SIGTERM until then would lose the signal. The systemd unit accepts 143.
