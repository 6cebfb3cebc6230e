package io.leasefs.chunkserver.store.inventory;

import com.google.common.hash.Hashing;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Collection;

/** Compares two sets of names by their 64-bit hashes, which take a tenth of the names' memory. */
final class NameVerifier {
    /** The hashes of the names that are in only one of the sets. */
    private final LongOpenHashSet unmatchedHashes;

    NameVerifier(int expectedCount) {
        unmatchedHashes = new LongOpenHashSet(expectedCount);
    }

    /** Adds a name of either set. */
    void addName(String name) {
        long hash = computeHash(name);
        if (!unmatchedHashes.remove(hash)) {
            unmatchedHashes.add(hash);
        }
    }

    int countDifferences(Collection<String> ignoredNames) {
        ignoredNames.forEach(name -> unmatchedHashes.remove(computeHash(name)));
        return unmatchedHashes.size();
    }

    private static long computeHash(String name) {
        return Hashing.murmur3_128().hashUnencodedChars(name).asLong();
    }
}
