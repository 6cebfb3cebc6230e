package io.leasefs.benchmarks.lease;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The progress of every writer, in a mapped file, so that it outlives a writer process that is killed. */
public final class WriterTable {
    enum Column {
        /** 1 once the writer holds its lease and has flushed, if it flushes at all. */
        IS_READY,
        HAS_FAILED,
        ATTEMPTED_LENGTH,
        ACKNOWLEDGED_LENGTH,
        WORST_WAIT_MICROS
    }

    private static final int COLUMN_COUNT = Column.values().length;
    private static final VarHandle CELLS = ValueLayout.JAVA_LONG.varHandle();

    private final MemorySegment memory;
    private final int rowCount;

    public WriterTable(Path file, int rowCount) throws IOException {
        this.rowCount = rowCount;
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            memory = channel.map(
                    FileChannel.MapMode.READ_WRITE, 0, (long) rowCount * COLUMN_COUNT * Long.BYTES, Arena.ofAuto());
        }
    }

    long getValue(int row, Column column) {
        return (long) CELLS.getVolatile(memory, getOffset(row, column));
    }

    void setValue(int row, Column column, long value) {
        CELLS.setVolatile(memory, getOffset(row, column), value);
    }

    LongStream streamColumn(Column column) {
        return IntStream.range(0, rowCount).mapToLong(row -> getValue(row, column));
    }

    @SuppressWarnings("EnumOrdinal")
    private static long getOffset(int row, Column column) {
        return ((long) row * COLUMN_COUNT + column.ordinal()) * Long.BYTES;
    }
}
