package io.leasefs.client;

import java.util.List;

/**
 * One page of a listing, in ascending name order.
 *
 * @param hasMore another page starts after the name of the last entry
 * @param isDirectory false if the listed path is a file, which is then the only entry
 */
public record ListingPage(List<FileStatus> entries, boolean hasMore, boolean isDirectory) {}
