package io.leasefs.verification.architecture;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** The dependencies between modules, and the separation of deterministic protocol logic from its wiring. */
class ModuleBoundaryTest {
    private static final JavaClasses PRODUCT_CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .withImportOption(location -> !location.contains("-tests.jar"))
            .importPackages(
                    "io.leasefs.protocol",
                    "io.leasefs.media",
                    "io.leasefs.client",
                    "io.leasefs.recorder",
                    "io.leasefs.ingest",
                    "io.leasefs.metadata",
                    "io.leasefs.chunkserver",
                    "io.leasefs.http",
                    "io.leasefs.gateway",
                    "io.leasefs.monitoring",
                    "io.leasefs.mount",
                    "io.leasefs.cli");

    /** The packages and classes that own threads, sockets and files. Everything else runs in the simulator. */
    private static final Pattern WIRING_NAMES = Pattern.compile("io\\.leasefs\\.("
            + String.join(
                    "|",
                    "cli|http|gateway|monitoring|mount",
                    "recorder\\.spool\\.SpoolDirectory",
                    "ingest\\.(node|ffmpeg)",
                    "protocol\\.(transport|io|config|credentials|security\\.(Token|Certificates))",
                    "client\\.(ClientConfig|LeaseFsClient|LeaseFsInputStream|BlockingCalls)",
                    "metadata\\.(raft|audit\\.(AuditArchive|AuditFiles|FileAuditLog)|overview\\.GatewayFile|MetadataNode)",
                    "chunkserver\\.volume\\.DirectoryProbe",
                    "chunkserver\\.(ChunkServerNode|disk\\.(LocalDisk|MappedFiles|DirectoryLock|SpaceErrors))")
            + ")([.$].*)?");

    private static final JavaClasses PROTOCOL_LOGIC = PRODUCT_CLASSES.that(DescribedPredicate.describe(
            "are not wiring",
            (JavaClass type) -> !WIRING_NAMES.matcher(type.getName()).matches()));

    @Test
    void modulesDependOnlyOnProtocol() {
        var architecture = layeredArchitecture().consideringOnlyDependenciesInLayers();
        for (String module : List.of(
                "protocol",
                "media",
                "client",
                "recorder",
                "ingest",
                "metadata",
                "chunkserver",
                "gateway",
                "monitoring",
                "mount",
                "cli")) {
            architecture = architecture.layer(module).definedBy("io.leasefs." + module + "..");
        }
        for (String module : List.of("gateway", "metadata", "chunkserver")) {
            architecture = architecture.whereLayer(module).mayOnlyBeAccessedByLayers("monitoring", "cli");
        }
        architecture = architecture
                .whereLayer("client")
                .mayOnlyBeAccessedByLayers("recorder", "ingest", "gateway", "monitoring", "mount", "cli");
        architecture = architecture.whereLayer("media").mayNotAccessAnyLayer();
        architecture = architecture.whereLayer("recorder").mayOnlyBeAccessedByLayers("ingest", "cli");
        architecture = architecture.whereLayer("ingest").mayOnlyBeAccessedByLayers("cli");
        architecture = architecture.whereLayer("monitoring").mayOnlyBeAccessedByLayers("cli");
        architecture.whereLayer("cli").mayNotBeAccessedByAnyLayer().check(PRODUCT_CLASSES);
    }

    @Test
    void packagesFormNoCycle() {
        JavaClasses classes = new ClassFileImporter()
                .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                .withImportOption(location -> !location.contains("-tests.jar"))
                .withImportOption(location -> !location.contains("/shaded/"))
                .importPackages("io.leasefs");
        slices().matching("io.leasefs.(**)").should().beFreeOfCycles().check(classes);
    }

    @Test
    void onlyAdaptersUseLibraryInternals() {
        noClasses()
                .that()
                .haveNameNotMatching(".*\\.(GrpcInternals|FrameLogRedirector)")
                .and()
                .resideOutsideOfPackage("..wire..")
                .should()
                .dependOnClassesThat()
                .haveNameMatching("io\\.(grpc|netty)\\.(.*\\.)?(internal\\.|Internal).*")
                .check(PRODUCT_CLASSES);
        noClasses()
                .that()
                .doNotHaveSimpleName("RaftInternals")
                .should()
                .callMethodWhere(DescribedPredicate.describe(
                        "it opens a private member",
                        call -> call.getName().matches("setAccessible|trySetAccessible|privateLookupIn")))
                .check(PRODUCT_CLASSES);
    }

    @Test
    void onlyRaftPackageUsesJraft() {
        noClasses()
                .that()
                .resideOutsideOfPackage("io.leasefs.metadata.raft..")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("com.alipay..")
                .check(PRODUCT_CLASSES);
    }

    @Test
    void protocolLogicUsesNoSockets() {
        assertNoAccess(
                "(io\\.netty\\.(channel|bootstrap)|io\\.grpc|java\\.net(?!\\.URL(De|En)coder)|io\\.leasefs\\.protocol\\.transport)\\..*");
    }

    @Test
    void protocolLogicUsesNoFiles() {
        assertNoAccess("java\\.nio\\.file\\.(Files|FileSystems)\\..*|java\\.nio\\.channels\\.\\w*Channel\\..*"
                + "|java\\.io\\.(RandomAccessFile|File(InputStream|OutputStream|Reader|Writer)?)\\..*");
    }

    @Test
    void protocolLogicUsesNoThreads() {
        assertNoAccess("java\\.lang\\.Thread\\..*|java\\.util\\.Timer\\..*|.*\\.(parallel|parallelStream)\\(\\)"
                + "|java\\.util\\.concurrent\\.(Executors|ForkJoinPool|\\w*ThreadPoolExecutor)\\..*"
                + "|java\\.util\\.concurrent\\.CompletableFuture\\.(orTimeout|completeOnTimeout|delayedExecutor)\\(.*"
                + "|java\\.util\\.concurrent\\.CompletableFuture\\.\\w+Async\\((?!.*Executor).*");
    }

    @Test
    void protocolLogicUsesNoSystemClock() {
        assertNoAccess(
                "java\\.lang\\.System\\.(nanoTime|currentTimeMillis)\\(\\)|java\\.time\\.\\w+\\.(now|system\\w*)\\(.*"
                        + "|com\\.google\\.common\\.base\\.Stopwatch\\..*");
    }

    @Test
    void protocolLogicUsesNoUnseededRandomness() {
        assertNoAccess("java\\.util\\.(Splittable)?Random\\.<init>\\(\\)|.*\\.(ThreadLocalRandom|SecureRandom)\\..*"
                + "|.*\\.(Math\\.random|UUID\\.randomUUID|RandomGenerator\\.getDefault)\\(\\)"
                + "|java\\.util\\.Collections\\.shuffle\\(java\\.util\\.List\\)");
    }

    /** Asserts that protocol logic uses no method, constructor or field whose full name matches the pattern. */
    private static void assertNoAccess(String memberPattern) {
        Pattern pattern = Pattern.compile(memberPattern);
        noClasses()
                .should()
                .accessTargetWhere(DescribedPredicate.describe(
                        "the target matches " + memberPattern,
                        (JavaAccess<?> access) -> pattern.matcher(
                                        access.getTarget().getFullName())
                                .matches()))
                .check(PROTOCOL_LOGIC);
    }
}
