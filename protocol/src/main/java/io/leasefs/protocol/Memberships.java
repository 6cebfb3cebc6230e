package io.leasefs.protocol;

import io.leasefs.protocol.wire.Membership;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The order and the addresses of {@link Membership} values. */
public final class Memberships {
    public static final Comparator<Membership> ORDER =
            Comparator.comparingLong(Membership::getTerm).thenComparingLong(Membership::getIndex);

    /** A membership change involves at most five old and five new members. */
    private static final int MAX_ADDRESS_COUNT = 10;

    private Memberships() {}

    /** Returns the current members, and the previous ones while a change is in progress. */
    public static List<String> listAddresses(Membership membership) {
        return Stream.concat(membership.getAddressesList().stream(), membership.getOldAddressesList().stream())
                .distinct()
                .limit(MAX_ADDRESS_COUNT)
                .toList();
    }
}
