package io.leasefs.recorder.spool;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The storage of a recorder without a spool directory. Its pages are pooled, so the input causes no garbage. */
public final class MemoryStorage implements SpoolStorage {
    private static final int PAGE_BYTES = 64 << 10;

    private static final class MemoryFile {
        final List<ByteBuf> pages = new ArrayList<>();
        long length;
    }

    private final Map<String, MemoryFile> filesByName = new HashMap<>();

    @Override
    public String getLocation() {
        return "memory";
    }

    @Override
    public Optional<Path> findPath(String name) {
        return Optional.empty();
    }

    @Override
    public long getUsableBytes() {
        return Long.MAX_VALUE;
    }

    @Override
    public synchronized List<String> listFiles() {
        return List.copyOf(filesByName.keySet());
    }

    @Override
    public synchronized long getFileLength(String name) {
        MemoryFile file = filesByName.get(name);
        return file == null ? 0 : file.length;
    }

    @Override
    public synchronized void readFile(String name, long position, ByteBuffer target) {
        MemoryFile file = filesByName.get(name);
        for (long offset = position; file != null && offset < file.length && target.hasRemaining(); ) {
            int index = (int) (offset % PAGE_BYTES);
            int byteCount = (int) Math.min(Math.min(PAGE_BYTES - index, target.remaining()), file.length - offset);
            target.put(file.pages.get((int) (offset / PAGE_BYTES)).nioBuffer(index, byteCount));
            offset += byteCount;
        }
    }

    @Override
    public synchronized void writeFile(String name, long position, ByteBuffer bytes) {
        MemoryFile file = filesByName.computeIfAbsent(name, _ -> new MemoryFile());
        long endPosition = position + bytes.remaining();
        while ((long) file.pages.size() * PAGE_BYTES < endPosition) {
            file.pages.add(PooledByteBufAllocator.DEFAULT.directBuffer(PAGE_BYTES, PAGE_BYTES));
        }
        for (long offset = position; offset < endPosition; ) {
            int index = (int) (offset % PAGE_BYTES);
            int byteCount = (int) Math.min(PAGE_BYTES - index, endPosition - offset);
            file.pages
                    .get((int) (offset / PAGE_BYTES))
                    .setBytes(index, bytes.slice(bytes.position() + (int) (offset - position), byteCount));
            offset += byteCount;
        }
        file.length = Math.max(file.length, endPosition);
    }

    @Override
    public synchronized void truncateFile(String name, long length) {
        MemoryFile file = filesByName.get(name);
        if (file != null) {
            file.length = Math.min(file.length, length);
        }
    }

    @Override
    public void syncFile(String name) {}

    @Override
    public void syncDirectory() {}

    @Override
    public synchronized void deleteFile(String name) {
        MemoryFile file = filesByName.remove(name);
        if (file != null) {
            file.pages.forEach(ByteBuf::release);
        }
    }

    @Override
    public synchronized void close() {
        listFiles().forEach(this::deleteFile);
    }
}
