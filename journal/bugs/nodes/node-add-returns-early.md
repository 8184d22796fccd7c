# `node add` succeeded with no replicas

**Found.** An independent tester (a model) saw "holds 0 replicas ... is in service" if another node had restarted in the last 10 s.

**Cause.** The command returned once the planner had no step, and the planner leaves a group alone until all its voters take work.

**Fix.** It also waits for the moves that will be planned once every node that is not down has recovered.

**Test.** `MembershipRepairTest`.

**Cost.** `node add` and `node undrain` time out while a running node with a bad clock or a full disk blocks a pending move.
