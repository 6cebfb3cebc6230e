package io.leasefs.cli.record;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class AcknowledgementPrinterTest {
    @Test
    void neverWaitsForBlockedOutputAndKeepsLastLength() {
        var unblocked = new CompletableFuture<Boolean>();
        var lengths = new ConcurrentLinkedQueue<Long>();
        long lastLength = 2L * AcknowledgementPrinter.MAX_PENDING_COUNT;
        try (var printer = new AcknowledgementPrinter(length -> {
            unblocked.join();
            lengths.add(length);
        })) {
            LongStream.rangeClosed(1, lastLength).forEach(printer::printLength);
            unblocked.complete(true);
        }

        assertThat(lengths.stream().toList()).isSorted().endsWith(lastLength);
    }
}
