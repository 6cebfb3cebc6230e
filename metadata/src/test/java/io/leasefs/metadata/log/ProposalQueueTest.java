package io.leasefs.metadata.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProposalQueueTest {
    @Test
    void sessionsTakeTurnsAndKeepTheirOrder() {
        var queue = new ProposalQueue<String>();
        List.of("a1", "a2", "a3", "a4", "a5", "a6").forEach(name -> queue.addProposal(1, name));
        List.of("b1", "b2", "b3", "b4", "b5").forEach(name -> queue.addProposal(2, name));
        List.of("c1", "c2").forEach(name -> queue.addProposal(3, name));
        List.of("leader1", "leader2").forEach(name -> queue.addProposal(ProposalQueue.LEADER_SESSION_ID, name));

        List<String> names = new ArrayList<>();
        while (!queue.isEmpty()) {
            names.add(queue.removeProposal());
        }

        assertThat(names)
                .containsExactly(
                        "leader1", "a1", "leader2", "b1", "c1", "c2", "a2", "b2", "b3", "b4", "b5", "a3", "a4", "a5",
                        "a6");
    }
}
