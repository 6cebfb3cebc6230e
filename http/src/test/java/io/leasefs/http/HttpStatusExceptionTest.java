package io.leasefs.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ErrorCode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HttpStatusExceptionTest {
    @ParameterizedTest
    @CsvSource({"OVERLOADED, 503", "NO_SPACE, 507"})
    void answersRefusedWriterWithStatusAndReason(ErrorCode code, int expectedStatus) {
        HttpStatusException response = HttpStatusException.fromClusterError(LeaseFsException.create(code, "reason"));

        assertThat(response.getStatus()).isEqualTo(expectedStatus);
        assertThat(response).hasMessage("reason");
    }
}
