# Commands gave wrong advice about a partitioned site, and a saved file lost a limit

**Found by** an independent tester (a model), with the command line across a real partition.

Every change that could not reach a site said that a node which changes cannot reach "halts its shards within 10 s". That describes a node without its own
site's control leader. A partitioned site keeps its leader and trades until the heal, so an operator who believed the sentence would not have repeated the halt.
The command cannot tell the two cases apart, and now promises no halt. A command at a site without a control leader says so itself.

A `resume` or an `accounts enable` advised repeating "a halt", and so did a change that only the writer site can make. Yet a resume that is not given
on both sides is undone at the heal. Each change that any site can commit now prints its own command line, as a close did, and the others print none.
A symbol can begin with `-`, so such a parameter follows `--`.

The file of `accounts load --secrets-output` lacked `suspend_after_ms`. The command tells the operator to load that file after a failure, which
created the dealers without their suspension timeout.

**Tests.** `SiteCommandTest`, `ReferenceFilesTest.fileOfGeneratedSecretsKeepsEveryLimit`.
