# Journal

Each entry records one design decision or investigation: the problem, the options with their numbers, and what failed. An entry
describes the code of its time, and some of the commits that it names are not in the published history. [The manual](../docs/README.md) describes the present product.

[bugs/](bugs) has one entry for each bug: which check found it, how it showed, its cause, its fix and cost, and its test.

## Measurements

- [where-the-time-goes](where-the-time-goes.md): the main job on 2,500 servers, beside the limit of its machines
- [reference-workload](reference-workload.md): why the main job is measured on a cluster with hard disks, and its runs
- [flush-on-a-network](flush-on-a-network.md): what a flush and a read wait for on separate machines, and the limits of those machines
- [figures-of-the-first-release](figures-of-the-first-release.md): the figures of 0.1.0, and the definitions of machines Q and L
- [cost-of-the-fixes](cost-of-the-fixes.md): flush waits before and after the fixes of 0.3.0
- [baseline](baseline.md): the first commit that ran the main job end to end
- [measurements](measurements.md): the first comparison with HDFS, run by run
- [many-machines](many-machines.md): 2,500 chunk servers and 9,000 separate recorders

## Writing

- [hedged-flush](hedged-flush.md): the hedged flush against a spare member, and what each of the writer's mechanisms gains
- [flush-tail](flush-tail.md): the trace of a flush, the hedge delay with a journal device, and a roll-over against a busy leader
- [chunk-switch](chunk-switch.md): the earlier writer, which left a late pipeline for good
- [roll-over](roll-over.md): flush waits when all feeds start a new file
- [reserves](reserves.md): few reserves and a chunk that grows, against reserves for the highest rate
- [bulk-writes](bulk-writes.md): the throughput of large writes
- [flush-cpu](flush-cpu.md): the CPU time of a flush
- [client-structure](client-structure.md): threads, memory and retries in the client
- [container-boundaries](container-boundaries.md): flush points at the boundaries of MPEG-TS, MP4 and Matroska
- [classifying-input](classifying-input.md): a scanner that classifies every byte, and overlaps without predictions
- [recorder](recorder.md): the spool, roll-over at key frames, and takeover
- [ingest](ingest.md): cameras as a service: matching two receivers by key frames, a collapse under overload, and ffmpeg's limits
- [recorder-state-machine](recorder-state-machine.md): files derived from raw input and arrival times, recorded continuity, and unparsed input

## Reading and interfaces

- [read-path](read-path.md): cached reads, `sendfile` and read-ahead
- [gateway](gateway.md): the HTTP library and its threads
- [http-uploads](http-uploads.md): truncated ffmpeg segments, resumable uploads and manifests
- [browser-playback](browser-playback.md): a segment index for long fragmented MP4, and signed links
- [time-index](time-index.md): capture times, timelines, clips and playlists
- [refused-segments](refused-segments.md): a manifest over segments that were refused
- [entity-tags](entity-tags.md): tags that never repeat, downloads of growing files, and the order of S3 keys
- [s3-api](s3-api.md): S3 signatures without a secret on the gateway
- [s3-writes](s3-writes.md): write delegations, multipart uploads, and directories that vanish
- [quotas-and-events](quotas-and-events.md): the usage of every directory, the change feed, and nested listings
- [mount](mount.md): the FUSE binding, and files that grow or are replaced
- [hadoop-compatibility](hadoop-compatibility.md): one adapter jar for Hadoop 3.3.4 and later
- [other-paths](other-paths.md): small files, the Hadoop adapter and the start-up time of commands

## Chunk servers and disks

- [chunk-server-concurrency](chunk-server-concurrency.md): the order of packets and fences, and backpressure
- [dense-servers](dense-servers.md): the event loop of a server with twelve disks
- [replica-store](replica-store.md): the store with a file per replica
- [chunk-stores](chunk-stores.md): a file per replica against one shared log per disk
- [disk-selection](disk-selection.md): which of a server's disks takes a replica, and replacing one without a restart
- [log-migration](log-migration.md): converting the shared log to replica files, without its writer
- [defragmentation](defragmentation.md): rewriting small flushes contiguously
- [full-disks](full-disks.md): the layout of a nearly full disk, checkpoints, start-up and heap
- [write-behind](write-behind.md): random deletions on a full disk, and why holes are not punched
- [feed-shares](feed-shares.md): keeping a running feed's wait beside bulk writers and in an overload
- [journal-admission](journal-admission.md): admitting writes by the time that destaging needs to free the journal
- [chunk-journal](chunk-journal.md): a journal in front of the replica files, on an SSD or on each disk
- [chunk-server-start](chunk-server-start.md): the JVM's start, and loading millions of replicas
- [inventory](inventory.md): starting without a listing of the replica files
- [open-replicas](open-replicas.md): a start with thousands of open replicas, and the limit of slow feeds
- [disks-without-an-ssd](disks-without-an-ssd.md): flushes, reads, slow feeds and tiny files on one hard disk
- [disk-scheduler](disk-scheduler.md): one I/O scheduler per disk
- [disk-health](disk-health.md): slow, hung and offline disks, and readers without a leader

## Recovery and repair

- [repair-and-recovery](repair-and-recovery.md): both as one reconciliation of reports with the log
- [repair-headroom](repair-headroom.md): repair in a full cluster, and past flapping servers
- [repair-pace](repair-pace.md): the rate of repair beside feeds and readers
- [packet-format](packet-format.md): packets that prove their framing, the mark of an unproven end, and the finalization of an upgrade
- [recovery-durability](recovery-durability.md): overlapping chunks, offline disks and damaged replicas
- [lease-storms](lease-storms.md): 9,000 sessions that survive a pause, or expire together
- [leader-congestion](leader-congestion.md): a leader whose clients fill its link, and the emulated roll-over against its targets
- [metadata-bursts](metadata-bursts.md): 100,000 feeds that roll over, or lose a building, at once
- [rebalancing](rebalancing.md): moving replicas to a new server
- [zones](zones.md): buildings above racks, and standby chunks
- [replica-sets](replica-sets.md): few servers share chunks, and how few
- [maintenance-mode](maintenance-mode.md): restarting one failure domain at a time

## Metadata servers

- [metadata-state](metadata-state.md): immutable inodes and contiguous extents
- [location-table](location-table.md): the locations of 940 million replicas in memory
- [edit-throughput](edit-throughput.md): peak edit rates, and latency during checkpoints
- [background-work](background-work.md): repair, deletion and `fsck` beside edits
- [cold-start](cold-start.md): the reports after a restart of all metadata servers
- [log-replay](log-replay.md): the same restart with a full log
- [metadata-group-limit](metadata-group-limit.md): the size at which one Raft group ends
- [full-file-system](full-file-system.md): deletes on a metadata disk that is full

## Raft

- [raft-log-storage](raft-log-storage.md): checksummed log files instead of RocksDB
- [raft-failover](raft-failover.md): elections, and the bridge to the event loop
- [leader-replacement](leader-replacement.md): replacing a silent or slow leader
- [vote-gate](vote-gate.md): members that return with an old or empty disk
- [membership](membership.md): membership changes, leadership transfer and rolling restarts
- [scheduled-backups](scheduled-backups.md): who writes them, and a retention that an old log cannot defeat
- [backup-and-restore](backup-and-restore.md): a restore that reuses no id and deletes no newer replica
- [salvage](salvage.md): a restore copies the lost log's bytes, instead of deciding its extents again

## Access and retention

- [security](security.md): tokens, grants and TLS
- [protecting-footage](protecting-footage.md): the `record` permission, legal holds and the audit log
- [retention-and-trash](retention-and-trash.md): the expiry clock, and reversible deletes
- [sharing-the-trash](sharing-the-trash.md): dividing the trash's limit among directories

## Runtime and tools

- [runtime-and-protocol](runtime-and-protocol.md): event loops, and one connection abstraction
- [tls-cpu](tls-cpu.md): what TLS costs per byte, against the cipher and the copy
- [transport](transport.md): the socket transport and its framing
- [name-service](name-service.md): connections during a DNS outage
- [monitoring](monitoring.md): metrics and the status page
- [file-times](file-times.md): the modification time of a growing file, and a change time that never decreases
- [launcher-and-local-cluster](launcher-and-local-cluster.md): process identity, and builds on first use
- [packaging](packaging.md): the release archive

## Verification

- [test-layout](test-layout.md): which module holds a test
- [test-strictness](test-strictness.md): checks that were lost after release 0.2.0, and restored
- [simulator](simulator.md): the deterministic simulator
- [planted-mistakes](planted-mistakes.md): deliberate defects that the simulator must catch
- [failure-scenarios](failure-scenarios.md): the public bugs of similar systems as scripted tests, and decommissioning
- [black-box-harness](black-box-harness.md): the history checker and the feed benchmark
- [black-box-runs](black-box-runs.md): the harness's runs, failed ones included
- [power-loss](power-loss.md): power loss and partitions on separate machines
- [promise-audit](promise-audit.md): all interfaces through all faults, checked against the guarantees
- [fuzzing](fuzzing.md): reaching the code behind the checksums
- [unflushed-tail-investigation](unflushed-tail-investigation.md): a recovered length that looked like no flush point
- [durability-review](durability-review.md): a search for data loss that the simulator cannot see
- [assumption-review](assumption-review.md): assumptions about libraries and the kernel, checked against their sources
- [design-review](design-review.md): a reading of the whole code along one flush and one recovery
