package io.leasefs.gateway.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Answers a request whose transfer can outlast the timeouts of clients and proxies. As S3 does, it then sends status 200 and spaces,
 * and finally the result or an {@code Error} element. AWS's SDKs report that element. Some other clients ignore it, so
 * their connection is reset after it.
 */
final class SlowResponse {
    /** By default, the AWS SDK for C++ fails a request that receives less than one byte per second for 3 s. */
    private static final Duration KEEPALIVE_INTERVAL = Duration.ofSeconds(1);

    private static final int KEEPALIVE_BYTES = 16;
    private static final String AWS_SDK_HEADER = "amz-sdk-invocation-id";

    interface Work {
        /**
         * Runs on another thread, and must not use the response. It calls {@code onTransferStart} when the checks that precede its
         * transfer have passed. Until then a failure has its own status, however long the checks take.
         */
        XmlDocument computeResult(Runnable onTransferStart) throws IOException;
    }

    private SlowResponse() {}

    static void sendResult(WriteRequest request, Work work) throws IOException {
        var checksEnded = new CountDownLatch(1);
        var task = new FutureTask<>(() -> work.computeResult(checksEnded::countDown));
        Thread worker = Thread.ofVirtual().name("s3-copy").start(() -> {
            task.run();
            checksEnded.countDown();
        });
        try {
            Uninterruptibles.awaitUninterruptibly(checksEnded);
            XmlDocument result = pollResult(task);
            if (result != null) {
                result.sendDocument(request.exchange());
            } else {
                request.exchange().sendOutput(XmlDocument.CONTENT_TYPE, output -> streamResult(request, task, output));
            }
        } finally {
            // A client that has disconnected repeats its request.
            worker.interrupt();
            Uninterruptibles.joinUninterruptibly(worker);
        }
    }

    private static void streamResult(WriteRequest request, Future<XmlDocument> task, OutputStream output)
            throws IOException {
        output.write(XmlDocument.DECLARATION.getBytes(UTF_8));
        XmlDocument result = null;
        while (result == null) {
            output.write(" ".repeat(KEEPALIVE_BYTES).getBytes(UTF_8));
            try {
                result = pollResult(task);
            } catch (IOException error) {
                S3Exception failure = request.translateError(error);
                writeRoot(failure.toDocument(), output);
                if (request.exchange().getHeader(AWS_SDK_HEADER).isEmpty()) {
                    throw failure;
                }
                return;
            }
        }
        writeRoot(result, output);
    }

    private static void writeRoot(XmlDocument document, OutputStream output) throws IOException {
        output.write(document.finishDocument()
                .substring(XmlDocument.DECLARATION.length())
                .getBytes(UTF_8));
    }

    /** Returns null if the task is still running after the interval. */
    private static @Nullable XmlDocument pollResult(Future<XmlDocument> task) throws IOException {
        try {
            return task.get(KEEPALIVE_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
        } catch (TimeoutException _) {
            return null;
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the copy was interrupted");
        } catch (ExecutionException error) {
            if (error.getCause() instanceof IOException cause) {
                throw cause;
            }
            throw new IllegalStateException(error.getCause());
        }
    }
}
