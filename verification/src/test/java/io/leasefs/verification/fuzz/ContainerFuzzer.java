package io.leasefs.verification.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.leasefs.media.BoundaryScanner;
import io.leasefs.media.ContainerFormat;
import io.leasefs.media.EntryPoint;
import io.leasefs.media.SplitListener;
import io.leasefs.media.SyntheticContainers;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Builds a valid container, may mutate its headers, and scans it in pieces of any size. */
final class ContainerFuzzer {
    private static final int MAX_UNIT_COUNT = 16;
    private static final int MAX_MUTATION_COUNT = 6;
    private static final int MUTATED_PREFIX_BYTES = 100;

    private final ByteArrayOutputStream stream = new ByteArrayOutputStream();
    private final List<Integer> partOffsets = new ArrayList<>();
    private final Set<Long> validBoundaries = new HashSet<>(Set.of(0L));

    private ContainerFuzzer(byte[] header) {
        addPart(header);
    }

    static void runTransportStream(FuzzInput input) {
        var fuzzer = new ContainerFuzzer(SyntheticContainers.createTablePacket());
        for (int count = input.readIndex(MAX_UNIT_COUNT); count > 0; count--) {
            fuzzer.addUnit(SyntheticContainers.createPesPackets(
                    256 + input.readIndex(3), 1 + input.readIndex(1200), input.readChance(2)));
        }
        fuzzer.scanStream(input);
    }

    static void runFragmentedMp4(FuzzInput input) {
        var fuzzer = new ContainerFuzzer(SyntheticContainers.createMp4Header());
        for (int count = input.readIndex(MAX_UNIT_COUNT); count > 0; count--) {
            fuzzer.addUnit(List.of(SyntheticContainers.createFragment(input.readBytes(input.readIndex(16)))));
        }
        fuzzer.scanStream(input);
    }

    private void addUnit(List<byte[]> parts) {
        parts.forEach(this::addPart);
        validBoundaries.add((long) stream.size());
    }

    private void addPart(byte[] part) {
        partOffsets.add(stream.size());
        stream.writeBytes(part);
    }

    private void scanStream(FuzzInput input) {
        byte[] bytes = stream.toByteArray();
        int mutationCount = input.readIndex(MAX_MUTATION_COUNT);
        for (int index = 0; index < mutationCount; index++) {
            int partOffset = input.readElement(partOffsets);
            input.mutateBytes(bytes, partOffset, Math.min(bytes.length, partOffset + MUTATED_PREFIX_BYTES));
        }
        var scanner = new BoundaryScanner(new CheckingListener(bytes.length));
        long unstructuredEndOffset = 0;
        for (int offset = 0; offset < bytes.length; ) {
            int byteCount = Math.min(bytes.length - offset, 256 - input.readIndex(256));
            long previousBoundary = scanner.getBoundary();
            scanner.scanBytes(ByteBuffer.wrap(bytes, offset, byteCount));
            long boundary = scanner.getBoundary();
            if (boundary != previousBoundary) {
                assertThat(boundary)
                        .isBetween(
                                Math.max(previousBoundary, offset - BoundaryScanner.MAX_LOOKAHEAD_BYTES),
                                (long) offset + byteCount);
            }
            if (scanner.getFormat() == ContainerFormat.UNSTRUCTURED) {
                unstructuredEndOffset = boundary;
            }
            if (mutationCount == 0) {
                assertThat(validBoundaries).contains(boundary);
            }
            offset += byteCount;
        }
        var unsplitScanner = new BoundaryScanner(new CheckingListener(bytes.length));
        unsplitScanner.scanBytes(ByteBuffer.wrap(bytes));
        assertThat(scanner.getBoundary()).isEqualTo(Math.max(unstructuredEndOffset, unsplitScanner.getBoundary()));
    }

    private record CheckingListener(long streamBytes) implements SplitListener {
        @Override
        public void addEntryPoint(EntryPoint entryPoint) {
            assertThat(entryPoint.offset()).isBetween(0L, streamBytes);
        }

        @Override
        public void replaceBytes(long offset, ByteString replacement) {
            assertThat(offset + replacement.size()).isLessThanOrEqualTo(streamBytes);
        }
    }
}
