package io.leasefs.protocol;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A path of nested failure domains, outermost first, such as {@code building-1/rack-7}. The servers of one domain can
 * fail together. A path of one level is a rack, and the empty path is the whole cluster.
 */
public final class FailureDomain {
    public static final FailureDomain ROOT = new FailureDomain(ImmutableList.of());

    /** Placement compares dozens of domains per chunk. With one object per domain and level, they all stay in the processor's cache. */
    private static final Interner<FailureDomain> DOMAINS = Interners.newWeakInterner();

    private static final Interner<String> LEVELS = Interners.newWeakInterner();
    private static final Splitter LEVEL_SPLITTER = Splitter.on('/').omitEmptyStrings();

    private final ImmutableList<String> levels;

    private final int hashCode;

    private FailureDomain(ImmutableList<String> levels) {
        this.levels = levels;
        hashCode = levels.hashCode();
    }

    /** Accepts any text. Empty levels are ignored, so {@code /a//b/} equals {@code a/b}. */
    public static FailureDomain parse(String path) {
        return DOMAINS.intern(new FailureDomain(
                LEVEL_SPLITTER.splitToStream(path).map(LEVELS::intern).collect(ImmutableList.toImmutableList())));
    }

    /** Returns whether {@code outerPath} has at least one level, and contains {@code innerPath}. */
    public static boolean containsPath(String outerPath, String innerPath) {
        FailureDomain outer = parse(outerPath);
        return outer.getDepth() > 0 && outer.contains(parse(innerPath));
    }

    /** Returns the innermost domain that contains all {@code domains}, or {@link #ROOT} if there are none. */
    public static FailureDomain findCommonAncestor(List<FailureDomain> domains) {
        FailureDomain ancestor = domains.isEmpty() ? ROOT : domains.get(0);
        for (FailureDomain domain : domains) {
            ancestor = ancestor.getAncestor(ancestor.countSharedLevels(domain));
        }
        return ancestor;
    }

    public int getDepth() {
        return levels.size();
    }

    /** Returns the domain of the first {@code depth} levels, or this one if it has no more. */
    public FailureDomain getAncestor(int depth) {
        return depth >= levels.size() ? this : new FailureDomain(levels.subList(0, depth));
    }

    /** Returns the number of equal leading levels. The lower it is, the less likely both domains fail together. */
    public int countSharedLevels(FailureDomain other) {
        int maxCount = Math.min(levels.size(), other.levels.size());
        int count = 0;
        while (count < maxCount && levels.get(count).equals(other.levels.get(count))) {
            count++;
        }
        return count;
    }

    /** Returns whether {@code other} is this domain or lies within it. */
    public boolean contains(FailureDomain other) {
        return countSharedLevels(other) == levels.size();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof FailureDomain domain && hashCode == domain.hashCode && levels.equals(domain.levels);
    }

    @Override
    public int hashCode() {
        return hashCode;
    }

    @Override
    public String toString() {
        return String.join("/", levels);
    }
}
