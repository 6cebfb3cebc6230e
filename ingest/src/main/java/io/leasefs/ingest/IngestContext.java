package io.leasefs.ingest;

import io.leasefs.client.AsyncClient;

/** What all feeds of an ingest server share. */
record IngestContext(IngestHost host, AsyncClient client, IngestSettings settings) {}
