# The metrics had `gateway_down` for a gateway that `admin status` no longer listed

**Found by** an independent, model-run test of the operator's tools. A metadata server had been down during the gateway's stop.

**Cause.** [The stops](stopped-gateway-counted-as-down.md) were merged only where all members are asked. The metrics use one server's view.

**Fix.** If that view has a gateway that is down, the scrape merges the other members' heartbeats and stops.

**Cost.** Such a scrape takes 5 s while another member hangs.

**Test.** `OutagePageTest.gatewayThatStoppedWhileAMemberWasDownIsNotListed`.
