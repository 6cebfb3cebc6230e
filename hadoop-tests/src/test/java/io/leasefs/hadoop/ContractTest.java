package io.leasefs.hadoop;

import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileContextMainOperationsBaseTest;
import org.apache.hadoop.fs.FileContextTestHelper;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.FileSystemContractBaseTest;
import org.apache.hadoop.fs.contract.AbstractContractAppendTest;
import org.apache.hadoop.fs.contract.AbstractContractBulkDeleteTest;
import org.apache.hadoop.fs.contract.AbstractContractContentSummaryTest;
import org.apache.hadoop.fs.contract.AbstractContractCopyFromLocalTest;
import org.apache.hadoop.fs.contract.AbstractContractCreateTest;
import org.apache.hadoop.fs.contract.AbstractContractDeleteTest;
import org.apache.hadoop.fs.contract.AbstractContractGetFileStatusTest;
import org.apache.hadoop.fs.contract.AbstractContractLeaseRecoveryTest;
import org.apache.hadoop.fs.contract.AbstractContractMkdirTest;
import org.apache.hadoop.fs.contract.AbstractContractOpenTest;
import org.apache.hadoop.fs.contract.AbstractContractRenameTest;
import org.apache.hadoop.fs.contract.AbstractContractRootDirectoryTest;
import org.apache.hadoop.fs.contract.AbstractContractSeekTest;
import org.apache.hadoop.fs.contract.AbstractContractSetTimesTest;
import org.apache.hadoop.fs.contract.AbstractContractUnbufferTest;
import org.apache.hadoop.fs.contract.AbstractContractVectoredReadTest;
import org.apache.hadoop.fs.contract.AbstractFSContract;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Disabled;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Hadoop's own contract suites. */
final class ContractTest {
    @BeforeAll
    static void startCluster() {
        SharedCluster.getCluster();
    }

    @Nested
    final class AppendSuite extends AbstractContractAppendTest {
        @Override
        protected AbstractFSContract createContract(Configuration configuration) {
            return new LeaseFsContract(configuration);
        }
    }

    @Nested
    final class BulkDeleteSuite extends AbstractContractBulkDeleteTest {
        @Override
        protected AbstractFSContract createContract(Configuration configuration) {
            return new LeaseFsContract(configuration);
        }
    }

    @Nested
    final class ContentSummarySuite extends AbstractContractContentSummaryTest {
        @Override
        protected AbstractFSContract createContract(Configuration configuration) {
            return new LeaseFsContract(configuration);
        }
    }

    @Nested
    final class CopyFromLocalSuite extends AbstractContractCopyFromLocalTest {
        @Override
        protected AbstractFSContract createContract(Configuration configuration) {
            return new LeaseFsContract(configuration);
        }
    }

    @Nested
    final class CreateSuite extends AbstractContractCreateTest {
        @Override
        protected AbstractFSContract createContract(Configuration configuration) {
            return new LeaseFsContract(configuration);
        }
    }

    @Nested
    final class DeleteSuite extends AbstractContractDeleteTest {
        @Override
        protected AbstractFSContract createContract(Configuration configuration) {
            return new LeaseFsContract(configuration);
        }
    }

    @Nested
    final class GetFileStatusSuite extends AbstractContractGetFileStatusTest {
        @Override
        protected AbstractFSContract createContract(Configuration configuration) {
            return new LeaseFsContract(configuration);
        }
    }

    @Nested
    final class LeaseRecoverySuite extends AbstractContractLeaseRecoveryTest {
        @Override
        protected AbstractFSContract createContract(Configuration configuration) {
            return new LeaseFsContract(configuration);
        }
    }

    @Nested
    final class MkdirSuite extends AbstractContractMkdirTest {
        @Override
        protected AbstractFSContract createContract(Configuration configuration) {
            return new LeaseFsContract(configuration);
        }
    }

    @Nested
    final class OpenSuite extends AbstractContractOpenTest {
        @Override
        protected AbstractFSContract createContract(Configuration configuration) {
            return new LeaseFsContract(configuration);
        }
    }

    @Nested
    final class RenameSuite extends AbstractContractRenameTest {
        @Override
        protected AbstractFSContract createContract(Configuration configuration) {
            return new LeaseFsContract(configuration);
        }
    }

    @Nested
    final class RootDirectorySuite extends AbstractContractRootDirectoryTest {
        @Override
        protected AbstractFSContract createContract(Configuration configuration) {
            return new LeaseFsContract(configuration);
        }
    }

    @Nested
    final class SeekSuite extends AbstractContractSeekTest {
        @Override
        protected AbstractFSContract createContract(Configuration configuration) {
            return new LeaseFsContract(configuration);
        }
    }

    @Nested
    final class SetTimesSuite extends AbstractContractSetTimesTest {
        @Override
        protected AbstractFSContract createContract(Configuration configuration) {
            return new LeaseFsContract(configuration);
        }
    }

    @Nested
    final class UnbufferSuite extends AbstractContractUnbufferTest {
        @Override
        protected AbstractFSContract createContract(Configuration configuration) {
            return new LeaseFsContract(configuration);
        }
    }

    @Nested
    @ParameterizedClass
    @ValueSource(strings = {"direct", "array"})
    final class VectoredReadSuite extends AbstractContractVectoredReadTest {
        VectoredReadSuite(String bufferType) {
            super(bufferType);
        }

        @Override
        protected AbstractFSContract createContract(Configuration configuration) {
            return new LeaseFsContract(configuration);
        }
    }

    @Nested
    final class FileSystemSuite extends FileSystemContractBaseTest {
        @Test
        @Disabled("LeaseFS stores no modes")
        @Override
        public void testMkdirsWithUmask() {}

        @BeforeEach
        void openFileSystem() throws IOException {
            fs = FileSystem.get(SharedCluster.FILE_SYSTEM_URI, SharedCluster.createConfiguration());
        }
    }

    @Nested
    final class FileContextSuite extends FileContextMainOperationsBaseTest {
        @BeforeAll
        static void openFileContext() throws IOException {
            fc = SharedCluster.createFileContext();
        }

        @Override
        protected FileContextTestHelper createFileContextHelper() {
            return new FileContextTestHelper("/file-context");
        }

        @Override
        protected boolean listCorruptedBlocksSupported() {
            return false;
        }
    }
}
