package io.leasefs.chunkserver.store.log;

import io.leasefs.chunkserver.disk.AttachedDisk;
import io.leasefs.protocol.runtime.EventLoop;

/** The parts of a loaded {@link LogReplicaStore} that its replicas and its background work share. */
record OpenLog(
        EventLoop loop,
        AttachedDisk attachedDisk,
        Catalog catalog,
        LogReader reader,
        LogWriter writer,
        IndexCommitter indexCommitter) {}
