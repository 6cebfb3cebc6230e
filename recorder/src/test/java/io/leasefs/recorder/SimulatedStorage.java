package io.leasefs.recorder;

import com.google.protobuf.ByteString;
import io.leasefs.recorder.spool.SpoolStorage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** A spool's disk, with a size, a power loss that keeps only what was synced, and a hook before each change. */
final class SimulatedStorage implements SpoolStorage {
    interface ChangeHook {
        /** {@code partialChange} has a part of the effect, as a crash or a failure in the middle would. */
        void beforeChange(Runnable partialChange) throws IOException;
    }

    final Map<String, ByteString> filesByName = new TreeMap<>();
    final Map<String, ByteString> syncedFilesByName = new TreeMap<>();
    long diskBytes = 1L << 40;
    int spaceQueryCount;
    ChangeHook changeHook = _ -> {};

    long getUsedBytes(String namePrefix) {
        return sumSizes(filesByName, namePrefix);
    }

    long getSyncedBytes(String namePrefix) {
        return sumSizes(syncedFilesByName, namePrefix);
    }

    /** Lets another program take all the free space. */
    void fillDisk() {
        diskBytes = getUsedBytes("");
    }

    void cutPower() {
        filesByName.replaceAll((name, _) -> syncedFilesByName.getOrDefault(name, ByteString.EMPTY));
        filesByName.keySet().retainAll(syncedFilesByName.keySet());
    }

    /** The range must lie in one data file. */
    void overwriteInputWithZeros(long offset, int byteCount) {
        String name = filesByName.keySet().stream()
                .filter(candidate -> candidate.startsWith("data-") && parseOffset(candidate) <= offset)
                .toList()
                .getLast();
        storeBytes(name, (int) (offset - parseOffset(name)), ByteString.copyFrom(new byte[byteCount]));
    }

    void truncateInput(long endOffset) {
        filesByName.replaceAll((name, bytes) -> name.startsWith("data-")
                ? bytes.substring(0, Math.clamp(endOffset - parseOffset(name), 0, bytes.size()))
                : bytes);
    }

    @Override
    public String getLocation() {
        return "/spool";
    }

    @Override
    public Optional<Path> findPath(String name) {
        return Optional.empty();
    }

    @Override
    public long getUsableBytes() {
        spaceQueryCount++;
        return Math.max(0, diskBytes - getUsedBytes(""));
    }

    @Override
    public List<String> listFiles() {
        return List.copyOf(filesByName.keySet());
    }

    @Override
    public long getFileLength(String name) {
        return filesByName.getOrDefault(name, ByteString.EMPTY).size();
    }

    @Override
    public void readFile(String name, long position, ByteBuffer target) throws IOException {
        ByteString bytes = filesByName.get(name);
        if (bytes == null) {
            throw new NoSuchFileException(name);
        }
        bytes.substring((int) Math.min(position, bytes.size()), (int)
                        Math.min(position + target.remaining(), bytes.size()))
                .copyTo(target);
    }

    @Override
    public void writeFile(String name, long position, ByteBuffer bytes) throws IOException {
        ByteString content = ByteString.copyFrom(bytes.duplicate());
        changeHook.beforeChange(() -> storeBytes(name, (int) position, content.substring(0, content.size() / 2)));
        if (position + content.size() - getFileLength(name) > getUsableBytes()) {
            throw new IOException("No space left on device");
        }
        storeBytes(name, (int) position, content);
    }

    @Override
    public void truncateFile(String name, long length) {
        filesByName.computeIfPresent(name, (_, bytes) -> bytes.substring(0, (int) Math.min(length, bytes.size())));
    }

    @Override
    public void syncFile(String name) throws IOException {
        changeHook.beforeChange(() -> {});
        syncedFilesByName.compute(name, (_, _) -> filesByName.get(name));
    }

    @Override
    public void syncDirectory() {}

    @Override
    public void deleteFile(String name) throws IOException {
        changeHook.beforeChange(() -> {});
        filesByName.remove(name);
        syncedFilesByName.remove(name);
    }

    @Override
    public void close() {}

    private void storeBytes(String name, int position, ByteString content) {
        ByteString bytes = filesByName.getOrDefault(name, ByteString.EMPTY);
        filesByName.put(
                name,
                bytes.substring(0, position)
                        .concat(content)
                        .concat(bytes.substring(Math.min(bytes.size(), position + content.size()))));
    }

    private static long parseOffset(String dataFileName) {
        return Long.parseLong(dataFileName.substring("data-".length()));
    }

    private static long sumSizes(Map<String, ByteString> files, String namePrefix) {
        return files.entrySet().stream()
                .filter(file -> file.getKey().startsWith(namePrefix))
                .mapToLong(file -> file.getValue().size())
                .sum();
    }
}
