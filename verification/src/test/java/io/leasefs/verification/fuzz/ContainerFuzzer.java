package io.leasefs.verification.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.leasefs.media.BoundaryScanner;
import io.leasefs.media.Containers;
import io.leasefs.media.ScannedInput;
import io.leasefs.media.SyntheticContainers;
import io.leasefs.media.scan.InputFormat;
import io.leasefs.media.scan.ScanPosition;
import io.leasefs.media.scan.Span;
import io.leasefs.media.splice.Container;
import io.leasefs.media.splice.Remuxer;
import io.leasefs.media.splice.Transition;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Builds a valid container, may mutate its headers or restart it at any offset, and scans it in pieces of any size. {@link ScannedInput}
 * asserts that each byte is classified exactly once.
 */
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
        var fuzzer = new ContainerFuzzer(Bytes.concat(
                SyntheticContainers.createProgramTables(256, 3, 0x21).toArray(byte[][]::new)));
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

    static void runMatroska(FuzzInput input) {
        var fuzzer = new ContainerFuzzer(SyntheticContainers.createMatroskaHeader());
        for (int count = input.readIndex(MAX_UNIT_COUNT); count > 0; count--) {
            fuzzer.addUnit(List.of(SyntheticContainers.createCluster(
                    input.readChance(2), !input.readChance(3), input.readBytes(input.readIndex(16)))));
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
        boolean isRestarted = input.readChance(4);
        if (isRestarted) {
            bytes = Bytes.concat(
                    Arrays.copyOf(bytes, input.readIndex(bytes.length)), input.readBytes(input.readIndex(4)), bytes);
        }
        boolean isIntact = mutationCount == 0 && !isRestarted;
        checkBoundaries(input, bytes, isIntact);
        checkClassification(input, bytes, isIntact);
        remuxStream(input, bytes);
    }

    /** A clip of any stored bytes may fail only with an {@link IOException}. */
    private static void remuxStream(FuzzInput input, byte[] bytes) {
        Container container = Containers.parseHeader(ByteBuffer.wrap(bytes));
        if (container == null) {
            return;
        }
        container.listTimestamps(ByteBuffer.wrap(bytes));
        try {
            Remuxer remuxer = container.createRemuxer(OutputStream.nullOutputStream());
            for (int offset : new int[] {0, input.readIndex(bytes.length)}) {
                remuxer.copyFrames(
                        container,
                        new ByteArrayInputStream(bytes, offset, bytes.length - offset),
                        offset,
                        List.of(Transition.values()).get(input.readIndex(Transition.values().length)));
                container.listFrameDigests(
                        ByteBuffer.wrap(bytes, offset, bytes.length - offset).slice(), offset);
                container
                        .createFrameScanner()
                        .scanFrames(
                                ByteBuffer.wrap(bytes, offset, bytes.length - offset)
                                        .slice(),
                                offset,
                                true,
                                frame -> {});
            }
        } catch (IOException error) {
            assertThat(error).hasMessageMatching("(the MP4 fragment|a Matroska block) .*");
        }
    }

    private void checkBoundaries(FuzzInput input, byte[] bytes, boolean isIntact) {
        var scanner = new BoundaryScanner();
        for (int offset = 0; offset < bytes.length; ) {
            int byteCount = readPieceBytes(input, bytes.length - offset);
            long previousBoundary = scanner.getBoundary();
            long settledOffset = scanner.getSettledOffset();
            scanner.scanBytes(ByteBuffer.wrap(bytes, offset, byteCount));
            offset += byteCount;
            if (scanner.getBoundary() != previousBoundary) {
                assertThat(scanner.getBoundary()).isBetween(settledOffset, (long) offset);
            }
            if (isIntact) {
                assertThat(validBoundaries).contains(scanner.getBoundary());
            }
        }
    }

    private void checkClassification(FuzzInput input, byte[] bytes, boolean isIntact) {
        var splitInput = new ScannedInput();
        var flushedInput = new ScannedInput();
        ScanPosition position = splitInput.scanner.getPosition();
        for (int offset = 0; offset < bytes.length; ) {
            byte[] piece = Arrays.copyOfRange(bytes, offset, offset + readPieceBytes(input, bytes.length - offset));
            position = offset <= bytes.length / 2 ? splitInput.scanner.getPosition() : position;
            splitInput.scanBytes(piece);
            flushedInput.scanBytes(piece).scanner.forceBoundary();
            offset += piece.length;
        }
        splitInput.endInput().assertSameEvents(ScannedInput.scanAll(bytes));
        flushedInput.endInput();
        new ScannedInput(InputFormat.AUTO, position)
                .scanBytes(Arrays.copyOfRange(bytes, (int) position.offset(), bytes.length))
                .endInput();
        if (isIntact) {
            assertThat(splitInput.spans)
                    .filteredOn(span -> span.kind() == Span.Kind.UNIT)
                    .allMatch(span -> validBoundaries.contains(span.endOffset()));
        }
    }

    private static int readPieceBytes(FuzzInput input, int remainingBytes) {
        return Math.min(remainingBytes, 256 - input.readIndex(256));
    }
}
