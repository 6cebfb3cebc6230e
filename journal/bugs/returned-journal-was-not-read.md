# A journal device that returned was not read until a restart

**Found by** an independent, model-run audit of the promises. After an outage of 2 s on three journal devices, a closed recording stayed unreadable, and the alert advised `rm --permanent`.

**Cause.** A failed journal kept its file handle, which a new mount does not revive. Only journals that a load could not open were probed.

**Fix.** After a read error a failed journal is replayed through a new handle. If it has all its records, that handle replaces the old one, and otherwise the disk is loaded again. A read error of a working journal causes a test write, which finds an outage that no check saw. Meanwhile the server reports a provisional inventory, and `chunks_missing` names no deletion while a device is offline or a salvage is pending.

**Cost.** One replay of the tables per return. A decommission and a salvage wait for an offline journal that holds packets.

**Test.** `JournalReturnTest`, with a seeded run of random outages, and `JournalDeviceTest.readsJournalsThatAreMountedAgainAndAdvisesNoDeletionMeanwhile`.
