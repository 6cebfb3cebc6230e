package io.leasefs.verification.gateway;

import java.io.IOException;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the tests of a subclass on one cluster with plain HTTP, and on one with TLS. */
@ParameterizedClass(name = "TLS: {0}")
@ValueSource(booleans = {false, true})
@Timeout(300)
abstract class GatewayTestCase {
    static GatewayFixture gateway;

    @Parameter
    boolean hasTls;

    @BeforeParameterizedClassInvocation
    static void startCluster(boolean hasTls) throws IOException {
        gateway = new GatewayFixture(hasTls);
    }

    @AfterParameterizedClassInvocation(injectArguments = false)
    static void checkLogAndStopCluster() throws IOException {
        gateway.checkLogAndClose();
    }
}
