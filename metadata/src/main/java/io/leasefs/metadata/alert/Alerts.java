package io.leasefs.metadata.alert;

import io.leasefs.protocol.wire.Alert;
import io.leasefs.protocol.wire.StorageStatusOrBuilder;
import java.util.List;

/** Builds alerts whose size does not depend on the size of the cluster. */
public final class Alerts {
    private static final int MAX_LISTED_NAMES = 10;

    private Alerts() {}

    public static Alert createAlert(AlertKind kind, String cause, String remedy) {
        return Alert.newBuilder()
                .setKind(kind.getName())
                .setCause(cause)
                .setRemedy(remedy)
                .build();
    }

    /** Returns a sentence with a leading space, or an empty string if the status has no forecast. */
    public static String describeTimeUntilFull(StorageStatusOrBuilder storage) {
        return storage.hasSecondsUntilFull()
                ? " At the recent rate the cluster is full in %.1f hours."
                        .formatted(storage.getSecondsUntilFull() / 3600.0)
                : "";
    }

    public static String joinNames(List<String> names) {
        int listedCount = Math.min(names.size(), MAX_LISTED_NAMES);
        String listedNames = String.join(", ", names.subList(0, listedCount));
        return listedCount == names.size()
                ? listedNames
                : listedNames + " and " + (names.size() - listedCount) + " more";
    }
}
