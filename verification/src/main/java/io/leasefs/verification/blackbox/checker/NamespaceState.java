package io.leasefs.verification.blackbox.checker;

import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.verification.blackbox.history.Operation;
import io.leasefs.verification.blackbox.history.OperationType;
import io.leasefs.verification.blackbox.history.Request;
import io.leasefs.verification.blackbox.history.Response.Entry;
import io.leasefs.verification.blackbox.history.Response.Outcome;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The sequential specification of one directory tree. Immutable. The tree's own path is the empty string.
 *
 * <p>An inode's id is unbound until a response first shows it, and every later response must agree.
 */
record NamespaceState(Map<String, Inode> inodes) implements SequentialState {
    private static final long UNBOUND_ID = 0;
    private static final Inode NEW_DIRECTORY = new Inode(true, UNBOUND_ID);
    static final NamespaceState EMPTY = new NamespaceState(Map.of("", NEW_DIRECTORY));

    record Inode(boolean directory, long id) {}

    @Override
    public @Nullable NamespaceState applyOperation(Operation operation) {
        Request request = operation.request();
        Set<ErrorCode> errors = findErrors(request);
        if (operation.hasOutcome(Outcome.REJECTED)) {
            return errors.stream().map(ErrorCode::name).anyMatch(operation.response()::isRejectedWith) ? this : null;
        }
        if (!errors.isEmpty()) {
            return null;
        }
        String path = request.path();
        List<Entry> entries = operation.response().entries();
        return switch (request.type()) {
            case STAT -> matchEntries(entries, path::equals);
            case LIST -> matchEntries(entries, isFile(path) ? path::equals : child -> isChild(child, path));
            case FINAL_TREE -> matchEntries(entries, child -> !child.isEmpty());
            default -> applyEdit(request, entries);
        };
    }

    /** Returns every error that applies. The interface does not say which of several is reported. */
    private Set<ErrorCode> findErrors(Request request) {
        Set<ErrorCode> errors = EnumSet.noneOf(ErrorCode.class);
        String path = request.path();
        OperationType type = request.type();
        switch (type) {
            case MKDIR, CREATE -> {
                addParentErrors(path, errors);
                addErrorIf(inodes.containsKey(path), ErrorCode.ALREADY_EXISTS, errors);
            }
            case MKDIR_WITH_PARENTS -> {
                addErrorIf(isFile(path) || hasFileAncestor(path), ErrorCode.NOT_DIRECTORY, errors);
                addErrorIf(isFile(path), ErrorCode.ALREADY_EXISTS, errors);
            }
            case MKDIR_IF_ABSENT -> {
                addParentErrors(path, errors);
                addErrorIf(isFile(path), ErrorCode.ALREADY_EXISTS, errors);
            }
            case CREATE_OVERWRITE -> {
                addParentErrors(path, errors);
                addErrorIf(isDirectory(path), ErrorCode.IS_DIRECTORY, errors);
            }
            case RENAME, RENAME_OVERWRITE ->
                addRenameErrors(path, request.targetPath(), type == OperationType.RENAME_OVERWRITE, errors);
            default -> {
                addLookupErrors(path, errors);
                addErrorIf(type == OperationType.DELETE && hasChildren(path), ErrorCode.DIRECTORY_NOT_EMPTY, errors);
            }
        }
        return errors;
    }

    private void addRenameErrors(String source, String target, boolean overwrite, Set<ErrorCode> errors) {
        addLookupErrors(source, errors);
        if (source.equals(target)) {
            return;
        }
        addParentErrors(target, errors);
        addErrorIf(target.startsWith(source + "/"), ErrorCode.INVALID_ARGUMENT, errors);
        addErrorIf(!overwrite && inodes.containsKey(target), ErrorCode.ALREADY_EXISTS, errors);
        addErrorIf(isFile(source) && isDirectory(target), ErrorCode.IS_DIRECTORY, errors);
        addErrorIf(isDirectory(source) && isFile(target), ErrorCode.NOT_DIRECTORY, errors);
        addErrorIf(hasChildren(target), ErrorCode.DIRECTORY_NOT_EMPTY, errors);
    }

    private void addLookupErrors(String path, Set<ErrorCode> errors) {
        addErrorIf(!inodes.containsKey(path), ErrorCode.NOT_FOUND, errors);
        addErrorIf(hasFileAncestor(path), ErrorCode.NOT_DIRECTORY, errors);
    }

    private void addParentErrors(String path, Set<ErrorCode> errors) {
        addErrorIf(!inodes.containsKey(getParent(path)), ErrorCode.NOT_FOUND, errors);
        addErrorIf(hasFileAncestor(path), ErrorCode.NOT_DIRECTORY, errors);
    }

    private static void addErrorIf(boolean condition, ErrorCode code, Set<ErrorCode> errors) {
        if (condition) {
            errors.add(code);
        }
    }

    private NamespaceState applyEdit(Request request, List<Entry> createdEntries) {
        Map<String, Inode> next = new TreeMap<>(inodes);
        String path = request.path();
        switch (request.type()) {
            case MKDIR, MKDIR_IF_ABSENT, MKDIR_WITH_PARENTS -> {
                for (String ancestor = path; !ancestor.isEmpty(); ancestor = getParent(ancestor)) {
                    next.putIfAbsent(ancestor, NEW_DIRECTORY);
                }
            }
            case CREATE, CREATE_OVERWRITE -> {
                long id = createdEntries.isEmpty()
                        ? UNBOUND_ID
                        : createdEntries.getFirst().inodeId();
                next.put(path, new Inode(false, id));
            }
            case DELETE, DELETE_RECURSIVE -> next.keySet().removeIf(other -> isInSubtree(other, path));
            case RENAME, RENAME_OVERWRITE -> {
                next.keySet().removeIf(other -> isInSubtree(other, path));
                inodes.forEach((other, inode) -> {
                    if (isInSubtree(other, path)) {
                        next.put(request.targetPath() + other.substring(path.length()), inode);
                    }
                });
            }
            default -> throw new IllegalArgumentException("type " + request.type() + " is not a namespace edit");
        }
        return new NamespaceState(next);
    }

    private @Nullable NamespaceState matchEntries(List<Entry> entries, Predicate<String> isSelected) {
        List<String> expectedPaths =
                inodes.keySet().stream().filter(isSelected).sorted().toList();
        if (!expectedPaths.equals(entries.stream().map(Entry::path).sorted().toList())) {
            return null;
        }
        Map<String, Inode> next = new TreeMap<>(inodes);
        for (Entry entry : entries) {
            if (entry.inodeId() == Entry.UNREPORTED_ID && entry.directory() == isDirectory(entry.path())) {
                continue;
            }
            Inode observed = new Inode(entry.directory(), entry.inodeId());
            Inode expected = next.put(entry.path(), observed);
            if (!observed.equals(expected) && !new Inode(entry.directory(), UNBOUND_ID).equals(expected)) {
                return null;
            }
        }
        return new NamespaceState(next);
    }

    private boolean isFile(String path) {
        return inodes.containsKey(path) && !isDirectory(path);
    }

    private boolean isDirectory(String path) {
        Inode inode = inodes.get(path);
        return inode != null && inode.directory();
    }

    private boolean hasChildren(String path) {
        return inodes.keySet().stream().anyMatch(other -> isChild(other, path));
    }

    private boolean hasFileAncestor(String path) {
        return !path.isEmpty() && (isFile(getParent(path)) || hasFileAncestor(getParent(path)));
    }

    private static boolean isChild(String path, String parent) {
        return !path.isEmpty() && getParent(path).equals(parent);
    }

    private static boolean isInSubtree(String path, String root) {
        return path.equals(root) || path.startsWith(root + "/");
    }

    private static String getParent(String path) {
        return path.substring(0, path.lastIndexOf('/'));
    }
}
