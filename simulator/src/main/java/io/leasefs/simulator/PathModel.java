package io.leasefs.simulator;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import io.leasefs.protocol.wire.CreateFile;
import io.leasefs.protocol.wire.Delete;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.MakeDirectory;
import io.leasefs.protocol.wire.Rename;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The specification of the directory tree, as a flat map from normalized path to file id. It shares no code with the
 * server. Each operation returns {@link #SUCCESS}, or the expected error and changes nothing.
 */
final class PathModel {
    static final ErrorCode SUCCESS = ErrorCode.ERROR_CODE_UNSPECIFIED;
    static final long DIRECTORY = 0;
    static final long ABSENT = -1;

    private final TreeMap<String, Long> entries;

    /** The deleted trees of each path, the next one to restore last. A copy of the model does not have them. */
    private final ListMultimap<String, Map<String, Long>> deletedTrees = ArrayListMultimap.create();

    private final Set<Map<String, Long>> incompleteTrees = Sets.newIdentityHashSet();

    PathModel() {
        entries = new TreeMap<>(Map.of("/", DIRECTORY));
    }

    PathModel(PathModel original) {
        entries = new TreeMap<>(original.entries);
    }

    /** Returns a file id, {@link #DIRECTORY} or {@link #ABSENT}. */
    long getEntry(String path) {
        return entries.getOrDefault(path, ABSENT);
    }

    /** Returns every entry below {@code path}, as a view. */
    SortedMap<String, Long> getDescendants(String path) {
        return path.equals("/") ? entries.tailMap("/", false) : entries.subMap(path + "/", path + "0");
    }

    boolean containsFile(long fileId) {
        return entries.containsValue(fileId);
    }

    ErrorCode checkFile(String path) {
        long entry = getEntry(path);
        return entry == ABSENT ? ErrorCode.NOT_FOUND : entry == DIRECTORY ? ErrorCode.IS_DIRECTORY : SUCCESS;
    }

    ErrorCode makeDirectory(MakeDirectory request) {
        long entry = getEntry(request.getPath());
        if (entry != ABSENT) {
            return entry == DIRECTORY && request.getCreateParents() ? SUCCESS : ErrorCode.ALREADY_EXISTS;
        }
        ErrorCode code = checkParent(request.getPath(), request.getCreateParents());
        if (code == SUCCESS) {
            putEntry(request.getPath(), DIRECTORY);
        }
        return code;
    }

    ErrorCode checkCreate(CreateFile request) {
        long entry = getEntry(request.getPath());
        if (entry == ABSENT) {
            return checkParent(request.getPath(), request.getCreateParents());
        }
        return request.getOverwrite() ? checkFile(request.getPath()) : ErrorCode.ALREADY_EXISTS;
    }

    /** Adds or replaces an entry, and creates its missing ancestors. */
    void putEntry(String path, long entry) {
        if (entry != DIRECTORY) {
            moveToTrash(path);
        }
        entries.put(path, entry);
        if (getEntry(getParent(path)) == ABSENT) {
            putEntry(getParent(path), DIRECTORY);
        }
    }

    ErrorCode renamePath(Rename request) {
        String sourcePath = request.getSourcePath();
        String targetPath = request.getTargetPath();
        long source = getEntry(sourcePath);
        if (source == ABSENT || sourcePath.equals(targetPath)) {
            return source == ABSENT ? ErrorCode.NOT_FOUND : SUCCESS;
        }
        ErrorCode code = checkRenameTarget(request, source == DIRECTORY);
        if (code == SUCCESS) {
            var descendants = new TreeMap<>(getDescendants(sourcePath));
            removeTree(sourcePath);
            moveToTrash(targetPath);
            entries.put(targetPath, source);
            descendants.forEach((path, entry) -> entries.put(targetPath + path.substring(sourcePath.length()), entry));
        }
        return code;
    }

    ErrorCode deletePath(Delete request) {
        if (getEntry(request.getPath()) == ABSENT) {
            return ErrorCode.NOT_FOUND;
        }
        if (!request.getRecursive() && !getDescendants(request.getPath()).isEmpty()) {
            return ErrorCode.DIRECTORY_NOT_EMPTY;
        }
        if (!request.getPermanent()) {
            moveToTrash(request.getPath());
        }
        removeTree(request.getPath());
        return SUCCESS;
    }

    /** Restores the most recent deletion of {@code path} in place. */
    ErrorCode restorePath(String path) {
        if (!deletedTrees.containsKey(path)) {
            return ErrorCode.NOT_FOUND;
        }
        ErrorCode code = getEntry(path) == ABSENT ? checkParent(path, true) : ErrorCode.ALREADY_EXISTS;
        if (code == SUCCESS) {
            deletedTrees.get(path).removeLast().forEach(this::putEntry);
        }
        return code;
    }

    List<String> listDeletedPaths() {
        return deletedTrees.keySet().stream().sorted().toList();
    }

    /** Puts a file that never had {@code path} in the trash, under that path. A restore prefers every complete deletion to it. */
    void addDeletedFile(String path, long fileId) {
        Map<String, Long> tree = Map.of(path, fileId);
        List<Map<String, Long>> trees = deletedTrees.get(path);
        trees.add((int) trees.stream().filter(incompleteTrees::contains).count(), tree);
        incompleteTrees.add(tree);
    }

    void purgeDeletions(String path) {
        deletedTrees.removeAll(path);
    }

    private void moveToTrash(String path) {
        var tree = new TreeMap<>(getDescendants(path));
        if (getEntry(path) > DIRECTORY || !tree.isEmpty()) {
            tree.put(path, getEntry(path));
            deletedTrees.put(path, tree);
            removeTree(path);
        }
    }

    static String getParent(String path) {
        return path.substring(0, Math.max(1, path.lastIndexOf('/')));
    }

    private ErrorCode checkRenameTarget(Rename request, boolean isDirectory) {
        String targetPath = request.getTargetPath();
        long target = getEntry(targetPath);
        if (isDirectory && targetPath.startsWith(request.getSourcePath() + "/")) {
            return ErrorCode.INVALID_ARGUMENT;
        } else if (target == ABSENT) {
            return checkParent(targetPath, false);
        } else if (!request.getOverwrite()) {
            return ErrorCode.ALREADY_EXISTS;
        } else if (isDirectory != (target == DIRECTORY)) {
            return isDirectory ? ErrorCode.NOT_DIRECTORY : ErrorCode.IS_DIRECTORY;
        }
        return getDescendants(targetPath).isEmpty() ? SUCCESS : ErrorCode.DIRECTORY_NOT_EMPTY;
    }

    private ErrorCode checkParent(String path, boolean createsParents) {
        String ancestor = getParent(path);
        while (getEntry(ancestor) == ABSENT) {
            ancestor = getParent(ancestor);
        }
        if (getEntry(ancestor) != DIRECTORY) {
            return ErrorCode.NOT_DIRECTORY;
        }
        return createsParents || ancestor.equals(getParent(path)) ? SUCCESS : ErrorCode.NOT_FOUND;
    }

    private void removeTree(String path) {
        getDescendants(path).clear();
        entries.remove(path);
    }
}
