# A failover during a maintenance stopped repair without an alert

Known from the design of the maintenance mode, and shown in the simulator.

**Cause.** A new leader deletes and copies nothing until every server that is not declared dead has reported, and a server in maintenance is not declared
dead. `view_incomplete` named only the servers whose timeout was running, so the status did not show the wait.

**Fix.** The alert names the silent servers in maintenance too.

**What stays open.** Repair waits until the domain returns, the maintenance ends, or an operator runs `declare-dead`. A leader that repaired without those reports
would break P6. One that declared the domain dead by itself would copy a whole rack, which the maintenance exists to prevent.

Copying only the chunks that have no replica in the domain is no way out. P6 forbids copies as well as deletes, and locations are not logged, so a new
leader cannot tell which chunks those are: a chunk with one reported replica may have two more in the domain. Within P6 no fix is possible.

Two more ideas each break a promise. A follower that has stayed up still has the stopped servers' last reports, but P6 requires reports of this term, and the
previous leader's commands may have changed those replicas since. Declaring the domain dead and then copying only last replicas keeps P6, but a maintenance promises
that its servers are not declared dead and start no repair. The operator can make that choice with `declare-dead`, which the alert names.

**Tests.** `MaintenanceTest.reportsIncompleteViewAfterFailoverDuringMaintenance`, and `repairsAfterFailoverDuringMaintenanceOnce…`, which assert the wait and both ways to end it. The wait is what P6 demands.
