package io.leasefs.chunkserver.store;

import io.leasefs.chunkserver.store.file.FileReplicaStoreTest.FileStoreType;
import io.leasefs.chunkserver.store.migration.LogStoreType;

/** What a test's first process writes. A log has only packets of version 1, and each restart migrates it. */
enum DiskFormat {
    LOG,
    FILE;

    StoreFixture createFixture(long seed) {
        return new StoreFixture(this == LOG ? new LogStoreType() : new FileStoreType(), seed, null);
    }
}
