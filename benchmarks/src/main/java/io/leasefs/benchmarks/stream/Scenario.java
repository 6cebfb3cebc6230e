package io.leasefs.benchmarks.stream;

import io.leasefs.benchmarks.measurement.Measurement;
import io.leasefs.benchmarks.store.FeedStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;

/** A sequence of measurements in one directory. */
public interface Scenario {
    void runMeasurements(FeedStore store, String directory, LoadDriver driver, Consumer<Measurement> results)
            throws IOException, InterruptedException;

    /** Runs in a new directory, which is kept as evidence if the run fails, and closes {@code store}. */
    default MeasurementReport runBenchmark(FeedStore store, LoadDriver driver)
            throws IOException, InterruptedException {
        String directory = "/bench-" + UUID.randomUUID();
        List<Measurement> measurements = new ArrayList<>();
        try (store) {
            store.createDirectory(directory);
            try {
                runMeasurements(store, directory, driver, measurements::add);
            } catch (IOException e) {
                return new MeasurementReport(false, measurements, List.of(String.valueOf(e.getMessage())));
            }
            store.deletePath(directory);
            return new MeasurementReport(true, measurements, List.of());
        }
    }
}
