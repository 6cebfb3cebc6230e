package io.leasefs.metadata.rpc;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import io.leasefs.protocol.wire.FootagePage;
import io.leasefs.protocol.wire.PlaylistState;
import java.time.Duration;

/** The live playlists that gateways share during one leader's term. Confined to the server's loop. */
final class PlaylistStates {
    private static final int MAX_BYTES = 32 << 20;
    private static final int OVERHEAD_BYTES_PER_STATE = 256;

    private final Cache<ByteString, PlaylistState> statesByKey = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(MAX_BYTES)
            .weigher((ByteString _, PlaylistState state) -> OVERHEAD_BYTES_PER_STATE + state.getSerializedSize())
            .expireAfterAccess(Duration.ofMinutes(10))
            .build();

    /** Keeps the first state of the highest version, and returns it unless it is {@code proposal}. */
    FootagePage exchangeState(PlaylistState proposal) {
        PlaylistState current = statesByKey.getIfPresent(proposal.getKey());
        if (proposal.getVersion() > (current == null ? 0 : current.getVersion())) {
            statesByKey.put(proposal.getKey(), proposal);
        } else if (current != null && !current.equals(proposal)) {
            return FootagePage.newBuilder().setPlaylist(current).build();
        }
        return FootagePage.getDefaultInstance();
    }
}
