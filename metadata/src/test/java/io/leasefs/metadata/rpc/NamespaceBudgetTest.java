package io.leasefs.metadata.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.metadata.namespace.StateDriver;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class NamespaceBudgetTest {
    @Test
    void countsEditsThatAreNotAppliedYet() throws IOException {
        var budget = new NamespaceBudget(new StateDriver().getState().getNamespace(), 10 << 20);
        MetadataRequest.Builder request = MetadataRequest.newBuilder();
        request.getEditBuilder().getMakeDirectoryBuilder().setPath("/a".repeat(2000));
        List<Consumer<MetadataResponse>> admittedCallbacks = new ArrayList<>();
        List<MetadataResponse> responses = new ArrayList<>();

        for (int index = 0; index < 100; index++) {
            budget.admitRequest(request.build(), responses::add, admittedCallbacks::add);
        }

        assertThat(admittedCallbacks).hasSize(6);
        assertThat(responses)
                .hasSize(94)
                .allMatch(response -> response.getFailure().getCode() == ErrorCode.UNAVAILABLE);
        admittedCallbacks.removeFirst().accept(MetadataResponse.getDefaultInstance());
        budget.admitRequest(request.build(), responses::add, admittedCallbacks::add);
        assertThat(admittedCallbacks).hasSize(6);
    }
}
