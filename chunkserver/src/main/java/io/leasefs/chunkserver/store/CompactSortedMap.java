package io.leasefs.chunkserver.store;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A sorted map whose values contain their keys. It stores only the references to the values, in pages, which takes
 * about 12 bytes per value where a tree or a skip list with key objects takes 80. No operation takes time in proportion
 * to the size, as the growth of a hash table does. Thread-safe.
 */
public final class CompactSortedMap<K extends Comparable<K>, V> {
    private static final int MAX_PAGE_SIZE = 128;

    private final Function<V, K> keyExtractor;

    /** No page is empty. Its key is at most that of its first value, and above those of the earlier pages' values. */
    private final TreeMap<K, ArrayList<V>> pages = new TreeMap<>();

    private int size;

    public CompactSortedMap(Function<V, K> keyExtractor) {
        this.keyExtractor = keyExtractor;
    }

    public synchronized int getSize() {
        return size;
    }

    public synchronized @Nullable V findLastValue() {
        return pages.isEmpty() ? null : pages.lastEntry().getValue().getLast();
    }

    public synchronized @Nullable V findValue(K key) {
        Map.Entry<K, ArrayList<V>> page = pages.floorEntry(key);
        int index = page == null ? -1 : findIndex(page.getValue(), key);
        return page == null || index < 0 ? null : page.getValue().get(index);
    }

    /** Returns the value that had the same key, or null. */
    public synchronized @Nullable V putValue(V value) {
        K key = keyExtractor.apply(value);
        Map.Entry<K, ArrayList<V>> floorPage = pages.floorEntry(key);
        ArrayList<V> page;
        if (floorPage != null) {
            page = floorPage.getValue();
        } else {
            page = pages.isEmpty() ? new ArrayList<>() : pages.pollFirstEntry().getValue();
            pages.put(key, page);
        }
        int index = findIndex(page, key);
        if (index >= 0) {
            return page.set(index, value);
        }
        page.add(-index - 1, value);
        size++;
        if (page.size() > MAX_PAGE_SIZE) {
            List<V> upperHalf = page.subList(page.size() / 2, page.size());
            pages.put(keyExtractor.apply(upperHalf.getFirst()), new ArrayList<>(upperHalf));
            upperHalf.clear();
            page.trimToSize();
        }
        return null;
    }

    /** Adds {@code values}, whose keys must ascend and be above all present ones. Far faster than {@link #putValue}. */
    public synchronized void appendValues(List<? extends V> values) {
        for (List<? extends V> page : Lists.partition(values, MAX_PAGE_SIZE)) {
            pages.put(keyExtractor.apply(page.getFirst()), new ArrayList<>(page));
        }
        size += values.size();
    }

    /** Returns the removed value, or null. */
    public synchronized @Nullable V removeValue(K key) {
        Map.Entry<K, ArrayList<V>> entry = pages.floorEntry(key);
        int index = entry == null ? -1 : findIndex(entry.getValue(), key);
        if (entry == null || index < 0) {
            return null;
        }
        ArrayList<V> page = entry.getValue();
        V value = page.remove(index);
        size--;
        Map.Entry<K, ArrayList<V>> lowerPage = pages.lowerEntry(entry.getKey());
        if (page.isEmpty()) {
            pages.remove(entry.getKey());
        } else if (lowerPage != null && lowerPage.getValue().size() + page.size() <= MAX_PAGE_SIZE / 2) {
            lowerPage.getValue().addAll(page);
            pages.remove(entry.getKey());
        }
        page.trimToSize();
        return value;
    }

    /** Returns up to {@code limit} values in key order, after {@code previousKey} unless it is null. */
    public synchronized List<V> listValues(@Nullable K previousKey, int limit) {
        K firstPageKey = previousKey == null ? null : pages.floorKey(previousKey);
        List<V> values = new ArrayList<>(Math.min(limit, size));
        for (List<V> page : (firstPageKey == null ? pages : pages.tailMap(firstPageKey)).values()) {
            int index = previousKey == null || !values.isEmpty() ? -1 : findIndex(page, previousKey);
            int startIndex = index >= 0 ? index + 1 : -index - 1;
            values.addAll(
                    page.subList(startIndex, startIndex + Math.min(page.size() - startIndex, limit - values.size())));
            if (values.size() == limit) {
                break;
            }
        }
        return values;
    }

    /** Has the result of {@link Collections#binarySearch}. */
    private int findIndex(List<V> page, K key) {
        return Collections.binarySearch(Lists.transform(page, keyExtractor::apply), key);
    }
}
