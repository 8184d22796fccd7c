package dev.mulberry.node;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Keeps the code of earlier rules versions and snapshot formats out of the live engine and the node. */
class LegacyAccessTest {
    private static final String LEGACY_PACKAGE = "dev.mulberry.engine.legacy";

    /** The classes of {@code dev.mulberry.engine} that dispatch on a rules version, an event type or a format. */
    private static final List<String> DISPATCHERS = List.of(
            "ControlCommands",
            "EarlyMassCancels",
            "cancel.DeferredCancels",
            "cancel.MassCancels",
            "cancel.WithdrawalSweep",
            "cancel.WithdrawnRows",
            "ledger.CancelScopes",
            "ledger.SnapshotLoader",
            "ledger.Withdrawals",
            "order.OrderProcessor",
            "request.RemoteRequests",
            "request.RequestHandlers",
            "request.RequestScheduler",
            "request.RequestIntake",
            "state.SnapshotReader");

    @Test
    void onlyDispatchersUseTheLegacyPackage() {
        noClasses()
                .that()
                .resideOutsideOfPackage(LEGACY_PACKAGE)
                .and()
                .haveNameNotMatching("dev.mulberry.engine.(" + String.join("|", DISPATCHERS) + ")(\\$.*)?")
                .should()
                .dependOnClassesThat()
                .resideInAPackage(LEGACY_PACKAGE)
                .check(new ClassFileImporter()
                        .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                        .importPackages("dev.mulberry.engine", "dev.mulberry.node"));
    }
}
