package io.leasefs.verification.blackbox.workload;

import io.leasefs.client.ClientConfig;

/** How the clients of a run reach the cluster. */
public record ClientFactory(ClientConfig config, AddressResolver resolver) {
    /** Maps the address that a server advertises to the one that a client connects to. */
    @FunctionalInterface
    public interface AddressResolver {
        String resolveAddress(int clientIndex, String address);
    }

    /** Connects to the advertised addresses. */
    public ClientFactory(ClientConfig config) {
        this(config, (_, address) -> address);
    }

    ClientProcess startClient(int clientIndex) {
        return new ClientProcess(config, address -> resolver.resolveAddress(clientIndex, address));
    }
}
