package io.leasefs.metadata.log;

/**
 * The load that clients put on one metadata server's link.
 *
 * @param burstCount rises for as long as far more connections call at once than usual
 */
public record ClientLoad(int connectionCount, long burstCount) {
    public static final ClientLoad NONE = new ClientLoad(0, 0);
}
