# One adapter jar for Hadoop 3.3.4 and later

Hadoop loads every file system class before it serves any scheme. The adapter implemented `LeaseRecoverable`, which 3.3.4
lacks, and the `NoClassDefFoundError` broke even `file://`.

| option | flaw |
|---|---|
| two jars | the wrong one fails in the same way |
| ship a copy of the interface | a library that tests for the class would assume that the old HDFS implements it |
| a second service entry that fails to load | Hadoop catches only `ServiceConfigurationError` |
| **register a base class, which adds a default resource that names the subclass if the interface exists** | a `Configuration` without defaults gets the base class |

## The checksum

Chunk servers could combine their packets' CRCs, which would save the network but not the disk reads. The adapter reads the file
instead: that is ten lines, needs no new request, and verifies what a reader really gets. A test migrates files from a real
HDFS, changes one copy at equal length, and sees distcp copy only that one.

Returning a checksum breaks a distcp from HDFS in its default mode, which compared only lengths before. That was accepted,
because distcp's error names the option to set, and the alternative is a migration that silently verifies nothing.
