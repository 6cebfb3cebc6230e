# Refused S3 edits were missing from the audit log

**Found by** an independent, model-run test of S3 writes. A camera's key tried to delete its footage, and the log had no line.

**Cause.** The refusal's token was looked up among the tokens, but an S3 request carries a delegation. Two more refusals never reached that code: the gateway itself refused a replacement without the write permission, and the check of a signature refused keys that only read.

**Fix.** A refusal is recorded under the token that signed the delegation, if the signature is valid. The gateway lets the leader refuse the replacement, and a write with reading keys is recorded with its path.

**Cost.** One more request for a refused replacement.

**Test.** `S3AccessTest.auditsEveryRefusedEdit`.
