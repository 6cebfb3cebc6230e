# The audit log omitted refusals

**Found by** an independent, model-run test of the audit log.

| Case | Cause | Fix |
|---|---|---|
| `admin` commands of a token without `read` on `/` | the command line refused them after a status request | it finds the leader from the restricted status, and sends the command |
| `admin token revoke` | its listing of the tokens was refused first | the client then sends the command with an empty hash |
| a `PUT` or `DELETE` with `If-Match` outside the prefixes | the gateway's `stat` was refused first | it sends the edit with a precondition that no file satisfies |
| `put -f` that a hold refuses at its close | the event had only a file id | it is recorded as a `create` of the path |
| `maintenance end`, `transfer-leadership`, `forget-gateway` and `override-vote-gate` (found later, by a test of the operator's tools) | they read the status to decide what to send | after a restricted status they send the command to the server that gave it |

The fixes cost one more refused request, and the last one a status request. `admin audit` is a read, and reads are not audited.

**Tests.** `TrashCommandTest.auditsRefusalsOfCommandsAndOfPublications` and
`ConditionalRequestTest.conditionalEditsOutsideThePrefixesAreAudited` failed before.
