package dev.mulberry.cli.venue;

import dev.mulberry.cli.base.SessionCommand;
import dev.mulberry.cli.base.Table;
import dev.mulberry.cli.reference.ReferenceFiles;
import dev.mulberry.client.Administration;
import dev.mulberry.client.Session;
import dev.mulberry.client.model.AccountDefinition;
import dev.mulberry.node.control.AccountRow;
import dev.mulberry.node.control.ControlJson;
import dev.mulberry.protocol.Secrets;
import dev.mulberry.storage.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Administers accounts. A generated secret is saved before it is sent, so no failure can lose it. */
@Command(
        name = "accounts",
        description = "Load, list, limit or disable accounts, and rotate their secrets.",
        subcommands = {
            AccountsCommand.LoadCommand.class,
            AccountsCommand.ListCommand.class,
            AccountsCommand.RotateCommand.class,
            AccountsCommand.LimitCommand.class,
            AccountsCommand.DisableCommand.class,
            AccountsCommand.EnableCommand.class
        })
public final class AccountsCommand {
    /** Returns every account, indexed by id. */
    public static List<AccountRow> listAccounts(Session session) {
        List<AccountRow> accounts = new ArrayList<>();
        List<AccountRow> page;
        do {
            String json = session.runOperatorCommand("accounts.list", Integer.toString(accounts.size()))
                    .join();
            page = List.of(ControlJson.decodeValue(json, AccountRow[].class));
        } while (accounts.addAll(page));
        return accounts;
    }

    private static void saveSecrets(Path file, String content) throws IOException {
        if (Files.exists(file)) {
            throw new IllegalArgumentException(file + " exists and may hold secrets that are in use; name a new file");
        }
        DurableFiles.createDirectories(
                Objects.requireNonNull(file.toAbsolutePath().getParent()));
        DurableFiles.createPrivateFile(file, content);
    }

    @Command(
            name = "load",
            description =
                    "Create the accounts of a CSV file, and update their limits. Existing accounts keep their secrets.")
    static final class LoadCommand extends FileLoadCommand {
        @Parameters(
                paramLabel = "FILE",
                description =
                        "A CSV file with the columns account and role, and optionally firm, secret, max_quantity, max_requests_per_second and suspend_after_ms.")
        private Path file = Path.of("");

        @Option(
                names = "--secrets-output",
                paramLabel = "FILE",
                description = "A new CSV file for the secrets generated for accounts that have none.")
        private @Nullable Path secretsFile;

        @Override
        CompletableFuture<String> sendChange(Session session) throws IOException {
            Map<String, AccountRow> existingByName = indexAccounts(session);
            List<AccountDefinition> accounts = new ArrayList<>();
            List<AccountDefinition> generated = new ArrayList<>();
            for (AccountDefinition account : readFile(existingByName)) {
                boolean needsSecret = account.secret().isEmpty() && !existingByName.containsKey(account.name());
                accounts.add(needsSecret ? account.withSecret(Secrets.generateSecret()) : account);
                if (needsSecret) {
                    generated.add(accounts.getLast());
                }
            }
            if (!generated.isEmpty()) {
                if (secretsFile == null) {
                    throw new IllegalArgumentException(
                            "new account " + generated.getFirst().name()
                                    + " has no secret; give --secrets-output FILE to generate the missing secrets");
                }
                saveSecrets(secretsFile, ReferenceFiles.formatAccounts(generated));
                printNote("Saved " + generated.size() + " accounts with their secrets in " + secretsFile
                        + ". If this command fails, load that file.");
            }
            return new Administration(session)
                    .loadAccounts(
                            accounts,
                            generated.stream().map(AccountDefinition::name).collect(Collectors.toSet()));
        }

        @Override
        Table tabulateChanges(Session session) throws IOException {
            Map<String, AccountRow> existingByName = indexAccounts(session);
            Table table = new Table(
                    "action", "account", "role", "max_quantity", "max_requests_per_second", "suspend_after_ms", "firm");
            for (AccountDefinition account : readFile(existingByName)) {
                AccountRow existing = existingByName.get(account.name());
                long maxQuantity = Objects.requireNonNullElse(
                        account.maxQuantity(), existing == null ? 0L : existing.maxQuantity());
                long maxRate = Objects.requireNonNullElse(
                        account.maxRequestsPerSecond(), existing == null ? 0L : existing.maxRequestsPerSecond());
                long suspendAfterMillis = Objects.requireNonNullElse(
                        account.suspendAfterMillis(), existing == null ? 0L : existing.suspendAfterMillis());
                String firm = account.firm().isEmpty() && existing != null ? existing.firm() : account.firm();
                if (existing == null
                        || !firm.equals(existing.firm())
                        || maxQuantity != existing.maxQuantity()
                        || maxRate != existing.maxRequestsPerSecond()
                        || suspendAfterMillis != existing.suspendAfterMillis()) {
                    table.addRow(
                            existing == null ? "create" : "update",
                            account.name(),
                            account.role(),
                            maxQuantity,
                            maxRate,
                            suspendAfterMillis,
                            firm);
                }
            }
            return table;
        }

        private List<AccountDefinition> readFile(Map<String, AccountRow> existingByName) throws IOException {
            Map<String, String> existingFirms =
                    existingByName.values().stream().collect(Collectors.toMap(AccountRow::name, AccountRow::firm));
            List<AccountDefinition> accounts =
                    ReferenceFiles.readAccounts(file, ignoredColumns, existingFirms, this::printNote);
            Map<String, String> spellings = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
            existingByName.keySet().forEach(name -> spellings.put(name, name));
            for (AccountDefinition account : accounts) {
                String spelling = spellings.computeIfAbsent(account.name(), name -> name);
                if (!existingByName.containsKey(account.name()) && !spelling.equals(account.name())) {
                    throw new IllegalArgumentException(file + ": new account '" + account.name() + "' differs from '"
                            + spelling + "' only in letter case");
                }
                AccountRow existing = existingByName.get(account.name());
                if (existing != null && existing.role() != account.role()) {
                    throw new IllegalArgumentException(file + ": account " + account.name() + " has role "
                            + existing.role() + ", which cannot change to " + account.role());
                }
            }
            return accounts;
        }

        private static Map<String, AccountRow> indexAccounts(Session session) {
            return listAccounts(session).stream().collect(Collectors.toMap(AccountRow::name, account -> account));
        }
    }

    @Command(name = "list", description = "List the accounts. A limit of 0 is no limit.")
    static final class ListCommand extends SessionCommand {
        @Override
        protected int runSession(Session session) {
            Table table = new Table(
                    "id",
                    "account",
                    "role",
                    "max_quantity",
                    "max_requests_per_second",
                    "disabled",
                    "suspend_after_ms",
                    "firm");
            listAccounts(session)
                    .forEach(account -> table.addRow(
                            account.id(),
                            account.name(),
                            account.role(),
                            account.maxQuantity(),
                            account.maxRequestsPerSecond(),
                            account.disabled(),
                            account.suspendAfterMillis(),
                            account.firm()));
            printTable(table);
            return ExitCode.OK;
        }
    }

    /** A change to one account. */
    abstract static class AccountChangeCommand extends ChangeCommand {
        @Parameters(paramLabel = "ACCOUNT", description = "The account to change.")
        String name = "";
    }

    @Command(name = "rotate", description = "Replace an account's secret with a generated one.")
    static final class RotateCommand extends AccountChangeCommand {
        @Option(
                names = "--secret-output",
                required = true,
                paramLabel = "FILE",
                description = "A new file for the secret.")
        private Path secretFile = Path.of("");

        @Override
        CompletableFuture<String> sendChange(Session session) throws IOException {
            String secret = Secrets.generateSecret();
            saveSecrets(secretFile, secret + "\n");
            return new Administration(session).rotateSecret(name, secret);
        }
    }

    @Command(name = "limit", description = "Limit an account's size and request rate. 0 removes a limit.")
    static final class LimitCommand extends AccountChangeCommand {
        @Option(names = "--max-quantity", description = "The largest order or posting.")
        private @Nullable Long maxQuantity;

        @Option(names = "--max-requests-per-second", description = "The highest rate of requests other than cancels.")
        private @Nullable Long maxRequestsPerSecond;

        @Option(
                names = "--suspend-after-ms",
                paramLabel = "MS",
                description =
                        "Stop fills of a later posting at a site that has not heard from its home for so long, unless the posting sets a time.")
        private @Nullable Long suspendAfterMillis;

        @Override
        CompletableFuture<String> sendChange(Session session) {
            if (maxQuantity == null && maxRequestsPerSecond == null && suspendAfterMillis == null) {
                throw new IllegalArgumentException(
                        "give --max-quantity, --max-requests-per-second or --suspend-after-ms");
            }
            return new Administration(session)
                    .limitAccount(name, maxQuantity, maxRequestsPerSecond, suspendAfterMillis);
        }
    }

    @Command(name = "disable", description = "Cancel everything that an account has, and refuse its further requests.")
    static final class DisableCommand extends WithdrawalCommand {
        @Parameters(paramLabel = "ACCOUNT", description = "The account to disable.")
        private String name = "";

        @Override
        CompletableFuture<String> sendWithdrawal(Administration administration, String id) {
            return administration.disableAccount(name, id);
        }
    }

    @Command(name = "enable", description = "Let a disabled account trade again.")
    static final class EnableCommand extends SiteChangeCommand {
        @Parameters(paramLabel = "ACCOUNT", description = "The account to enable.")
        private String name = "";

        @Override
        CompletableFuture<String> sendChange(Session session) {
            return new Administration(session).enableAccount(name);
        }
    }
}
