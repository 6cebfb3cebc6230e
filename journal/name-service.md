# Connections during a DNS outage

## Problem

Each new connection resolved its host name. The JVM caches an answer for 30 s, so soon after the name service failed no new chunk could
be created, although every server was live.

## Options

| Option | Verdict |
|---|---|
| Keep each host's last known address | Needed, but not enough: among 2,500 servers, most of a writer's next pipeline is new to it |
| Advertise IP addresses instead of names | Breaks a network in which one name has different addresses on each side |
| The leader substitutes addresses while its own lookups fail | Misses an outage at the recorder's site |
| Each chunk server adds its own resolved address to its endpoint, as a fallback | Chosen, with the first option |

A data connection waits 50 ms for the name service and then uses the fallback. A metadata connection uses the last known address at once
and refreshes it in the background, so after a metadata server's address changes, one attempt fails. A client looks up all metadata
servers when it learns of them, because it may first need a follower hours later.

A writer passes the endpoints on to the pipeline's members, and must not be able to make them connect elsewhere. The grant's digest could
not cover the new field without breaking a rolling upgrade, so each server signs its own address.

## Check

`NameServiceOutageTest` covers failing and hanging lookups. One manual run used six chunk servers with host names and TLS, and emptied
the hosts file of all JVMs after their start. A new client then wrote 150 MB and read them back. Copies between chunk servers use only
addresses that the target has seen before, so a repair from an unknown host waits for the name service.

## Host names with an underscore

gRPC parses a host name as a URI, in its DNS resolver and also for the authority of a resolved address, so `storage_1` stopped every metadata server. Refusing such names in the configuration
would have been shorter, but Docker Compose makes them. Each control channel now has a resolver of its own that asks `HostResolver`, which also replaced the separate path for a known address.
