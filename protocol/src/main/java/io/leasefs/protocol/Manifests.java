package io.leasefs.protocol;

/** HLS playlists and DASH manifests: the only files that an upload replaces. */
public final class Manifests {
    private Manifests() {}

    public static boolean isManifest(String path) {
        return path.endsWith(".m3u8") || path.endsWith(".mpd");
    }
}
