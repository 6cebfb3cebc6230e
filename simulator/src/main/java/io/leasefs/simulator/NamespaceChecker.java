package io.leasefs.simulator;

import static io.leasefs.testkit.InvariantViolation.checkInvariant;

import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.EditResult;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.simulator.NamespaceModel.RequestKey;
import io.leasefs.simulator.NamespaceModel.Version;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.InvariantViolation;
import io.leasefs.testkit.SimulatedHost;
import io.leasefs.testkit.SimulatedNetwork;
import io.leasefs.testkit.SimulatedProcess;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * P2: namespace calls are linearizable and take effect at most once. The commit order is the linearization order, so
 * the check needs no search: an edit must return what the {@link NamespaceModel} got for a request that the call itself
 * sent, and a read must match a version of the model between its start and its end.
 */
final class NamespaceChecker {
    static final String NAME = "P2-linearizable-namespace";

    /** The errors that state a fact about the namespace. */
    static final Set<ErrorCode> NAMESPACE_ERRORS = EnumSet.of(
            ErrorCode.INVALID_ARGUMENT,
            ErrorCode.NOT_FOUND,
            ErrorCode.ALREADY_EXISTS,
            ErrorCode.NOT_DIRECTORY,
            ErrorCode.IS_DIRECTORY,
            ErrorCode.DIRECTORY_NOT_EMPTY,
            ErrorCode.LEASE_HELD);

    private record CallKey(@Nullable SimulatedProcess process, EditRequest operation) {}

    /** One call of the client API, with the requests that the client library sent for it. */
    final class EditCall {
        private final CallKey key;
        private final List<RequestKey> requests = new ArrayList<>();
        private int maxEffectCount = 1;

        private EditCall(CallKey key) {
            this.key = key;
        }

        /** Checks a successful return, and returns the result that the log determined. */
        EditResult checkSuccess() {
            pendingCalls.remove(key);
            List<MetadataResponse> successes = listResponses(PathModel.SUCCESS);
            checkInvariant(successes.size() == 1, NAME, "%s returned, with %d effects", this, successes.size());
            return successes.getFirst().getEditResult();
        }

        /** Only an unknown outcome, or the wait that follows the edit of a lease recovery, may hide an effect. */
        void checkFailure(ErrorCode code) {
            pendingCalls.remove(key);
            if (key.operation.hasRecoverPath()
                    && !listResponses(PathModel.SUCCESS).isEmpty()) {
                return;
            }
            if (code != ErrorCode.OUTCOME_UNKNOWN) {
                maxEffectCount = 0;
            }
            checkInvariant(
                    !NAMESPACE_ERRORS.contains(code) || !listResponses(code).isEmpty(),
                    NAME,
                    "%s failed with %s, which none of its requests got",
                    this,
                    code);
            checkEffectCount();
        }

        @Override
        public String toString() {
            return Envelope.formatMessage(key.operation) + " as " + requests;
        }

        private void checkEffectCount() {
            int effectCount = listResponses(PathModel.SUCCESS).size();
            checkInvariant(
                    effectCount <= maxEffectCount,
                    NAME,
                    "%s took effect %d times, but its result allows %d",
                    this,
                    effectCount,
                    maxEffectCount);
        }

        private List<MetadataResponse> listResponses(ErrorCode code) {
            return requests.stream()
                    .map(model::findResponse)
                    .filter(Objects::nonNull)
                    .filter(response -> response.getFailure().getCode() == code)
                    .toList();
        }
    }

    private final NamespaceModel model;
    private final Map<CallKey, EditCall> pendingCalls = new HashMap<>();
    private final List<EditCall> calls = new ArrayList<>();
    private final Set<RequestKey> sentRequests = new HashSet<>();

    NamespaceChecker(SimulatedNetwork network, NamespaceModel model) {
        this.model = model;
        network.observeSends(envelope -> {
            if (envelope.message() instanceof MetadataRequest request && request.hasEdit()) {
                attributeRequest(envelope.source(), request.getEdit());
            }
        });
    }

    /** Returns null if the process has an equal call pending, whose requests could not be told apart. */
    @Nullable
    EditCall beginEdit(SimulatedProcess process, EditRequest operation) {
        var call = new EditCall(new CallKey(process, operation));
        if (pendingCalls.putIfAbsent(call.key, call) != null) {
            return null;
        }
        calls.add(call);
        return call;
    }

    /** Returns the index of the current version, for {@link #checkRead}. */
    int beginRead() {
        return model.getVersions().size() - 1;
    }

    void checkRead(int startVersionIndex, Object description, Predicate<Version> matchesResult) {
        List<Version> versions = model.getVersions();
        checkInvariant(
                versions.subList(startVersionIndex, versions.size()).stream().anyMatch(matchesResult),
                NAME,
                "%s matches no state of the namespace during the call",
                description);
    }

    /** Checks a read of {@code path} that failed.  */
    void checkFailedRead(int startVersionIndex, String path, ErrorCode code) {
        if (NAMESPACE_ERRORS.contains(code)) {
            checkRead(
                    startVersionIndex,
                    code + " for " + path,
                    version -> version.paths().checkFile(path) == code);
        }
    }

    /** Checks that no request took effect after its call had reported otherwise. */
    void checkLateEffects() {
        calls.forEach(EditCall::checkEffectCount);
    }

    private void attributeRequest(SimulatedHost host, EditRequest request) {
        boolean isSentByWriter =
                request.hasAddChunks() || request.hasSealChunks() || request.hasClose() || request.hasAbandon();
        if (isSentByWriter || !sentRequests.add(RequestKey.fromRequest(request))) {
            return;
        }
        EditRequest operation = request.toBuilder()
                .clearSessionId()
                .clearRequestId()
                .clearLowestPendingRequestId()
                .build();
        EditCall call = pendingCalls.get(new CallKey(host.getProcess(), operation));
        if (call == null) {
            throw new InvariantViolation(NAME, host + " sent " + Envelope.formatMessage(request) + " outside a call");
        }
        call.requests.add(RequestKey.fromRequest(request));
    }
}
