package io.leasefs.client.playback;

import io.leasefs.client.FootageClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Runs many small reads at once. */
final class Futures {
    static final int MAX_PENDING_COUNT = 48;

    private Futures() {}

    /** Returns the results in the order of {@code inputs}. */
    static <T, R> List<R> mapInParallel(List<T> inputs, Function<T, CompletableFuture<R>> operation)
            throws IOException {
        var futures = new ArrayList<CompletableFuture<R>>();
        var results = new ArrayList<R>();
        while (results.size() < inputs.size()) {
            if (futures.size() < Math.min(inputs.size(), results.size() + MAX_PENDING_COUNT)) {
                futures.add(operation.apply(inputs.get(futures.size())));
            } else {
                results.add(FootageClient.waitForResult(futures.get(results.size())));
            }
        }
        return results;
    }
}
