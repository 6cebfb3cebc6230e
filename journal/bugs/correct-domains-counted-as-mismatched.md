# Correct values of `failure.domain` counted as mismatched

**Found by** an independent, model-run test of the fix that keeps a mistyped server from redefining the zones. A second site with fewer levels than the first got no
replica of many chunks. While six servers got their domains in turn, repair filled the first two.

**Cause.** Every path outside the largest site's zones was mismatched. Servers without the setting counted for no zone once a third had it, so that third needed two replicas of every chunk.

**Fix.** An outermost name that several servers share, and that names no level of the zones, is a site. Servers without the setting count as racks until two thirds have it.

A second test then moved 48 of 660 replicas with four of six servers configured, each as its own rack. The default makes a server its own rack too, so it now fits while no configured servers share a domain.

**Cost.** Beside racks of several servers, chunks still move so that their spread does not rest on the last unconfigured servers. A site of a single server needed [another rule](site-of-one-server-got-no-replica.md).

**Test.** `UnevenDomainsTest`.
