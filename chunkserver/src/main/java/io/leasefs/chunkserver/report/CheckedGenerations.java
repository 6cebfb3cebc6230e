package io.leasefs.chunkserver.report;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.volume.Volume;
import io.leasefs.chunkserver.volume.VolumeSet;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The generation whose log has confirmed the extents of each disk's sealed replicas. A marker file on the disk records it. Without that file the
 * check is repeated, so it needs no sync. Confined to the server's loop.
 */
final class CheckedGenerations {
    private static final Logger LOG = LoggerFactory.getLogger(CheckedGenerations.class);
    private static final String MARKER_PREFIX = "checked-generation-";

    private final EventLoop loop;
    private final VolumeSet volumes;
    private final Map<Volume, Integer> generationsByVolume = new LinkedHashMap<>();

    CheckedGenerations(EventLoop loop, VolumeSet volumes) {
        this.loop = loop;
        this.volumes = volumes;
    }

    /** Returns the lowest generation of the disks in service. It is 0 for a disk whose marker has not been read. A server without a disk has nothing to check. */
    int getMinGeneration() {
        return volumes.listWorkingVolumes().stream()
                .mapToInt(this::getGeneration)
                .min()
                .orElse(Integer.MAX_VALUE);
    }

    /** Omits the disks whose replicas are not all in the table yet. */
    List<Volume> listUncheckedVolumes(int generation) {
        return volumes.listWorkingVolumes().stream()
                .filter(volume -> getGeneration(volume) < generation && !volumes.isReturning(volume))
                .toList();
    }

    /** Looks for the marker of {@code generation}. Never fails. */
    CompletableFuture<Void> loadMarker(Volume volume, int generation) {
        Disk disk = volume.getAttachedDisk().disk();
        return DiskTasks.submitAction(
                        volume.getAttachedDisk().backgroundExecutor(),
                        loop,
                        () -> disk.openFile(MARKER_PREFIX + generation).close())
                .thenRun(() -> setGeneration(volume, generation))
                .exceptionally(_ -> null);
    }

    void storeMarker(Volume volume, int generation) {
        if (volume.isFailed()) {
            return;
        }
        setGeneration(volume, generation);
        Disk disk = volume.getAttachedDisk().disk();
        DiskTasks.handleResult(
                loop,
                DiskTasks.submitAction(
                        volume.getAttachedDisk().backgroundExecutor(),
                        loop,
                        () -> disk.createFile(MARKER_PREFIX + generation).close()),
                _ -> {},
                error -> LOG.warn(
                        "Cannot record the check of generation {} on disk {}: {}",
                        generation,
                        volume.getName(),
                        error.toString()));
    }

    private int getGeneration(Volume volume) {
        return generationsByVolume.getOrDefault(volume, 0);
    }

    /** Lasts until the next restart, unless the disk has a marker. */
    void setGeneration(Volume volume, int generation) {
        generationsByVolume.keySet().removeIf(Volume::isFailed);
        generationsByVolume.merge(volume, generation, Math::max);
    }
}
