package io.leasefs.metadata.report;

import io.leasefs.metadata.location.LocationTable;
import io.leasefs.metadata.namespace.FileInode;

/** The location table and the slots that it refers to. It can be filled with an image's files before the state exists. */
public final class LocationStore {
    final SlotTable slots = new SlotTable();
    final LocationTable table = new LocationTable(slots::getSlotOwners);

    /** Adds a file of an image. Any thread may call it. */
    public void addFile(FileInode file) {
        if (file.extents().getCount() > 0) {
            table.putFile(file);
        }
    }
}
