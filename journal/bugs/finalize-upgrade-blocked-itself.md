# `finalize-upgrade` took itself for an old client

**Found by** a rerun of two upgrade scripts on real processes, before the release.

**Symptom.** The command always reported one connection of an earlier release.

**Cause.** The leader had begun to judge a connection by its administrative requests too, and the command line's carried no version.

**Fix.** They carry the supported version, like all other requests.

**Cost.** None, since the leader [no longer waits](finalization-overlooked-idle-client.md) for the connection of the command itself.

**Tests.** `RollingUpgradeTest` runs the command.
