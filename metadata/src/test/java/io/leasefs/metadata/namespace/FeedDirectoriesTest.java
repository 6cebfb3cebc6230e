package io.leasefs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import io.leasefs.metadata.namespace.TokenTable.TokenEntry;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.FeedDirectory;
import io.leasefs.protocol.wire.FeedEdit;
import io.leasefs.protocol.wire.ListFeedDirectories;
import io.leasefs.protocol.wire.MakeDirectory;
import io.leasefs.protocol.wire.Rename;
import io.leasefs.protocol.wire.TokenRecord;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class FeedDirectoriesTest {
    @Test
    void omitsOnlyTheFeedWhosePathHasBecomeTooLongInBytes() throws IOException {
        var driver = new StateDriver();
        String chain = ("/" + "ā".repeat(100)).repeat(15);
        for (String directory : List.of("/a" + chain, "/b")) {
            long fileId = driver.createFile(directory + "/file", 0).getFileId();
            driver.applyRequest(EditRequest.newBuilder()
                    .setFeed(FeedEdit.newBuilder().setName("/label-" + fileId).setJoinFileId(fileId)));
        }
        driver.applyRequest(EditRequest.newBuilder()
                .setMakeDirectory(MakeDirectory.newBuilder().setPath(chain).setCreateParents(true)));
        driver.applyRequest(EditRequest.newBuilder()
                .setRename(Rename.newBuilder().setSourcePath("/a").setTargetPath(chain + "/a")));
        var token = new TokenEntry(TokenRecord.getDefaultInstance(), ImmutableList.of(FilePath.ROOT));

        assertThat(FeedDirectories.listDirectories(driver.getState(), token, ListFeedDirectories.getDefaultInstance())
                        .getDirectoriesList())
                .map(FeedDirectory::getPath)
                .containsExactly("/b");
    }
}
