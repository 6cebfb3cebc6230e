# Correct values of `failure.domain` counted as mismatched

**Found by** an independent, model-run test of the fix that keeps a mistyped server from redefining the zones. A second site with fewer levels than the first got no
replica of many chunks. While six servers got their domains in turn, repair filled the first two.

**Cause.** Every path outside the largest site's zones was mismatched. Servers without the setting counted for no zone once a third had it, so that third needed two replicas of every chunk.

**Fix.** An outermost name that several servers share, and that names no level of the zones, is a site. Servers without the setting count as racks until two thirds have it.

**Cost.** A second site of a single server still cannot be told from a typing error. It raises `failure_domain_mismatch`, and is a known issue. Taking it for a site would
send a third of all replicas to one mistyped server. With four of six servers configured, 48 of 660 replicas still moved, which is a known issue too.

**Test.** `UnevenDomainsTest`.
