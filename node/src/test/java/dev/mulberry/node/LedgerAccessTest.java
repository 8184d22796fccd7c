package dev.mulberry.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaCodeUnit;
import com.tngtech.archunit.core.domain.JavaCodeUnitAccess;
import com.tngtech.archunit.core.domain.JavaMethod;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.mulberry.engine.ledger.EventLog;
import dev.mulberry.engine.state.CacheLineLoader;
import dev.mulberry.engine.state.PoolPrefetcher;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Other packages change the ledger by appending an event. This test lists every other method that writes to it. */
class LedgerAccessTest {
    private static final String LEDGER_PACKAGE = "dev.mulberry.engine.ledger";
    private static final String STATE_PACKAGE = "dev.mulberry.engine.state";

    /** The methods of {@link #STATE_PACKAGE} that change a table or a scalar. */
    private static final Pattern WRITE_METHOD =
            Pattern.compile("(add|append|clear|delete|discard|ensure|evict|getWritable"
                    + "|insert|move|put|release|remove|reset|restart|restore|set|subtract|take)([A-Z].*)?");

    private static final DescribedPredicate<JavaClass> PREFETCHERS =
            JavaClass.Predicates.belongToAnyOf(CacheLineLoader.class, PoolPrefetcher.class);

    private static final List<String> DIRECT_WRITERS = List.of(
            // Apply what earlier events or a snapshot have determined.
            "Escrow.applyTransitions",
            "Escrow.findPosting",
            "Escrow.restoreWeights",
            "Postings.insertIntoBook",
            "ShardState.createEmpty",
            "SnapshotLoader.clearLocalState",
            "SnapshotLoader.restoreState",
            // Stop fills at this site. They change no balance.
            "CancelScopes.raiseWatermark",
            "CancelScopes.raiseWatermarksToLogEnds",
            "CancelScopes.recordAccountWithdrawal",
            "CloseWatermarks.raiseWatermark",
            "Escrow.excludeUntilSweep",
            "Escrow.setFlag",
            "Escrow.stopFilling",
            "Escrow.withdrawPosting",
            "Withdrawals.evictIfFinished",
            "Withdrawals.expireOrdersBefore",
            "Withdrawals.findOrCreateScope",
            "Withdrawals.setUnswept",
            // Maintain this site's books and work queues.
            "Books.findOrCreate",
            "Books.markReplenished",
            "Books.takeReplenishedBook",
            "PendingRequests.awaitAcknowledgements",
            "PendingRequests.awaitReduction",
            "PendingRequests.queueReview",
            "PendingRequests.queueReviewsOfTarget",
            "PendingRequests.takeQueuedReview",
            "Postings.queueReview",
            "Postings.takeQueuedReview",
            "Suspensions.suspendAtMatch");

    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("dev.mulberry.engine", "dev.mulberry.node");

    @Test
    void onlyEventsChangeTheSharedState() {
        assertThat(CLASSES.getPackage(LEDGER_PACKAGE).getClasses().stream()
                        .filter(type -> !type.isEquivalentTo(EventLog.class))
                        .flatMap(type -> type.getMethods().stream())
                        .filter(method -> isUsedByAnotherPackage(method) && writesState(method, new HashSet<>()))
                        .map(method -> method.getOwner().getSimpleName() + "." + method.getName())
                        .distinct())
                .containsExactlyInAnyOrderElementsOf(DIRECT_WRITERS);
    }

    private static boolean isUsedByAnotherPackage(JavaMethod method) {
        return method.getAccessesToSelf().stream()
                .anyMatch(access -> !access.getOriginOwner().getPackageName().equals(LEDGER_PACKAGE));
    }

    /** Follows the calls and method references within the ledger, except those into {@link EventLog}. */
    private static boolean writesState(JavaCodeUnit method, Set<JavaCodeUnit> visitedMethods) {
        return visitedMethods.add(method)
                && method.getAccessesFromSelf().stream().anyMatch(access -> isWrite(access, visitedMethods));
    }

    private static boolean isWrite(JavaAccess<?> access, Set<JavaCodeUnit> visitedMethods) {
        if (!(access instanceof JavaCodeUnitAccess<?> call)
                || call.getTargetOwner().isEquivalentTo(EventLog.class)) {
            return false;
        }
        return switch (call.getTargetOwner().getPackageName()) {
            case STATE_PACKAGE ->
                !call.getTargetOwner().isAssignableTo(PREFETCHERS)
                        && WRITE_METHOD.matcher(call.getName()).matches();
            case LEDGER_PACKAGE ->
                call.getTarget()
                        .resolveMember()
                        .filter(target -> writesState(target, visitedMethods))
                        .isPresent();
            default -> false;
        };
    }
}
