package io.leasefs.metadata.raft.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.Node;
import java.lang.invoke.MethodHandles;
import org.junit.jupiter.api.Test;

class RaftInternalsTest {
    @Test
    void libraryHasSupportedVersionAndEveryPrivateMember() throws IllegalAccessException {
        assertThat(Node.class
                        .getProtectionDomain()
                        .getCodeSource()
                        .getLocation()
                        .getPath())
                .as(
                        "Compare the classes of metadata.raft.jraft with the new source of JRaft, then raise SUPPORTED_VERSION")
                .endsWith("/jraft-core-" + RaftInternals.SUPPORTED_VERSION + ".jar");
        MethodHandles.lookup().ensureInitialized(RaftInternals.class);
    }
}
