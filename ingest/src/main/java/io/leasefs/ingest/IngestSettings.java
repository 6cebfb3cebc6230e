package io.leasefs.ingest;

/**
 * The identity and the limits of an ingest server.
 *
 * @param storageId random, not 0, and kept with the spools
 * @param spoolBytes the capacity of each feed's spool
 */
public record IngestSettings(
        String clusterId, String name, String failureDomain, long storageId, int maxFeedCount, long spoolBytes) {}
