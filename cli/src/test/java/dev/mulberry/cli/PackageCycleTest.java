package dev.mulberry.cli;

import static com.tngtech.archunit.base.DescribedPredicate.alwaysTrue;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;

/** It is in this module because the class path here has every module of the product. */
class PackageCycleTest {
    @Test
    void packagesFormNoCycle() {
        slices().matching("dev.mulberry.(**)")
                .should()
                .beFreeOfCycles()
                // The live engine dispatches to older rules, which share its state. LegacyAccessTest bounds these
                // calls.
                .ignoreDependency(alwaysTrue(), resideInAPackage("dev.mulberry.engine.legacy"))
                .check(new ClassFileImporter()
                        .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                        .importPackages("dev.mulberry"));
    }
}
